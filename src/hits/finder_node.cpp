#include "hits/finder_node.h"

#include <spdlog/spdlog.h>

#include "hits/channel_health.h"
#include "hits/slice_server.h"

namespace pluck {
namespace {

constexpr Duration look_interval_in_search = 50ms;
/// For so long after it has skipped samples, a finder says that it is behind.
constexpr Duration skip_memory = 10s;

class Finder final : public Machine {
 public:
  Finder(World& world, const Config& config, uint32_t index, Memory slices, FinderInputs inputs)
      : world_(world),
        geometry_(config.detector),
        inputs_(std::move(inputs)),
        store_(SliceLayout(config, index), slices, world.random()),
        search_(std::make_shared<SliceSearch>(config, index)),
        planner_(config, links().size(), store_.progress()),
        health_(geometry_, links()),
        server_(world, store_) {
    search_->resume(store_.channels());
  }

  bool on_message(Peer peer, const Message& message) override {
    // Only a peer that asks without reading gets this far.
    if (world_.queued_bytes(peer) > max_slices_reply_bytes) {
      return false;
    }
    bool is_valid = false;
    dispatch<AskSlices, AskChannels, AskReport>(message,
                                                [&](const auto& ask) { is_valid = handle(peer, ask); });
    return is_valid;
  }

  void on_close(Peer peer) override { server_.forget(peer); }

  Instant step() override {
    const Instant now = world_.now();
    if (round_ && round_->parts_left == 0) {
      finish_round();
      next_look_ = now;
    }
    if (now >= next_look_) {
      look();
    }
    return std::min(server_.step(), round_ && round_->parts_left == 0 ? now : next_look_);
  }

 private:
  /// The search for one slice.
  struct Round {
    SliceOrder order;
    CurrentRings::Lease rings;
    std::atomic<size_t> parts_left;
  };

  const std::vector<LinkId>& links() const { return search_->layout().links; }

  bool handle(Peer peer, const AskSlices& ask) {
    return world_.version_of(peer) >= AskSlices::added_in && server_.ask(peer, ask);
  }

  bool handle(Peer peer, const AskChannels& ask) {
    if (world_.version_of(peer) < AskChannels::added_in) {
      return false;
    }
    health_.forget_old(world_.now());
    world_.send(peer, health_.report(ask.links));
    return true;
  }

  bool handle(Peer peer, AskReport /*ask*/) {
    health_.forget_old(world_.now());
    world_.send(peer, report());
    return true;
  }

  void look() {
    CurrentRings::Lease lease = inputs_.rings();
    RangeSet<LinkId> excluded = inputs_.excluded();
    std::vector<Ring> rings;
    std::vector<SampleIndex> written(links().size());
    for (size_t index = 0; index < written.size() && !lease.memory.empty(); ++index) {
      if (!excluded.contains(links()[index])) {
        written[index] = rings.emplace_back(search_->layout(), lease.memory, index).written();
      }
    }
    planner_.look(written, world_.now(), world_.clock());
    if (std::optional<SliceOrder> order = round_ ? std::nullopt : planner_.next(rings)) {
      order->excluded = std::move(excluded);
      begin_round(std::move(*order), std::move(lease));
    }
    next_look_ = world_.now() + (round_ ? look_interval_in_search : planner_.time_to_wait());
  }

  void begin_round(SliceOrder order, CurrentRings::Lease rings) {
    round_ = std::make_shared<Round>();
    round_->order = std::move(order);
    round_->rings = std::move(rings);
    round_->parts_left = search_->parts();
    search_->begin(round_->order, round_->rings.memory);
    for (size_t part = 0; part < search_->parts(); ++part) {
      world_.offload(search_->parts() == 1 ? Worker::same : Worker::any,
                     [search = search_, round = round_, part, before = inputs_.before_search] {
                       before();
                       search->search(part);
                       --round->parts_left;
                     });
    }
  }

  void finish_round() {
    const SliceSearch::Outcome outcome = search_->finish();
    planner_.note(std::exchange(round_, nullptr)->order, outcome);
    health_.note(outcome.slice, search_->channels(), world_.now());
    store_.append(outcome.slice, planner_.progress(), search_->channels());
    count(outcome);
  }

  void count(const SliceSearch::Outcome& outcome) {
    ++slices_;
    hits_ += outcome.slice.hits.size();
    searched_bytes_ += outcome.samples * geometry_.sample_bytes();
    for (const Unsearched& entry : outcome.slice.unsearched) {
      if (!entry.channel) {
        unsearched_seconds_ += seconds(entry.window.size()) * entry.links.size();
      }
      if (entry.reason == UnsearchedReason::finder_behind &&
          std::exchange(skipped_until_, world_.now() + skip_memory) < world_.now()) {
        spdlog::warn("skipping {:.3f} s of samples, which the rings have lost or are about to",
                     seconds(entry.window.size()));
      }
    }
  }

  Report report() const {
    // A wait for a link leaves it this far behind.
    const bool is_behind = planner_.lag() > planner_.patience() + 1s || world_.now() < skipped_until_;
    Report report{.ready = true,
                  .clock = world_.clock(),
                  .metrics = {{"hits_total", static_cast<double>(hits_)},
                              {"slices_total", static_cast<double>(slices_)},
                              {"searched_bytes_total", static_cast<double>(searched_bytes_)},
                              {"unsearched_link_seconds_total", unsearched_seconds_},
                              {"lag_seconds", seconds(planner_.lag())},
                              {"behind", is_behind ? 1.0 : 0.0}}};
    health_.add_to(report);
    return report;
  }

  World& world_;
  Geometry geometry_;
  FinderInputs inputs_;
  SliceStore store_;
  std::shared_ptr<SliceSearch> search_;
  SlicePlanner planner_;
  ChannelHealth health_;
  SliceServer server_;
  std::shared_ptr<Round> round_;
  Instant next_look_;
  Instant skipped_until_;
  uint64_t slices_ = 0;
  uint64_t hits_ = 0;
  uint64_t searched_bytes_ = 0;
  double unsearched_seconds_ = 0;
};

}  // namespace

std::unique_ptr<Machine> make_finder(World& world, const Config& config, const Node& node, Memory slices,
                                     FinderInputs inputs) {
  return std::make_unique<Finder>(world, config, node.index, slices, std::move(inputs));
}

}  // namespace pluck
