// Measures the processor time that each of the leader's threads takes for a trigger of `mixed` on `wide`, or
// of overlapping windows on a hot region. Time is simulated and there are no sockets, so other work on the
// machine disturbs the figures little. With modelled hosts it shows what the leader admits on striped `full`.
#include <CLI/CLI.hpp>
#include <random>

#include "bench/traffic.h"
#include "config/load.h"
#include "config/profiles.h"
#include "core/heap.h"
#include "format/pace_messages.h"
#include "instant_cluster.h"
#include "model_hosts.h"
#include "net/frame.h"
#include "striped_config.h"
#include "trigger/commit/late_witnesses.h"
#include "trigger/commit/scribe.h"
#include "trigger/porter/reception.h"
#include "trigger/sequencer/leader.h"
#include "trigger/shard/shard_seats.h"

namespace pluck {
namespace {

constexpr Duration tick = 250us;
constexpr Duration job_time = 10ms;
constexpr Duration least_batch_interval = 1ms;

/// A client's next decision, if it has one.
using Source = std::function<std::optional<Arrival>()>;

/// Evenly spaced windows, each on some of the first few modules and sent when it ends.
struct HotRegion {
  double window_s = 0;
  double spread = 1;  ///< The ratio of the longest window to the shortest.
  uint32_t modules = 5;
  uint32_t chosen = 5;
  uint32_t hits = 0;  ///< With some, they select the modules, and not a list.
  double late_s = 0;  ///< Each window ends up to this long before it is sent.

  Source source(const TrafficSpec& spec, Geometry detector, DetectorTime origin, Slice slice) const {
    return [*this, spec, detector, origin, number = uint64_t{slice.index}, slice,
            random = std::mt19937_64(spec.seed + slice.index)]() mutable {
      const DetectorTime end = origin + from_seconds(static_cast<double>(number) / spec.rate_hz);
      ListedModules listed;
      while (listed.modules.size() < std::min(chosen, modules)) {
        listed.modules.emplace_back(random() % modules);
        listed.modules = sorted_once_each(std::move(listed.modules));
      }
      const double length_s = std::uniform_real_distribution(window_s / spread, window_s)(random);
      Selector selector = listed;
      if (hits > 0) {
        std::vector<Hit>& all = selector.emplace<ActiveModules>().hits;
        while (all.size() < hits) {
          const ModuleId module = listed.modules[random() % listed.modules.size()];
          all.push_back({detector.links_of(module).begin, end - 1ns * (random() % 10'000), 1000});
        }
      }
      number += slice.count;
      const DetectorTime t = end - from_seconds(late_s * std::uniform_real_distribution()(random));
      return Arrival{end, {}, {std::to_string(number), t, from_seconds(length_s), 0ns, "hot", selector}};
    };
  }
};

/// The most by which a count has grown in a tenth of a second.
struct Peak {
  uint64_t before = 0;
  uint64_t most = 0;

  void end_tenth(uint64_t count) { most = std::max(most, count - std::exchange(before, count)); }
};

/// What the leader sends, by the kind of message.
class PortCount {
 public:
  void add(const Message& message) {
    Sum& sum = sums_[name_of(message.kind)];
    ++sum.messages;
    sum.bytes += sizeof(FrameHeader) + message.body.size() + message.payload.size();
  }

  /// Of a page's three copies, one leaves the leader's host at high rates, and otherwise two do.
  void print(const InstantCluster::Counts& log, uint64_t records) {
    sums_["one copy of the pages"] = {log.pages, log.page_bytes};
    for (const auto& [name, sum] : sums_) {
      fmt::print("sent as {}: {:.1f} bytes for each, in {} messages\n", name,
                 static_cast<double>(sum.bytes) / static_cast<double>(records), sum.messages);
    }
  }

 private:
  struct Sum {
    uint64_t messages = 0;
    uint64_t bytes = 0;
  };

  static std::string_view name_of(MessageKind kind) {
    switch (kind) {
      case Answers::kind:
        return "answers";
      case Job::kind:
        return "jobs";
      case Keep::kind:
        return "Keeps";
      default:
        return "others";
    }
  }

  std::map<std::string_view, Sum> sums_;
};

struct Setup {
  uint32_t clients = 4;
  uint32_t shard_threads = 0;
  double host_mb_s = 0;
  InstantCluster::Delays delays;
  size_t excess = 0;
  uint32_t lost_hosts = 0;
  double outage_s = 3600;
};

class Rig final : public Machine {
 public:
  Rig(const Config& config, const Setup& setup)
      : cluster_(setup.delays),
        reception_(cluster_, config, *this,
                   [this](Portion portion) {
                     leader_.inbox().add(std::move(portion));
                     return true;
                   }),
        builders_(cluster_, config),
        seats_(cluster_, config, builders_, setup.shard_threads, [] { return Duration{}; }),
        notes_(cluster_, config),
        late_witnesses_(cluster_, config, cluster_, notes_),
        leader_({reception_, cluster_, cluster_, builders_, seats_, notes_, late_witnesses_, config,
                 config.nodes_of(Role::trigger).front(), archive_, no_successor, nullptr, 0, &reception_,
                 &scribe_},
                {.office = {.token = 1, .epoch = Epoch{1}}}),
        config_(config),
        setup_(setup),
        clients_(setup.clients) {
    cluster_.start(*this);
    if (setup.host_mb_s > 0) {
      hosts_.emplace(config, 1e6 * setup.host_mb_s);
    }
    while (!leader_.is_serving()) {
      run_tick();
    }
    for (uint32_t client = 0; client < setup.clients; ++client) {
      deliver(client, message_of(Hello{.client = client}));
    }
    deliver(0, message_of(Command{.action = StartRun{RunNumber{1}}}));
    for (Duration waited{}; waited < 1s; waited += tick) {
      run_tick();
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    if (message.kind == Submit::kind) {
      reception_.hand_over(peer);
    }
    if (peer >= first_accepted_peer) {
      return leader_.on_client_message(peer, message);
    }
    return dispatch<BuilderState>(message,
                                  [&](BuilderState state) {
                                    builders_.on_state(index_of(peer, builders_.nodes()).value(),
                                                       std::move(state));
                                  }) ||
           seats_.on_message(peer, message);
  }

  Instant step() override {
    cluster_.advance(0ns);
    builders_.step();
    const Instant due = leader_.step();
    reception_.end_step(leader_.inbox().settings());
    return std::min(due, cluster_.now() + tick);
  }

  void play(const TrafficSpec& spec, const HotRegion& hot) {
    if (setup_.lost_hosts > 0) {
      cluster_.after(1s, [this] { hosts_.value().lose_first_hosts(setup_.lost_hosts); });
      cluster_.after(1s + from_seconds(setup_.outage_s), [this] { hosts_.value().lose_first_hosts(0); });
    }
    start_ = cluster_.now();
    for (Slice slice{0, setup_.clients}; slice.index < slice.count; ++slice.index) {
      Client& client = clients_[slice.index];
      const auto traffic = std::make_shared<Traffic>(spec, config_.detector, cluster_.clock(), slice);
      client.source = hot.window_s > 0 ? hot.source(spec, config_.detector, cluster_.clock(), slice)
                                       : std::bind_front(&Traffic::next, traffic);
      client.next = client.source();
    }
    turns_.costs.clear();
    keep_bytes_ = 0;
    port_ = {};
    cluster_.take_counts();
    Peak records_peak;
    Peak jobs_peak;
    Peak log_peak;
    Peak keeps_peak;
    for (int64_t turn = 0; turn < spec.length / tick; ++turn) {
      for (uint32_t client = 0; client < setup_.clients; ++client) {
        if ((turn + client) % (clients_[client].interval / tick) == 0) {
          submit(client);
        }
      }
      run_tick();
      if ((turn + 1) % (100ms / tick) == 0) {
        records_peak.end_tenth(saved_);
        jobs_peak.end_tenth(jobs_);
        log_peak.end_tenth(cluster_.counts().page_bytes);
        keeps_peak.end_tenth(keep_bytes_);
      }
    }
    const InstantCluster::Counts log = cluster_.take_counts();
    const uint64_t records = std::max<uint64_t>(saved_, 1);
    fmt::print("{} offered, {} saved, {} bytes of log for each\n", offered_, saved_,
               log.page_bytes / records);
    fmt::print("{} jobs; {} refused, the last at {:.2f} s; longest wait {:.3f} s\n", jobs_, refused_,
               seconds(last_refusal_), seconds(longest_wait_));
    fmt::print("{} pages, {} swaps and {} bytes of Keeps; mean wait {:.1f} ms\n", log.pages, log.swaps,
               keep_bytes_, 1e3 * seconds(total_wait_) / static_cast<double>(records));
    fmt::print("the most in 0.1 s: {} records, {} jobs, {} bytes of log and {} of Keeps\n", records_peak.most,
               jobs_peak.most, log_peak.most, keeps_peak.most);
    port_.print(log, records);
    for (const auto& [name, cost] : turns_.costs) {
      fmt::print("{}: {} ns for each on {} threads; longest turn {} us\n", name, cost.busy.count() / records,
                 cost.threads.size(), cost.longest / 1us);
    }
  }

 private:
  struct JobReport {
    TurnWorld* world;
    Peer peer;
    Message message;
  };
  struct Client {
    Source source;
    std::optional<Arrival> next;
    Duration interval = least_batch_interval;
  };

  template <class Body>
  static Message message_of(const Body& body) {
    return {Body::kind, encode(body, newest_version)};
  }

  void deliver_excess(uint32_t client, const Submit& batch) {
    Excess excess;
    for (size_t left = setup_.excess * batch.submissions.size(); left > 0; --left) {
      const auto trace = static_cast<uint32_t>(cluster_.random() * 0x9E3779B1);
      excess.traces.push_back({batch.submissions[left % batch.submissions.size()].decision.t, trace});
      if (left == 1 || excess.traces.size() == max_submit_decisions) {
        deliver(client, message_of(std::exchange(excess, {})));
      }
    }
  }

  void submit(uint32_t number) {
    Client& client = clients_[number];
    const auto is_due = [&] { return client.next && client.next->send <= cluster_.clock(); };
    while (is_due()) {
      Submit batch;
      for (; is_due() && batch.submissions.size() < max_submit_decisions; client.next = client.source()) {
        batch.submissions.push_back({offered_++, std::move(client.next.value().decision)});
        sent_at_.push_back(cluster_.now());
      }
      deliver(number, message_of(batch));
      deliver_excess(number, batch);
    }
  }

  void deliver(uint32_t client, const Message& message) {
    const Peer peer = first_accepted_peer + client;
    const auto adopted = turns_.adopted.find(peer);
    (adopted == turns_.adopted.end() ? cluster_ : *adopted->second).deliver(peer, message);
  }

  void run_tick() {
    turns_.now += tick;
    while (!reports_.empty() && reports_.begin()->first <= turns_.now) {
      const JobReport report = std::move(reports_.extract(reports_.begin()).mapped());
      report.world->deliver(report.peer, report.message);
    }
    cluster_.take_turns();
    for (TurnWorld* world : turns_.worlds) {
      answer_all(*world);
    }
  }

  void answer_all(TurnWorld& world) {
    for (const auto& [peer, message] : world.take_sent()) {
      port_.add(message);
      keep_bytes_ += message.kind == Keep::kind ? message.body.size() : 0;
      dispatch<AskBuilder, Job, Keep, Answers, BatchPace>(message, [&](const auto& body) {
        if (!is_lost(peer)) {
          answer(world, peer, body);
        }
      });
    }
  }

  bool is_lost(Peer peer) const {
    return hosts_ && peer < first_accepted_peer && hosts_->is_lost(config_.node(dialled_node(peer)).index);
  }

  static void answer(TurnWorld& world, Peer peer, const AskBuilder& /*ask*/) {
    world.deliver(peer, message_of(BuilderState{.can_store = true}));
  }
  void answer(TurnWorld& /*world*/, Peer peer, BatchPace pace) {
    clients_[peer - first_accepted_peer].interval = std::max(pace.interval, least_batch_interval);
  }
  void answer(TurnWorld& world, Peer peer, const Job& job) {
    ++jobs_;
    auto [done, at] =
        hosts_ ? hosts_->build(job, cluster_.now())
               : ModelHosts::Outcome{{job.epoch, job.number, {Part{.pack = {.blob = {.size = 1}}}}},
                                     cluster_.now()};
    for (Part& part : done.parts) {
      part.pack.blob.id = cluster_.new_blob().id;
    }
    reports_.emplace(at + job_time, JobReport{&world, peer, message_of(done)});
  }
  void answer(TurnWorld& world, Peer peer, const Keep& keep) {
    world.deliver(peer, message_of(Kept{keep.epoch, keep.serial, keep.through, cluster_.clock()}));
  }
  void answer(TurnWorld& /*world*/, Peer /*peer*/, const Answers& answers) {
    saved_ += answers.saved.size();
    for (const SavedAnswer& saved : answers.saved) {
      longest_wait_ = std::max(longest_wait_, cluster_.now() - sent_at_[saved.tag]);
      total_wait_ += cluster_.now() - sent_at_[saved.tag];
    }
    for (const RefusedAnswer& refused : answers.refused) {
      refused_ += refused.tags.size();
      last_refusal_ = cluster_.now() - start_;
    }
  }

  InstantCluster cluster_;
  Turns& turns_ = cluster_.turns();
  Reception reception_;
  Scribe scribe_{cluster_};
  BuilderWatch builders_;
  ShardSeats seats_;
  NoteWatch notes_;
  LateWitnesses late_witnesses_;
  PageArchive archive_;
  Leader leader_;
  const Config& config_;
  Setup setup_;
  std::vector<Client> clients_;
  std::multimap<Instant, JobReport> reports_;  ///< By when they come.
  std::optional<ModelHosts> hosts_;
  Instant start_;
  std::vector<Instant> sent_at_;  ///< By tag.
  Duration longest_wait_{};
  Duration total_wait_{};
  Duration last_refusal_{};
  PortCount port_;
  uint64_t keep_bytes_ = 0;
  uint64_t jobs_ = 0;
  uint64_t refused_ = 0;
  uint64_t offered_ = 0;
  uint64_t saved_ = 0;
};

}  // namespace
}  // namespace pluck

int main(int count, char** arguments) {
  pluck::TrafficSpec spec{.seed = std::random_device{}(), .rate_hz = 600'000};
  double seconds = 5;
  CLI::App app("Measures the leader's threads alone");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", spec.rate_hz)->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  pluck::HotRegion hot;
  app.add_option("--seed", spec.seed);
  app.add_option("--window", hot.window_s, "Seconds. With it the traffic is a hot region, sampled at 640 ns");
  app.add_option("--spread", hot.spread, "The windows are up to this many times shorter")
      ->check(CLI::Range(1.0, 1e9));
  app.add_option("--modules", hot.modules, "The size of that region")->check(CLI::Range(1, 600));
  app.add_option("--chosen", hot.chosen, "How many of those each trigger names")->check(CLI::PositiveNumber);
  app.add_option("--late-spread", hot.late_s, "Seconds. The windows are sent up to this late")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--hits", hot.hits, "How many each decision has, on those modules")
      ->check(CLI::Range(size_t{0}, pluck::max_hits));
  std::string mix = "mixed";
  app.add_option("--mix", mix)->check(CLI::IsMember(pluck::mix_names));
  pluck::Setup setup;
  app.add_option("--clients", setup.clients)->check(CLI::Range(1, 4096));
  app.add_option("--shards", setup.shard_threads, "Threads. With none the one shard is the sequencer's")
      ->check(CLI::Range(0U, pluck::most_shards));
  CLI::Option* hosts =
      app.add_option("--host-speed", setup.host_mb_s, "MB/s. With it the cluster is striped `full`");
  hosts->check(CLI::PositiveNumber);
  uint32_t host_count = 150;
  app.add_option("--hosts", host_count)->check(CLI::Range(10, 600))->needs(hosts);
  uint32_t modules_per_host = 1;
  app.add_option("--modules-per-host", modules_per_host)->check(CLI::Range(1, 20))->needs(hosts);
  CLI::Option* loss =
      app.add_option("--lose-hosts", setup.lost_hosts, "So many neighbours die after a second");
  app.add_option("--outage", setup.outage_s, "Seconds until they are back")
      ->check(CLI::PositiveNumber)
      ->needs(loss);
  app.add_option("--store-ms", setup.delays.store_ms, "The mean time to store a page")
      ->check(CLI::PositiveNumber);
  app.add_option("--swap-ms", setup.delays.swap_ms, "The mean time of a swap in etcd")
      ->check(CLI::PositiveNumber);
  app.add_option("--excess", setup.excess, "Decisions beyond the credit, for each one within it");
  app.add_flag_callback(
         "--array",
         [&] {
           host_count = 200;
           modules_per_host = 3;
           setup.shard_threads = 4;
           setup.host_mb_s = 1e6;
         },
         "600 modules on 200 hosts that keep up, with four shards. A rack is 20 hosts")
      ->trigger_on_parse();
  CLI11_PARSE(app, count, arguments);
  if (setup.lost_hosts > 0 && setup.host_mb_s == 0) {
    return app.exit(CLI::RequiresError("--lose-hosts", "--host-speed or --array"));
  }
  spec.mix = static_cast<pluck::Mix>(std::ranges::find(pluck::mix_names, mix) - pluck::mix_names.begin());
  spec.length = pluck::from_seconds(seconds);
  pluck::set_up_heap(pluck::Role::trigger);
  pluck::Profile profile = *pluck::find_profile("wide");
  if (hot.window_s > 0) {
    profile.detector.sample_period = std::chrono::nanoseconds{640};
  }
  const pluck::Config config = setup.host_mb_s > 0
                                   ? pluck::striped_config(host_count, 0, modules_per_host)
                                   : pluck::parse_config(pluck::config_text(profile), "pluck.toml").value();
  pluck::Rig(config, setup).play(spec, hot);
}
