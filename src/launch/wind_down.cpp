#include "launch/wind_down.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "client/client.h"
#include "log/dumps.h"
#include "log/unfinished.h"
#include "output/awaited_readouts.h"

namespace pluck {
namespace {

/// It outlasts a takeover.
constexpr Duration leader_limit = 6s;
/// For the readout nodes to hear that their claims are over. Another host's `down` goes by those once the
/// leader has ended.
constexpr Duration release_time = 100ms;

std::vector<ModuleId> modules_of(const Host& host, const RangeSet<LinkId>& excluded) {
  std::set<ModuleId> modules;
  for (const Node& node : host.config().nodes_of(Role::readout)) {
    if (node.host == host.name()) {
      std::ranges::copy(modules_served_by(host.config(), node.index, excluded),
                        std::inserter(modules, modules.end()));
    }
  }
  return {modules.begin(), modules.end()};
}

/// Nothing unless a leader has unsaved triggers.
std::optional<TriggerStatus> leader_with_unsaved(const Config& config) {
  const Result<ClusterStatus> status = Client::connect(config).and_then([](const auto& client) {
    return client->poll(StatusDetail::brief, [](const Node& node) { return node.role == Role::trigger; });
  });
  const bool has_unsaved = status && status->leader && log_state(*status) != nullptr &&
                           Unfinished(*log_state(*status)).needs_rings();
  return has_unsaved ? status->trigger : std::nullopt;
}

/// Until the windows of its dumps have ended.
Duration rest_of_dumps(const Head& head) {
  Duration rest{};
  for (const OpenDump& dump : head.state.dumps.open) {
    const DetectorTime now = head.run_clock - head.state.run_clock_lead;
    rest = std::max(rest, dump.written_at ? 0ns : dump.accepted.decision.window().end - now);
  }
  return std::min(rest, max_dump_lead);
}

SavedThrough all_accepted_by(const Head& head, const RangeSet<LinkId>& excluded) {
  return {head.place.epoch, trigger_id(head.state.run, head.state.counts.accepted), excluded};
}

}  // namespace

class WindDown::Request final : public Machine {
 public:
  Request(std::unique_ptr<SocketWorld> world, const Host& host, bool stop_run)
      : world_(std::move(world)), session_(*world_, host.config()), host_(host), stop_run_(stop_run) {}

  /// Fails at the deadline, or sooner if there is no leader. The next call then goes on waiting.
  Result<> await(Instant deadline) {
    if (!std::exchange(is_asking_, true)) {
      ask();
    }
    deadline_ = deadline;
    led_at_ = world_->now();
    world_->run(*this);
    if (!is_asking_) {
      return {};
    }
    if (session_.has_leader()) {
      return failure("the leader is still waiting for them");
    }
    if (session_.unknown_end() != nullptr) {
      return failure("the end of the log is unknown; see `pluck salvage`");
    }
    return tl::unexpected(world_->refusal().value_or(Error{.message = "no trigger node leads"}));
  }

  SavedThrough saved() const { return saved_; }
  Instant dumps_end() const { return dumps_end_; }
  const std::optional<std::string>& draining() const { return draining_; }

  void on_close(Peer peer) override { session_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override { return session_.on_message(peer, message); }

  Instant step() override {
    const Instant next = session_.step();
    if (session_.has_leader()) {
      led_at_ = world_->now();
    }
    const Instant end = std::min(led_at_ + leader_limit, deadline_);
    if (!is_asking_ || world_->now() >= end || session_.unknown_end() != nullptr) {
      world_->stop();
    }
    return std::min(next, end);
  }

 private:
  void ask() {
    saved_.excluded = {};
    session_.ask_head([this](const Head& head) {
      if (const Duration rest = rest_of_dumps(head); rest > 0ns) {
        dumps_end_ = world_->now() + rest;
        spdlog::warn("a dump needs the rings and the disks for another {:.0f} s", seconds(rest));
      }
      if (!stop_run_) {
        depart(head);
        return;
      }
      // It fails if a roll has overtaken it.
      session_.command(SetPhase{head.state.run, RunPhase::stopped},
                       [this, head](const Result<>& stopped) { stopped ? depart(head) : ask(); });
    });
  }

  /// Also after a stop, since anybody may start the next run.
  void depart(const Head& before) {
    // A stopped run loses nothing by closed modules.
    const RangeSet<LinkId> excluded =
        stop_run_ || host_.is_whole_cluster() ? RangeSet<LinkId>() : before.state.excluded;
    session_.command(Depart{modules_of(host_, excluded)}, [this, before, excluded](const Result<>& departed) {
      if (!departed) {
        ask();
        return;
      }
      saved_ = all_accepted_by(before, excluded);
      session_.ask_head([this](const Head& after) {
        saved_ = Unfinished(after.state).needs_rings() ? saved_ : all_accepted_by(after, saved_.excluded);
        draining_ = describe_draining(after.state);
        is_asking_ = false;
      });
    });
  }

  std::unique_ptr<SocketWorld> world_;
  Session session_;
  const Host& host_;
  bool stop_run_;
  bool is_asking_ = false;
  SavedThrough saved_;
  Instant dumps_end_{};
  std::optional<std::string> draining_;
  Instant deadline_;
  Instant led_at_;
};

WindDown::WindDown(const Host& host, bool stop_run) : host_(host), stop_run_(stop_run) {}
WindDown::~WindDown() = default;

SavedThrough WindDown::saved() const {
  return request_ ? request_->saved() : SavedThrough{};
}

Result<> WindDown::check_exclusions() const {
  const RangeSet<LinkId> excluded = saved().excluded;
  if (modules_of(host_, excluded) == modules_of(host_, {})) {
    return {};
  }
  const Result<Head> head = Client::connect(host_.config(), leader_limit).and_then([](const auto& client) {
    return client->head();
  });
  PLUCK_TRY(head);
  return (excluded - head->state.excluded).empty() ? Result<>()
                                                   : failure("some links were included again meanwhile");
}

Instant WindDown::dumps_end() const {
  return request_ ? request_->dumps_end() : Instant{};
}

std::optional<std::string> WindDown::draining() const {
  return request_ ? request_->draining() : std::nullopt;
}

Result<bool> WindDown::await(Instant deadline) {
  if (!request_) {
    Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(host_.config(), std::nullopt);
    if (!world) {
      silence_ = world.error();
      return false;
    }
    request_ = std::make_unique<Request>(std::move(*world), host_, stop_run_);
  }
  Result<> done = request_->await(deadline);
  for (std::optional<TriggerStatus> leader; !done && (leader = leader_with_unsaved(host_.config()));
       done = request_->await(deadline)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return failure("some accepted triggers are not saved: {}",
                     describe_awaited_readouts(leader, host_.config()).value_or(done.error().message));
    }
  }
  silence_ = done ? std::nullopt : std::optional(done.error());
  if (done && !host_.is_whole_cluster()) {
    std::this_thread::sleep_for(release_time);
  }
  return done.has_value();
}

}  // namespace pluck
