// The waits of striped `full` on modelled machines, in simulated time. The leader and the builders are the
// product's. The readout and storage nodes, the codec and the log only take time, so no sample is moved.
#include <CLI/CLI.hpp>

#include "bench/traffic.h"
#include "builder/builder.h"
#include "core/histogram.h"
#include "format/piece_store.h"
#include "format/storage_messages.h"
#include "instant_cluster.h"
#include "model_network.h"
#include "striped_config.h"
#include "trigger/commit/late_witnesses.h"
#include "trigger/sequencer/leader.h"
#include "trigger/shard/shard_seats.h"

namespace pluck {
namespace {

constexpr double shrinkage = 2.5;
/// With the copy from the rings, the checksums and the check, on the shared virtual machines of the journal.
constexpr double compressing_speed = 800e6;
constexpr Duration sync_interval = 10ms;

uint64_t shrunk(uint64_t bytes) {
  return static_cast<uint64_t>(static_cast<double>(bytes) / shrinkage);
}

}  // namespace

// These take the place of format/piece_store.cpp.
Bytes store_pieces(std::span<StoredPiece> pieces, std::span<const Bytes> samples,
                   const Geometry& /*detector*/) {
  uint64_t bytes = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    bytes += pieces[i].stored_size = shrunk(samples[i].size());
  }
  ModelProcess::running->spend(time_for(total_size(samples), compressing_speed));
  return ModelProcess::ballast(bytes);
}
bool is_intact(const Piece& /*piece*/, const PieceContents& contents, ByteView stored,
               const Geometry& /*detector*/) {
  ModelProcess::running->spend(
      stored.size() < contents.size ? time_for(contents.size, 2.5 * compressing_speed) : 0ns);
  return true;
}

namespace {

class ModelReadout final : public Machine {
 public:
  ModelReadout(ModelProcess& process, const Geometry& detector) : process_(process), detector_(detector) {
    process.answer_at_once = std::bind_front(&ModelReadout::answer, this);
  }

  bool on_message(Peer peer, const Message& message) override {
    const Message reply = answer(message);
    process_.transmit(peer, reply.kind, reply.body, {&reply.payload, 1});
    return true;
  }
  Instant step() override { return never; }

 private:
  Message answer(const Message& message) {
    Fetched reply;
    uint64_t bytes = 0;
    PLUCK_CHECK(dispatch<Fetch>(message, [&](const Fetch& fetch) {
      reply.request = fetch.request;
      for (const Piece& piece : fetch.pieces) {
        const uint64_t size = piece.full_bytes(detector_);
        reply.pieces.emplace_back(PieceContents{.size = size});
        if (fetch.delivery == Delivery::compressed) {
          process_.spend(time_for(size, compressing_speed));
          bytes += reply.stored_sizes.emplace_back(shrunk(size));
        } else {
          bytes += size;
        }
      }
    }));
    return {Fetched::kind, encode(reply, newest_version), ModelProcess::ballast(bytes)};
  }

  ModelProcess& process_;
  Geometry detector_;
};

class ModelStorage final : public Machine {
 public:
  explicit ModelStorage(ModelProcess& process) : process_(process) {}

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<AskStorage, PutBlob>(
        message, [&](const auto& body) { handle(peer, body, message.payload.size()); });
  }
  Instant step() override { return never; }

 private:
  void handle(Peer peer, const AskStorage& /*ask*/, uint64_t /*bytes*/) {
    constexpr uint64_t room = uint64_t{1} << 40;
    process_.send(peer, StorageState{true, true, {room, room}, {}, true});
  }

  void handle(Peer peer, const PutBlob& put, uint64_t bytes) {
    const HostSpeeds& speeds = process_.host().speeds;
    process_.spend(200us + time_for(bytes, 1e9));
    if (process_.elapsed() > sync_begins_) {
      sync_begins_ = std::max(process_.elapsed(), sync_begins_ + sync_interval);
      const Duration half = from_seconds(speeds.sync_ms / 2e3);
      sync_takes_ = half + process_.network().exponential(half);
    }
    process_.post_at(
        disk_.serve(sync_begins_, time_for(bytes, 1e6 * speeds.disk_mb_s)) + sync_takes_,
        [this, peer, request = put.request] { process_.send(peer, PutDone{request, StorageOutcome::yes}); });
  }

  ModelProcess& process_;
  ModelQueue disk_;
  Duration sync_begins_{};
  Duration sync_takes_{};
};

/// The leader, with its clients.
class ModelLeader final : public Machine {
 public:
  ModelLeader(ModelProcess& process, const Config& config)
      : process_(process),
        config_(config),
        cluster_({.store_ms = 5, .swap_ms = 5}),
        builders_(cluster_, config),
        seats_(cluster_, config, builders_, 0, {}),
        notes_(cluster_, config),
        late_witnesses_(cluster_, config, cluster_, notes_),
        leader_({cluster_, cluster_, cluster_, builders_, seats_, notes_, late_witnesses_, config,
                 config.nodes_of(Role::trigger).front(), archive_},
                {.office = {.token = 1, .epoch = Epoch{1}}}) {
    for (const Node& builder : builders_.nodes()) {
      process_.dial(builder.id);
    }
  }

  bool is_serving() const { return leader_.is_serving(); }
  void start_run() {
    submit(Hello{});
    submit(Command{.action = StartRun{RunNumber{1}}});
  }
  void play(const TrafficSpec& spec) {
    traffic_.emplace(spec, config_.detector, cluster_.clock());
    next_ = traffic_->next();
  }
  bool is_done() const { return !next_ && answered_ == sent_.size(); }

  void print() const {
    for (const auto& [kind, tally] : tallies_) {
      fmt::print("{} {} ", trigger_kind_names[static_cast<size_t>(kind)], text_of(tally.waits));
      if (tally.refused > 0) {
        fmt::print("({:.1f}% busy) ",
                   100.0 * tally.refused / (tally.refused + static_cast<double>(tally.waits.count())));
      }
    }
    GroupStages all;
    for (const GroupStages& group : leader_.stage_times().groups) {
      all.queue.add(group.queue);
      all.relay.add(group.relay);
      all.fetch.add(group.fetch);
      all.store.add(group.store);
    }
    fmt::print("| queue {} relay {} fetch {} store {} ", text_of(all.queue), text_of(all.relay),
               text_of(all.fetch), text_of(all.store));
  }
  uint64_t union_bytes() const { return union_bytes_; }

  void on_open(Peer peer) override { builders_.on_open(index_of(peer, builders_.nodes()).value()); }
  bool on_message(Peer peer, const Message& message) override {
    return seats_.on_message(peer, message) || dispatch<BuilderState>(message, [&](BuilderState state) {
             builders_.on_state(index_of(peer, builders_.nodes()).value(), std::move(state));
           });
  }

  Instant step() override {
    cluster_.advance(process_.elapsed() - std::exchange(stepped_at_, process_.elapsed()));
    Submit due;
    for (; next_ && next_->send <= cluster_.clock() && due.submissions.size() < max_submit_decisions;
         next_ = traffic_->next()) {
      due.submissions.push_back({sent_.size(), std::move(next_->decision)});
      sent_.emplace_back(next_->send, next_->kind);
    }
    if (!due.submissions.empty()) {
      submit(due);
    }
    builders_.step();
    while (leader_.step() <= cluster_.now()) {
      cluster_.do_offloaded_work();
    }
    cluster_.do_offloaded_work();
    for (const auto& [peer, message] : cluster_.take_sent()) {
      if (index_of(peer, builders_.nodes())) {
        process_.transmit(peer, message.kind, message.body, {});
      }
      dispatch<Job, Keep, Answers>(message, [&](const auto& body) { on_sent(peer, body); });
    }
    return process_.now() + 500us;
  }

 private:
  struct Tally {
    Histogram waits;
    double refused = 0;
  };

  static std::string text_of(const auto& waits) {
    return fmt::format("{}/{}/{}/{}", waits.quantile(0.5) / 1ms, waits.quantile(0.9) / 1ms,
                       waits.quantile(0.99) / 1ms, waits.max() / 1ms);
  }
  template <class Body>
  void submit(const Body& body) {
    PLUCK_CHECK(leader_.on_client_message(first_accepted_peer, {Body::kind, encode(body, newest_version)}));
  }

  void on_sent(Peer /*peer*/, const Job& job) {
    for (const ModuleRanges& wanted : job.only.empty() ? job.wanted : std::span<const ModuleRanges>()) {
      for (const SampleRange range : wanted.ranges) {
        union_bytes_ += config_.detector.module_bytes(range);
      }
    }
  }
  void on_sent(Peer peer, const Keep& keep) {
    const uint32_t readout = index_of(peer, config_.nodes_of(Role::readout)).value();
    Kept kept{keep.epoch, keep.serial, keep.through, cluster_.clock()};
    for (const LinkId link : config_.links_of_readout(readout)) {
      kept.modules.push_back({config_.detector.module_of(link),
                              config_.detector.samples_in({kept.clock, kept.clock + 1ms}).begin});
    }
    seats_.on_message(peer, {Kept::kind, encode(kept, newest_version)});
  }
  void on_sent(Peer /*peer*/, const Answers& answers) {
    for (const SavedAnswer& saved : answers.saved) {
      tallies_[sent_[saved.tag].second].waits.add(cluster_.clock() - sent_[saved.tag].first);
      ++answered_;
    }
    for (const RefusedAnswer& refused : answers.refused) {
      for (const uint64_t tag : refused.tags) {
        ++tallies_[sent_[tag].second].refused;
        ++answered_;
      }
    }
  }

  ModelProcess& process_;
  const Config& config_;
  InstantCluster cluster_;
  BuilderWatch builders_;
  ShardSeats seats_;
  NoteWatch notes_;
  LateWitnesses late_witnesses_;
  PageArchive archive_;
  Leader leader_;
  Duration stepped_at_{};
  std::optional<Traffic> traffic_;
  std::optional<Arrival> next_;
  std::vector<std::pair<DetectorTime, TriggerKind>> sent_;  ///< By tag.
  size_t answered_ = 0;
  std::map<TriggerKind, Tally> tallies_;
  uint64_t union_bytes_ = 0;
};

struct Options {
  uint32_t hosts = 30;
  uint32_t apart = 0;
  HostSpeeds well;
  HostSpeeds sick;
  double sick_for_s = 0;
};

void run(const Options& options, const TrafficSpec& spec, ModelNetwork& network) {
  const Config config = striped_config(options.hosts, options.apart);
  std::map<std::string, ModelHost> hosts;
  std::deque<ModelProcess> processes;
  for (const Node& node : config.nodes) {
    processes.emplace_back(network, hosts.try_emplace(node.host, ModelHost{options.well}).first->second,
                           node.id);
  }
  ModelLeader* leader = nullptr;
  for (const Node& node : config.nodes) {
    ModelProcess& process = processes[node.id.value];
    if (node.role == Role::readout) {
      process.run(std::make_unique<ModelReadout>(process, config.detector));
    } else if (node.role == Role::builder) {
      process.run(make_builder(process, config, node, {}));
    } else if (node.role == Role::storage) {
      process.run(std::make_unique<ModelStorage>(process));
    } else {
      auto machine = std::make_unique<ModelLeader>(process, config);
      leader = machine.get();
      process.run(std::move(machine));
    }
  }
  PLUCK_CHECK(leader != nullptr && network.loop.run_until([&] { return leader->is_serving(); }));
  leader->start_run();
  network.loop.run_for(1500ms);
  leader->play(spec);
  ModelHost& sick = hosts.begin()->second;
  network.loop.after(1s, [&] { sick.speeds = options.sick; });
  network.loop.after(1s + from_seconds(options.sick_for_s), [&] { sick.speeds = options.well; });
  PLUCK_CHECK(network.loop.run_until([&] { return leader->is_done(); }, spec.length + 60s));
  leader->print();
  double sent = 0;
  for (const auto& [name, host] : hosts) {
    sent += static_cast<double>(host.bytes_sent);
  }
  const auto kept = static_cast<double>(leader->union_bytes());
  fmt::print("| {:.1f} GB/s, network {:.2f}, first host {:.0f} MB/s\n", kept / 1e9 / seconds(spec.length),
             sent / kept, static_cast<double>(sick.bytes_sent) / 1e6 / seconds(spec.length));
}

void add_speeds(CLI::App& app, const std::string& prefix, HostSpeeds& speeds) {
  app.add_option(prefix + "port", speeds.port_mb_s, "MB/s each way")->check(CLI::PositiveNumber);
  app.add_flag(prefix + "half-duplex", speeds.is_half_duplex, "Both ways together");
  app.add_option(prefix + "disk", speeds.disk_mb_s, "MB/s")->check(CLI::PositiveNumber);
  app.add_option(prefix + "sync", speeds.sync_ms, "Milliseconds")->check(CLI::PositiveNumber);
  app.add_option(prefix + "stalls", speeds.stalls_per_second, "Of 5 ms, a second")
      ->check(CLI::PositiveNumber);
  app.add_option(prefix + "slowdown", speeds.slowdown, "Of the processors")->check(CLI::PositiveNumber);
}

}  // namespace
}  // namespace pluck

int main(int count, char** arguments) {
  pluck::TrafficSpec spec{.seed = 1, .rate_hz = 4000};
  pluck::Options options;
  pluck::ModelNetwork network;
  double seconds = 8;
  std::string mix = "mixed";
  CLI::App app("The waits of striped `full` on modelled machines: p50/p90/p99/longest, in ms");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", spec.rate_hz)->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  app.add_option("--seed", spec.seed);
  app.add_option("--mix", mix)->check(CLI::IsMember(pluck::mix_names));
  app.add_option("--hosts", options.hosts, "Readout hosts")->check(CLI::Range(10, 150));
  app.add_option("--apart", options.apart, "This many builders and storage nodes have machines of their own");
  app.add_option("--loss", network.loss, "The share of segments that arrive out of order");
  pluck::add_speeds(app, "--", options.well);
  app.add_option("--sick-for", options.sick_for_s,
                 "After a second, the first host has the next speeds this long");
  pluck::add_speeds(app, "--sick-", options.sick);
  CLI11_PARSE(app, count, arguments);
  spec.mix = static_cast<pluck::Mix>(std::ranges::find(pluck::mix_names, mix) - pluck::mix_names.begin());
  spec.length = pluck::from_seconds(seconds);
  network.dice.seed(spec.seed);
  pluck::run(options, spec, network);
}
