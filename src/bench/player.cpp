#include "bench/player.h"

#include <future>

#include "bench/schedule.h"
#include "client/client.h"
#include "client/session.h"
#include "core/cores.h"
#include "log/decision_id.h"
#include "net/socket_world.h"

namespace pluck {
namespace {

constexpr double rate_per_client_hz = 200'000;
/// So many hits cost a client as much as the rest of a decision.
constexpr double hits_per_decision = 50;
/// Decisions that fall due within this time share a message. The delay is part of their waits.
constexpr Duration send_tick = 250us;
/// A client that is behind still reads its answers, so that their times are true.
constexpr size_t max_sends_per_step = 2048;

/// One client. A decision's tag holds its kind, its scheduled time and whether it is sent twice, so nothing
/// else has to be remembered.
class Player final : public Machine {
 public:
  Player(std::unique_ptr<SocketWorld> world, const Config& config, const TrafficSpec& spec,
         DetectorTime origin, Slice slice, bool is_modest, const std::optional<ExpectedOutage>& outage)
      : world_(std::move(world)),
        session_(*world_, config, {.on_event = [this](const DecisionEvent& event) { count(event); }}),
        traffic_(is_modest ? spec.modest() : spec, config.detector, origin, slice),
        next_(traffic_.next()),
        tally_{.origin = origin, .peak_end = origin + spec.overload_peak().end},
        is_modest_(is_modest),
        outage_(outage) {
    if (outage) {
      selection_.emplace(outage->settings);
    }
  }

  Tally run() {
    world_->run(*this);
    for (; next_; next_ = traffic_.next()) {
      tally_.count_offered(next_->arrival.send);
    }
    return std::move(tally_);
  }

  void on_close(Peer peer) override { session_.on_close(peer); }

  bool on_message(Peer peer, const Message& message) override {
    received_at_ = world_->clock();
    return session_.on_message(peer, message);
  }

  Instant step() override {
    const DetectorTime clock = world_->clock();
    if (session_.open_decisions() == 0) {
      progress_at_ = clock;
    }
    if (clock >= send_at_) {
      send_due(clock);
    }
    if ((!next_ && session_.open_decisions() == 0) || clock - progress_at_ > Client::default_patience) {
      world_->stop();
    }
    const Instant due = session_.step();
    const Instant now = world_->now();
    if (session_.paused_until() > now) {
      paused_until_ = clock + (session_.paused_until() - now);
    }
    const Duration pause =
        next_ && session_.has_room() ? std::max(send_at_, paused_until_) - clock : session_heartbeat;
    return std::min(due, now + std::min(pause, session_heartbeat));
  }

 private:
  static constexpr uint64_t kinds = trigger_kind_names.size();

  uint64_t tag_of(const Sending& sending) const {
    const Arrival& arrival = sending.arrival;
    const auto offset = static_cast<uint64_t>((arrival.send - tally_.origin).count());
    const auto kind = static_cast<uint64_t>(is_modest_ ? TriggerKind::modest : arrival.kind);
    return (offset * 2 + (sending.is_sent_twice ? 1 : 0)) * kinds + kind;
  }
  static TriggerKind kind_in(uint64_t tag) { return static_cast<TriggerKind>(tag % kinds); }
  static bool is_sent_twice(uint64_t tag) { return tag / kinds % 2 == 1; }
  DetectorTime send_in(uint64_t tag) const { return tally_.origin + Duration{tag / kinds / 2}; }

  void send_due(DetectorTime clock) {
    if (held_at_) {
      tally_.held_back += clock - *held_at_;
    }
    const auto is_due = [&] { return next_ && next_->leaves <= clock; };
    for (size_t sent = 0; is_due() && session_.has_room() && sent < max_sends_per_step; ++sent) {
      send(std::move(*next_), clock);
      next_ = traffic_.next();
    }
    const bool is_held_back = is_due() && (held_at_ || !session_.has_room());
    held_at_ = is_held_back ? std::optional(clock) : std::nullopt;
    send_at_ = next_ && !is_due() ? std::max(next_->leaves, clock + send_tick) : clock;
  }

  void send(Sending&& sending, DetectorTime clock) {
    tally_.count_offered(sending.arrival.send);
    if (!held_at_) {
      tally_.send_lag.add(clock - std::clamp(paused_until_, sending.leaves, clock));
    }
    session_.submit(tag_of(sending), std::move(sending.arrival.decision));
  }

  void count(const DecisionEvent& event) {
    progress_at_ = received_at_;
    if (event.kind == DecisionEvent::Kind::saved) {
      const Duration wait = tally_.count_saved(kind_in(event.tag), send_in(event.tag),
                                               event.decision.window(), received_at_, event.complete);
      if (is_sent_twice(event.tag)) {
        tally_.sent_twice.emplace_back(DecisionId::of(event.decision).hash.first, event.trigger);
      }
      if (outage_) {
        tally_.apart.count_saved(kind_in(event.tag), (send_in(event.tag) - tally_.origin) / 1s, wait,
                                 outage_->touches(event.decision, selection_.value()), event.complete);
      }
    } else if (event.kind == DecisionEvent::Kind::refused) {
      tally_.count_refused(kind_in(event.tag), received_at_, event.reason, event.detail);
      if (outage_ && !outage_->touches(event.decision, selection_.value())) {
        ++tally_.apart.unexplained_refusals;
      }
    }
  }

  std::unique_ptr<SocketWorld> world_;
  Session session_;
  Schedule traffic_;
  std::optional<Sending> next_;
  Tally tally_;
  bool is_modest_;
  const std::optional<ExpectedOutage>& outage_;
  std::optional<ModuleSelection> selection_;  ///< With an outage.
  DetectorTime send_at_;
  DetectorTime paused_until_;  ///< By the leader. That is a part of the waits, and no lag of the player's.
  DetectorTime received_at_;
  DetectorTime progress_at_;
  /// Set from when the session has no room until the player has caught up: that delay is the cluster's doing.
  std::optional<DetectorTime> held_at_;
};

}  // namespace

uint32_t clients_for(const TrafficSpec& spec) {
  const double most = std::max(1U, available_cores() / 2);
  const double work_hz = spec.peak_rate() * (1 + spec.replays.share) * (1 + spec.hits / hits_per_decision);
  const double least = spec.replays.share > 0 || spec.first_client_share ? 2 : 1;
  return static_cast<uint32_t>(std::max(least, std::min(std::ceil(work_hz / rate_per_client_hz), most)));
}

Result<Tally> play(const Config& config, const TrafficSpec& spec, DetectorTime origin, uint32_t clients,
                   const std::optional<ExpectedOutage>& outage, const std::function<void()>& on_second) {
  std::vector<std::unique_ptr<Player>> players;
  for (uint32_t index = 0; index < clients + (spec.modest_hz > 0 ? 1 : 0); ++index) {
    const bool is_modest = index == clients;
    Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
    PLUCK_TRY(world);
    players.push_back(std::make_unique<Player>(std::move(*world), config, spec, origin,
                                               Slice{index, is_modest ? 1 : clients}, is_modest, outage));
  }
  std::vector<std::future<Tally>> tallies;
  tallies.reserve(players.size());
  for (const std::unique_ptr<Player>& player : players) {
    tallies.push_back(std::async(std::launch::async, &Player::run, player.get()));
  }
  Tally total{.origin = origin};
  DetectorTime tick = origin - config.links.clock_offset;
  for (std::future<Tally>& tally : tallies) {
    for (; tally.wait_until(tick) == std::future_status::timeout; tick += 1s) {
      on_second();
    }
    total.add(tally.get());
  }
  on_second();
  total.match_replays();
  return total;
}

}  // namespace pluck
