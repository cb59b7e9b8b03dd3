#include "storage/read_health.h"

#include <ranges>
#include <set>

namespace pluck {
namespace {

constexpr Duration review_interval = 250ms;
constexpr size_t tried_segments = 4;
/// Fewer failures than this may be a bad block or two.
constexpr size_t least_telling_failures = 3;

}  // namespace

Instant ReadHealth::step() {
  if (reads_under_way_ == 0 && world_.now() >= next_review_) {
    next_review_ = world_.now() + review_interval;
    review_segments();
    if (newest_before_trouble_) {
      try_blocks();
    } else {
      reads_nothing_ = false;
    }
  }
  return reads_under_way_ == 0 ? next_review_ : never;
}

void ReadHealth::review_segments() {
  const auto& segments = inventory_.segments();
  const auto is_unreadable = [](const auto& entry) { return entry.second.unreadable; };
  if (std::ranges::none_of(segments, is_unreadable)) {
    newest_before_trouble_.reset();
    spoils_new_segments_ = false;
    return;
  }
  const SegmentId last_old = newest_before_trouble_.value_or(segments.rbegin()->first);
  newest_before_trouble_ = last_old;
  const size_t spoiled = std::count_if(segments.upper_bound(last_old), segments.end(), is_unreadable);
  spoils_new_segments_ = spoiled >= least_telling_failures;
}

/// Both ends of the oldest segment, of the newest, and of some in between.
std::vector<ReadHealth::Block> ReadHealth::choose_blocks() const {
  std::vector<const Segment*> segments;
  for (const Segment& segment : inventory_.segments() | std::views::values) {
    if (segment.size >= block_bytes) {
      segments.push_back(&segment);
    }
  }
  std::set<Block> blocks;
  for (size_t step = 0; step < tried_segments && !segments.empty(); ++step) {
    const Segment& segment = *segments[step * (segments.size() - 1) / (tried_segments - 1)];
    blocks.insert({{segment.file, 0}, {segment.file, segment.size - block_bytes}});
  }
  return {blocks.begin(), blocks.end()};
}

void ReadHealth::try_blocks() {
  const std::vector<Block> blocks = choose_blocks();
  if (blocks.size() < least_telling_failures) {
    reads_nothing_ = false;
    return;
  }
  has_read_any_ = false;
  reads_under_way_ = blocks.size();
  for (const auto& [file, offset] : blocks) {
    disk_.read(file, {offset, offset + block_bytes}, [this](const Result<Bytes>& bytes) {
      has_read_any_ = has_read_any_ || bytes.has_value();
      if (--reads_under_way_ == 0) {
        breakdowns_ += !has_read_any_ && !reads_nothing_ ? 1 : 0;
        reads_nothing_ = !has_read_any_;
      }
    });
  }
}

}  // namespace pluck
