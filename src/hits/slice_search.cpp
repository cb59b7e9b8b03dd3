#include "hits/slice_search.h"

#include <cmath>

namespace pluck {
namespace {

constexpr size_t most_findings_of_slice = 1U << 17;
/// What one thread is asked to search, which leaves it time to catch up.
constexpr double part_bytes_per_second = 2.5e9;

}  // namespace

size_t most_findings_of_link(size_t links) {
  return most_findings_of_slice / links;
}

/// A link that is flooded has its masks and one more entry beyond its part.
uint64_t most_slice_bytes(size_t links, uint32_t channels) {
  constexpr uint64_t most_entry_bytes = 32;
  return most_entry_bytes * (1 + links * (most_findings_of_link(links) + 1 + channels));
}

SliceSearch::SliceSearch(const Config& config, uint32_t readout, SurveyKernel kernel)
    : layout_(config, readout),
      masked_(config.hits.masked),
      most_findings_(most_findings_of_link(layout_.links.size())),
      channels_(layout_.links.size() * config.detector.channels) {
  const Geometry& detector = config.detector;
  for (const LinkId id : layout_.links) {
    links_.push_back(
        {id, std::span(channels_).subspan(links_.size() * detector.channels, detector.channels)});
  }
  const size_t count = links_.size();
  const double load = static_cast<double>(count * detector.sample_bytes()) / seconds(detector.sample_period);
  const size_t parts = std::min(static_cast<size_t>(std::ceil(load / part_bytes_per_second)), count);
  for (size_t part = 0; part < parts; ++part) {
    const size_t first = count * part / parts;
    parts_.emplace_back(config, kernel, std::span(links_).subspan(first, count * (part + 1) / parts - first));
  }
  mask_as_configured();
}

void SliceSearch::resume(std::span<const ChannelState> channels) {
  std::ranges::copy(channels, channels_.begin());
  for (ChannelState& channel : channels_) {
    parts_.front().search.take_over(channel);
  }
  mask_as_configured();
}

void SliceSearch::mask_as_configured() {
  using enum ChannelState::Mask;
  for (const Link& link : links_) {
    for (uint32_t number = 0; number < link.channels.size(); ++number) {
      ChannelState::Mask& mask = link.channels[number].mask;
      if (std::ranges::binary_search(masked_, LinkChannel{link.id, number})) {
        mask = configured;
      } else if (mask == configured) {
        mask = none;
      }
    }
  }
}

void SliceSearch::begin(SliceOrder order, Memory rings) {
  order_ = std::move(order);
  spent_.reset();
  if (!rings.empty()) {
    spent_.emplace(layout_, rings);
  }
  is_unsure_ = spent_ && spent_->is_open == 0;
  for (size_t index = 0; index < links_.size(); ++index) {
    begin_link(links_[index], rings.empty() ? std::nullopt : std::optional(Ring(layout_, rings, index)));
  }
}

void SliceSearch::begin_link(Link& link, std::optional<Ring> ring) {
  link = {.id = link.id, .channels = link.channels, .hits = std::move(link.hits)};
  link.hits.clear();
  const SampleRange range = order_.range;
  const SampleIndex written = std::clamp(ring ? ring->written() : SampleIndex{}, range.begin, range.end);
  if (order_.excluded.contains(link.id)) {
    leave_out(link, range, UnsearchedReason::excluded);
  } else if (order_.skipped || written == range.begin) {
    leave_out(link, {range.begin, written}, order_.skipped.value_or(UnsearchedReason::not_arrived));
    leave_out(link, {written, range.end}, UnsearchedReason::not_arrived);
  } else {
    link.ring = ring;
    note_masks(link, range.begin);
  }
  if (order_.goes_back) {
    std::ranges::for_each(link.channels, &ChannelState::forget_samples);
  }
}

/// The rings are interleaved frame by frame, so this goes through their memory nearly in order.
void SliceSearch::search(size_t part) {
  if (order_.skipped) {
    return;
  }
  for (SampleIndex first = order_.range.begin; first < order_.range.end; first = first + block_samples) {
    for (Link& link : parts_[part].links) {
      if (link.ring) {
        search_block(parts_[part], link, first);
      }
    }
  }
}

/// A link that is flooded is searched on, so that its pedestals are followed and its screaming is noticed.
void SliceSearch::search_block(Part& part, Link& link, SampleIndex first) {
  const auto load_next = [&](SampleBlock& next) {
    next.load(*link.ring, first + block_samples, *spent_, order_.searched_before);
  };
  part.block.load(*link.ring, first, *spent_, order_.searched_before);
  const size_t earlier_hits = link.hits.size();
  const bool has_other_masks = part.search.search(link.id, part.block, load_next, link.channels, link.hits);
  link.samples += part.block.present();
  if (!link.is_flooded &&
      link.hits.size() + link.gaps.size() + link.masks.size() + part.block.absent.size() > most_findings_) {
    link.is_flooded = true;
    leave_out(link, {first, order_.range.end}, UnsearchedReason::flooded);
  }
  if (link.is_flooded) {
    link.hits.resize(earlier_hits);
    return;
  }
  for (const SampleBlock::Absence& absence : part.block.absent) {
    leave_out(link, absence.range, absence.reason);
  }
  if (has_other_masks) {
    note_masks(link, first);
  }
}

/// A mask is listed up to the slice's end, and cut short when it is lifted.
void SliceSearch::note_masks(Link& link, SampleIndex from) {
  using enum ChannelState::Mask;
  const TimeRange rest = window_of({from, order_.range.end});
  std::vector<bool> is_listed(link.masks.empty() ? 0 : link.channels.size());
  for (Unsearched& entry : link.masks) {
    if (entry.window.end == rest.end && link.channels[*entry.channel].mask == none) {
      entry.window.end = rest.begin;
    } else if (entry.window.end == rest.end) {
      is_listed[*entry.channel] = true;
    }
  }
  for (uint32_t number = 0; number < link.channels.size(); ++number) {
    if (const auto mask = link.channels[number].mask;
        mask != none && (is_listed.empty() || !is_listed[number])) {
      const auto reason = mask == screaming ? UnsearchedReason::screaming : UnsearchedReason::masked;
      link.masks.push_back({reason, {link.id, link.id + 1}, number, rest});
    }
  }
}

void SliceSearch::leave_out(Link& link, SampleRange range, UnsearchedReason reason) const {
  const TimeRange window = window_of(range);
  if (!link.gaps.empty() && link.gaps.back().reason == reason &&
      link.gaps.back().window.end == window.begin) {
    link.gaps.back().window.end = window.end;
  } else if (!window.empty()) {
    link.gaps.push_back({reason, {link.id, link.id + 1}, std::nullopt, window});
  }
}

TimeRange SliceSearch::window_of(SampleRange range) const {
  return {layout_.geometry.time_of(range.begin), layout_.geometry.time_of(range.end)};
}

/// The links' hits come block by block, so each block's few are sorted by themselves.
std::vector<FoundHit> SliceSearch::hits_in_order() const {
  std::vector<std::span<const FoundHit>> rests;
  size_t count = 0;
  for (const Link& link : links_) {
    if (!link.hits.empty()) {
      count += rests.emplace_back(link.hits).size();
    }
  }
  std::vector<FoundHit> hits;
  hits.reserve(count);
  for (SampleIndex end = order_.range.begin + block_samples; hits.size() < count; end = end + block_samples) {
    const auto earlier = std::ssize(hits);
    for (std::span<const FoundHit>& rest : rests) {
      for (; !rest.empty() && rest.front().t < layout_.geometry.time_of(end); rest = rest.subspan(1)) {
        hits.push_back(rest.front());
      }
    }
    std::sort(hits.begin() + earlier, hits.end());
  }
  return hits;
}

SliceSearch::Outcome SliceSearch::finish() {
  Outcome outcome{.slice = {window_of(order_.range)}, .has_room = true};
  HitSlice& slice = outcome.slice;
  for (const Link& link : links_) {
    slice.unsearched.insert(slice.unsearched.end(), link.gaps.begin(), link.gaps.end());
    std::ranges::copy_if(link.masks, std::back_inserter(slice.unsearched),
                         [](const Unsearched& entry) { return !entry.window.empty(); });
    outcome.samples += link.samples;
    outcome.has_room &= !link.is_flooded && 4 * (link.hits.size() + link.gaps.size()) <= most_findings_;
    // Its board may come back with other pedestals.
    if (link.samples == 0) {
      std::ranges::for_each(link.channels, &ChannelState::forget_samples);
    }
  }
  slice.is_unsure = is_unsure_ && outcome.samples > 0;
  slice.hits = hits_in_order();
  join_unsearched(slice.unsearched);
  return outcome;
}

}  // namespace pluck
