// Measures the leader's sequencing thread alone, in processor time for each trigger of `mixed` on `wide`, or
// of overlapping windows on a hot region. Time is simulated and there are no sockets, so other work on the
// machine disturbs the figure little. With modelled hosts it shows what the leader admits on striped `full`.
#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "bench/traffic.h"
#include "config/load.h"
#include "config/profiles.h"
#include "core/heap.h"
#include "instant_cluster.h"
#include "model_hosts.h"
#include "striped_config.h"
#include "trigger/commit/late_witnesses.h"
#include "trigger/sequencer/leader.h"
#include "trigger/shard/shard_seats.h"

namespace pluck {
namespace {

constexpr Duration tick = 250us;
constexpr Duration job_time = 10ms;
/// They take turns, so each sends a batch every millisecond.
constexpr uint32_t clients = 4;

Duration thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// A client's next decision, if it has one.
using Source = std::function<std::optional<Arrival>()>;

/// Evenly spaced windows, each on some of the first few modules and sent when it ends.
struct HotRegion {
  double window_s = 0;
  double spread = 1;  ///< The ratio of the longest window to the shortest.
  uint32_t modules = 5;
  uint32_t chosen = 5;

  Source source(const TrafficSpec& spec, DetectorTime origin, Slice slice) const {
    return [*this, spec, origin, number = uint64_t{slice.index}, slice,
            random = std::mt19937_64(spec.seed + slice.index)]() mutable {
      const DetectorTime end = origin + from_seconds(static_cast<double>(number) / spec.rate_hz);
      ListedModules listed;
      while (listed.modules.size() < std::min(chosen, modules)) {
        listed.modules.emplace_back(random() % modules);
        listed.modules = sorted_once_each(std::move(listed.modules));
      }
      const double length_s = std::uniform_real_distribution(window_s / spread, window_s)(random);
      number += slice.count;
      return Arrival{end, {}, {std::to_string(number), end, from_seconds(length_s), 0ns, "hot", listed}};
    };
  }
};

/// The most by which a count has grown in a tenth of a second.
struct Peak {
  uint64_t before = 0;
  uint64_t most = 0;

  void end_tenth(uint64_t count) { most = std::max(most, count - std::exchange(before, count)); }
};

class Rig {
 public:
  Rig(const Config& config, double host_bytes_per_second, InstantCluster::Delays delays, size_t excess)
      : cluster_(delays),
        builders_(cluster_, config),
        seats_(cluster_, config, builders_, 0, {}),
        notes_(cluster_, config),
        late_witnesses_(cluster_, config, cluster_, notes_),
        leader_({cluster_, cluster_, cluster_, builders_, seats_, notes_, late_witnesses_, config,
                 config.nodes_of(Role::trigger).front(), archive_},
                {.office = {.token = 1, .epoch = Epoch{1}}}),
        config_(config),
        excess_(excess) {
    if (host_bytes_per_second > 0) {
      hosts_.emplace(config, host_bytes_per_second);
    }
    while (!leader_.is_serving()) {
      run_tick();
    }
    for (uint32_t client = 0; client < clients; ++client) {
      deliver(client, message_of(Hello{.client = client}));
    }
    deliver(0, message_of(Command{.action = StartRun{RunNumber{1}}}));
    for (Duration waited{}; waited < 1s; waited += tick) {
      run_tick();
    }
  }

  void play(const TrafficSpec& spec, const HotRegion& hot, std::optional<Duration> outage) {
    if (outage) {
      cluster_.after(1s, [this] { hosts_.value().lose_first_host(true); });
      cluster_.after(1s + *outage, [this] { hosts_.value().lose_first_host(false); });
    }
    start_ = cluster_.now();
    std::vector<Source> slices;
    for (Slice slice{0, clients}; slice.index < clients; ++slice.index) {
      const auto traffic = std::make_shared<Traffic>(spec, config_.detector, cluster_.clock(), slice);
      slices.push_back(hot.window_s > 0 ? hot.source(spec, cluster_.clock(), slice)
                                        : std::bind_front(&Traffic::next, traffic));
    }
    busy_ = longest_ = {};
    keep_bytes_ = 0;
    cluster_.take_counts();
    Peak records_peak;
    Peak jobs_peak;
    Peak log_peak;
    Peak keeps_peak;
    for (int64_t turn = 0; turn < spec.length / tick; ++turn) {
      const Submit batch = batch_of(slices[turn % clients]);
      deliver(turn % clients, message_of(batch));
      deliver_excess(turn % clients, batch);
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
    fmt::print("{} offered, {} saved, {} ns of the thread and {} bytes of log for each; longest step {} us\n",
               offered_, saved_, busy_.count() / records, log.page_bytes / records, longest_ / 1us);
    fmt::print("{} jobs; {} refused, the last at {:.2f} s; longest wait {:.3f} s\n", jobs_, refused_,
               seconds(last_refusal_), seconds(longest_wait_));
    fmt::print("{} pages, {} swaps and {} bytes of Keeps; mean wait {:.1f} ms\n", log.pages, log.swaps,
               keep_bytes_, 1e3 * seconds(total_wait_) / static_cast<double>(records));
    fmt::print("the most in 0.1 s: {} records, {} jobs, {} bytes of log and {} of Keeps\n", records_peak.most,
               jobs_peak.most, log_peak.most, keeps_peak.most);
  }

 private:
  template <class Body>
  static Message message_of(const Body& body) {
    return {Body::kind, encode(body)};
  }

  void deliver_excess(uint32_t client, const Submit& batch) {
    Excess excess;
    for (size_t left = excess_ * batch.submissions.size(); left > 0; --left) {
      const auto trace = static_cast<uint32_t>(cluster_.random() * 0x9E3779B1);
      excess.traces.push_back({batch.submissions[left % batch.submissions.size()].decision.t, trace});
      if (left == 1 || excess.traces.size() == max_submit_decisions) {
        deliver(client, message_of(std::exchange(excess, {})));
      }
    }
  }

  Submit batch_of(Source& source) {
    Submit submit;
    for (DetectorTime send;
         send < cluster_.clock() - tick && submit.submissions.size() < max_submit_decisions;) {
      std::optional<Arrival> arrival = source();
      if (!arrival) {
        break;
      }
      send = arrival->send;
      submit.submissions.push_back({offered_++, std::move(arrival->decision)});
      sent_at_.push_back(cluster_.now());
    }
    return submit;
  }

  template <class Work>
  [[gnu::noinline]] void timed(Work work) {
    const Duration before = thread_time();
    work();
    const Duration taken = thread_time() - before;
    busy_ += taken;
    longest_ = std::max(longest_, taken);
  }

  void deliver(uint32_t client, const Message& message) {
    timed([&] { PLUCK_CHECK(leader_.on_client_message(first_accepted_peer + client, message)); });
  }

  void run_tick() {
    bool more_is_due = false;
    const auto step = [&] { more_is_due = leader_.step() <= cluster_.now(); };
    timed([&] {
      cluster_.advance(tick);
      builders_.step();
      step();
    });
    while (more_is_due) {
      timed(step);
    }
    cluster_.do_offloaded_work();
    for (const auto& [peer, message] : cluster_.take_sent()) {
      keep_bytes_ += message.kind == Keep::kind ? message.body.size() : 0;
      dispatch<AskBuilder, Job, Keep, Answers>(message, [&](const auto& body) {
        if (!is_lost(peer)) {
          answer(peer, body);
        }
      });
    }
  }

  bool is_lost(Peer peer) const {
    return hosts_ && hosts_->is_lost(0) &&
           (peer == peer_of(builders_.nodes().front()) ||
            peer == peer_of(config_.nodes_of(Role::readout).front()));
  }

  void answer(Peer peer, AskBuilder /*ask*/) {
    builders_.on_state(index_of(peer, builders_.nodes()).value(), {.can_store = true});
  }
  void answer(Peer peer, const Job& job) {
    ++jobs_;
    auto [done, at] =
        hosts_ ? hosts_->build(job, cluster_.now())
               : ModelHosts::Outcome{{job.epoch, job.number, {Part{.pack = {.blob = {.size = 1}}}}},
                                     cluster_.now()};
    for (Part& part : done.parts) {
      part.pack.blob.id = cluster_.new_blob().id;
    }
    cluster_.after(at - cluster_.now() + job_time,
                   [this, peer, report = message_of(done)] { seats_.on_message(peer, report); });
  }
  void answer(Peer peer, const Keep& keep) {
    seats_.on_message(peer, message_of(Kept{keep.epoch, keep.serial, keep.through, cluster_.clock()}));
  }
  void answer(Peer /*peer*/, const Answers& answers) {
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
  BuilderWatch builders_;
  ShardSeats seats_;
  NoteWatch notes_;
  LateWitnesses late_witnesses_;
  PageArchive archive_;
  Leader leader_;
  const Config& config_;
  size_t excess_;
  std::optional<ModelHosts> hosts_;
  Instant start_;
  std::vector<Instant> sent_at_;  ///< By tag.
  Duration longest_wait_{};
  Duration total_wait_{};
  Duration last_refusal_{};
  uint64_t keep_bytes_ = 0;
  uint64_t jobs_ = 0;
  uint64_t refused_ = 0;
  Duration busy_{};
  Duration longest_{};
  uint64_t offered_ = 0;
  uint64_t saved_ = 0;
};

}  // namespace
}  // namespace pluck

int main(int count, char** arguments) {
  pluck::TrafficSpec spec{.seed = std::random_device{}(), .rate_hz = 600'000};
  double seconds = 5;
  CLI::App app("Measures the leader's sequencing thread alone");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", spec.rate_hz)->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  pluck::HotRegion hot;
  app.add_option("--seed", spec.seed);
  app.add_option("--window", hot.window_s, "Seconds. With it the traffic is a hot region, sampled at 640 ns");
  app.add_option("--spread", hot.spread, "The windows are up to this many times shorter")
      ->check(CLI::Range(1.0, 1e9));
  app.add_option("--modules", hot.modules, "The size of that region")->check(CLI::Range(1, 150));
  app.add_option("--chosen", hot.chosen, "How many of those each trigger names")->check(CLI::PositiveNumber);
  std::string mix = "mixed";
  app.add_option("--mix", mix)->check(CLI::IsMember(pluck::mix_names));
  double host_mb_s = 0;
  CLI::Option* hosts =
      app.add_option("--host-speed", host_mb_s, "MB/s. With it the cluster is striped `full`");
  hosts->check(CLI::PositiveNumber);
  uint32_t host_count = 150;
  app.add_option("--hosts", host_count)->check(CLI::Range(10, 150))->needs(hosts);
  bool loses_a_host = false;
  CLI::Option* loss = app.add_flag("--lose-host", loses_a_host, "One host dies after a second")->needs(hosts);
  double outage_s = 3600;
  app.add_option("--outage", outage_s, "Seconds until it is back")->check(CLI::PositiveNumber)->needs(loss);
  pluck::InstantCluster::Delays delays;
  app.add_option("--store-ms", delays.store_ms, "The mean time to store a page")->check(CLI::PositiveNumber);
  app.add_option("--swap-ms", delays.swap_ms, "The mean time of a swap in etcd")->check(CLI::PositiveNumber);
  size_t excess = 0;
  app.add_option("--excess", excess, "Decisions beyond the credit, for each one within it");
  CLI11_PARSE(app, count, arguments);
  spec.mix = static_cast<pluck::Mix>(std::ranges::find(pluck::mix_names, mix) - pluck::mix_names.begin());
  spec.length = pluck::from_seconds(seconds);
  pluck::set_up_heap(pluck::Role::trigger);
  pluck::Profile profile = *pluck::find_profile("wide");
  if (hot.window_s > 0) {
    profile.detector.sample_period = std::chrono::nanoseconds{640};
  }
  const pluck::Config config = host_mb_s > 0
                                   ? pluck::striped_config(host_count)
                                   : pluck::parse_config(pluck::config_text(profile), "pluck.toml").value();
  pluck::Rig(config, 1e6 * host_mb_s, delays, excess)
      .play(spec, hot, loses_a_host ? std::optional(pluck::from_seconds(outage_s)) : std::nullopt);
}
