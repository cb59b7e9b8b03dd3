#include "hits/slice_planner.h"

namespace pluck {
namespace {

constexpr Duration usual_slice = 10ms;
constexpr int64_t longest_slice_strides = 32;
constexpr Duration shortest_wait = 2ms;
constexpr Duration longest_wait = 20ms;

/// The first timestamp of the range that any link has used, or else its end.
SampleIndex first_used(std::span<const Ring> rings, SampleRange range) {
  for (const Ring& ring : rings) {
    if (const SampleSet used = ring.course().used & SampleSet{{range}}; !used.empty()) {
      range.end = used.ranges.front().begin;
    }
  }
  return range.end;
}

}  // namespace

SlicePlanner::SlicePlanner(const Config& config, size_t links, const SearchProgress& progress)
    : geometry_(config.detector),
      buffer_samples_(reach_of_rings(config) / geometry_.sample_period),
      grid_samples_(std::max<int64_t>(1, usual_slice / (block_samples * geometry_.sample_period)) *
                    block_samples),
      most_strides_(std::clamp<int64_t>(buffer_samples_ / 8 / grid_samples_, 1, longest_slice_strides)),
      front_(config, links),
      progress_(progress) {}

void SlicePlanner::look(std::span<const SampleIndex> written, Instant now, DetectorTime clock) {
  reach_ = front_.look(written, now, clock);
}

SampleIndex SlicePlanner::on_grid(SampleIndex sample) const {
  return SampleIndex{std::max<int64_t>(sample.value, 0) / grid_samples_ * grid_samples_};
}

/// A hit may reach into the block after its slice.
SampleIndex SlicePlanner::searchable_end() const {
  return reach_ ? on_grid(reach_->end - block_samples) : progress_.position;
}

std::optional<SliceOrder> SlicePlanner::next(std::span<const Ring> rings) const {
  SliceOrder order{.range = {progress_.position, searchable_end()}};
  order.goes_back =
      reach_ && reach_->front && progress_.position - *reach_->front > patience() / geometry_.sample_period;
  if (order.goes_back || progress_.position == SampleIndex{0}) {
    order.range.begin = on_grid(order.range.end - 1);
  }
  if (order.range.empty()) {
    return std::nullopt;
  }
  // Going back forgets how far the last hits reached, so the block after each counts as searched.
  for (const SampleRange range : progress_.searched) {
    order.searched_before.add(
        {range.begin, range.end + (order.goes_back && !range.empty() ? block_samples : 0)});
  }
  skip_if_need_be(order, rings);
  if (!order.skipped) {
    order.range.end = std::min(order.range.end, order.range.begin + strides_ * grid_samples_);
  }
  return order;
}

void SlicePlanner::skip_if_need_be(SliceOrder& order, std::span<const Ring> rings) const {
  SampleRange& range = order.range;
  if (range.size() <= buffer_samples_) {
    return;
  }
  const auto has_lost_it = [&](const Ring& ring) {
    const SampleIndex written = ring.written();
    return !ring.has(range.begin) &&
           why_absent(ring, range.begin, written) == UnsearchedReason::finder_behind;
  };
  if (const SampleIndex used = on_grid(first_used(rings, range)); used > range.begin) {
    order.skipped = UnsearchedReason::link_gap;
    range.end = used;
  } else if (std::ranges::any_of(rings, has_lost_it)) {
    // At the rings' old end it would go on losing the race with their writers.
    order.skipped = UnsearchedReason::finder_behind;
    range.end = on_grid(range.end - buffer_samples_ / 2);
  }
}

void SlicePlanner::note(const SliceOrder& order, const SliceSearch::Outcome& outcome) {
  progress_.position = order.range.end;
  strides_ = outcome.has_room ? std::clamp<int64_t>(2 * order.range.size() / grid_samples_, 1, most_strides_)
                              : std::max<int64_t>(1, strides_ / 2);
  SampleSet times = order.searched_before;
  times.add(outcome.samples > 0 ? order.range : SampleRange{});
  times.coarsen(progress_.searched.size());
  times.ranges.resize(progress_.searched.size());
  std::ranges::copy(times.ranges, progress_.searched.begin());
}

Duration SlicePlanner::time_to_wait() const {
  const int64_t lacking = reach_ ? progress_.position + grid_samples_ + block_samples - reach_->end : 0;
  const Duration most = std::min(longest_wait, patience() / 4);
  return std::min(most, reach_ ? std::max(lacking * geometry_.sample_period, shortest_wait) : most);
}

Duration SlicePlanner::lag() const {
  const int64_t samples = progress_.position == SampleIndex{0} ? 0 : searchable_end() - progress_.position;
  return std::max<int64_t>(samples, 0) * geometry_.sample_period;
}

}  // namespace pluck
