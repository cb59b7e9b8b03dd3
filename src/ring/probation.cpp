#include "ring/probation.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

constexpr size_t most_seen_ranges = 64;
constexpr Duration pace_memory = 125ms;

}  // namespace

Probation::Verdict Probation::judge(const Packet& packet, bool may_return) {
  const bool is_repeat = run_.packets > 0 && packet.range.end == run_.end;
  if (!is_repeat) {
    follow_run(packet);
    const bool only_catches_up = !may_return || (run_.was_late && behind_ > packet.slack);
    if (run_.may_be_true && run_.packets >= proof_ && packet.earliness >= -packet.slack && !only_catches_up) {
      return Verdict::returned;
    }
    undo_restart(packet);
    if (!may_be_stray(packet) && follow_spell(packet)) {
      return Verdict::served;
    }
  }
  return run_.may_be_true ? Verdict::undecided : Verdict::misstamped;
}

void Probation::follow_run(const Packet& packet) {
  if (run_.packets == 0 || packet.range.begin != run_.end) {
    const bool goes_back =
        spell_ &&
        (std::max(spell_->end(), spell_->strays_end) - packet.range.begin) * sample_period_ > packet.slack;
    // Stray losses would add up to any step.
    if (const Duration skipped = (packet.range.begin - reached_) * sample_period_;
        behind_ > 0ns && skipped > packet.slack) {
      behind_ -= skipped;
    }
    run_ = {.may_be_true = goes_back || !is_ahead_, .was_late = run_.was_late};
  }
  reached_ = std::max(reached_, packet.range.end);
  run_.was_late = run_.was_late || packet.earliness < -packet.slack;
  run_.end = packet.range.end;
  ++run_.packets;
  if (packet.earliness > packet.slack) {
    is_ahead_ = true;
    run_.may_be_true = false;
  } else if (run_.may_be_true && run_.packets >= proof_) {
    is_ahead_ = false;
  }
}

/// If the link goes on from where it was, and no later, the packets that went back were only repeats. But
/// while a backlog drains, those of a step back take no time either.
void Probation::undo_restart(const Packet& packet) {
  if (before_going_back_ && packet.range.end > before_going_back_->end()) {
    Spell before = *std::exchange(before_going_back_, std::nullopt);
    const Duration gain = packet.earliness - before.best_earliness;
    const bool drains = 2 * gain > packet.range.size() * sample_period_;
    if (packet.range.begin == before.end() && gain >= -packet.slack && !drains) {
      spell_ = std::move(before);
    }
  }
}

/// A few packets that skip ahead neither serve the spell nor end it, or one stray a second would keep a link
/// out for ever.
bool Probation::may_be_stray(const Packet& packet) {
  if (!spell_) {
    return false;
  }
  Spell& spell = *spell_;
  if (spell.strays > 0 && packet.range.begin >= spell.strays_begin) {
    ++spell.strays;
  } else {
    const bool skips = (packet.range.begin - spell.end()) * sample_period_ > packet.slack;
    spell.strays = skips && packet.earliness > spell.earliness + packet.slack ? 1 : 0;
    spell.strays_begin = packet.range.begin;
  }
  if (spell.strays > 0) {
    spell.strays_end = std::max(spell.strays_end, packet.range.end);
  }
  return spell.strays > 0 && spell.strays < proof_;
}

/// Losses have left too few packets that came a second time, but the link goes on from them, and is later.
/// That begins the second again, but is too little to show that the clock is no longer ahead.
bool Probation::stays_behind(const Packet& packet) const {
  const Duration skipped = (packet.range.begin - spell_->end()) * sample_period_;
  return spell_->seen_again > 1 && skipped >= 0ns && skipped <= packet.slack &&
         packet.earliness < spell_->front_earliness - packet.slack;
}

/// Returns whether the packet is a new one of a spell that has been served.
bool Probation::follow_spell(const Packet& packet) {
  const SampleRange range = packet.range;
  const bool is_seen = spell_ && spell_->seen.contains(range.begin);
  const bool is_behind = spell_ && stays_behind(packet);
  if (spell_) {
    // A packet that was overtaken fills a hole, but those of a clock that has gone back come a second time.
    spell_->seen_again = range.begin >= spell_->end() ? 0 : spell_->seen_again + (is_seen ? 1 : 0);
    spell_->has_skipped |= (range.begin - spell_->end()) * sample_period_ > packet.slack;
    if (!spell_->has_skipped) {
      spell_->earliness = std::max(spell_->earliness, packet.earliness);
      spell_->best_earliness = std::max(spell_->best_earliness, packet.earliness);
    }
  }
  if (!spell_ || is_behind || spell_->seen_again >= proof_ || spell_->strays >= proof_ ||
      packet.earliness > spell_->earliness + packet.slack) {
    const bool has_varying_delay =
        spell_ && !is_behind && spell_->seen_again < proof_ &&
        (spell_->has_varying_delay || packet.earliness <= spell_->best_earliness + packet.slack);
    // It has been seen to go back, though its packets may be too disordered to make a run.
    if (spell_ && spell_->seen_again >= proof_ && packet.earliness <= packet.slack) {
      is_ahead_ = false;
    }
    if (spell_ && spell_->seen_again >= proof_ && !before_going_back_) {
      before_going_back_ = spell_;
    }
    spell_ = {.seen = {{{SampleIndex{-1}, range.begin}}},
              .earliness = packet.earliness,
              .best_earliness = packet.earliness,
              .has_varying_delay = has_varying_delay};
  } else if (is_seen) {
    return false;
  }
  const bool is_served = spell_->served >= length && range.begin >= spell_->end();
  spell_->add(packet, range.size() * sample_period_);
  return is_served;
}

void Probation::Spell::add(const Packet& packet, Duration lasts) {
  if (packet.range.begin >= end()) {
    front_earliness = packet.earliness;
  }
  seen.add(packet.range);
  if (seen.ranges.size() > most_seen_ranges) {
    seen.add({seen.ranges.front().begin, seen.ranges[most_seen_ranges / 2].end});
  }
  // What seems a long delay may be a step back that a loss has hidden, so the pace follows it.
  latest_earliness = std::max(latest_earliness, packet.earliness);
  if (!has_varying_delay && (served + lasts) / pace_memory != served / pace_memory) {
    earliness = std::min(earliness, std::exchange(latest_earliness, Duration::min()));
  }
  served += lasts;
}

}  // namespace pluck
