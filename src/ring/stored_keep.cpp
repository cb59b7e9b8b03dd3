#include "ring/stored_keep.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "core/files.h"

namespace pluck {
namespace {

/// What lies beyond the end of a file that has only just been made reads as zeros.
bool read_at(int file, uint64_t offset, std::span<std::byte> into) {
  return ::pread(file, into.data(), into.size(), static_cast<off_t>(offset)) >= 0;
}

std::optional<Keep> read_keep(int file, const HoldLayout* layout) {
  ClaimCounters counters{};
  if (!read_at(file, first_region_offset, std::as_writable_bytes(std::span(&counters, 1)))) {
    return std::nullopt;
  }
  if (counters.keeps == 0) {
    return Keep{};
  }
  const size_t copy = counters.keeps & 1;
  auto offset = static_cast<uint64_t>(counters.keep_offset[copy]);
  if (offset == 0 && layout != nullptr) {
    offset = layout->keeps[copy].offset;
  }
  const auto size = static_cast<uint64_t>(counters.keep_size[copy]);
  if (offset == 0 || size > max_body_bytes) {
    return std::nullopt;
  }
  std::vector<std::byte> bytes(size);
  if (!read_at(file, offset, bytes)) {
    return std::nullopt;
  }
  const std::optional<Keep> keep = decode<Keep>(bytes, stored_keep_version);
  return keep && keep->epoch != Epoch{} ? keep : std::nullopt;
}

}  // namespace

Result<std::optional<Keep>> read_stored_keep(const std::filesystem::path& file, const HoldLayout* layout) {
  std::optional<Keep> keep;
  PLUCK_TRY(with_file(file, "read", [&](int descriptor) {
    keep = read_keep(descriptor, layout);
    return true;
  }));
  return keep;
}

void erase_stored_keep(const std::filesystem::path& file) {
  if (const int descriptor = ::open(file.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC); descriptor >= 0) {
    const int64_t none = 0;
    std::ignore =
        ::pwrite(descriptor, &none, sizeof none, first_region_offset + offsetof(ClaimCounters, keeps));
    std::ignore = ::pwrite(descriptor, &none, sizeof none, HoldLayout::dump_epoch.offset);
    ::close(descriptor);
  }
}

Result<Epoch> read_dump_epoch(const std::filesystem::path& file) {
  Epoch epoch;
  PLUCK_TRY(with_file(file, "read", [&](int descriptor) {
    return read_at(descriptor, HoldLayout::dump_epoch.offset, std::as_writable_bytes(std::span(&epoch, 1)));
  }));
  return epoch;
}

bool claims_samples(const Keep& keep) {
  return std::ranges::any_of(keep.claims, [](const ModuleRanges& claim) { return !claim.ranges.empty(); });
}

}  // namespace pluck
