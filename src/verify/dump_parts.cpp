#include "verify/dump_parts.h"

namespace pluck {
namespace {

/// A pack at the end of a part is read twice, and has 4 MiB or a quarter of a second at most.
constexpr uint64_t most_bytes = 256U << 20;
constexpr Duration longest = 4s;

/// Each of its links is in exactly one.
std::vector<RangeSet<LinkId>> shares_of(const Record& dump, const Geometry& detector) {
  RangeSet<LinkId> rest;
  for (const LinkRange links : dump.links(detector)) {
    rest.add(links);
  }
  std::vector<RangeSet<LinkId>> shares;
  for (const ManifestRef& head : dump.dump->manifests) {
    rest = rest - shares.emplace_back(head.links & rest);
  }
  shares.push_back(std::move(rest));
  std::erase(shares, RangeSet<LinkId>());
  return shares;
}

}  // namespace

std::optional<Record> DumpParts::take() {
  const std::lock_guard lock(mutex_);
  std::optional<Record> part;
  for (; !part && !dumps_.empty(); dumps_ = dumps_.subspan(shares_.empty() ? 1 : 0)) {
    if (shares_.empty()) {
      shares_ = shares_of(dumps_.front(), detector_);
    }
    if (shares_.empty()) {
      continue;
    }
    if (Excerpt excerpt = cut(); dealt_++ % part_.count == part_.index) {
      part.emplace(dumps_.front()).excerpt = std::move(excerpt);
    }
  }
  return part;
}

Excerpt DumpParts::cut() {
  const TimeRange window = dumps_.front().window();
  const uint64_t samples = most_bytes / length_of(shares_.back()) / detector_.sample_bytes() + 1;
  const Duration length = std::min(longest, detector_.sample_period * static_cast<int64_t>(samples));
  Excerpt excerpt{shares_.back(), {window.begin + done_, window.begin + done_ + length}};
  done_ += length;
  if (done_ >= window.size()) {
    done_ = {};
    shares_.pop_back();
  }
  return excerpt;
}

}  // namespace pluck
