// The model's leader: draws triggers, hands out jobs in one of three patterns, commits a log, and prints the
// waits.
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>
#include <unordered_map>
#include <utility>

#include "wire.h"

// clang-format off
std::map<std::string, std::string> options = {
    {"pattern", "local"},  // what a job draws on: any hosts (spread), one group (group), or its own host (local)
    {"relay", "1"},        // 1: in the local pattern, one host hands a group's jobs on to the others
    {"mix", "mixed"},      // mixed, hot, bystanders or incast, much as in the project's benchmarks
    {"rate", "20000"},     // triggers a second
    {"seconds", "10"},     // the first of them is a warm-up, whose waits are not counted
    {"seed", "1"},
    {"modules", "1"},      // for each host: 1 as in the profile full, and 3 as in array
    {"shrink", "2.5"},     // the codec's ratio
    {"tick_ms", "5"},      // the least time between a queue's jobs that are not full
    {"share", "0.25"},     // of a module's own rate; what it asks for beyond that goes in the bulk lane
    {"job_kb", "2000"},    // the most raw bytes in one builder's job
    {"depth", "64"},       // jobs that one builder may have in the normal lane
    {"bulk_depth", "16"},  // and in the bulk lane
    {"partners", "8"},     // hosts that may take a builder's copies
    {"among", "all"},      // where they lie: all, or group
    {"hedge_ms", "30"},    // when an overdue copy or fetch is tried another way; 0 is never
    {"log", "control"},    // the hosts that store the log: control or data
    {"freeze_s", "0"},     // how long host 0 is silent, from the middle of the run
};
// clang-format on

double number(const char* name) {
  return std::stod(options.at(name));
}

void print_quantiles(const char* name, std::vector<float>& values) {
  if (values.empty()) {
    return;
  }
  std::ranges::sort(values);
  std::printf(" | %s %.0f/%.0f/%.0f", name, values[values.size() / 2], values[values.size() * 99 / 100],
              values.back());
}

class Leader {
 public:
  explicit Leader(const std::vector<std::string>& addresses)
      : hosts_(addresses.size() - kControlHosts),
        groups_(hosts_ / kGroupSize),
        wire_(addresses),
        modules_(hosts_ * number("modules")),
        ranking_(modules_.size()),
        jobs_at_(hosts_),
        random_(number("seed")),
        ids_(std::random_device{}()) {
    ids_ <<= 32;
    std::vector<double> weights;
    for (size_t rank = 1; rank <= modules_.size(); ++rank) {
      weights.push_back(1.0 / rank);
    }
    zipf_ = {weights.begin(), weights.end()};
    std::iota(ranking_.begin(), ranking_.end(), 0);
    std::ranges::shuffle(ranking_, random_);
    hot_.assign(ranking_.begin(), ranking_.begin() + std::min(5, groups_));
    for (auto& lane : queues_) {
      lane.resize(groups_);
    }
    wire_.on_message = [this](Connection&, const Message& m) {
      m.kind == Kind::done ? job_done(m) : log_stored(m.id);
    };
  }

  void run() {
    for (int host = 0; host < hosts_ + kControlHosts; ++host) {
      wire_.to(host, kJobChannel), wire_.to(host, kLogChannel);
    }
    for (const double until = now_ms() + 300; now_ms() < until;) {
      wire_.poll(10);
    }
    const double start = now_ms(), seconds = number("seconds"), end = start + seconds * 1000;
    counted_from_ = start + 1000;
    const bool incast = options["mix"] == "incast";
    std::exponential_distribution<> gap(number("rate") / 1000);
    double next = start, next_shuffle = start + 3000, next_whale = start + 1250, next_wide = start;
    double freeze_at = number("freeze_s") > 0 ? (start + end) / 2 : INFINITY;
    while (now_ms() < end || (open_triggers_ > 0 && now_ms() < end + 10000)) {
      const double now = std::min(now_ms(), end);
      for (; next < now; next += gap(random_)) {
        draw(next);
      }
      for (; incast && next_wide < now; next_wide += 10) {
        add(next_wide, 0.05, ranking_, "all");
      }
      for (; incast && next_whale < now; next_whale += 2500) {
        add(next_whale, 5.4, ranking_, "whale");
      }
      for (; next_shuffle < now; next_shuffle += 3000) {
        std::ranges::shuffle(ranking_, random_);
      }
      if (now > freeze_at) {
        wire_.send(wire_.to(0, kJobChannel),
                   {.kind = Kind::freeze, .freeze_ms = uint16_t(number("freeze_s") * 1000)});
        freeze_at = INFINITY;
      }
      for (int lane : {kNormal, kBulk}) {
        for (int group = 0; group < groups_; ++group) {
          dispatch(lane, group);
        }
      }
      write_log();
      wire_.poll(1);
    }
    for (Trigger& trigger : triggers_) {
      if (!trigger.saved) {
        waits_[trigger.kind].push_back(INFINITY);
      }
    }
    std::printf("%.1f GB/s, wire %.2f, %.0f jobs/s, unsaved %zu", union_bytes_ / seconds / 1e9,
                wire_bytes_ / union_bytes_, times_["job"].size() / seconds, open_triggers_);
    for (auto& [name, values] : waits_) {
      print_quantiles(name.c_str(), values);
    }
    for (const char* stage : {"job", "messages", "fetch", "store", "own_disk", "commit"}) {
      print_quantiles(stage, times_[stage]);
    }
    print_slowest_hosts();
    std::printf("\n");
  }

 private:
  static constexpr int kNormal = 0, kBulk = 1, kJobChannel = 0, kLogChannel = 1;
  static constexpr double kLinkBytesPerMs = 200'000, kLargeWindowMs = 5, kBurstMs = 20;

  struct Trigger {
    double due;
    const char* kind;
    int slices = 0;
    bool saved = false;
  };

  // What a queue hands out at once: one job, or in the local pattern one for each host of the group.
  struct Slice {
    double bytes_from_each[kMostGroups] = {};
    double bytes = 0;
    std::vector<size_t> triggers;
    int lane = 0, group = 0, jobs = 0;
    bool done = false;
  };

  struct Module {
    double covered_until = 0;
    std::shared_ptr<Slice> last_slice;
    double share_used_until = 0;
  };

  struct Queue {
    std::deque<std::shared_ptr<Slice>> waiting;
    int running = 0;
    double last_sent = 0;
  };

  struct Job {
    std::shared_ptr<Slice> slice;
    int builder;
    double sent;
  };

  struct Page {
    uint64_t id;
    double sent;
    std::vector<size_t> triggers;
    int copies = 0;
  };

  void print_slowest_hosts() {
    std::vector<std::pair<double, int>> means;
    for (const auto& [host, times] : job_times_at_) {
      means.emplace_back(std::reduce(times.begin(), times.end()) / times.size(), host);
    }
    std::ranges::sort(means, std::greater{});
    std::printf(" | mean job at the slowest hosts");
    for (const auto& [mean, host] : means | std::views::take(10)) {
      std::printf(" %s %.0f,", wire_.address(host).c_str(), mean);
    }
  }

  void draw(double at) {
    const double choice = uniform_(random_), spread = std::exp(0.5 * normal_(random_));
    const size_t count = std::min(1 + geometric_(random_), std::min(10, hosts_ / 2));
    std::set<int> modules;
    if (hot_mix_ && choice < 0.9) {
      std::ranges::sample(hot_, std::inserter(modules, modules.end()), 1 + random_() % hot_.size(), random_);
      if (options["mix"] == "hot") {
        add(at, 0.5 * spread, modules, "hot");
      }
      return;
    }
    if (!hot_mix_ && choice < 0.001) {
      return add(at, 0.05 * spread, ranking_, "all");
    }
    for (int along = ranking_[zipf_(random_)]; modules.size() < count; ++along) {
      const int module = hot_mix_ || choice > 0.8 ? random_() % modules_.size()
                         : choice < 0.5           ? ranking_[zipf_(random_)]
                                                  : along % modules_.size();
      if (!hot_mix_ || std::ranges::count(hot_, module) == 0) {
        modules.insert(module);
      }
    }
    add(at, 0.05 * spread, modules, "small");
  }

  // The window ends at `due`. What an earlier window has covered is not moved again.
  void add(double due, double window_ms, const auto& modules, const char* kind) {
    const size_t trigger = triggers_.size();
    triggers_.push_back({due, kind});
    ++open_triggers_;
    for (const int module : modules) {
      const int group = module % groups_;
      if (group == 0 && freezes_) {
        triggers_.back().kind = "touched";
      }
      Module& state = modules_[module];
      const bool large = window_ms > kLargeWindowMs;
      const double fresh_ms = large ? window_ms : std::clamp(due - state.covered_until, 0.0, window_ms);
      const int lane = large || !within_share(state, due, fresh_ms) ? kBulk : kNormal;
      if (fresh_ms < window_ms && !state.last_slice->done) {
        depend(trigger, *state.last_slice);
      }
      double left = fresh_ms * kLinkBytesPerMs * kGroupSize;
      union_bytes_ += left;
      auto& waiting = queues_[lane][spread_ ? 0 : group].waiting;
      do {
        if (waiting.empty() || waiting.back()->bytes >= slice_bytes_) {
          waiting.push_back(std::make_shared<Slice>());
        }
        Slice& slice = *waiting.back();
        const double taken = std::min(left, slice_bytes_ - slice.bytes + 1);
        slice.bytes += taken;
        slice.bytes_from_each[group] += taken / kGroupSize;
        depend(trigger, slice);
        left -= taken;
      } while (left > 0);
      if (large) {
        continue;
      }
      state.covered_until = std::max(state.covered_until, due);
      state.last_slice = waiting.back();
    }
  }

  bool within_share(Module& module, double now, double fresh_ms) const {
    if (module.share_used_until > now + kBurstMs) {
      return false;
    }
    module.share_used_until = std::max(module.share_used_until, now) + fresh_ms / share_;
    return true;
  }

  void depend(size_t trigger, Slice& slice) {
    slice.triggers.push_back(trigger);
    ++triggers_[trigger].slices;
  }

  void dispatch(int lane, int group) {
    Queue& queue = queues_[lane][group];
    const int first = group * kGroupSize, builders = spread_ ? hosts_ : kGroupSize;
    while (!queue.waiting.empty() && queue.running < depth_[lane] * (local_ ? 1 : builders)) {
      const auto slice = queue.waiting.front();
      if (slice->bytes < slice_bytes_ && now_ms() - queue.last_sent < tick_ms_) {
        return;
      }
      queue.waiting.pop_front();
      queue.last_sent = now_ms();
      ++queue.running;
      slice->lane = lane;
      slice->group = group;
      if (local_ && !relay_) {
        for (int host = first; host < first + kGroupSize; ++host) {
          send_job(slice, host);
        }
      } else {
        const int a = first + placing_() % builders, b = first + placing_() % builders;
        send_job(slice, jobs_at_[a] <= jobs_at_[b] ? a : b);
      }
    }
  }

  void send_job(const std::shared_ptr<Slice>& slice, int builder) {
    Message job{.kind = local_ && relay_ ? Kind::batch : Kind::job,
                .id = ++ids_,
                .bytes = uint32_t(slice->bytes / shrink_ / (local_ ? kGroupSize : 1)),
                .lane = uint16_t(slice->lane),
                .partners = uint16_t(spread_ ? hosts_ : partners_),
                .hedge_ms = uint16_t(hedge_ms_ * (slice->lane == kBulk ? 4 : 1)),
                .first_copy_local = !spread_,
                .partners_in_group = partners_in_group_};
    for (int group = 0; group < groups_ && !local_; ++group) {
      job.fetch_from_each[group] = slice->bytes_from_each[group] / (spread_ ? 1 : shrink_);
    }
    jobs_[job.id] = {slice, builder, now_ms()};
    ++slice->jobs;
    ++jobs_at_[builder];
    wire_.send(wire_.to(builder, kJobChannel), job);
  }

  void job_done(const Message& m) {
    const Job job = jobs_.extract(m.id).mapped();
    --jobs_at_[job.builder];
    wire_bytes_ += m.bytes;
    times_["job"].push_back(now_ms() - job.sent);
    times_["fetch"].push_back(m.fetch_ms);
    times_["store"].push_back(m.store_ms);
    times_["own_disk"].push_back(m.own_disk_ms);
    times_["messages"].push_back(now_ms() - job.sent - m.fetch_ms - m.store_ms);
    job_times_at_[job.builder].push_back(now_ms() - job.sent);
    if (--job.slice->jobs > 0) {
      return;
    }
    job.slice->done = true;
    --queues_[job.slice->lane][job.slice->group].running;
    for (const size_t trigger : job.slice->triggers) {
      if (--triggers_[trigger].slices == 0) {
        unlogged_.push_back(trigger);
      }
    }
  }

  // A page is durable on two hosts. One more round trip to the control hosts, which stands for etcd, commits
  // it.
  void write_log() {
    if (!unlogged_.empty() && pages_.size() < 16 && (pages_.empty() || now_ms() - pages_.back().sent > 3)) {
      const Message page{.kind = Kind::store, .ballast = uint32_t(unlogged_.size() * 60), .id = ++ids_};
      pages_.push_back({page.id, now_ms(), std::exchange(unlogged_, {})});
      const int first = 1 + placing_() % (hosts_ - 2);
      for (int i = 0; i < (log_on_control_ ? kControlHosts : 2); ++i) {
        wire_.send(wire_.to((log_on_control_ ? hosts_ : first) + i, kLogChannel), page);
      }
    }
    if (swap_pages_ > 0) {
      return;
    }
    while (swap_pages_ < pages_.size() && pages_[swap_pages_].copies >= 2) {
      ++swap_pages_;
    }
    if (swap_pages_ == 0) {
      return;
    }
    swap_id_ = ++ids_;
    swap_votes_ = 0;
    for (int i = 0; i < kControlHosts; ++i) {
      wire_.send(wire_.to(hosts_ + i, kJobChannel), {.kind = Kind::store, .ballast = 100, .id = swap_id_});
    }
  }

  void log_stored(uint64_t id) {
    for (Page& page : pages_) {
      page.copies += page.id == id;
    }
    if (id != swap_id_ || ++swap_votes_ != 2) {
      return;
    }
    for (const double now = now_ms(); swap_pages_ > 0; --swap_pages_, pages_.pop_front()) {
      times_["commit"].push_back(now - pages_.front().sent);
      for (const size_t number : pages_.front().triggers) {
        Trigger& trigger = triggers_[number];
        trigger.saved = true;
        if (trigger.due > counted_from_) {
          waits_[trigger.kind].push_back(now - trigger.due);
        }
      }
      open_triggers_ -= pages_.front().triggers.size();
    }
  }

  const bool spread_ = options["pattern"] == "spread", local_ = options["pattern"] == "local";
  const bool hot_mix_ = options["mix"] == "hot" || options["mix"] == "bystanders";
  const bool partners_in_group_ = options["among"] == "group", relay_ = number("relay") > 0;
  const double share_ = number("share");
  const bool log_on_control_ = options["log"] == "control", freezes_ = number("freeze_s") > 0;
  const double slice_bytes_ = number("job_kb") * 1000 * (local_ ? kGroupSize : 1), shrink_ = number("shrink"),
               tick_ms_ = number("tick_ms");
  const int depth_[2] = {int(number("depth")), int(number("bulk_depth"))}, partners_ = number("partners"),
            hedge_ms_ = number("hedge_ms");
  const int hosts_, groups_;

  Wire wire_;
  std::vector<Module> modules_;
  std::vector<int> ranking_, hot_, jobs_at_;
  std::mt19937_64 random_, placing_;  // The first draws the traffic alone, so that a seed repeats it.
  std::uniform_real_distribution<> uniform_;
  std::normal_distribution<> normal_;
  std::geometric_distribution<> geometric_{0.275};
  std::discrete_distribution<> zipf_;

  std::deque<Trigger> triggers_;
  std::vector<Queue> queues_[2];
  std::unordered_map<uint64_t, Job> jobs_;
  std::vector<size_t> unlogged_;
  std::deque<Page> pages_;
  uint64_t ids_, swap_id_ = 0;
  size_t swap_pages_ = 0, open_triggers_ = 0;
  int swap_votes_ = 0;

  double counted_from_ = 0, union_bytes_ = 0, wire_bytes_ = 0;
  std::map<std::string, std::vector<float>> waits_, times_;
  std::map<int, std::vector<float>> job_times_at_;
};

int main(int argc, char** argv) {
  require(argc >= 2, "usage: leader ADDRESS_FILE [OPTION=VALUE ...]");
  for (int i = 2; i < argc; ++i) {
    const char* equals = std::strchr(argv[i], '=');
    const auto option =
        equals != nullptr ? options.find(std::string(argv[i], equals - argv[i])) : options.end();
    require(option != options.end(), argv[i]);
    option->second = equals + 1;
    std::printf("%s ", argv[i]);
  }
  std::printf(": ");
  Leader(read_addresses(argv[1])).run();
}
