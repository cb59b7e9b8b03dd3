#include "sim/work_ahead.h"

#include <ranges>

#include "trigger/sequencer/admission/scattered_backlog.h"

namespace pluck::sim {
namespace {

/// For the leader's threads to tell each other that a trigger is done.
constexpr Duration time_to_review = 100ms;
/// For which a dead client's decision may still be on its way, or in a page that is not committed.
constexpr Duration longest_limbo = 10s;
constexpr size_t least_credit = 256;
/// Of the million places, those that the triggers of a silent node may take.
constexpr double places = 0.75 * (1 << 20);

}  // namespace

double common_share(const Config& config) {
  double common = 1;
  for (const TypeShare& reserved : config.shares) {
    common -= reserved.share;
  }
  return common;
}

/// The moment after which no leader had it in hand.
Duration WorkAhead::done_by(const Attempt& other) const {
  if (other.complete || other.refusal) {
    return other.heard_at;
  }
  const LoggedTrigger* logged = ledger_.find(other.decision);
  if (other.is_open() || (logged != nullptr && !logged->saved_at)) {
    return loop_.elapsed();
  }
  return logged != nullptr ? *logged->saved_at : std::min(loop_.elapsed(), other.sent_at + longest_limbo);
}

/// Whether the test holds for one of the ordinary decisions that a leader may have had beside the attempt.
bool WorkAhead::any_rival(const Attempt& attempt, const std::function<bool(const Attempt&)>& test) const {
  return std::ranges::any_of(sent_ | std::views::reverse, [&](const Attempt* other) {
    return other != &attempt && !other->decision.dump &&
           done_by(*other) + time_to_review >= attempt.sent_at && test(*other);
  });
}

ModuleList WorkAhead::possible_modules(const Decision& decision) const {
  if (const auto* listed = std::get_if<ListedModules>(&decision.selector)) {
    return {listed->modules.begin(), listed->modules.end()};
  }
  if (const LoggedTrigger* logged = ledger_.find(decision);
      logged != nullptr && are_same(logged->accepted.decision, decision)) {
    return logged->accepted.modules;
  }
  ModuleList all;
  for (ModuleId module; module.value < config_.detector.modules; ++module) {
    all.push_back(module);
  }
  return all;
}

bool WorkAhead::fills_a_hold(const Attempt& attempt) const {
  const Geometry& detector = config_.detector;
  const double room =
      static_cast<double>(detector.frames_in(config_.hold) * frame_samples) * common_share(config_);
  const auto frames_of = [&](const Attempt& each) {
    return whole_frames(detector.samples_in(each.decision.window()));
  };
  std::map<ModuleId, SampleSet> held;
  for (const ModuleId module : possible_modules(attempt.decision)) {
    held[module].add(frames_of(attempt));
  }
  const auto overflows = [&](SampleSet& samples, SampleRange more) {
    samples.add(more);
    int64_t size = 0;
    for (const SampleRange range : samples.ranges) {
      size += range.size();
    }
    return static_cast<double>(size) > room;
  };
  return any_rival(attempt, [&](const Attempt& other) {
    return !other.refusal && std::ranges::any_of(possible_modules(other.decision), [&](ModuleId module) {
      return held.contains(module) && overflows(held[module], frames_of(other));
    });
  });
}

/// An overload lasts until the wait is down to a quarter of its limit.
bool WorkAhead::is_behind(const Attempt& attempt, Duration lead) const {
  const Duration long_wait = from_seconds(seconds(config_.max_wait) * common_share(config_) / 4);
  const DetectorTime origin = loop_.clock() - loop_.elapsed();
  double waiting = 0;
  return any_rival(attempt, [&](const Attempt& other) {
    if (other.refusal) {
      return false;
    }
    const LoggedTrigger* logged = ledger_.find(other.decision);
    const Duration due = std::max(other.sent_at, other.decision.window().end - origin - lead);
    const Duration saved = logged != nullptr && logged->saved_at ? *logged->saved_at : done_by(other);
    return ++waiting >= places * common_share(config_) || saved - due > long_wait;
  });
}

bool WorkAhead::is_among_many_late(const Attempt& attempt) const {
  const auto is_late = [this](const Attempt& any) {
    return any.decision.window().end < loop_.clock() - 500ms;
  };
  int64_t windows = 0;
  return is_late(attempt) && any_rival(attempt, [&](const Attempt& other) {
           windows += is_late(other) ? std::ssize(possible_modules(other.decision)) : 0;
           return windows >= ScatteredBacklog::most_windows;
         });
}

bool WorkAhead::is_flood(const Attempt& attempt) const {
  size_t open = 0;
  return any_rival(attempt, [&](const Attempt& /*other*/) { return ++open >= least_credit; });
}

}  // namespace pluck::sim
