#include "launch/wind_down.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "client/client.h"

namespace pluck {
namespace {

/// It outlasts a takeover.
constexpr Duration leader_limit = 6s;
/// For the readout nodes to hear that their claims are over. Another host's `down` goes by those once the
/// leader has ended.
constexpr Duration release_time = 100ms;

std::vector<ModuleId> modules_of(const Host& host) {
  const Config& config = host.config();
  std::vector<ModuleId> modules;
  ModuleId module;
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    const auto is_here = [&](const LinkRun& run) {
      return config.nodes_of(Role::readout)[run.readout].host == host.name();
    };
    if (std::ranges::any_of(runs, is_here)) {
      modules.push_back(module);
    }
    ++module;
  }
  return modules;
}

bool has_triggers_at_risk(const Host& host) {
  const Result<ClusterStatus> status = Client::connect(host.config()).and_then(&Client::status);
  // Waiting would not help: no leader starts before a salvage, and that gives up the unsaved triggers.
  if (!status || (status->trigger && status->trigger->unknown_end)) {
    return false;
  }
  const LogState* const state = log_state(*status);
  const bool has_unsaved =
      state != nullptr &&
      ((state->phase != RunPhase::stopped && state->counts.accepted > state->counts.saved) ||
       !state->draining.empty());
  if (status->leader) {
    return has_unsaved;
  }
  return std::ranges::any_of(host.nodes(), [&](const Node* node) {
    const std::optional<Report>& report = status->reports.at(node->id.value);
    return node->role == Role::readout && (report ? find_metric(*report, "has_claims") == 1 : has_unsaved);
  });
}

}  // namespace

class WindDown::Request final : public Machine {
 public:
  Request(std::unique_ptr<SocketWorld> world, const Host& host, bool stop_run)
      : world_(std::move(world)), session_(*world_, host.config()) {
    const auto on_done = [this](Result<> result) { answer_ = std::move(result); };
    if (stop_run) {
      session_.ask_head([this, on_done](const Head& head) {
        session_.command(SetPhase{head.state.run, RunPhase::stopped}, on_done);
      });
    } else {
      session_.command(Depart{modules_of(host)}, on_done);
    }
  }

  /// Fails at the deadline, or sooner if there is no leader. It may be called again.
  Result<> await(Instant deadline) {
    deadline_ = deadline;
    led_at_ = world_->now();
    world_->run(*this);
    if (answer_) {
      return *answer_;
    }
    if (session_.has_leader()) {
      return failure("the leader is still waiting for them");
    }
    return tl::unexpected(world_->refusal().value_or(Error{.message = "no trigger node leads"}));
  }

  void on_close(Peer peer) override { session_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override { return session_.on_message(peer, message); }

  Instant step() override {
    const Instant next = session_.step();
    if (session_.has_leader()) {
      led_at_ = world_->now();
    }
    const Instant end = std::min(led_at_ + leader_limit, deadline_);
    if (answer_ || world_->now() >= end || session_.unknown_end() != nullptr) {
      world_->stop();
    }
    return std::min(next, end);
  }

 private:
  std::unique_ptr<SocketWorld> world_;
  Session session_;
  Instant deadline_;
  Instant led_at_;
  std::optional<Result<>> answer_;
};

WindDown::WindDown(const Host& host, bool stop_run) : host_(host), stop_run_(stop_run) {}
WindDown::~WindDown() = default;

Result<bool> WindDown::await(Duration limit) {
  const Instant deadline = std::chrono::steady_clock::now() + limit;
  Result<> done =
      SocketWorld::create(host_.config(), std::nullopt).and_then([&](std::unique_ptr<SocketWorld> world) {
        request_ = std::make_unique<Request>(std::move(world), host_, stop_run_);
        return request_->await(deadline);
      });
  for (; !done && request_ && has_triggers_at_risk(host_); done = request_->await(deadline)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return failure("after {} s some accepted triggers are not saved: {}", seconds(limit),
                     done.error().message);
    }
  }
  if (done && !host_.is_whole_cluster()) {
    std::this_thread::sleep_for(release_time);
  } else if (!done && stop_run_) {
    spdlog::warn("if a run is open it stays open, since no leader has confirmed its end");
  }
  return done.has_value();
}

}  // namespace pluck
