#include "trigger/sequencer/stage_meter.h"

#include <algorithm>

#include "core/groups.h"

namespace pluck {
namespace {

constexpr Duration period = 2s;
/// With fewer, the median says nothing of what is typical.
constexpr size_t least_hosts = 3;
/// A machine is slow if its parts take this many times the typical time, and this much longer.
constexpr int slow_factor = 3;
constexpr Duration slow_margin = 30ms;
/// The slowest hosts finish no part for long stretches, which is no sign that they have recovered.
constexpr Duration longest_remembered = 30s;

Duration time_of(const Part& part) {
  return part.fetch_time + part.store_time;
}

}  // namespace

StageMeter::StageMeter(const Config& config, Epoch epoch) : times_{.epoch = epoch} {
  times_.groups.resize(ReadoutGroups(config).size());
  relieved_.resize(times_.groups.size());
  for (const Node& builder : config.nodes_of(Role::builder)) {
    const auto known =
        std::ranges::find_if(hosts_, [&](const Host& host) { return host.pace.host == builder.host; });
    host_of_builder_.push_back(known - hosts_.begin());
    if (known == hosts_.end()) {
      hosts_.push_back({.pace = {.host = builder.host}});
    }
  }
  times_.builders.resize(host_of_builder_.size());
}

void StageMeter::count_batch(uint32_t group, Instant created, Instant sent, Instant now,
                             std::span<const Part> parts, Duration lag) {
  period_start_ = std::min(period_start_, now);
  if (now >= period_start_ + period) {
    compare_hosts(now);
  }
  const Part* slowest = nullptr;
  for (const Part& part : parts) {
    if (part.builder >= host_of_builder_.size() || time_of(part) <= 0ns) {
      continue;
    }
    times_.builders[part.builder].fetch.add(part.fetch_time);
    times_.builders[part.builder].store.add(part.store_time);
    Host& host = hosts_[host_of_builder_[part.builder]];
    if (part.store_time > 0ns) {  // Any host is quick to store nothing.
      host.time += time_of(part);
      ++host.parts;
    }
    host.was_late = host.was_late || part.was_late;
    slowest = slowest == nullptr || time_of(part) > time_of(*slowest) ? &part : slowest;
  }
  GroupStages& stages = times_.groups.at(group);
  const Duration fetch_lag = slowest != nullptr ? std::min(slowest->lag_time, slowest->fetch_time) : 0ns;
  stages.lag.add(lag + fetch_lag);
  stages.queue.add(sent - created - lag);
  stages.relay.add(now - sent - (slowest != nullptr ? time_of(*slowest) : 0ns));
  stages.fetch.add(slowest != nullptr ? slowest->fetch_time - fetch_lag : 0ns);
  stages.store.add(slowest != nullptr ? slowest->store_time : 0ns);
}

void StageMeter::count_relieved(uint32_t group, Instant sent, const RangeSet<uint32_t>& builders) {
  Relieved& newest = relieved_.at(group);
  if (sent < newest.sent) {
    return;
  }
  for (const Range<uint32_t> range : builders.ranges) {
    for (uint32_t builder = range.begin; builder < range.end; ++builder) {
      Host& host = hosts_[host_of_builder_.at(builder)];
      host.was_relieved = true;
      host.was_late = host.was_late || !newest.builders.contains(builder);
    }
  }
  newest.sent = sent;
  newest.builders = builders;
}

/// A period counts as its usual length however late it ends, or one slow part before a pause would be a long
/// spell. A period that shows nothing of a host neither lengthens its spell nor ends it.
void StageMeter::compare_hosts(Instant now) {
  std::vector<Host*> working;
  for (Host& host : hosts_) {
    if (host.parts > 0) {
      host.pace.part_time = std::exchange(host.time, {}) / host.parts;
    }
    if (host.is_judged()) {
      host.last_judged = now;
    }
    if (host.is_judged() || (host.suspect_for > 0ns && now < host.last_judged + longest_remembered)) {
      working.push_back(&host);
    } else {
      host.pace.slow_for = host.suspect_for = {};
    }
  }
  period_start_ = now;
  slowest_ = {};
  if (working.size() >= least_hosts) {
    rank(std::move(working));
  }
  for (Host& host : hosts_) {
    host.parts = 0;
    host.was_relieved = host.was_late = false;
  }
}

void StageMeter::rank(std::vector<Host*> working) {
  std::ranges::stable_sort(working, std::greater{}, [](const Host* host) {
    return std::pair(host->was_relieved, host->pace.part_time);
  });
  const Duration typical = slowest_.typical_part_time = working[working.size() / 2]->pace.part_time;
  for (Host* host : working) {
    HostPace& pace = host->pace;
    if (host->is_judged()) {
      const bool is_slow =
          host->parts > 0 && pace.part_time > std::max(slow_factor * typical, typical + slow_margin);
      host->suspect_for = is_slow || host->was_relieved ? host->suspect_for + period : 0ns;
      if (host->was_late || is_slow || !host->was_relieved) {
        pace.slow_for = host->suspect_for;
      }
    }
    if (slowest_.hosts.size() < SlowestHosts::most_named) {
      slowest_.hosts.push_back(pace);
    }
  }
}

SlowestHosts StageMeter::slowest(Instant now) const {
  return now - 2 * period < period_start_ ? slowest_ : SlowestHosts{};
}

}  // namespace pluck
