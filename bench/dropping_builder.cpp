#include "dropping_builder.h"

#include "builder/fetcher.h"
#include "trigger/model/job_limits.h"

namespace pluck {
namespace {

/// By then a link has written a sample.
constexpr Duration least_age = 2ms;
/// A builder that is further behind skips ahead.
constexpr Duration greatest_age = 250ms;
constexpr Duration release_interval = 100ms;

std::vector<uint32_t> all_readouts(const Config& config) {
  std::vector<uint32_t> all;
  std::ranges::transform(config.nodes_of(Role::readout), std::back_inserter(all), &Node::index);
  return all;
}

class DroppingBuilder final : public Machine {
 public:
  DroppingBuilder(World& world, const Config& config, const Node& self, BuildingLoad load,
                  BuildingCounts& counts, FindRings find_rings)
      : world_(world),
        config_(config),
        self_(self),
        counts_(counts),
        window_samples_(load.window / config.detector.sample_period),
        spacing_samples_(load.spacing / config.detector.sample_period),
        windows_per_job_(std::max<int64_t>(1, static_cast<int64_t>(job_bytes / bytes_per_window()))),
        readouts_(world, config.nodes_of(Role::readout), all_readouts(config)),
        fetcher_(world, config, self, readouts_, std::move(find_rings)) {}

  void on_close(Peer peer) override {
    if (const std::optional<uint32_t> readout = readouts_.index_of(peer)) {
      readouts_.on_close(*readout);
      fetcher_.on_close(*readout);
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    const std::optional<uint32_t> readout = readouts_.index_of(peer);
    return message.kind == Kept::kind || (readout && fetcher_.on_message(*readout, message));
  }

  Instant step() override {
    const Instant now = world_.now();
    if (readouts_.reaches_neighbours()) {
      start_jobs();
    }
    if (self_.index == 0 && now >= next_release_) {
      next_release_ = now + release_interval;
      release_claims();
    }
    return std::min(fetcher_.step(), now + shortest_job_interval);
  }

 private:
  uint64_t bytes_per_window() const {
    const Geometry& detector = config_.detector;
    return detector.modules * detector.module_bytes({SampleIndex{0}, SampleIndex{window_samples_}});
  }

  uint64_t job_at(Duration age) const {
    return config_.detector.sample_from(world_.clock() - age).value / (spacing_samples_ * windows_per_job_);
  }

  void start_jobs() {
    const size_t builders = config_.nodes_of(Role::builder).size();
    next_job_ = std::max(next_job_, job_at(greatest_age) / builders * builders + self_.index);
    for (const uint64_t end = job_at(least_age); next_job_ < end && open_jobs_ < jobs_per_builder;
         next_job_ += builders) {
      ++open_jobs_;
      fetcher_.fetch(std::make_shared<PackDraft>(job(next_job_), config_.detector,
                                                 [this](PackDraft& draft) { drop(draft); }));
    }
  }

  Job job(uint64_t number) const {
    std::vector<SampleRange> windows;
    for (int64_t window = 0; window < windows_per_job_; ++window) {
      const SampleIndex begin{(static_cast<int64_t>(number) * windows_per_job_ + window) * spacing_samples_};
      windows.push_back({begin, begin + window_samples_});
    }
    Job job{.number = JobNumber{number}, .last_trigger = TriggerId{number}};
    for (ModuleId module; module.value < config_.detector.modules; ++module) {
      job.wanted.push_back({module, windows});
    }
    return job;
  }

  void release_claims() {
    const uint64_t through = job_at(greatest_age);
    for (const Node& node : config_.nodes_of(Role::readout)) {
      world_.send(peer_of(node), Keep{.serial = through, .through = TriggerId{through}});
    }
  }

  void drop(PackDraft& draft) {
    --open_jobs_;
    if (draft.lacks_samples()) {
      ++counts_.faulty_packs;
      return;
    }
    draft.finish();
    counts_.bytes += windows_per_job_ * bytes_per_window();
  }

  World& world_;
  const Config& config_;
  const Node& self_;
  BuildingCounts& counts_;
  int64_t window_samples_;
  int64_t spacing_samples_;
  int64_t windows_per_job_;
  Dialler readouts_;
  Fetcher fetcher_;
  uint64_t next_job_ = 0;
  size_t open_jobs_ = 0;
  Instant next_release_{};
};

}  // namespace

std::unique_ptr<Machine> make_dropping_builder(World& world, const Config& config, const Node& self,
                                               BuildingLoad load, BuildingCounts& counts,
                                               FindRings find_rings) {
  return std::make_unique<DroppingBuilder>(world, config, self, load, counts, std::move(find_rings));
}

}  // namespace pluck
