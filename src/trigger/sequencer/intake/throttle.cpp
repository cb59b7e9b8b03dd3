#include "trigger/sequencer/intake/throttle.h"

#include <cmath>
#include <numeric>

namespace pluck {
namespace {

/// Counts of decisions fade over this time, so a credit is this long a queue.
constexpr Duration queue_time = 100ms;
/// What is asked and saved fades over this time, which outlasts a disk's usual pauses.
constexpr Duration share_time = 1s;
constexpr uint64_t least_window = 256;
/// A credit is raised by at least this part of its window, since each message costs a system call.
constexpr uint64_t raises_per_window = 8;
/// An overload is over once the session has kept within its credit for this long.
constexpr Duration calm_time = 250ms;
/// A stretch of dead time is logged one review longer than it is, so stretches must be few.
constexpr Duration dead_time_period = 250ms;
/// A session that has lately asked for less than this many samples is idle.
constexpr double least_asked = 1;

double sum_of(const std::vector<double>& amounts) {
  return std::reduce(amounts.begin(), amounts.end());
}

/// Numbers that fade for ever would become subnormal, which is slow.
void fade(double& amount, double factor) {
  constexpr double negligible = 1e-3;
  amount = amount < negligible ? 0 : amount * factor;
}

}  // namespace

Throttle::Throttle(World& world, const Config& config, const Inbox& inbox)
    : world_(world), config_(config), inbox_(inbox), reviewed_at_(world.now()), saved_at_(reviewed_at_) {}

Throttle::Account& Throttle::account_of(Peer peer) {
  Account*& account = index_[peer];
  if (account == nullptr) {
    account = &accounts_[peer];
    account->judged_.resize(config_.shares.size() + 1);
  }
  account->modest_below_ = modest_below_;
  return *account;
}

void Throttle::on_close(Peer peer) {
  index_.erase(peer);
  accounts_.erase(peer);
}

void Throttle::count_saved(const Rows& rows) {
  double saved = 0;
  for (const TriggerRow& row : rows) {
    saved += weight_of(row.samples, row.modules.size());
  }
  newly_saved_ += saved;
}

bool Throttle::is_late(const Account& account, Inbox::Backlog backlog) const {
  return backlog.crowds || backlog.delay > config_.max_wait / (account.credit_ ? 4 : 1);
}

bool Throttle::is_modest(Peer peer) const {
  const auto found = index_.find(peer);
  return found != index_.end() && found->second->is_modest();
}

void Throttle::count_late(Account& account, size_t count) {
  account.late_ += static_cast<double>(count);
  refused_at_ = count > 0 ? world_.now() : refused_at_;
}

void Throttle::count_excess(Account& account, size_t refused) {
  account.pressed_at_ = world_.now();
  account.was_cut_short_ = account.was_cut_short_ || refused > 0;
  refused_excess_ += static_cast<double>(refused);
  refused_at_ = refused > 0 ? world_.now() : refused_at_;
}

void Throttle::review(Duration wait_ahead, bool is_held_up) {
  const Instant now = world_.now();
  const double elapsed = seconds(now - std::exchange(reviewed_at_, now));
  const double queue_fading = std::exp(-elapsed / seconds(queue_time));
  const double share_fading = std::exp(-elapsed / seconds(share_time));
  const Duration patience = std::max(config_.max_wait - wait_ahead, config_.max_wait / 4);
  double asked = 0;
  double asking = 0;
  double judged = 0;
  double refused = refused_excess_;
  for (auto& [peer, account] : accounts_) {
    review_credit(peer, account, patience, is_held_up);
    asked += account.asked_;
    asking += account.asked_ >= least_asked ? 1 : 0;
    judged += sum_of(account.judged_);
    refused += account.late_;
    account.modest_below_ = modest_below_;
    fade(account.asked_, share_fading);
    fade(account.late_, queue_fading);
    for (double& count : account.judged_) {
      fade(count, queue_fading);
    }
  }
  const bool is_refusing = refused > 0 && refused_at_ > now - queue_time - from_seconds(elapsed);
  refusing_since_ = is_refusing ? std::min(refusing_since_, now) : never;
  is_dead_time_ = is_refusing && seconds((now - refusing_since_) % dead_time_period) <
                                     seconds(dead_time_period) * refused / (judged + refused_excess_);
  fade(refused_excess_, queue_fading);

  saved_at_ = newly_saved_ > 0 ? now : saved_at_;
  saved_ += std::exchange(newly_saved_, 0);
  const bool is_stalled = now - saved_at_ > config_.max_wait / 2;
  modest_below_ = is_stalled || asking == 0 ? 0 : std::min(asked, saved_) / (2 * asking);
  fade(saved_, share_fading);
}

void Throttle::review_credit(Peer peer, Account& account, Duration patience, bool is_held_up) {
  const Inbox::Backlog backlog = inbox_.backlog_of(peer);
  if (backlog.delay > patience || is_late(account, backlog)) {
    account.pressed_at_ = reviewed_at_;
  } else if (!account.credit_) {
    return;
  }
  if (reviewed_at_ - account.pressed_at_ > calm_time || (is_held_up && !backlog.crowds)) {
    account.credit_.reset();
    account.burst_window_ = 0;
    world_.send(peer, Credit{});
    return;
  }
  const uint64_t window = review_window(account, backlog);
  Credit credit = credit_for(account, window);
  if (const auto settings = inbox_.settings(); std::exchange(account.told_settings_, settings) != settings) {
    credit.settings = *settings;
  }
  if (!account.credit_ || credit.settings ||
      credit.decisions >= account.credit_->decisions + window / raises_per_window ||
      credit.exempt_types != account.credit_->exempt_types) {
    world_.send(peer, credit);
    account.credit_ = std::move(credit);
  }
}

/// What a session has had judged lately is limited by its credit, so one that sends in bursts would never
/// outgrow a small window. The window therefore doubles whenever the queue runs empty after a refused Excess,
/// until the session keeps the leader busy.
uint64_t Throttle::review_window(Account& account, Inbox::Backlog backlog) const {
  // Late decisions go by faster, and would make the window longer just when the queue is too long.
  const auto judged = static_cast<uint64_t>(std::max(0.0, sum_of(account.judged_) - account.late_));
  const auto window = [&] { return std::max({least_window, judged, account.burst_window_}); };
  if (backlog.delay == 0ns) {
    account.idle_at_ = reviewed_at_;
    if (std::exchange(account.was_cut_short_, false)) {
      account.burst_window_ = std::min<uint64_t>(2 * window(), max_open_decisions);
    }
  } else if (reviewed_at_ - account.idle_at_ > calm_time || is_late(account, backlog)) {
    account.burst_window_ = 0;
  }
  return window();
}

/// A type with a reserved share is exempt while it takes no more than that part of the session's turns.
Credit Throttle::credit_for(const Account& account, uint64_t window) const {
  Credit credit{account.submitted_ + window};
  for (size_t index = 0; index < config_.shares.size(); ++index) {
    const TypeShare& reserved = config_.shares[index];
    if (account.judged_[index + 1] <= reserved.share * static_cast<double>(window)) {
      credit.exempt_types.push_back(reserved.type);
    }
  }
  return credit;
}

}  // namespace pluck
