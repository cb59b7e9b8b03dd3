#include "trigger/peers/readout_watch.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

constexpr TimeRange possible_clocks{DetectorTime{}, end_of_time};
constexpr Duration review_interval = 10ms;
/// Each node gets a Keep once a round. With very many nodes a round is longer, to bound the leader's work.
constexpr Duration shortest_round = 100ms;
constexpr Duration round_per_node = 150us;
/// A node that has been silent for this long holds up the `accepted` of its own triggers only.
constexpr Duration patience = 1s;
/// With this long between two reviews, the leader itself was held up.
constexpr Duration own_pause = 500ms;
/// After a cut, some connections come back this much later than others.
constexpr Duration time_to_reconnect = 3s;
/// A module is trusted again once it is no further behind than this.
constexpr Duration normal_lag = 50ms;

}  // namespace

ReadoutWatch::ReadoutWatch(const TriggerContext& context, Epoch epoch, ClaimBook& claims)
    : context_(context),
      nodes_(context.config.nodes_of(Role::readout)),
      epoch_(epoch),
      claims_(claims),
      round_(std::max<Duration>(shortest_round, round_per_node * nodes_.size())),
      readouts_(nodes_.size()),
      modules_(context.config.detector.modules),
      clock_(context.world, nodes_.size()),
      last_review_(context.world.now() - review_interval) {
  ModuleId module;
  for (const std::vector<LinkRun>& runs : link_runs_by_module(context.config)) {
    for (const LinkRun& run : runs) {
      std::vector<ModuleProgress>& served = readouts_[run.readout].modules;
      if (served.empty() || served.back().module != module) {
        served.push_back({module});
        modules_[module.value].readouts.push_back(run.readout);
      }
    }
    ++module;
  }
  for (const Node& node : nodes_) {
    context_.world.dial(node.id);
    readouts_[node.index].is_urgent = true;
  }
}

void ReadoutWatch::hurry(const Module& module) {
  for (const uint32_t readout : module.readouts) {
    readouts_[readout].is_urgent = true;
  }
}

void ReadoutWatch::suspect(ModuleId id) {
  if (id.value >= modules_.size()) {
    return;
  }
  Module& module = modules_[id.value];
  suspects_ += std::exchange(module.is_suspect, true) ? 0 : 1;
  module.answerable = {};
  for (const uint32_t readout : module.readouts) {
    std::ranges::find(readouts_[readout].modules, id, &ModuleProgress::module)->answerable = {};
  }
}

bool ReadoutWatch::can_answer(ModuleId id, SampleIndex end) const {
  const Module& module = modules_[id.value];
  return !module.is_suspect || end <= module.answerable;
}

bool ReadoutWatch::is_reachable(ModuleId module) const {
  const Instant now = context_.world.now();
  return std::ranges::none_of(modules_[module.value].readouts, [&](uint32_t readout) {
    return readouts_[readout].silence.has_lasted(patience, now);
  });
}

void ReadoutWatch::on_kept(uint32_t index, const Kept& kept) {
  Readout& readout = readouts_[index];
  if (kept.epoch != epoch_ || !possible_clocks.contains(kept.clock)) {
    return;
  }
  readout.awaits_answer = false;
  readout.silence.heard();
  claims_.on_kept(index, kept);
  clock_.note(index, kept.clock, readout.asked_at);
  for (const ModuleProgress& progress : kept.modules) {
    const auto known =
        std::ranges::lower_bound(readout.modules, progress.module, {}, &ModuleProgress::module);
    if (known != readout.modules.end() && known->module == progress.module) {
      *known = progress;
    }
  }
}

void ReadoutWatch::on_open(uint32_t readout) {
  readouts_[readout].is_urgent = true;
}

void ReadoutWatch::on_close(uint32_t readout) {
  readouts_[readout].awaits_answer = false;
}

void ReadoutWatch::send_keep(uint32_t index) {
  Readout& readout = readouts_[index];
  const Peer peer = peer_of(nodes_[index]);
  readout.silence.expect_answer(context_.world.now());
  if (readout.awaits_answer || !context_.world.is_open(peer)) {
    return;
  }
  context_.world.send(peer, claims_.next_keep(index));
  readout.asked_at = context_.world.now();
  readout.awaits_answer = true;
  readout.is_urgent = false;
}

Instant ReadoutWatch::step() {
  if (context_.world.now() >= last_review_ + review_interval) {
    review();
  }
  return last_review_ + review_interval;
}

void ReadoutWatch::review() {
  const Instant now = context_.world.now();
  if (now - last_review_ >= own_pause) {
    restart_silences(now);
  }
  const Duration elapsed = std::min(round_, now - std::exchange(last_review_, now));
  const auto turn_at = [&](Duration progress) {
    return progress * static_cast<int64_t>(nodes_.size()) / round_;
  };
  for (int64_t turn = turn_at(round_progress_); turn < turn_at(round_progress_ + elapsed); ++turn) {
    readouts_[turn % nodes_.size()].is_urgent = true;
  }
  round_progress_ += elapsed;
  if (round_progress_ >= round_) {
    round_progress_ -= round_;
    clock_.end_round();
  }
  const Config& config = context_.config;
  claims_.set_endangered(config.detector.sample_from(detector_now() - config.buffer + round_));

  review_secured(now);
  review_silences(now);
  for (ModuleId module; any_suspect() && module.value < modules_.size(); ++module) {
    review_suspect(module);
  }
  for (const Node& node : nodes_) {
    if (readouts_[node.index].is_urgent || claims_.is_urgent(node.index)) {
      send_keep(node.index);
    }
  }
}

/// A node may have answered, or been there to be asked, while this one was frozen.
void ReadoutWatch::restart_silences(Instant now) {
  for (Readout& readout : readouts_) {
    if (readout.silence.waiting() && !readout.is_out) {
      readout.silence.heard();
      readout.silence.expect_answer(now);
    }
  }
}

void ReadoutWatch::review_secured(Instant now) {
  for (const Node& node : nodes_) {
    claims_.pass_over(node.index, readouts_[node.index].silence.has_lasted(patience, now));
  }
  claims_.review();
}

void ReadoutWatch::review_silences(Instant now) {
  // Silence all round says that this node is cut off, and nothing about the readout nodes.
  if (!context_.builders.any_answers()) {
    alone_at_ = now;
  }
  const bool can_judge = now >= alone_at_ + time_to_reconnect;
  bool outs_changed = false;
  for (const Node& node : nodes_) {
    Readout& readout = readouts_[node.index];
    const bool is_out =
        readout.silence.has_lasted(context_.config.ring_length(), now) && (readout.is_out || can_judge);
    if (std::exchange(readout.is_out, is_out) != is_out) {
      spdlog::warn("records {} for {}", is_out ? "no longer wait" : "wait again", node.name);
      outs_changed = true;
    }
  }
  if (outs_changed) {
    unreachable_ = {};
    for (LinkId link; link.value < context_.config.detector.links(); ++link) {
      if (readouts_[context_.config.readout_of(link)].is_out) {
        unreachable_.add({link, link + 1});
      }
    }
  }
}

void ReadoutWatch::review_suspect(ModuleId id) {
  Module& module = modules_[id.value];
  if (!module.is_suspect) {
    return;
  }
  module.answerable = SampleIndex{std::numeric_limits<int64_t>::max()};
  for (const uint32_t index : module.readouts) {
    const Readout& readout = readouts_[index];
    if (!readout.is_out) {
      const auto progress = std::ranges::find(readout.modules, id, &ModuleProgress::module);
      module.answerable = std::min(module.answerable, progress->answerable);
    }
  }
  if (module.answerable >= context_.config.detector.sample_from(detector_now() - normal_lag)) {
    module.is_suspect = false;
    --suspects_;
  } else if (suspects_ * module.readouts.size() * round_per_node < review_interval) {
    hurry(module);
  }
}

}  // namespace pluck
