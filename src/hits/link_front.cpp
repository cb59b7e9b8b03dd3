#include "hits/link_front.h"

namespace pluck {

LinkFront::LinkFront(const Config& config, size_t links)
    : geometry_(config.detector),
      patience_(std::min(config.link_wait, reach_of_rings(config) / 2)),
      links_(links) {}

std::optional<LinkFront::Reach> LinkFront::look(std::span<const SampleIndex> written, Instant now,
                                                DetectorTime clock) {
  const Duration watched = std::min(now - std::exchange(last_look_, now).value_or(now), patience_ / 4);
  std::vector<std::pair<SampleIndex, bool>> moving;
  bool is_any_awaited = false;
  for (size_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    const SampleIndex before = std::exchange(link.written, written[index]).value_or(written[index]);
    const bool has_changed = before != written[index];
    // A link that only comes into view may have stood still for long, which would look like a clock set back.
    link.has_moved = before > SampleIndex{0} && (link.has_moved || has_changed);
    link.still_for = has_changed ? 0ns : link.still_for + watched;
    is_any_awaited |= link.still_for < patience_;
    if (link.still_for < patience_ && written[index] > SampleIndex{0}) {
      moving.emplace_back(written[index], link.has_moved);
    }
  }
  if (moving.empty()) {
    return is_any_awaited ? std::nullopt : std::optional(Reach{geometry_.sample_from(clock - patience_)});
  }
  const auto middle = moving.begin() + std::ssize(moving) / 2;
  std::ranges::nth_element(moving, middle);
  const auto [front, has_moved] = *middle;
  Reach reach{front, has_moved ? std::optional(front) : std::nullopt};
  for (const auto& [end, ignored] : moving) {
    if (front - end <= patience_ / geometry_.sample_period) {
      reach.end = std::min(reach.end, end);
    }
  }
  return reach;
}

}  // namespace pluck
