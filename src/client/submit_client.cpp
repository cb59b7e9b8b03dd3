#include "client/submit_client.h"

#include <algorithm>

#include "client/lockout.h"
#include "net/seats.h"
#include "records/record.h"

namespace pluck {
namespace {

/// Enough to keep the session's thread busy while a caller prepares its next batch.
constexpr size_t max_queued_bytes = 4U << 20;
/// A refused connection is no event, so it has to be looked for.
constexpr Duration look_for_lockout_every = 50ms;
constexpr Duration time_to_tell = 1s;

/// Whether most trigger nodes would refuse this client even if they had seats.
bool is_refused_for_good(const SocketWorld& world, const Config& config) {
  const std::span<const Node> nodes = config.nodes_of(Role::trigger);
  const auto refuses = [&](const Node& node) {
    const std::optional<std::string> objection = world.objection_of(node.id);
    return objection && *objection != no_seat_objection;
  };
  return 2 * std::ranges::count_if(nodes, refuses) > std::ssize(nodes);
}

}  // namespace

Result<std::unique_ptr<SubmitClient>> SubmitClient::start(const Config& config, SessionListeners listeners,
                                                          std::function<void()> after_events) {
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  (*world)->insist_on_seats();
  return std::unique_ptr<SubmitClient>(
      new SubmitClient(std::move(*world), config, std::move(listeners), std::move(after_events)));
}

SubmitClient::SubmitClient(std::unique_ptr<SocketWorld> world, const Config& config,
                           SessionListeners listeners, std::function<void()> after_events)
    : config_(config),
      world_(std::move(world)),
      nodes_(*world_, config),
      session_(*world_, config, std::move(listeners)),
      after_events_(std::move(after_events)),
      thread_([this] { world_->run(*this); }) {}

SubmitClient::~SubmitClient() {
  world_->post([this] {
    const std::lock_guard lock(mutex_);
    has_told_all_ = false;
  });
  wait(world_->now() + time_to_tell, [&] { return has_told_all_ == true || !has_leader_; });
  world_->post([this] {
    do {
      hand_over();
      session_.give_up();
    } while (!waiting_.empty());
    if (after_events_) {
      after_events_();
    }
    world_->stop();
  });
  thread_.join();
}

bool SubmitClient::wait(Instant deadline, const std::function<bool()>& condition) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [&] { return condition() || lockout_; });
  return condition();
}

bool SubmitClient::wait_for_leader(Instant deadline) {
  return wait(deadline, [&] { return has_leader_; });
}

std::optional<Error> SubmitClient::lockout() {
  const std::lock_guard lock(mutex_);
  return lockout_;
}

bool SubmitClient::submit(std::vector<Submission> batch, Instant deadline) {
  size_t bytes = 0;
  for (const Submission& submission : batch) {
    bytes += footprint(submission.decision);
  }
  {
    // Batches must reach the session in the order in which they are counted.
    const std::lock_guard lock(mutex_);
    queued_bytes_ += bytes;
    submitted_ += batch.size();
    world_->post([this, batch = std::move(batch)]() mutable {
      std::ranges::move(batch, std::back_inserter(waiting_));
    });
  }
  return wait(deadline, [&] { return queued_bytes_ < max_queued_bytes && !lockout_; });
}

bool SubmitClient::drain(Instant deadline) {
  std::unique_lock lock(mutex_);
  const uint64_t so_far = submitted_;
  lock.unlock();
  return wait(deadline, [&] { return finished_ >= so_far; });
}

void SubmitClient::count_invalid(uint64_t decisions) {
  world_->post([this, decisions] { session_.tell_own_refusals(decisions); });
}

/// Returns the bytes that the session took.
size_t SubmitClient::hand_over() {
  size_t bytes = 0;
  for (; !waiting_.empty() && session_.has_room(); waiting_.pop_front()) {
    bytes += footprint(waiting_.front().decision);
    session_.submit(waiting_.front().tag, std::move(waiting_.front().decision));
  }
  return bytes;
}

Instant SubmitClient::step() {
  nodes_.follow();
  const size_t handed_over = hand_over();
  session_.tell_own_refusals(0);
  Instant next = session_.step();
  if (!waiting_.empty() && session_.has_room()) {
    next = world_->now();
  }
  if (after_events_) {
    after_events_();
  }
  const std::lock_guard lock(mutex_);
  queued_bytes_ -= handed_over;
  finished_ = session_.finished_decisions();
  has_leader_ = session_.has_leader();
  if (has_told_all_) {
    has_told_all_ = !session_.has_untold_refusals();
  }
  was_served_ = was_served_ || has_leader_;
  // Seats come free. After an outage, this client's own dead connections may be what fills them.
  const bool waits_for_seat = was_served_ || finished_ < submitted_;
  const bool goes_on = has_leader_ || (waits_for_seat && !is_refused_for_good(*world_, config_));
  lockout_ = goes_on ? std::nullopt : pluck::lockout(*world_, config_);
  changed_.notify_all();
  return has_leader_ ? next : std::min(next, world_->now() + look_for_lockout_every);
}

}  // namespace pluck
