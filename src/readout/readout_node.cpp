#include "readout/readout_node.h"

#include <spdlog/spdlog.h>

#include "dump/dump_host.h"
#include "format/echo_message.h"
#include "readout/fetch_server.h"
#include "readout/gone_frames.h"
#include "readout/hold_check.h"
#include "readout/keep_assembler.h"
#include "readout/link_losses.h"
#include "readout/peek_server.h"
#include "readout/rescuer.h"
#include "readout/reuse_mark.h"
#include "readout/served_dumps.h"
#include "ring/link_clock.h"

namespace pluck {
namespace {

constexpr size_t max_links_named = 10;
/// A source of an earlier release ends without a trace, and its own message says only that versions differ.
constexpr const char* source_advice =
    "; no source has opened the rings: start it, and if it was built with an earlier Pluck, build it again "
    "and "
    "give `write` a boot number and a count";

class ReadoutNode final : public Machine {
 public:
  ReadoutNode(World& world, const Config& config, uint32_t index, const RingLayout& rings, Memory ring_memory,
              const HoldLayout& holds, Memory hold_memory, std::function<bool()> is_warm)
      : world_(world),
        config_(config),
        is_warm_(std::move(is_warm)),
        hold_slots_(holds.slots),
        lost_before_(rings.lost_before.in(ring_memory).front()),
        pace_(rings.pace.in(ring_memory).front()),
        clocks_(rings.clocks.in(ring_memory)),
        links_(config, rings, ring_memory, holds, hold_memory),
        losses_(rings, ring_memory),
        claims_(holds, hold_memory),
        rescuer_(config, claims_, links_),
        gone_(config, links_.modules(), lost_before_),
        passes_(rings, ring_memory, holds, hold_memory, links_.all()),
        reuse_mark_(config, rings.reuse_mark.in(ring_memory).front(), claims_, passes_, world.now()),
        server_(world, config, links_, passes_, rings.pace.in(ring_memory).front()),
        peeks_(world, rings, ring_memory, links_, server_),
        served_dumps_(world, links_, claims_, rescuer_, passes_, reuse_mark_),
        dumps_(world, config, index, served_dumps_, holds, hold_memory) {
    if (SharedWord& since = rings.served_since.in(ring_memory).front(); since == 0) {
      since = world.now().time_since_epoch().count();
    }
    // The stored Keep does not say where the next windows lie.
    if (claims_.keep().epoch != Epoch{}) {
      rescuer_.await_claims(clock(), Instant::min());
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    if (dumps_.owns(peer)) {
      return dumps_.on_message(peer, message);
    }
    if (message.kind == AskPeek::kind) {
      return peeks_.on_message(peer, message);
    }
    bool valid = dispatch<Echo>(message, [&](Echo echo) { world_.send(peer, echo, {&message.payload, 1}); });
    dispatch<Fetch, Keep, DumpOrders, AskLinkTroubles, TrustLink, AskReport, AskLinks>(
        message, [&](auto body) { valid = handle(peer, std::move(body)); });
    return valid;
  }

  void on_close(Peer peer) override {
    dumps_.owns(peer) ? dumps_.on_close(peer) : server_.forget(peer);
    peeks_.forget(peer);
  }

  Instant step() override {
    const Instant now = world_.now();
    const Instant next_fetch = server_.step(now);
    if (server_.take_saw_delay()) {
      next_look_ = std::min(next_look_, now + max_fetch_wait);
    }
    if (now >= next_look_) {
      watch_links();
    }
    return peeks_.step(std::min({next_fetch, next_look_, dumps_.step(), rescuer_.step(now, clock())}));
  }

 private:
  bool handle(Peer peer, Fetch fetch) {
    if (!server_.is_valid(fetch)) {
      return false;
    }
    meet_cluster(fetch.last_trigger != TriggerId{});
    for (const Piece& piece : fetch.pieces) {
      claim(fetch, piece);
    }
    reuse_mark_.follow_claims();
    server_.serve(peer, std::move(fetch));
    return true;
  }

  bool handle(Peer peer, Keep keep) {
    if (!is_valid(keep)) {
      return false;
    }
    if (keep.overrules && claims_.is_outdated(keep)) {
      settle_rank(peer, keep);
    }
    if (claims_.is_outdated(keep) || assembler_.is_outdated(keep)) {
      return true;
    }
    meet_cluster(keep.through != TriggerId{} || keep.recorded.has_triggers);
    rescuer_.note_lead(keep.lead);
    passes_.on_keep(keep, world_.now());
    Kept kept{.epoch = keep.epoch, .serial = keep.serial};
    kept.lacks_base = !assembler_.has_base(keep, claims_.keep());
    if (!kept.lacks_base && !take(std::move(keep))) {
      return false;
    }
    kept.through = claims_.keep().epoch == kept.epoch ? rescuer_.secured() : TriggerId{};
    kept.in_force = claims_.keep().epoch == kept.epoch ? claims_.keep().through : TriggerId{};
    kept.gone = gone_.among(claims_.keep().claims);
    add_progress(kept);
    reuse_mark_.update(links_.all(), world_.now(), kept.clock);
    passes_.describe(kept);
    world_.send(peer, kept);
    return true;
  }

  bool handle(Peer peer, const DumpOrders& orders) {
    // Eras have no order. Only Keeps tell a deposed leader from that of a restored history.
    if (orders.as_of.place.epoch < claims_.keep().epoch) {
      return true;
    }
    if (!orders.orders.empty()) {
      meet_cluster(true);
    }
    return dumps_.obey(peer, orders);
  }

  /// If there were triggers before these rings, it is not the links' fault that earlier samples are missing.
  void meet_cluster(bool has_triggers) {
    if (lost_before_.load(std::memory_order_relaxed) == 0) {
      lost_before_ = has_triggers ? config_.detector.sample_from(clock()).value : -1;
    }
  }

  /// Epochs begin again after a fresh start or a restore, which this host may have run through.
  void settle_rank(Peer peer, const Keep& keep) {
    const KeepRank in_force{claims_.keep().epoch, claims_.keep().serial};
    if (keep.overrules != in_force) {
      world_.send(peer, Kept{.epoch = keep.epoch, .serial = keep.serial, .outranked_by = in_force});
      return;
    }
    spdlog::warn("dropping the claims of epoch {}, which is of another history of the cluster",
                 in_force.epoch);
    assembler_ = {};
    rescuer_.review(claims_.start_over(keep.epoch), world_.now(), clock());
  }

  void add_progress(Kept& kept) {
    watch_links();
    kept.clock = clock();
    kept.uptime = world_.uptime();
    if (!links_.all().empty()) {
      kept.served = {links_.all().front().ring.served_since().time_since_epoch(),
                     world_.now().time_since_epoch()};
    }
    for (const ServedModule& module : links_.modules()) {
      SampleIndex answerable = config_.detector.sample_from(end_of_time);
      for (ServedLink& link : module.links) {
        link.watch.note_telling(link.ring, kept.epoch);
        if (const std::optional<LinkProgress> progress = link.watch.progress(link.id)) {
          kept.links.push_back(*progress);
        } else {
          answerable = std::min(answerable, link.answerable());
        }
      }
      kept.modules.push_back({module.id, answerable});
    }
  }

  /// False if the claims have no room.
  bool take(Keep keep) {
    const std::optional<DetectorTime> next_windows = keep.next_windows;
    const bool is_of_same_leader = keep.epoch == claims_.keep().epoch;
    std::optional<Keep> whole = assembler_.add(std::move(keep), claims_.keep());
    if (!whole) {
      if (is_of_same_leader) {
        rescuer_.note_part(world_.now());
      }
      return true;
    }
    const std::optional<Keep> before = claims_.replace(std::move(*whole));
    if (before) {
      rescuer_.review(*before, world_.now(), clock());
      rescuer_.await_claims(next_windows, world_.now());
    }
    return before.has_value();
  }

  bool handle(Peer peer, AskReport /*ask*/) {
    losses_.observe(world_.now(), true);
    watch_links();
    world_.send(peer, report());
    return true;
  }

  bool handle(Peer peer, AskLinks /*ask*/) {
    losses_.observe(world_.now(), true);
    world_.send(peer, losses_.reports());
    return true;
  }

  bool handle(Peer peer, AskLinkTroubles /*ask*/) {
    watch_links();
    LinkTroubles troubles = links_.troubles(world_.clock());
    for (size_t index = 0; index < clocks_.size(); ++index) {
      if (const LinkClockState& state = clocks_[index];
          state.vouched_offset != 0 && state.vouched_offset != state.tracks[state.trusted & 1].offset) {
        troubles.not_as_trusted.push_back(links_.all()[index].id);
      }
    }
    world_.send(peer, troubles);
    return true;
  }

  bool handle(Peer /*peer*/, TrustLink trust) {
    const auto found = std::ranges::find(links_.all(), trust.link, &ServedLink::id);
    if (found == links_.all().end()) {
      return false;
    }
    spdlog::warn("an operator trusts the present time of link {}", trust.link);
    const Instant until = world_.now() + 2 * (link_clock_proof + config_.link_wait);
    LinkClockState& state = clocks_[found - links_.all().begin()];
    state.vouched_offset = trust.count_offset.value_or(found->ring.health().dropped_count_offset);
    state.trust_until = until.time_since_epoch().count();
    return true;
  }

  bool is_valid(const Keep& keep) const {
    if (keep.recorded.times.ranges.size() > max_recorded_ranges) {
      return false;
    }
    return std::ranges::all_of(keep.claims, [&](const ModuleRanges& claim) {
      return claim.module.value < config_.detector.modules &&
             std::ranges::all_of(claim.ranges, [&](SampleRange range) { return server_.is_valid(range); });
    });
  }

  /// Ranges that share or adjoin frames make one claim.
  void claim(const Fetch& fetch, const Piece& piece) {
    FetchClaim claim{fetch.epoch, fetch.last_trigger, config_.detector.module_of(piece.links.begin)};
    for (auto range = piece.ranges.begin(); range != piece.ranges.end();) {
      claim.range = whole_frames(*range++);
      for (; range != piece.ranges.end() && claim.range.begin <= range->begin &&
             range->begin < claim.range.end + frame_samples;
           ++range) {
        claim.range.end = std::max(claim.range.end, whole_frames(*range).end);
      }
      claims_.add(claim);
      rescuer_.notice(claim.range.begin);
    }
  }

  DetectorTime clock() const { return links_.clock(world_.clock()); }
  void watch_links() {
    losses_.observe(world_.now(), false);
    next_look_ = links_.observe(world_.now(), world_.clock());
  }

  Report report() {
    Report report{.clock = world_.clock()};
    std::vector<LinkId> stalled;
    int wrong_clocks = 0;
    int64_t fullest_hold = 0;
    for (const ServedLink& link : links_.all()) {
      const Duration behind = report.clock - config_.detector.time_of(link.ring.written());
      const LinkProgress progress = link.watch.progress(link.id).value_or(LinkProgress{});
      const std::optional<LinkTrouble> trouble = progress.trouble;
      const bool flows = behind < config_.link_wait || (trouble && !link.watch.is_stalled());
      report.ready = report.ready || (flows && is_warm_());
      wrong_clocks += trouble && is_wrong_clock(*trouble) ? 1 : 0;
      fullest_hold = std::max({fullest_hold, link.hold.dump_frames(), link.hold.other_frames()});
      if (trouble == LinkTrouble::stalled && progress.doubt == Doubt::none) {
        stalled.push_back(link.id);
      }
    }
    report.metrics = counters();
    report.metrics.push_back({"age_seconds", seconds(world_.now() - born_at_)});
    report.metrics.push_back({"stalled_links", static_cast<double>(stalled.size())});
    report.metrics.push_back({"wrong_clock_links", static_cast<double>(wrong_clocks)});
    report.metrics.push_back({"has_claims", claims_.oldest() ? 1.0 : 0.0});
    report.metrics.push_back(
        {"hold_used_ratio", static_cast<double>(fullest_hold) / static_cast<double>(hold_slots_)});
    report.alarms = alarms(stalled);
    if (!config_.links.are_simulated()) {
      losses_.add_metrics(report.metrics);
      losses_.add_alarms(report.alarms);
    }
    return report;
  }

  std::vector<Metric> counters() const {
    std::vector<Metric> metrics;
    const auto add = [&](std::string_view name, uint64_t value) {
      metrics.push_back({fmt::format("{}_total", name), static_cast<double>(value)});
    };
    const FetchCounts& counts = server_.counts();
    add("fetches", counts.requests);
    add("fetches_parked", counts.parked);
    add("pieces_not_yet", counts.pieces_not_yet);
    add("fragments_sent", counts.fragments);
    add("sent_bytes", counts.bytes);
    for (const GapReason reason : {GapReason::link_gap, GapReason::overwritten, GapReason::not_arrived}) {
      add(fmt::format("samples_{}", name_of(reason)), counts.missing_samples[static_cast<size_t>(reason)]);
    }
    add("frames_held", rescuer_.frames_rescued());
    add("fetch_claims_dropped", claims_.dropped());
    peeks_.add_metrics(metrics);
    return metrics;
  }

  std::vector<std::string> alarms(std::span<const LinkId> stalled) const {
    std::vector<std::string> alarms =
        describe_clocks(links_.troubles(world_.clock()), config_.links.clock_offset);
    if (!stalled.empty()) {
      const bool awaits_source = config_.links.source == LinkSettings::Source::external && pace_ == 0;
      const auto named = stalled.first(std::min(stalled.size(), max_links_named));
      alarms.push_back(fmt::format("no data for over {} s from {} {}{}{}", seconds(config_.link_wait),
                                   stalled.size() == 1 ? "link" : "links", fmt::join(named, ", "),
                                   named.size() < stalled.size() ? " and others" : "",
                                   awaits_source ? source_advice : ""));
    }
    if (rescuer_.is_overflowing()) {
      alarms.emplace_back("a hold area is full, so samples of accepted triggers may be overwritten");
    }
    return alarms;
  }

  World& world_;
  Instant born_at_ = world_.now();
  const Config& config_;
  std::function<bool()> is_warm_;
  int64_t hold_slots_;
  SharedWord& lost_before_;
  const SharedWord& pace_;
  std::span<LinkClockState> clocks_;
  ServedLinks links_;
  LinkLosses losses_;
  Claims claims_;
  KeepAssembler assembler_;
  Rescuer rescuer_;
  GoneFrames gone_;
  Passes passes_;
  ReuseMark reuse_mark_;
  FetchServer server_;
  PeekServer peeks_;
  ServedDumps served_dumps_;
  DumpHost dumps_;
  Instant next_look_;
};

}  // namespace

Result<std::unique_ptr<Machine>> make_readout_node(World& world, const Config& config, const Node& node,
                                                   Memory ring_memory, Memory hold_memory,
                                                   std::function<bool()> is_warm) {
  const RingLayout rings(config, node.index);
  const HoldLayout holds(config, rings);
  PLUCK_TRY(attach_block(ring_memory, rings.size, rings.identity));
  PLUCK_TRY(attach_block(hold_memory, holds.size, holds.identity));
  if (empty_if_damaged(holds, config.detector, hold_memory)) {
    spdlog::warn("the claims and hold areas in shared memory were damaged, and have been emptied");
  }
  return std::make_unique<ReadoutNode>(world, config, node.index, rings, ring_memory, holds, hold_memory,
                                       std::move(is_warm));
}

}  // namespace pluck
