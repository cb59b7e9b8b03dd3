#include "builder/builder.h"

#include "blob/blob_store.h"
#include "builder/batches.h"
#include "builder/keep_relay.h"
#include "builder/pack_draft.h"

namespace pluck {
namespace {

/// Far more than a leader hands out. It is reached only if leaders come and go while storage takes nothing.
constexpr size_t max_jobs = 256;
/// How long a new builder waits for the connections to its neighbours before it takes jobs without some.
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

/// A larger pack might not fit a blob.
bool has_small_parts(const Job& job, const Sites& sites, const Geometry& detector) {
  if (bytes_of(job, detector) <= max_part_bytes) {
    return true;
  }
  Job part = job;
  return std::ranges::all_of(sites.cut(job), [&](const auto& site) {
    part.only = site.second;
    return bytes_of(part, detector) <= max_part_bytes;
  });
}

class Builder : public Machine {
 public:
  Builder(World& world, const Config& config, const Node& self, FindRings find_rings)
      : world_(world),
        detector_(config.detector),
        self_(self.index),
        sites_(config, self),
        blobs_(BlobStore::create_for_builder(world, config, self)),
        readouts_(world, config.nodes_of(Role::readout), sites_.neighbour_readouts()),
        fetcher_(world, config, self, readouts_, std::move(find_rings)),
        relay_(world, readouts_),
        maker_(world, config, self, fetcher_, *blobs_),
        batches_(world, config, self, sites_, maker_, [this] { return take_bytes_fetched(); }),
        warm_at_(world.now() + warm_up) {}

  void on_open(Peer peer) override {
    if (blobs_->owns(peer)) {
      blobs_->on_open(peer);
    } else if (const std::optional<uint32_t> readout = readouts_.index_of(peer)) {
      relay_.on_open(*readout);
    }
  }

  void on_close(Peer peer) override {
    if (blobs_->owns(peer)) {
      blobs_->on_close(peer);
    } else if (const std::optional<uint32_t> readout = readouts_.index_of(peer)) {
      readouts_.on_close(*readout);
      relay_.on_close(*readout);
      fetcher_.on_close(*readout);
    } else if (const std::optional<uint32_t> source = fetcher_.source_on_line(peer)) {
      fetcher_.on_line_close(*source);
    } else if (batches_.owns(peer)) {
      batches_.on_close(peer);
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    if (blobs_->owns(peer)) {
      return blobs_->on_message(peer, message);
    }
    if (const std::optional<uint32_t> readout = readouts_.index_of(peer)) {
      return relay_.on_message(*readout, message) || fetcher_.on_message(*readout, message);
    }
    if (const std::optional<uint32_t> source = fetcher_.source_on_line(peer)) {
      return fetcher_.on_message(*source, message);
    }
    if (batches_.owns(peer)) {
      return batches_.on_message(peer, message);
    }
    return dispatch<Job, MakePart, KeepVia, DumpOrdersVia, AskBuilder, AskStoredParts, AskReport>(
        message, [&](auto body) { handle(peer, std::move(body)); });
  }

  /// Each stage may give work to those after it.
  Instant step() override {
    return std::min({batches_.step(), maker_.step(), relay_.step(), fetcher_.step(), readouts_.step(),
                     blobs_->step(), list_stored_parts()});
  }

 private:
  struct Listing {
    Peer leader;
    AskStoredParts ask;
    Instant due;
  };

  void handle(Peer leader, Job job) {
    if (batches_.size() >= max_jobs || !is_sensible(job, detector_) ||
        !has_small_parts(job, sites_, detector_)) {
      world_.close(leader);
    } else {
      blobs_->spare(sites_.storage_on_slow_hosts(job), job.unheard);
      join_ranges(job);  // Once, instead of in each part.
      batches_.start(leader, std::move(job));
    }
  }

  void handle(Peer builder, MakePart order) {
    const auto answer = [this, builder, request = order.request](PartOutcome outcome) {
      world_.send(builder, PartDone{request, std::move(outcome), take_bytes_fetched()});
    };
    if (!is_sensible(order.job, detector_) || bytes_of(order.job, detector_) > max_part_bytes) {
      world_.close(builder);
    } else if (maker_.is_able()) {
      blobs_->spare(sites_.storage_on_slow_hosts(order.job), order.job.unheard);
      maker_.make({std::move(order.job), [this, builder] { return world_.is_open(builder); }, answer});
    } else {
      answer(not_made(order.job.only, self_));
    }
  }

  template <class Via>
    requires std::same_as<Via, KeepVia> || std::same_as<Via, DumpOrdersVia>
  void handle(Peer leader, Via via) {
    if (via.readout < readouts_.size()) {
      relay_.pass_on(leader, std::move(via));
    } else {
      world_.close(leader);
    }
  }

  void handle(Peer peer, const AskBuilder& ask) {
    for (const Range<uint32_t> range : ask.in_doubt.ranges) {
      for (uint32_t readout = range.begin; readout < std::min<size_t>(range.end, readouts_.size());
           ++readout) {
        readouts_.use(readout);
      }
    }
    world_.send(peer, BuilderState{is_warm() && maker_.is_able() && batches_.size() < max_jobs / 2,
                                   readouts_.unreached()});
  }

  void handle(Peer leader, const AskStoredParts& ask) {
    listing_ = {leader, ask, world_.now() + longest_listing_delay};
  }

  Instant list_stored_parts() {
    if (listing_ && (maker_.is_idle() || world_.now() >= listing_->due)) {
      world_.send(listing_->leader, maker_.stored().list(listing_->ask, world_.now()));
      listing_.reset();
    }
    return listing_ ? listing_->due : never;
  }

  void handle(Peer peer, AskReport /*ask*/) {
    // Full disks must not keep the cluster from coming up, or nobody could release a run.
    Report report{.ready = is_warm() && blobs_->can_store(BlobKind::page), .clock = world_.clock()};
    report.metrics = {{"jobs_total", static_cast<double>(batches_.finished())},
                      {"open_jobs", static_cast<double>(batches_.size())},
                      {"parts_total", static_cast<double>(maker_.parts_made())},
                      {"parts_taken_over_total", static_cast<double>(batches_.parts_taken_over())},
                      {"credit_bytes", static_cast<double>(fetcher_.cap_bytes())},
                      {"wide_window_bytes", static_cast<double>(fetcher_.wide_bytes())},
                      {"fetched_bytes_total", static_cast<double>(fetcher_.bytes_fetched())}};
    if (!blobs_->can_store(BlobKind::pack)) {
      report.alarms.emplace_back("fewer than two storage nodes take its packs");
    }
    uint32_t unreached = 0;
    for (const Unreached& some : readouts_.unreached()) {
      unreached += some.readouts.size();
    }
    report.metrics.push_back({"unreached_readouts", static_cast<double>(unreached)});
    world_.send(peer, report);
  }

  bool is_warm() const {
    return world_.now() >= warm_at_ || (readouts_.reaches_neighbours() && batches_.reaches_neighbours());
  }

  uint64_t take_bytes_fetched() {
    return fetcher_.bytes_fetched() - std::exchange(bytes_reported_, fetcher_.bytes_fetched());
  }

  World& world_;
  Geometry detector_;
  uint32_t self_;
  Sites sites_;
  std::unique_ptr<BlobStore> blobs_;
  Dialler readouts_;
  Fetcher fetcher_;
  KeepRelay relay_;
  PartMaker maker_;
  Batches batches_;
  std::optional<Listing> listing_;
  Instant warm_at_;
  uint64_t bytes_reported_ = 0;
};

}  // namespace

std::unique_ptr<Machine> make_builder(World& world, const Config& config, const Node& self,
                                      FindRings find_rings) {
  return std::make_unique<Builder>(world, config, self, std::move(find_rings));
}

}  // namespace pluck
