#include "trigger/election/colleagues.h"

#include "trigger/election/relay.h"

namespace pluck {
namespace {

constexpr Duration probe_interval = 20ms;
/// While there is nothing to ask and nothing is late, it probes only in one round of so many.
constexpr uint64_t calm_rounds = 3;
constexpr Duration calm_after = 2s;
constexpr Duration patience = 500ms;
/// A lost packet blocks its connection, for longer with each further loss, and the news must still get
/// through.
constexpr uint32_t lines_to_other_hosts = 8;

}  // namespace

Colleagues::Colleagues(World& world, const Config& config, const Node& self) : world_(world) {
  for (const Node& node : config.nodes_of(Role::trigger)) {
    if (node.id == self.id) {
      continue;
    }
    for (uint32_t line = 0; line < (node.host == self.host ? 1 : lines_to_other_hosts); ++line) {
      lines_.push_back({peer_of(node.id, Relay::most_clients + line), colleagues_.size()});
      world_.keep_open(lines_.back().peer);
    }
    colleagues_.push_back({&node, node.host == self.host});
    if (Path& path = paths_.emplace_back(); node.host != self.host) {
      path.large_packets.emplace(world, peer_of(node.id, Relay::most_clients + lines_to_other_hosts));
    }
  }
}

std::optional<std::string> Colleagues::obstacle_of(const Colleague& colleague) const {
  if (colleague.asked_at < world_.now() - patience) {
    return fmt::format("{} does not answer the leader", colleague.node->name);
  }
  if (colleague.fitness.obstacle) {
    return fmt::format("{} is not ready ({})", colleague.node->name, *colleague.fitness.obstacle);
  }
  return std::nullopt;
}

const Colleagues::Colleague* Colleagues::best(absl::FunctionRef<bool(const Colleague&)> is_wanted) const {
  const auto cost = [](const MachinePace& pace) {
    return std::tuple(!pace.is_willing, std::max(pace.halts, pace.path_hold_ups), pace.audition.loss);
  };
  const Colleague* best = nullptr;
  for (const Colleague& colleague : colleagues_) {
    if (is_wanted(colleague) && !obstacle_of(colleague) &&
        (best == nullptr || cost(colleague.fitness.pace) < cost(best->fitness.pace))) {
      best = &colleague;
    }
  }
  return best;
}

Duration Colleagues::least_sum(std::span<const Path> paths, Instant now) {
  const auto sum_of = [now](const Path& path) { return path.hold_ups.at(now); };
  return paths.empty() ? 0ns : sum_of(std::ranges::min(paths, {}, sum_of));
}

Duration Colleagues::path_hold_ups_so_far() const {
  const Instant now = world_.now();
  std::vector<Path> paths = paths_;
  for (const Line& line : lines_) {
    paths[line.colleague].hold_ups.note(line.wait_until(now), now);
  }
  return least_sum(paths, now);
}

bool Colleagues::were_all_held_up_since(Instant then) const {
  return std::ranges::all_of(paths_, [then](const Path& path) { return path.hold_ups.has_one_since(then); });
}

bool Colleagues::drops_large_packets() const {
  const auto any = [this](bool (LargePacketCheck::*verdict)() const) {
    return std::ranges::any_of(paths_, [=](const Path& path) {
      return path.large_packets && std::invoke(verdict, *path.large_packets);
    });
  };
  return any(&LargePacketCheck::fails) && !any(&LargePacketCheck::passes);
}

bool Colleagues::owns(Peer peer) const {
  return peer < first_accepted_peer &&
         (std::ranges::count(lines_, peer, &Line::peer) > 0 ||
          std::ranges::any_of(paths_, [=](const Path& path) { return path.has_echoes_on(peer); }));
}

LargePacketCheck* Colleagues::check_on(Peer peer) {
  const auto found = std::ranges::find_if(paths_, [=](const Path& path) { return path.has_echoes_on(peer); });
  return found == paths_.end() ? nullptr : &found->large_packets.value();
}

void Colleagues::on_close(Peer peer) {
  if (LargePacketCheck* const check = check_on(peer)) {
    check->on_close();
  } else {
    std::ranges::find(lines_, peer, &Line::peer)->asked_at.reset();
  }
}

/// An answer that has waited for this node says nothing about the path.
void Colleagues::note_own_turn() {
  if (const Instant now = world_.now(); now - std::exchange(last_turn_, now) > 2 * probe_interval) {
    for (Line& line : lines_) {
      line.is_timed = false;
    }
  }
}

/// The path works, so a probe that was sent just before is held up by itself.
void Colleagues::time_overtaken(size_t colleague, Instant asked_at) {
  for (Line& line : lines_) {
    line.is_timed |= line.colleague == colleague && line.asked_at > asked_at - 2 * probe_interval;
  }
}

bool Colleagues::on_message(Peer peer, const Message& message) {
  note_own_turn();
  if (LargePacketCheck* const check = check_on(peer)) {
    return check->on_message(message);
  }
  Line& line = *std::ranges::find(lines_, peer, &Line::peer);
  // Once its own round is overdue, this node is not looking, so the answer may have been here since.
  const Duration wait = line.wait_until(std::min(world_.now(), next_round_));
  const std::optional<Instant> asked_at = std::exchange(line.asked_at, std::nullopt);
  return asked_at && dispatch<Fitness>(message, [&](Fitness fitness) {
           Path& path = paths_[line.colleague];
           path.has_answered = true;
           if (world_.now() - *asked_at < probe_interval) {
             time_overtaken(line.colleague, *asked_at);
           }
           path.hold_ups.note(wait, world_.now());
           if (Colleague& colleague = colleagues_[line.colleague]; *asked_at > colleague.asked_at) {
             colleague.fitness = std::move(fitness);
             colleague.asked_at = *asked_at;
           }
         });
}

void Colleagues::probe(size_t colleague, const Probe& probe) {
  const auto line = std::ranges::find_if(lines_, [&](const Line& one) {
    return one.colleague == colleague && !one.asked_at && world_.is_open(one.peer);
  });
  if (line != lines_.end()) {
    line->asked_at = world_.now();
    line->is_timed =
        std::exchange(paths_[colleague].has_answered, false) && !colleagues_[colleague].shares_host;
    world_.send(line->peer, probe);
  }
}

bool Colleagues::is_calm() const {
  const Instant now = world_.now();
  return std::ranges::none_of(lines_, [&](const Line& line) {
    return line.wait_until(now) >= probe_interval ||
           paths_[line.colleague].hold_ups.has_one_since(now - calm_after);
  });
}

void Colleagues::check_large_packets(size_t colleague) {
  if (Path& path = paths_[colleague]; path.large_packets) {
    path.large_packets->step(colleagues_[colleague].asked_at);
    if (path.large_packets->fails()) {
      path.hold_ups.note(HoldUps::most_for_one, last_turn_);
    }
  }
}

Instant Colleagues::step(absl::FunctionRef<Probe(const Node&)> probe_for) {
  note_own_turn();
  if (last_turn_ >= next_round_) {
    next_round_ = last_turn_ + probe_interval;
    for (Line& line : lines_) {
      // It can count for no more, so there is no need to wait for its answer.
      if (line.wait_until(last_turn_) >= HoldUps::most_for_one && std::exchange(line.is_timed, false)) {
        paths_[line.colleague].hold_ups.note(HoldUps::most_for_one, last_turn_);
      }
    }
    const bool is_due = ++rounds_ % calm_rounds == 0 || !is_calm();
    for (size_t colleague = 0; colleague < colleagues_.size(); ++colleague) {
      check_large_packets(colleague);
      if (const Probe next = probe_for(*colleagues_[colleague].node); is_due || next.offers_lead) {
        probe(colleague, next);
      }
    }
  }
  return next_round_;
}

}  // namespace pluck
