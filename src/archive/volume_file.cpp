#include "archive/volume_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <array>

namespace pluck {

std::string_view name_of(VolumeFileKind kind) {
  constexpr std::array names{"packs", "pages", "index"};
  return names.at(static_cast<size_t>(kind));
}

bool VolumeFile::may_hold(const BlobId& id) const {
  const auto span = std::ranges::lower_bound(spans, id.writer, {}, &BlobSpan::writer);
  return span != spans.end() && span->writer == id.writer && span->first <= id.serial &&
         id.serial <= span->last;
}

std::string blob_file_name(VolumeFileKind kind, uint64_t attempt, uint64_t number) {
  return fmt::format("{}-{:016x}-{:06}.blobs", name_of(kind), attempt, number);
}

std::optional<VolumeFileKind> kind_of_file(std::string_view name) {
  if (name == index_file_name) {
    return VolumeFileKind::index;
  }
  const std::vector<std::string> parts = absl::StrSplit(std::string(name), absl::ByAnyChar("-."));
  uint64_t attempt = 0;
  uint64_t number = 0;
  if (parts.size() == 4 && absl::SimpleHexAtoi(parts[1], &attempt) && absl::SimpleAtoi(parts[2], &number)) {
    for (const VolumeFileKind kind : {VolumeFileKind::packs, VolumeFileKind::pages}) {
      if (name == blob_file_name(kind, attempt, number)) {
        return kind;
      }
    }
  }
  return std::nullopt;
}

}  // namespace pluck
