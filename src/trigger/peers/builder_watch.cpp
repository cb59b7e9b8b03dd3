#include "trigger/peers/builder_watch.h"

namespace pluck {
namespace {

constexpr Duration ask_interval = 100ms;
constexpr size_t turns_per_round = 20;
constexpr Duration patience = 500ms;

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

}  // namespace

BuilderWatch::BuilderWatch(World& world, const Config& config)
    : world_(world),
      nodes_(config.nodes_of(Role::builder)),
      readouts_by_module_(readouts_by_module(config)),
      builders_(nodes_.size()) {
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
  std::optional<Duration> shortest;
  for (const Builder& builder : builders_) {
    if (!builder.answers) {
      continue;
    }
    const std::optional<Duration> lasted = find_unreached(builder.unreached, readout);
    if (!lasted || world_.now() - builder.answers_since < time_to_reconnect) {
      return 0ns;
    }
    shortest = std::min(*lasted, shortest.value_or(*lasted));
  }
  return shortest.value_or(0ns);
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
  builders_[builder] = {.answers = true,
                        .can_store = state.can_store,
                        .answers_since = since,
                        .unreached = std::move(state.unreached)};
}

void BuilderWatch::on_open(uint32_t builder) {
  world_.send(peer_of(nodes_[builder]), AskBuilder{in_doubt_});
  builders_[builder].silence.expect_answer(world_.now());
}

Instant BuilderWatch::step() {
  const Instant now = world_.now();
  if (now < next_round_) {
    return next_round_;
  }
  in_doubt_ = std::exchange(asked_about_, {});
  for (const Builder& builder : builders_) {
    for (const Unreached& some : builder.answers ? builder.unreached : std::span<const Unreached>()) {
      in_doubt_.add(some.readouts);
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
