#include "trigger/model/builder_watch.h"

#include <map>

namespace pluck {
namespace {

constexpr Duration ask_interval = 100ms;
constexpr size_t turns_per_round = 20;
constexpr Duration patience = 500ms;
/// A builder tries this many nodes in doubt, or more if each would otherwise be tried by fewer builders.
constexpr uint64_t least_trials = 16;
/// In place of how long a builder has missed a node that it was spared.
constexpr Duration untried = Duration::max();

std::optional<Duration> find_unreached(std::span<const Unreached> unreached, uint32_t readout) {
  const auto found =
      std::ranges::find_if(unreached, [=](const Unreached& some) { return some.readouts.contains(readout); });
  return found == unreached.end() ? std::nullopt : std::optional(found->lasted);
}

std::vector<RangeSet<uint32_t>> readouts_by_module(const Config& config) {
  std::vector<RangeSet<uint32_t>> modules;
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    RangeSet<uint32_t>& readouts = modules.emplace_back();
    for (const LinkRun& run : runs) {
      readouts.add({run.readout, run.readout + 1});
    }
  }
  return modules;
}

std::vector<RangeSet<uint32_t>> neighbours_by_builder(const Config& config,
                                                      std::span<const RangeSet<uint32_t>> modules) {
  std::map<std::string_view, RangeSet<uint32_t>> by_host;
  for (const RangeSet<uint32_t>& readouts : modules) {
    for (const Range<uint32_t> range : readouts.ranges) {
      for (const Node& readout : config.nodes_of(Role::readout).subspan(range.begin, range.size())) {
        by_host[readout.host].add(readouts);
      }
    }
  }
  std::vector<RangeSet<uint32_t>> neighbours;
  for (const Node& builder : config.nodes_of(Role::builder)) {
    neighbours.push_back(by_host[builder.host]);
  }
  return neighbours;
}

}  // namespace

BuilderWatch::BuilderWatch(World& world, const Config& config)
    : world_(world),
      nodes_(config.nodes_of(Role::builder)),
      readouts_by_module_(readouts_by_module(config)),
      builders_(nodes_.size()),
      neighbours_(neighbours_by_builder(config, readouts_by_module_)) {
  for (const Node& node : nodes_) {
    world_.dial(node.id);
  }
}

bool BuilderWatch::any_answers() const {
  return std::ranges::any_of(builders_, &Builder::answers);
}

bool BuilderWatch::has_answered_for(uint32_t builder, Duration length) const {
  return builders_[builder].answers && world_.now() - builders_[builder].answers_since >= length;
}

RangeSet<uint32_t> BuilderWatch::silent() const {
  RangeSet<uint32_t> silent;
  for (const Node& node : nodes_) {
    if (!builders_[node.index].answers) {
      silent.add({node.index, node.index + 1});
    }
  }
  return silent;
}

bool BuilderWatch::reaches_any(uint32_t builder, Range<uint32_t> readouts) const {
  RangeSet<uint32_t> left{{readouts}};
  for (const Unreached& some : builders_[builder].unreached) {
    left.remove(some.readouts);
  }
  return !left.empty();
}

void BuilderWatch::ask_about(std::span<const Unreached> readouts) {
  for (const Unreached& some : readouts) {
    asked_about_.add(some.readouts);
  }
}

bool BuilderWatch::has_better_than(uint32_t builder) const {
  return !is_usable(builder) &&
         std::ranges::any_of(nodes_, [this](const Node& node) { return is_usable(node.index); });
}

std::optional<uint32_t> BuilderWatch::next_that_reaches(uint32_t readout, uint32_t first) const {
  for (size_t turn = 0; turn < builders_.size(); ++turn) {
    const uint32_t builder = (first + turn) % builders_.size();
    if (builders_[builder].answers && !find_unreached(builders_[builder].unreached, readout)) {
      return builder;
    }
  }
  return std::nullopt;
}

Duration BuilderWatch::unreached_for(uint32_t readout) const {
  Duration shortest = untried;
  for (const Builder& builder : builders_) {
    if (!builder.answers) {
      continue;
    }
    const std::optional<Duration> lasted = find_unreached(builder.unreached, readout);
    if (!lasted || world_.now() - builder.answers_since < time_to_reconnect) {
      return 0ns;
    }
    shortest = std::min(*lasted, shortest);
  }
  return shortest == untried ? 0ns : shortest;
}

std::vector<uint32_t> BuilderWatch::sources_in_doubt(const Job& job) const {
  std::vector<uint32_t> sources;
  if (std::ranges::all_of(builders_, [](const Builder& builder) { return builder.unreached.empty(); })) {
    return sources;
  }
  RangeSet<uint32_t> readouts;
  for (const ModuleRanges& wanted : job.wanted) {
    readouts.add(readouts_by_module_[wanted.module.value]);
  }
  for (const Range<uint32_t> range : readouts.ranges) {
    for (uint32_t readout = range.begin; readout < range.end; ++readout) {
      sources.push_back(readout);
    }
  }
  return sources;
}

size_t BuilderWatch::count_unreached(uint32_t builder, std::span<const uint32_t> readouts) const {
  size_t count = 0;
  for (const Unreached& some : builders_[builder].unreached) {
    const auto first = std::ranges::lower_bound(readouts, some.readouts.begin);
    count += std::lower_bound(first, readouts.end(), some.readouts.end) - first;
  }
  return count;
}

void BuilderWatch::on_state(uint32_t builder, BuilderState state) {
  const Instant since = builders_[builder].answers ? builders_[builder].answers_since : world_.now();
  RangeSet<uint32_t> missed;
  for (const Unreached& some : state.unreached) {
    missed.add(some.readouts);
  }
  const RangeSet<uint32_t> spared = builders_[builder].spared - missed;
  for (const Range<uint32_t> range : spared.ranges) {
    state.unreached.push_back({range, untried});
  }
  builders_[builder] = {.answers = true,
                        .can_store = state.can_store,
                        .answers_since = since,
                        .missed = std::move(missed),
                        .unreached = std::move(state.unreached)};
}

/// A stretch of them, since a job needs neighbouring nodes. By Fibonacci hashing, the stretches cover all
/// evenly, and a node's builders lie far apart.
RangeSet<uint32_t> BuilderWatch::share_of_doubts(uint32_t builder) const {
  uint64_t count = 0;
  for (const Range<uint32_t> range : in_doubt_.ranges) {
    count += range.size();
  }
  const uint64_t length = std::max(least_trials, (least_trials * count + nodes_.size() - 1) / nodes_.size());
  if (length >= count) {
    return in_doubt_;
  }
  const uint32_t hash = builder * 0x9E3779B9U;
  uint64_t place = count - (hash * count >> 32);
  RangeSet<uint32_t> share;
  for (const Range<uint32_t> range : in_doubt_.ranges) {
    for (uint32_t readout = range.begin; readout < range.end; ++readout) {
      if (place++ % count < length) {
        share.add({readout, readout + 1});
      }
    }
  }
  return share;
}

void BuilderWatch::on_open(uint32_t builder) {
  const AskBuilder question{share_of_doubts(builder)};
  builders_[builder].spared = in_doubt_ - question.in_doubt - neighbours_[builder];
  world_.send(peer_of(nodes_[builder]), question);
  builders_[builder].silence.expect_answer(world_.now());
}

Instant BuilderWatch::step() {
  const Instant now = world_.now();
  if (now < next_round_) {
    return next_round_;
  }
  in_doubt_ = std::exchange(asked_about_, {});
  for (const Builder& builder : builders_) {
    if (builder.answers) {
      in_doubt_.add(builder.missed);
    }
  }
  const bool is_all_well = in_doubt_.empty() && std::ranges::all_of(nodes_, [this](const Node& node) {
                             return is_usable(node.index);
                           });
  for (size_t turn = 0; turn < std::min(turns_per_round, builders_.size()); ++turn) {
    const uint32_t builder = next_turn_++ % builders_.size();
    if (!is_all_well || !reserve_.contains(builder)) {
      ask_soon(builder);
    }
  }
  for (const Node& node : nodes_) {
    Builder& builder = builders_[node.index];
    if (builder.silence.has_lasted(patience, now)) {
      builder.answers = false;
    } else if (builder.is_due && !builder.silence.waiting() && world_.is_open(peer_of(node))) {
      on_open(node.index);
    }
  }
  next_round_ = now + ask_interval;
  return next_round_;
}

}  // namespace pluck
