#include "builder/builder.h"

#include <set>

#include "blob/blob_store.h"
#include "builder/fetcher.h"
#include "builder/keep_relay.h"

namespace pluck {
namespace {

/// Far more than a leader hands out. It is reached only if leaders come and go while storage takes nothing.
constexpr size_t max_jobs = 256;
/// How long a new builder waits for all of its connections before it takes jobs without some.
constexpr Duration warm_up = 1s;

bool is_sensible(const Job& job, const Geometry& detector) {
  uint64_t bytes = 0;
  for (const ModuleRanges& wanted : job.wanted) {
    for (const SampleRange range : wanted.ranges) {
      if (range.empty() || range.begin.value < 0 || std::cmp_greater(range.size(), max_job_bytes)) {
        return false;
      }
      bytes += detector.module_bytes(range);
    }
    if (wanted.module.value >= detector.modules || bytes > max_job_bytes) {
      return false;
    }
  }
  return true;
}

class Builder : public Machine {
 public:
  Builder(World& world, const Config& config, const Node& self, FindRings find_rings)
      : world_(world),
        index_(self.index),
        detector_(config.detector),
        blobs_(BlobStore::create(world, config)),
        fetcher_(
            world, config, self, [this](PackDraft& draft) { store(draft); }, std::move(find_rings)),
        relay_(world, config),
        warm_at_(world.now() + warm_up) {}

  void on_open(Peer peer) override {
    if (blobs_->owns(peer)) {
      blobs_->on_open(peer);
    } else if (fetcher_.owns(peer)) {
      relay_.on_open(peer);
    }
  }

  void on_close(Peer peer) override {
    if (blobs_->owns(peer)) {
      blobs_->on_close(peer);
    } else if (fetcher_.owns(peer)) {
      relay_.on_close(peer);
      fetcher_.on_close(peer);
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    if (blobs_->owns(peer)) {
      return blobs_->on_message(peer, message);
    }
    if (fetcher_.owns(peer)) {
      return relay_.on_message(peer, message) || fetcher_.on_message(peer, message);
    }
    return dispatch<Job, KeepVia, AskBuilder, AskReport>(message,
                                                         [&](auto body) { handle(peer, std::move(body)); });
  }

  Instant step() override {
    const Instant fetcher_due = std::min(relay_.step(), fetcher_.step());
    return std::min(fetcher_due, blobs_->step());
  }

 private:
  void handle(Peer leader, Job job) {
    if (open_jobs_.size() >= max_jobs || !is_sensible(job, detector_)) {
      world_.close(leader);
      return;
    }
    // A leader that took this builder for silent may send a job that it is still working on.
    if (!open_jobs_.emplace(leader, job.epoch, job.number).second) {
      return;
    }
    fetcher_.fetch(std::make_shared<PackDraft>(leader, std::move(job), detector_));
  }

  void handle(Peer leader, const KeepVia& via) {
    if (!relay_.pass_on(leader, via)) {
      world_.close(leader);
    }
  }

  void handle(Peer peer, AskBuilder /*ask*/) {
    world_.send(
        peer, BuilderState{is_warm() && blobs_->can_store(BlobKind::pack) && open_jobs_.size() < max_jobs / 2,
                           relay_.unreached()});
  }

  void handle(Peer peer, AskReport /*ask*/) {
    // Full disks must not keep the cluster from coming up, or nobody could release a run.
    Report report{.ready = is_warm() && blobs_->can_store(BlobKind::page), .clock = world_.clock()};
    report.metrics = {{"jobs_total", static_cast<double>(finished_jobs_)},
                      {"open_jobs", static_cast<double>(open_jobs_.size())},
                      {"credit_bytes", static_cast<double>(fetcher_.credit_bytes())},
                      {"fetched_bytes_total", static_cast<double>(fetcher_.bytes_fetched())}};
    if (!blobs_->can_store(BlobKind::pack)) {
      report.alarms.emplace_back("fewer than two storage nodes take its packs");
    }
    if (const size_t unreachable = fetcher_.unreachable_sources()) {
      report.alarms.push_back(fmt::format("it cannot reach {} of the readout nodes", unreachable));
    }
    world_.send(peer, report);
  }

  bool is_warm() const { return world_.now() >= warm_at_ || fetcher_.unreachable_sources() == 0; }

  void store(PackDraft& draft) {
    auto [parts, part, lagging] = draft.finish();
    const Job& job = draft.job();
    part.builder = index_;
    JobDone report{.epoch = job.epoch, .number = job.number, .parts = {part}, .lagging = std::move(lagging)};
    const Peer leader = draft.leader();
    if (parts.empty() || !world_.is_open(leader)) {
      finish(leader, std::move(report));
      return;
    }
    blobs_->put_pack({.kind = BlobKind::pack, .run = job.run, .epoch = job.epoch, .run_id = job.run_id},
                     std::move(parts),
                     [this, leader, done = std::move(report)](const std::optional<BlobRef>& pack) mutable {
                       Part& made = done.parts.front();
                       if (pack) {
                         made.pack.blob = *pack;
                       } else {
                         made = {.links = made.links, .deferred = made.links, .builder = index_};
                       }
                       finish(leader, std::move(done));
                     });
  }

  void finish(Peer leader, JobDone report) {
    report.bytes_fetched = fetcher_.bytes_fetched() - bytes_reported_;
    bytes_reported_ += report.bytes_fetched;
    world_.send(leader, report);
    open_jobs_.erase({leader, report.epoch, report.number});
    ++finished_jobs_;
  }

  World& world_;
  uint32_t index_;
  Geometry detector_;
  std::unique_ptr<BlobStore> blobs_;
  Fetcher fetcher_;
  KeepRelay relay_;
  Instant warm_at_;
  std::set<std::tuple<Peer, Epoch, JobNumber>> open_jobs_;
  uint64_t finished_jobs_ = 0;
  uint64_t bytes_reported_ = 0;
};

}  // namespace

std::unique_ptr<Machine> make_builder(World& world, const Config& config, const Node& self,
                                      FindRings find_rings) {
  return std::make_unique<Builder>(world, config, self, std::move(find_rings));
}

}  // namespace pluck
