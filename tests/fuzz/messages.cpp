// The stories whose messages are tampered with. Peers that lie void every promise but one: no process ends.
#include "archiver/task_exchange.h"
#include "client/peeker.h"
#include "etcd/etcd_node.h"
#include "format/handover_messages.h"
#include "fuzz/tamper.h"
#include "sim/archiving.h"
#include "sim/clients.h"
#include "sim/cluster.h"
#include "sim/configs.h"
#include "support/sim_config.h"
#include "trigger/model/office.h"
#include "unit/etcd/fake_etcd.h"

namespace pluck::fuzz {
namespace {

/// Says things to all nodes, as an operator's commands do, and ignores the answers.
class Operator final : public Machine {
 public:
  Operator(SimNetwork& network, const Config& config)
      : world_(network.start(network.add_client())), config_(config) {
    for (const Node& node : config.nodes) {
      if (node.role != Role::link) {
        world_.dial(node.id);
      }
    }
    world_.run(*this);
  }

  template <class Body>
  void tell(Role role, const Body& body) {
    for (const Node& node : config_.nodes_of(role)) {
      world_.send(peer_of(node), body);
    }
  }
  void ask_for_reports() {
    for (const Node& node : config_.nodes) {
      world_.send(peer_of(node), AskReport{});
    }
  }

  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return true; }
  Instant step() override { return never; }

 private:
  SimWorld& world_;
  const Config& config_;
};

/// Readout, trigger, builder, storage and archiver nodes and their clients, through runs, a takeover and a
/// repair.
class ClusterStory final : sim::ReadObserver {
 public:
  static bool play(Tamperer& tamperer) { return ClusterStory().run(tamperer); }

 private:
  static Config configure() {
    Config config = sim::small_config({.readouts = 2, .builders = 1, .storage = 2});
    config.detector.sample_period = 1ms;
    config.buffer = 500ms;
    config.hold = 500ms;
    config.simulation.faults = {{.link = LinkId{1}, .start = 100ms, .length = 100ms, .every = 300ms}};
    return sim::with_archive(config, 300ms);
  }

  LogPosition head_position() {
    const auto position = std::make_shared<std::optional<LogPosition>>();
    sender_.ask_head([position](const Head& head) { *position = head.state.lineage.position(head.place); });
    await([&] { return position->has_value(); });
    return position->value_or(LogPosition{});
  }

  bool run(Tamperer& tamperer) {
    tamperer.attach(cluster_.network);
    cluster_.start_all();
    peeking_.run(peeker_);
    command(StartRun{RunNumber{1}});
    submit_decisions();
    command(SetExcluded{{LinkId{2}, LinkId{3}}, true});
    command(RollRun{RunNumber{2}});
    peek();
    await([&] { return sender_.idle(); });
    command(ReleaseRun{RunNumber{1}, head_position()});
    submit_decisions();
    lose_leader_and_a_disk();
    submit_decisions();
    hand_over();
    command(SetPhase{RunNumber{2}, RunPhase::stopped});
    command(SetRetired{StorageId{1}, false});
    operator_.tell(Role::trigger, GoOnWithout{StorageId{1}});
    reader_.read(RunNumber{1}, {}, *this);
    await([&] { return reader_.idle(); });
    await([&] { return tamperer.has_seen(AskTask::kind) && tamperer.has_seen(TaskAnswer::kind); });
    return on_course_ && read_samples_ && !reader_.error();
  }

  /// Once something has failed to happen, the rest of the story hurries to its end.
  void await(const std::function<bool()>& done) {
    on_course_ = loop_.run_until(done, on_course_ ? 3s : 50ms) && on_course_;
  }

  void command(Action action) {
    ++open_commands_;
    sender_.command(action, [this](const Result<>& /*result*/) { --open_commands_; });
    await([&] { return open_commands_ == 0; });
  }

  /// With every selector, some of them early, and with retries and one that is long past.
  void submit_decisions() {
    const std::array<Selector, 5> selectors{ListedModules{{ModuleId{0}, ModuleId{2}}}, AllModules{},
                                            RandomModules{2}, SequentialModules{1},
                                            ActiveModules{{{LinkId{3}, loop_.clock(), 9}}, 1}};
    for (const Selector& selector : selectors) {
      ++decisions_;
      sender_.submit({.key = fmt::format("k{}", decisions_),
                      .t = loop_.clock(),
                      .before = 30ms,
                      .after = decisions_ % 2 * 150ms,
                      .selector = selector});
      sender_.submit(sender_.attempts().front().decision);
      loop_.run_for(20ms);
    }
    sender_.submit({.t = loop_.clock() - 1min, .before = 1ms, .selector = AllModules{}});
    operator_.ask_for_reports();
    operator_.tell(Role::trigger, AskStatus{});
  }

  /// At the newest samples, at a window with gaps, and at one that has not ended.
  void peek() {
    const RangeSet<LinkId> links{{{LinkId{0}, LinkId{config_.detector.links()}}}};
    const DetectorTime now = loop_.clock();
    for (const auto window : std::array<std::optional<TimeRange>, 3>{
             std::nullopt, TimeRange{now - 1s, now - 20ms}, TimeRange{now, now + 20ms}}) {
      ++open_peeks_;
      peeker_.peek({links, window}, [this](const PeekResult& peek) {
        --open_peeks_;
        if (peek) {
          HeaderSink sink(nullptr);
          peek->pass_fragments(peek->as_record(), sink);
        }
      });
    }
    peeking_.wake();
    await([&] { return open_peeks_ == 0; });
  }

  Office office() const { return Office::parse(cluster_.etcd.value()).value_or(Office{}); }

  void hand_over() {
    const Epoch epoch = office().epoch;
    operator_.tell(Role::trigger, AskHandover{epoch});
    await([&] { return office().epoch > epoch; });
  }

  void lose_leader_and_a_disk() {
    cluster_.crash(config_.nodes_of(Role::trigger)[office().holder]);
    cluster_.crash(config_.nodes_of(Role::storage)[0]);
    cluster_.disk(StorageId{0}).wipe();
    cluster_.start_all();
  }

  void on_head(const Head& head) override {
    reader_.find_copies(head.page, [](const std::vector<StorageId>& /*holders*/) {});
  }
  void on_samples(const Record& /*record*/, LinkId /*link*/, SampleRange /*range*/,
                  ByteView samples) override {
    read_samples_ = !Bytes::copy_of(samples).empty();
  }
  void end_run(const RunInfo& /*run*/, const RecordQuery& /*query*/) override {}

  const Config config_ = configure();
  SimLoop loop_;
  sim::Cluster cluster_{loop_, config_};
  sim::Sender sender_{cluster_.network, config_, "client", [](const sim::Attempt& /*attempt*/) {}};
  sim::Reader reader_{cluster_.network, config_, *cluster_.archive};
  Operator operator_{cluster_.network, config_};
  SimWorld& peeking_ = cluster_.network.start(cluster_.network.add_client());
  Peeker peeker_{peeking_, config_};
  int open_peeks_ = 0;
  int decisions_ = 0;
  int open_commands_ = 0;
  bool on_course_ = true;
  bool read_samples_ = false;
};

/// Three etcd nodes found a cluster, one restarts and rejoins, and then it is lost and retired.
class EtcdStory {
 public:
  static bool play(Tamperer& tamperer) { return EtcdStory().run(tamperer); }

 private:
  bool run(Tamperer& tamperer) {
    tamperer.attach(network_);
    for (const Node& node : config_.nodes) {
      start(node);
    }
    loop_.run_for(700ms);
    crash(config_.nodes[2]);
    start(config_.nodes[2]);
    loop_.run_for(700ms);
    crash(config_.nodes[2]);
    loop_.run_for(2s);
    operator_.tell(Role::etcd, RetireEtcd{2});
    loop_.run_for(10ms);
    crash(config_.nodes[1]);
    start(config_.nodes[1]);
    operator_.ask_for_reports();
    return loop_.run_until([&] { return etcd_.can_commit(0) && etcd_.clusters() == 2; }, 10s);
  }

  void start(const Node& node) {
    SimWorld& world = network_.start(node.id);
    FakeEtcdControl& control = controls_.emplace_back(etcd_, world);
    world.run(*machines_.emplace_back(make_etcd_node(world, control, control, config_, node)));
  }
  void crash(const Node& node) {
    network_.world(node.id).crash();
    etcd_.stop(node.index);
  }

  const Config config_{.nodes = sim_nodes({{Role::etcd, FakeEtcd::nodes}})};
  SimLoop loop_;
  SimNetwork network_{loop_, config_};
  FakeEtcd etcd_{loop_, network_};
  Operator operator_{network_, config_};
  std::deque<FakeEtcdControl> controls_;
  std::vector<std::unique_ptr<Machine>> machines_;
};

template <class Story>
Tamperer& tamperer() {
  static Tamperer tamperer(Story::play);
  return tamperer;
}

template <class Story>
constexpr Target target_of{[] { return tamperer<Story>().seeds(); },
                           [](ByteView input) { tamperer<Story>().play(input); }, Tamperer::mutate};

}  // namespace

const Target cluster_target = target_of<ClusterStory>;
const Target etcd_target = target_of<EtcdStory>;

}  // namespace pluck::fuzz
