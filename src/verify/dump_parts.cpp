#include "verify/dump_parts.h"

namespace pluck {
namespace {

constexpr uint64_t least_bytes = 16U << 20;
constexpr uint64_t most_bytes = 1U << 30;
constexpr uint64_t usual_parts = 128;

}  // namespace

std::optional<Record> DumpParts::take() {
  const std::lock_guard lock(mutex_);
  while (!dumps_.empty()) {
    const Record& dump = dumps_.front();
    if (module_ == dump.accepted.modules.size()) {
      dumps_ = dumps_.subspan(1);
      module_ = 0;
    } else if (Excerpt excerpt = cut(); dealt_++ % part_.count == part_.index) {
      Record part = dump;
      part.excerpt = std::move(excerpt);
      return part;
    }
  }
  return std::nullopt;
}

Excerpt DumpParts::cut() {
  const Record& dump = dumps_.front();
  const uint64_t bytes = std::clamp(dump.sample_bytes(detector_) / usual_parts, least_bytes, most_bytes);
  const Duration length = detector_.sample_period *
                          static_cast<int64_t>(bytes / detector_.links_per_module / detector_.sample_bytes());
  const DetectorTime begin = dump.window().begin + done_;
  Excerpt excerpt{{{detector_.links_of(dump.accepted.modules[module_])}}, {begin, begin + length}};
  done_ += length;
  if (done_ >= dump.window().size()) {
    done_ = {};
    ++module_;
  }
  return excerpt;
}

}  // namespace pluck
