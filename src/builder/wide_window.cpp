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
/// 60 ms of a host's samples at 100 kHz on the full detector.
constexpr uint64_t most_trusted_bytes = 16U << 20;
/// A holder that the port limits gets further loans for this long, so that its turn ends and is judged.
constexpr Duration open_time = peer_patience / 5;
/// A source is trusted with what it delivers in this time.
constexpr Duration trusted_time = peer_patience * 2 / 5;

uint64_t shown_by(uint64_t burst) {
  return std::min(2 * burst - std::min(2 * burst, Cap::least), Cap::most);
}

}  // namespace

WideWindow::WideWindow(const std::vector<bool>& is_taken_over)
    : least_port_bytes_(std::ranges::count(is_taken_over, true) > 0 ? first_bytes : 0),
      port_bytes_(least_port_bytes_) {
  for (const bool is : is_taken_over) {
    sources_.push_back({is, first_bytes});
  }
}

bool WideWindow::allows(uint32_t source, uint64_t bytes, Instant now) const {
  const uint64_t owed = (turn_ ? turn_->lent : 0) + bytes;
  const bool suits_port = owed <= port_bytes_ && (!turn_ || now - turn_->began < open_time);
  return holder().value_or(source) == source && owed <= sources_[source].trusted &&
         (suits_port || is_taken_over(source));
}

WideWindow::Loan WideWindow::lend(uint32_t source, uint64_t bytes, Instant now) {
  if (!turn_) {
    turn_ = {source, now};
  }
  turn_->lent += bytes;
  turn_->largest_loan = std::max(turn_->largest_loan, bytes);
  turn_->most_lent = std::max(turn_->most_lent, turn_->lent);
  return {this, GiveBack{bytes, turn_->lent}};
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
  // If the next reply comes by then, the port is at least half full. Other sources' may lie between the
  // holder's.
  if (source == turn_->source || now < turn_->busy_until) {
    turn_->busy_until = now + 4 * burst_time * static_cast<int64_t>(turn_->largest_loan) /
                                  static_cast<int64_t>(port_bytes_ + Cap::least);
  }
}

/// A source answers in order, so it has delivered all that it then owed in that time.
void WideWindow::on_repaid(const Loan& loan, Duration took) {
  const uint64_t owed = loan.get_deleter().owed;
  const uint64_t shown = owed * (trusted_time / 1ms) / (std::max(took, trusted_time / 2) / 1ms);
  uint64_t& trusted = sources_[turn_.value().source].trusted;
  trusted =
      std::clamp(took > trusted_time ? shown : std::max(trusted, shown), Cap::least / 2, most_trusted_bytes);
}

void WideWindow::step() {
  if (!turn_ || turn_->lent > 0) {
    return;
  }
  const Turn turn = *std::exchange(turn_, std::nullopt);
  if (turn.best_burst < turn.most_lent / 2) {
    port_bytes_ =
        std::min(port_bytes_, std::max({shown_by(turn.best_burst), port_bytes_ / 4 * 3, least_port_bytes_}));
  }
}

}  // namespace pluck
