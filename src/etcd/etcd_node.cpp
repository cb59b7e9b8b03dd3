#include "etcd/etcd_node.h"

#include <spdlog/spdlog.h>

#include "core/silence.h"
#include "etcd/etcd_peers.h"
#include "etcd/rejoin.h"

namespace pluck {
namespace {

/// A node that has just started has not heard the others yet, and blames none of them.
constexpr Duration time_to_meet = 1500ms;
constexpr Duration calm_tick = 200ms;
constexpr Duration busy_tick = 25ms;
/// Longer than a tick, so that the verdict rests on fresh news: a node heard as joining may vote by now.
constexpr Duration desertion_limit = 300ms;
/// After a cut, etcd takes this long to renew its streams to the other members. Until then it relies on
/// impatience.h, which not every system allows.
constexpr Duration settling_time = 5s;
/// How long a member may fail to serve although nothing that is known of the others explains it.
constexpr Duration stuck_limit = 10s;
/// A paused member loses nothing by being waited for, so it gets much longer.
constexpr Duration silent_limit = 60s;
/// etcd does not compact its log for 30 s after it has brought a member up to date. So its leader grows for
/// as long as the others keep rejoining. Otherwise a member grows by about a quarter of this.
constexpr uint64_t most_growth = 128U << 20;
/// What a member has at this age is what its version of etcd needs.
constexpr Duration grown_up_after = 60s;
/// The nodes take turns by the time of day, with a pause of this length after each, so no two go together.
constexpr Duration turn_length = 10s;

/// With a new etcd the start waits for the storage nodes too.
std::string describe_wait(const Config& config, const Node& self, const Node& missing) {
  std::string beside;
  for (const Node& node : config.nodes_of(Role::storage)) {
    beside += node.host == missing.host && node.host != self.host ? " " + node.name : "";
  }
  const std::string advice = fmt::format(
      "it waits for {0}: start that, or if it is gone for good run `pluck retire {0}`", missing.name);
  return beside.empty() ? advice
                        : fmt::format("{}, or `pluck retire {}{}` if all of {} is", advice, missing.name,
                                      beside, missing.host);
}

class EtcdNode final : public Machine {
 public:
  EtcdNode(World& world, LocalMember& member, Membership& membership, const Config& config, const Node& node)
      : world_(world),
        member_(member),
        membership_(membership),
        config_(config),
        nodes_(config.nodes_of(Role::etcd)),
        self_(node.index),
        peers_(world, nodes_, self_) {
    state_.retired = member_.load_retired();
    begin_life();
  }

  void on_open(Peer /*peer*/) override { peers_.ask(); }
  void on_close(Peer peer) override { peers_.forget(peer); }

  bool on_message(Peer peer, const Message& message) override {
    bool sensible = true;
    const auto handle = [&]<class Body>(Body body) {
      if constexpr (std::same_as<Body, EtcdState>) {
        if (const std::optional<uint32_t> index = index_of(peer, nodes_)) {
          member_.note_peer_hosts(*index, body.peer_hosts);
        }
        sensible = peers_.hear(peer, std::move(body));
      } else if constexpr (std::same_as<Body, AskReport>) {
        world_.send(peer, report());
      } else {
        if constexpr (std::same_as<Body, RetireEtcd>) {
          retire(body.index);
        }
        world_.send(peer, state_);
      }
    };
    return dispatch<AskEtcdState, EtcdState, RetireEtcd, AskReport>(message, handle) && sensible;
  }

  Instant step() override {
    if (state_.retired && peers_.state_of(*state_.retired) != nullptr) {
      set_retired(std::nullopt);
    }
    if (state_.phase == MemberPhase::empty) {
      start_if_possible();
    } else {
      wipe_if_hopeless();
    }
    const Duration period = serves() ? calm_tick : busy_tick;
    if (world_.now() >= ticked_at_ + period) {
      ticked_at_ = world_.now();
      wipe_if_overgrown();
      tick();
    }
    return ticked_at_ + period;
  }

 private:
  bool serves() const { return state_.phase == MemberPhase::voting && state_.health == MemberHealth::well; }

  void begin_life() {
    state_ = {
        .life = Life{world_.random() | 1}, .retired = state_.retired, .peer_hosts = member_.peer_hosts()};
    rejoin_.reset();
    calls_.emplace();
    probing_ = false;
    desertion_ = {};
    has_served_ = false;
    born_at_ = world_.now();
    first_memory_.reset();
    settled_at_ = world_.now();
    excused_at_ = world_.now();
  }

  void tick() {
    peers_.ask();
    if (state_.phase != MemberPhase::empty && !std::exchange(probing_, true)) {
      membership_.status(self_, calls_->guard([this](auto status) { take_status(status); }));
    }
    if (state_.phase == MemberPhase::empty && rejoin_) {
      rejoin_->seek_place();
    } else if (state_.phase == MemberPhase::joining && state_.health == MemberHealth::well) {
      rejoin_->seek_vote();
    }
  }

  void start_if_possible() {
    if (const std::optional<Founders> founders = peers_.cluster_to_found(state_)) {
      spdlog::info("founding a new etcd cluster");
      start_as(MemberPhase::founding, *founders);
      member_.found(*founders);
      return;
    }
    const std::optional<Founders> cluster = peers_.cluster_to_join();
    if (!cluster || (rejoin_ && world_.now() - excused_at_ > stuck_limit)) {
      rejoin_.reset();
    } else if (!rejoin_) {
      rejoin_.emplace(membership_, self_, nodes_.size());
      excused_at_ = world_.now();
    } else if (rejoin_->may_start()) {
      spdlog::info("joining the etcd cluster as a learner");
      start_as(MemberPhase::joining, *cluster);
      member_.join();
    }
  }

  void start_as(MemberPhase phase, const Founders& cluster) {
    state_.phase = phase;
    state_.cluster = cluster;
    excused_at_ = world_.now();
  }

  void take_status(std::optional<Membership::Status> status) {
    probing_ = false;
    if (!status) {
      state_.health = state_.phase == MemberPhase::voting ? MemberHealth::silent : MemberHealth::leaderless;
      return;
    }
    if (state_.health == MemberHealth::silent) {
      excused_at_ = world_.now();
    }
    if (has_served_ && !status->has_leader) {
      settled_at_ = world_.now() + settling_time;
    }
    has_served_ = has_served_ || serves();
    state_.health = status->has_leader ? MemberHealth::well : MemberHealth::leaderless;
    if (!status->learner && std::exchange(state_.phase, MemberPhase::voting) != MemberPhase::voting) {
      spdlog::info("the etcd member votes");
    }
  }

  void wipe_if_hopeless() {
    const bool silent = state_.health == MemberHealth::silent;
    if (serves() || (!silent && (peers_.any_silent() || !peers_.missing(state_).empty()))) {
      excused_at_ = world_.now();
    }
    if (peers_.is_deserted(state_)) {
      desertion_.expect_answer(world_.now());
    } else {
      desertion_.heard();
    }
    if (desertion_.has_lasted(desertion_limit, world_.now())) {
      wipe("its cluster has lost its quorum for good");
    } else if (world_.now() - excused_at_ > (silent ? silent_limit : stuck_limit)) {
      wipe(silent ? "it does not answer" : "it does not come to serve");
    }
  }

  /// Only while the others can go on without it.
  void wipe_if_overgrown() {
    if (!serves() || world_.now() < born_at_ + grown_up_after) {
      return;
    }
    const uint64_t memory = member_.memory();
    first_memory_ = first_memory_.value_or(memory);
    const auto turn = static_cast<uint64_t>(world_.clock().time_since_epoch() / turn_length);
    if (memory > *first_memory_ + most_growth && turn % (2 * nodes_.size()) == uint64_t{2} * self_ &&
        peers_.cluster_to_join() == state_.cluster) {
      wipe("it has grown too large");
    }
  }

  void wipe(std::string_view cause) {
    spdlog::warn("stopping and wiping the etcd member: {}", cause);
    member_.wipe();
    begin_life();
  }

  void retire(uint32_t index) {
    if (index < nodes_.size() && index != self_ && peers_.state_of(index) == nullptr) {
      set_retired(index);
    }
  }

  void set_retired(std::optional<uint32_t> index) {
    state_.retired = index;
    member_.store_retired(index);
  }

  Report report() const {
    Report report{.ready = serves() && world_.now() >= settled_at_,
                  .clock = world_.clock(),
                  .metrics = {{"age_seconds", seconds(world_.now() - node_started_at_)}}};
    if (state_.health == MemberHealth::silent) {
      report.metrics.push_back({"member_silent", 1});
      report.alarms.emplace_back("its etcd member does not answer");
    } else if (!serves() && world_.now() >= node_started_at_ + time_to_meet) {
      for (const uint32_t index : peers_.missing(state_)) {
        report.alarms.push_back(describe_wait(config_, nodes_[self_], nodes_[index]));
      }
    }
    if (std::optional<std::string> lack = member_.lack_of_room()) {
      report.alarms.push_back(std::move(*lack));
    }
    return report;
  }

  World& world_;
  Instant node_started_at_ = world_.now();
  LocalMember& member_;
  Membership& membership_;
  const Config& config_;
  std::span<const Node> nodes_;
  uint32_t self_;
  EtcdPeers peers_;
  Instant ticked_at_ = world_.now() - calm_tick;

  // Of the present life.
  EtcdState state_;
  std::optional<Rejoin> rejoin_;
  std::optional<Lifetime> calls_;
  bool probing_ = false;
  Silence desertion_;
  bool has_served_ = false;
  Instant born_at_;
  std::optional<uint64_t> first_memory_;
  Instant settled_at_ = world_.now();
  Instant excused_at_;  ///< When the member last served, or had a reason not to.
};

}  // namespace

std::unique_ptr<Machine> make_etcd_node(World& world, LocalMember& member, Membership& membership,
                                        const Config& config, const Node& node) {
  return std::make_unique<EtcdNode>(world, member, membership, config, node);
}

}  // namespace pluck
