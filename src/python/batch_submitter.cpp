#include "python/batch_submitter.h"

namespace pluck {
namespace {

constexpr Instant at_once{};

bool is_same(const BusyState& left, const BusyState& right) {
  return std::tie(left.phase, left.everywhere, left.modules) ==
         std::tie(right.phase, right.everywhere, right.modules);
}

}  // namespace

BatchSubmitter::BatchSubmitter(SharedTarget target) : target_(std::move(target)) {
  client_ = or_raise(SubmitClient::start(
      target_->config, {.on_event = [this](const DecisionEvent& event) { on_event(event); },
                        .on_busy_state = [this](const BusyState& state) { on_busy_state(state); }}));
  const auto has_heard = [&](Instant until) {
    if (!client_->wait_for_leader(until)) {
      return false;
    }
    std::unique_lock lock(mutex_);
    return changed_.wait_until(lock, until, [&] { return busy_.has_value(); });
  };
  if (!wait_unless_locked_out(deadline_after(target_->patience), has_heard)) {
    throw Failure({.message = fmt::format("no leader has answered for {:g} s; is the cluster up?",
                                          seconds(target_->patience))});
  }
}

std::shared_ptr<SentBatch> BatchSubmitter::send(std::vector<Decision> decisions) {
  const std::shared_ptr<SubmitClient> sender = client();
  const size_t count = decisions.size();
  auto batch = std::make_shared<SentBatch>(SentBatch{std::vector<Outcome>(count), count, count});
  uint64_t tag = 0;
  if (count > 0) {
    const std::lock_guard lock(mutex_);
    tag = std::exchange(next_tag_, next_tag_ + count);
    open_.emplace(tag, batch);
  }
  std::vector<Submission> submissions;
  submissions.reserve(count);
  for (Decision& decision : decisions) {
    submissions.push_back({tag++, std::move(decision)});
  }
  sender->submit(std::move(submissions), at_once);
  return batch;
}

void BatchSubmitter::wait_for_room() {
  wait_unless_locked_out(never, [&](Instant until) { return client()->submit({}, until); });
}

bool BatchSubmitter::wait(const SentBatch& batch, bool final, Instant deadline) {
  return wait_unless_locked_out(deadline, [&](Instant until) {
    std::unique_lock lock(mutex_);
    return changed_.wait_until(lock, until,
                               [&] { return (final ? batch.open : batch.unanswered) == 0 || !client_; });
  });
}

std::vector<Outcome> BatchSubmitter::outcomes(const SentBatch& batch) {
  const std::lock_guard lock(mutex_);
  return batch.outcomes;
}

void BatchSubmitter::drain() {
  wait_unless_locked_out(never, [&](Instant until) {
    std::unique_lock lock(mutex_);
    return changed_.wait_until(lock, until, [&] { return open_.empty() || !client_; });
  });
}

/// The client's last events need the lock, so it ends after the lock is released.
void BatchSubmitter::close() {
  std::shared_ptr<SubmitClient> ending;
  const std::lock_guard lock(mutex_);
  ending.swap(client_);
}

BusyState BatchSubmitter::busy_state() {
  const bool has_leader = client()->wait_for_leader(at_once);
  const std::lock_guard lock(mutex_);
  BusyState state = busy_.value_or(BusyState{});
  if (!has_leader) {
    state.everywhere = DeadCause::leaderless;
  }
  return state;
}

BusyState BatchSubmitter::next_busy_state() {
  BusyState state;
  wait_unless_locked_out(never, [&](Instant until) {
    state = busy_state();
    std::unique_lock lock(mutex_);
    if (!last_returned_ || !is_same(*last_returned_, state)) {
      last_returned_ = state;
      return true;
    }
    changed_.wait_until(lock, until);
    return false;
  });
  return state;
}

void BatchSubmitter::on_event(const DecisionEvent& event) {
  using enum DecisionEvent::Kind;
  const std::lock_guard lock(mutex_);
  const auto found = std::prev(open_.upper_bound(event.tag));
  SentBatch& batch = *found->second;
  Outcome& outcome = batch.outcomes.at(event.tag - found->first);
  const bool is_first = outcome.kind == unknown;
  if (event.kind != unknown || event.is_lost()) {
    outcome = {event.kind, event.trigger, event.complete, event.reason, std::string(event.detail)};
  }
  if (is_first && --batch.unanswered == 0) {
    changed_.notify_all();
  }
  if (event.kind != accepted && --batch.open == 0) {
    open_.erase(found);
    changed_.notify_all();
  }
}

void BatchSubmitter::on_busy_state(const BusyState& state) {
  const std::lock_guard lock(mutex_);
  busy_ = state;
  changed_.notify_all();
}

std::shared_ptr<SubmitClient> BatchSubmitter::client() {
  const std::lock_guard lock(mutex_);
  if (!client_) {
    throw Failure({.message = "the submitter is closed"});
  }
  return client_;
}

bool BatchSubmitter::wait_unless_locked_out(Instant deadline, const std::function<bool(Instant)>& attempt) {
  return wait_interruptibly(deadline, [&](Instant until) {
    if (attempt(until)) {
      return true;
    }
    if (const std::optional<Error> lockout = client()->lockout()) {
      throw Failure(*lockout);
    }
    return false;
  });
}

}  // namespace pluck
