#include "trigger/election/slowness.h"

namespace pluck {
namespace {

/// It must get this many times the leader's processor time, and lose that much less.
constexpr double least_gain = 1.5;
/// Of two threads on one machine, one may share a core for a while, and so get half as much as the other.
constexpr double least_gain_on_one_machine = 2.25;
constexpr double whole_core = 0.95;
/// Of the cores. With this much stolen, commits take twice as long.
constexpr double sick_theft = 0.3;
/// A standby has less work, and so less that can be stolen.
constexpr double harmless_theft = 0.06;
/// A node that has just started has had no time to be held up.
constexpr Duration time_to_be_known = 2s;
constexpr Duration lately = 1s;
/// An audition takes a core from a machine that may be short of them, so those in vain become rare.
constexpr Duration longest_pause = 15s;
constexpr Duration shortest_rest = 10s;
constexpr Duration longest_rest = 1h;

bool has_few_hold_ups(const MachinePace& pace, Duration leaders) {
  return HoldUps::are_few(std::max(pace.halts, pace.path_hold_ups), leaders);
}

}  // namespace

std::optional<Slowness::Verdict> Slowness::judge() {
  if (world_.now() < rests_until_) {
    return std::nullopt;
  }
  call_audition_if_due();
  if (audition() != 0) {
    const auto passes = [this](const Colleagues::Colleague& one) { return judge_audition(one).has_value(); };
    if (const Colleagues::Colleague* best = colleagues_.best(passes)) {
      return judge_audition(*best);
    }
  }
  const std::optional<Verdict> verdict = judge_paths();
  return verdict ? verdict : judge_theft();
}

std::optional<Slowness::Verdict> Slowness::judge_theft() const {
  const double own = theft_.least().value_or(0);
  if (own < sick_theft) {
    return std::nullopt;
  }
  const Colleagues::Colleague* const best = colleagues_.best([this](const Colleagues::Colleague& colleague) {
    const MachinePace& pace = colleague.fitness.pace;
    return pace.is_willing && pace.stolen.value_or(1) <= harmless_theft &&
           has_few_hold_ups(pace, HoldUps::many) && !shares_machine(colleague);
  });
  if (best == nullptr) {
    return std::nullopt;
  }
  return Verdict{best, fmt::format("{:.0f}% of this machine's cores are stolen", 100 * own)};
}

bool Slowness::shares_machine(const Colleagues::Colleague& colleague) const {
  return colleague.shares_host || (boot_ != 0 && colleague.fitness.pace.boot == boot_);
}

bool Slowness::has_slow_paths() const {
  const Duration own = colleagues_.path_hold_ups();
  return own >= HoldUps::many - HoldUps::most_for_one &&
         colleagues_.were_all_held_up_since(world_.now() - lately) &&
         std::ranges::any_of(colleagues_.all(), [own](const Colleagues::Colleague& colleague) {
           return has_few_hold_ups(colleague.fitness.pace, own);
         });
}

std::optional<Slowness::Verdict> Slowness::judge_paths() {
  const Duration own = colleagues_.path_hold_ups();
  held_up_since_ = own < HoldUps::many ? never : std::min(held_up_since_, world_.now());
  if (held_up_since_ == never || !has_slow_paths()) {
    return std::nullopt;
  }
  const Colleagues::Colleague* const best = colleagues_.best([&](const Colleagues::Colleague& colleague) {
    return colleague.asked_at >= held_up_since_ && colleague.fitness.pace.is_willing &&
           has_few_hold_ups(colleague.fitness.pace, own);
  });
  return best != nullptr ? std::optional(Verdict{best, "the network keeps holding this node up", true})
                         : std::nullopt;
}

std::optional<Slowness::Verdict> Slowness::judge_audition(const Colleagues::Colleague& colleague) const {
  const MachinePace& pace = colleague.fitness.pace;
  if (pace.audition.id != audition_.id || !pace.is_willing) {
    return std::nullopt;
  }
  const Duration halts = pace_.halts().at(world_.now());
  const double loss = pace_.lasting_loss();
  if (loss >= OwnPace::starving_loss && pace.halts < HoldUps::many && gets_more_time(colleague)) {
    return Verdict{&colleague,
                   fmt::format("this node cannot run for {:.0f}% of the time, and that one for {:.0f}%",
                               100 * loss, 100 * pace.audition.loss)};
  }
  if (halts >= HoldUps::many && pace.audition.cores > 1 - OwnPace::starving_loss &&
      has_few_hold_ups(pace, halts)) {
    return Verdict{&colleague, "this node keeps being halted"};
  }
  return std::nullopt;
}

bool Slowness::gets_more_time(const Colleagues::Colleague& colleague) const {
  const Audition& audition = colleague.fitness.pace.audition;
  const double gain = shares_machine(colleague) ? least_gain_on_one_machine : least_gain;
  const double loss = pace_.lasting_loss();
  // This node's threads may share an allowance that the audition has had to itself.
  const bool has_more_cores = audition.cores >= least_gain * pace_.cores() ||
                              (!shares_machine(colleague) && audition.cores >= whole_core);
  return has_more_cores && 1 - audition.loss >= gain * (1 - loss) && least_gain * audition.loss <= loss;
}

void Slowness::call_audition_if_due() {
  const Instant now = world_.now();
  const HoldUps& halts = pace_.halts();
  const bool suffers = pace_.loss() >= OwnPace::starving_loss ||
                       (halts.at(now) >= HoldUps::many && halts.has_one_since(now - lately));
  if (suffers && now >= audition_.until + pause_) {
    const bool is_repeated = now < audition_.until + pause_ + lately;
    pause_ = is_repeated ? std::clamp(2 * pause_, OwnPace::span, longest_pause) : 0ns;
    audition_ = {world_.random() | 1, now + OwnPace::audition_length + 2 * OwnPace::span};
  }
}

void Slowness::begin_rest(Duration led_for) {
  rest_ = led_for > 4 * rest_ ? shortest_rest : std::min(4 * rest_, longest_rest);
  rests_until_ = world_.now() + rest_;
}

MachinePace Slowness::own() const {
  const Instant now = world_.now();
  return {.is_willing = now >= std::max(rests_until_, started_at_ + time_to_be_known),
          .boot = boot_,
          .halts = pace_.halts().at(now),
          .path_hold_ups = colleagues_.path_hold_ups_so_far(),
          .audition = pace_.audition(),
          .stolen = theft_.most()};
}

}  // namespace pluck
