#include "trigger/election/exit_watch.h"

#include <spdlog/spdlog.h>

#include "trigger/model/lead_timers.h"

namespace pluck {
namespace {

/// A process that ends closes its sockets one by one, so its port may still take the first knocks.
constexpr Duration knock_interval = 5ms;
constexpr Duration time_to_exit = 100ms;
/// One may have been on its way, and the read may have been a little behind.
constexpr uint64_t swaps_after_death = 2;
constexpr int intervals_per_missed_swap = 4;
constexpr Duration least_patience = 30ms;
constexpr Duration most_patience = idle_swap_interval * 3 / 2;

}  // namespace

ExitWatch::ExitWatch(const World& world, Knock knock, bool was_deposed)
    : world_(world),
      knock_(std::move(knock)),
      heeds_from_(world.now() + (was_deposed ? rest_after_deposal : 0s)) {}

void ExitWatch::on_office(const Office& office) {
  const Instant now = world_.now();
  if (!term_ || term_->token != office.token || term_->epoch != office.epoch) {
    term_ = {office.token, office.epoch, office.holder, office.beat, now, idle_swap_interval};
    knocks_until_ = Instant::min();
  }
  Term& term = *term_;
  if (term.refused_at) {
    term.last_beat = term.last_beat.value_or(office.beat + swaps_after_death);
  } else if (office.beat > term.beat) {
    const Duration interval = (now - std::exchange(term.beat_seen_at, now)) / (office.beat - term.beat);
    term.swap_interval += (std::min(interval, idle_swap_interval) - term.swap_interval) / 4;
  }
  term.beat = office.beat;
}

void ExitWatch::on_close(const Node& colleague) {
  if (knock_ && term_ && term_->holder == colleague.index && !term_->refused_at &&
      world_.now() >= heeds_from_) {
    leader_ = &colleague;
    knocks_until_ = world_.now() + time_to_exit;
  }
}

Instant ExitWatch::step() {
  const Instant now = world_.now();
  if (is_knocking_ || now >= knocks_until_) {
    return never;
  }
  if (now < next_knock_) {
    return next_knock_;
  }
  is_knocking_ = true;
  next_knock_ = now + knock_interval;
  knock_(*leader_, lifetime_.guard([this, asked = std::pair(term_->token, term_->epoch)](bool is_refused) {
    is_knocking_ = false;
    if (is_refused && asked == std::pair(term_->token, term_->epoch)) {
      spdlog::info("the leader's port refuses connections");
      term_->refused_at = world_.now();
      knocks_until_ = Instant::min();
    }
  }));
  return never;
}

/// Later, silence has decided, or else no haste will help.
bool ExitWatch::is_refused() const {
  return term_ && term_->refused_at && world_.now() < *term_->refused_at + takeover_delay && !has_lapsed();
}

std::optional<Duration> ExitWatch::patience() const {
  if (!is_refused()) {
    return std::nullopt;
  }
  return std::clamp(intervals_per_missed_swap * term_->swap_interval, least_patience, most_patience);
}

}  // namespace pluck
