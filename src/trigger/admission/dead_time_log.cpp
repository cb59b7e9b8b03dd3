#include "trigger/admission/dead_time_log.h"

namespace pluck {
namespace {

constexpr Duration usual_piece = 500ms;
constexpr Duration longest_piece = 10min;

/// On full disks each piece takes a page out of the room that stop and release need, so they grow.
Duration piece_length(DeadCause cause, Duration lasted) {
  return cause == DeadCause::storage ? std::clamp(lasted / 16, usual_piece, longest_piece) : usual_piece;
}

}  // namespace

void DeadTimeLog::update(std::vector<Inhibit> inhibits, DetectorTime now) {
  std::ranges::sort(inhibits);
  for (auto entry = spells_.begin(); entry != spells_.end();) {
    auto& [inhibit, spell] = *entry;
    const bool goes_on = run_ == log_.state().run && std::ranges::binary_search(inhibits, inhibit);
    if (!goes_on || now - spell.logged_until >= piece_length(inhibit.cause, now - spell.began)) {
      const TimeRange piece{std::exchange(spell.logged_until, now), now};
      log_.append({run_, now, DeadTime{inhibit.cause, piece, inhibit.module, inhibit.type}});
    }
    entry = goes_on ? std::next(entry) : spells_.erase(entry);
  }
  run_ = log_.state().run;
  for (Inhibit& inhibit : inhibits) {
    spells_.try_emplace(std::move(inhibit), Spell{now, now});
  }
}

}  // namespace pluck
