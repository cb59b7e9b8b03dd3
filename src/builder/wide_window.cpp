#include "builder/wide_window.h"

#include <algorithm>

#include "builder/check_timer.h"

namespace pluck {
namespace {

/// The window is two bursts, so that one which arrives in a single burst shows that there is room for more.
/// On a long path a burst lasts two round trips, since it takes two rounds of the cap to show that.
constexpr Duration least_burst_time = 5ms;
/// About what a port of 1 Gbit/s passes on in two bursts.
constexpr uint64_t first_bytes = 1U << 20;
/// A holder gets further loans for this long, so that every turn ends and is judged.
constexpr Duration open_time = peer_patience / 5;
constexpr Duration longest_turn = peer_patience * 4 / 5;

uint64_t shown_by(uint64_t burst) {
  return std::min(2 * burst - std::min(2 * burst, Cap::least), Cap::most);
}

}  // namespace

WideWindow::WideWindow(size_t sources, bool takes_over)
    : least_port_bytes_(takes_over ? first_bytes : 0),
      port_bytes_(least_port_bytes_),
      source_bytes_(sources, first_bytes) {}

bool WideWindow::allows(uint32_t source, uint64_t bytes, Instant now) const {
  if (turn_ && (turn_->source != source || now - turn_->began >= open_time)) {
    return false;
  }
  return (turn_ ? turn_->lent : 0) + bytes <= std::min(port_bytes_, source_bytes_[source]);
}

WideWindow::Loan WideWindow::lend(uint32_t source, uint64_t bytes, Instant now) {
  if (!turn_) {
    turn_ = {source, now};
  }
  turn_->lent += bytes;
  turn_->largest_loan = std::max(turn_->largest_loan, bytes);
  turn_->most_lent = std::max(turn_->most_lent, turn_->lent);
  return {this, GiveBack{bytes}};
}

void WideWindow::GiveBack::operator()(WideWindow* window) const {
  PLUCK_CHECK(window->turn_ && bytes <= window->turn_->lent);
  window->turn_->lent -= bytes;
}

void WideWindow::on_reply(uint32_t source, uint64_t bytes, Duration round_trip, Instant now) {
  const Duration burst_time = std::max(least_burst_time, 2 * round_trip);
  if (now >= burst_.ends) {
    burst_ = {now + burst_time, 0, port_bytes_ + port_bytes_ / 4 + Cap::least / 2};
  } else {
    burst_.bytes += bytes;
    port_bytes_ = std::max(port_bytes_, std::min(shown_by(burst_.bytes), burst_.may_show));
  }
  if (!turn_) {
    return;
  }
  turn_->best_burst = std::max(turn_->best_burst, burst_.bytes);
  turn_->delivered += source == turn_->source ? bytes : 0;
  // If the next reply comes by then, the port is at least half full. Other sources' may lie between the
  // holder's.
  if (source == turn_->source || now < turn_->busy_until) {
    turn_->busy_until = now + 4 * burst_time * static_cast<int64_t>(turn_->largest_loan) /
                                  static_cast<int64_t>(port_bytes_ + Cap::least);
  }
}

void WideWindow::step(Instant now) {
  if (!turn_ || turn_->lent > 0) {
    return;
  }
  const Turn turn = *std::exchange(turn_, std::nullopt);
  if (turn.best_burst < turn.most_lent / 2) {
    port_bytes_ =
        std::min(port_bytes_, std::max({shown_by(turn.best_burst), port_bytes_ / 4 * 3, least_port_bytes_}));
  }
  uint64_t& trusted = source_bytes_[turn.source];
  const Duration lasted = now - turn.began;
  if (lasted > longest_turn) {
    trusted = turn.delivered * (longest_turn / 2 / 1ms) / (lasted / 1ms);
  } else if (2 * lasted <= longest_turn) {
    trusted = std::max(trusted, 2 * turn.most_lent);
  }
  trusted = std::clamp(trusted, Cap::least / 2, Cap::most);
}

}  // namespace pluck
