#include "hits/channel_health.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "core/wording.h"

namespace pluck {
namespace {

/// No fewer show that a channel is stuck.
constexpr int64_t least_telling_samples = 1024;
constexpr Duration trouble_memory = 10s;
constexpr size_t most_named = 8;
constexpr size_t most_logged = 64;

std::string names_of(const std::ranges::sized_range auto& channels, size_t most) {
  std::vector<std::string> names;
  names.reserve(std::ranges::size(channels));
  for (const LinkChannel& each : channels) {
    names.push_back(fmt::format("{}:{}", each.link, each.channel));
  }
  return fmt::format("channel{} {}", names.size() == 1 ? "" : "s", some_of(names, most));
}

ChannelCondition condition_of(const ChannelState& channel) {
  switch (channel.mask) {
    case ChannelState::Mask::configured:
      return ChannelCondition::masked;
    case ChannelState::Mask::screaming:
      return ChannelCondition::screaming;
    case ChannelState::Mask::none:
      break;
  }
  const bool is_stuck = channel.tally.distance == 0 && channel.tally.samples >= least_telling_samples;
  return is_stuck ? ChannelCondition::stuck : ChannelCondition::good;
}

double ratio(int64_t count, int64_t samples) {
  return static_cast<double>(count) / static_cast<double>(std::max<int64_t>(samples, 1));
}

}  // namespace

ChannelHealth::ChannelHealth(const Geometry& geometry, std::span<const LinkId> links)
    : geometry_(geometry),
      period_(std::max<Duration>(1s, 2 * least_telling_samples * geometry.sample_period)) {
  for (const LinkId link : links) {
    figures_.push_back({link});
  }
}

void ChannelHealth::note(const HitSlice& slice, std::span<ChannelState> channels, Instant now) {
  noted_at_ = now;
  note_troubles(slice, now);
  forget_old(now);
  tallied_ += slice.window.size();
  if (tallied_ >= period_) {
    tallied_ = {};
    take_tallies(channels);
  }
}

void ChannelHealth::take_tallies(std::span<ChannelState> channels) {
  for (size_t place = 0; place < figures_.size(); ++place) {
    std::vector<ChannelFigures>& figures = figures_[place].channels;
    figures.clear();
    for (ChannelState& channel : channels.subspan(place * geometry_.channels, geometry_.channels)) {
      const ChannelState::Tally& tally = channel.tally;
      if (tally.samples > 0 && channel.pedestal != ChannelState::no_pedestal) {
        figures.push_back({ratio(channel.pedestal, ChannelState::parts_of_count),
                           rms_per_distance * ratio(tally.distance, tally.samples),
                           ratio(tally.hits, tally.samples_for_hits) / seconds(geometry_.sample_period),
                           condition_of(channel)});
      }
      channel.tally = {};
    }
  }
}

void ChannelHealth::note_troubles(const HitSlice& slice, Instant now) {
  std::vector<LinkChannel> begun;
  for (const Unsearched& entry : slice.unsearched) {
    for (LinkId link = entry.links.begin; link < entry.links.end; ++link) {
      if (entry.reason == UnsearchedReason::flooded) {
        flooded_at_[link] = now;
      } else if (entry.reason == UnsearchedReason::screaming &&
                 screamed_at_.insert_or_assign({link, *entry.channel}, now).second) {
        begun.push_back({link, *entry.channel});
      }
    }
  }
  if (!begun.empty()) {
    spdlog::warn("masking {} for screaming", names_of(begun, most_logged));
  }
}

void ChannelHealth::forget_old(Instant now) {
  if (now - noted_at_ > trouble_memory) {
    std::ranges::for_each(figures_, [](LinkFigures& link) { link.channels.clear(); });
  }
  const auto is_over = [&](const auto& each) { return now - each.second > trouble_memory; };
  if (auto ended = screamed_at_ | std::views::filter(is_over) | std::views::keys; !ended.empty()) {
    spdlog::info("no screaming for {} s from {}", seconds(trouble_memory),
                 names_of(std::vector<LinkChannel>(ended.begin(), ended.end()), most_logged));
  }
  std::erase_if(screamed_at_, is_over);
  std::erase_if(flooded_at_, is_over);
}

ChannelReport ChannelHealth::report(LinkRange links) const {
  ChannelReport report;
  std::ranges::copy_if(figures_, std::back_inserter(report.links),
                       [&](const LinkFigures& each) { return links.contains(each.link); });
  return report;
}

std::vector<LinkChannel> ChannelHealth::those_that_are(ChannelCondition condition) const {
  std::vector<LinkChannel> found;
  for (const LinkFigures& link : figures_) {
    for (uint32_t number = 0; number < link.channels.size(); ++number) {
      if (link.channels[number].condition == condition) {
        found.push_back({link.link, number});
      }
    }
  }
  return found;
}

void ChannelHealth::add_to(Report& report) const {
  const std::vector<LinkChannel> stuck = those_that_are(ChannelCondition::stuck);
  report.metrics.push_back({"stuck_channels", static_cast<double>(stuck.size())});
  report.metrics.push_back({"screaming_channels", static_cast<double>(screamed_at_.size())});
  report.metrics.push_back(
      {"masked_channels", static_cast<double>(those_that_are(ChannelCondition::masked).size())});
  if (!stuck.empty()) {
    report.alarms.push_back(fmt::format("stuck at one value: {}", names_of(stuck, most_named)));
  }
  if (!screamed_at_.empty()) {
    report.alarms.push_back(fmt::format("masked for screaming, with more hits than hits.max_rate_hz: {}",
                                        names_of(std::views::keys(screamed_at_), most_named)));
  }
  if (const auto links = std::views::keys(flooded_at_); !links.empty()) {
    report.alarms.push_back(fmt::format(
        "more hits or gaps than a slice holds, so some are left out: link{} {}", links.size() == 1 ? "" : "s",
        some_of(std::vector<LinkId>(links.begin(), links.end()), most_named)));
  }
}

}  // namespace pluck
