#include "self_trigger/self_trigger_node.h"

#include <spdlog/spdlog.h>

#include "core/wording.h"
#include "self_trigger/burst_watch.h"
#include "self_trigger/cluster_search.h"
#include "self_trigger/decision_desk.h"

namespace pluck {
namespace {

/// Terms are asked for this far ahead, so that no decision waits for them. A finder that is to be skipped,
/// or taken back, counts as before for as long.
constexpr Duration terms_lead = 1500ms;
constexpr Duration exchange_interval = 400ms;
constexpr Duration shortest_exchange_interval = 50ms;
/// One that lacks hits leaves the log to the other, unless that has been silent for this long.
constexpr Duration deference = 1500ms;
/// The next run's clock may put its start a little before what the leader's shows now.
constexpr Duration run_clock_slack = 1s;
constexpr Duration mute_memory = 10s;
constexpr size_t most_named = 8;

class SelfTrigger final : public Machine {
 public:
  SelfTrigger(World& world, const Config& config)
      : world_(world),
        config_(config),
        session_(world, config,
                 {.on_event = [this](const DecisionEvent& event) { on_event(event); },
                  .on_busy_state = [this](const BusyState& state) { phase_ = state.phase; }}),
        desk_(world, config, session_, gaps_),
        dumps_(world, clock_, config, session_),
        bursts_(config.detector) {}

  void on_open(Peer peer) override {
    if (Machine* const part = part_for(peer)) {
      part->on_open(peer);
    }
  }

  void on_close(Peer peer) override {
    if (Machine* const part = part_for(peer)) {
      part->on_close(peer);
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    if (Machine* const part = part_for(peer)) {
      return part->on_message(peer, message);
    }
    return dispatch<AskReport>(message, [&](AskReport /*ask*/) { world_.send(peer, report()); });
  }

  Instant step() override {
    if (head_) {
      learn(*std::exchange(head_, std::nullopt));
    }
    Instant next = never;
    if (search_) {
      next = search_->step(clock_.latest(),
                           [this](const HitCluster& cluster, const SelfTriggerSettings& settings) {
                             take(cluster, settings);
                           });
    }
    next = std::min({next, exchange(), desk_.step(), dumps_.step()});
    return std::min(next, session_.step());
  }

 private:
  void on_event(const DecisionEvent& event) {
    if (event.tag < DumpDesk::tags) {
      dumps_.on_event(event);
    } else {
      desk_.on_event(event);
    }
  }

  Machine* part_for(Peer peer) {
    if (session_.owns(peer)) {
      return &session_;
    }
    return search_ ? search_->collector_of(peer) : nullptr;
  }

  void take(const HitCluster& cluster, const SelfTriggerSettings& settings) {
    const DetectorTime t = cluster.first.t;
    const bool is_running = phase_ == RunPhase::running;
    const bool is_burst = is_running && bursts_.add(cluster.first, settings.dump_clusters);
    if (t < log_.decided_until) {
      return;
    }
    if (!is_running) {
      gaps_.add({t, cluster.end}, cluster.modules());
      return;
    }
    if (is_burst && !proposed_burst_) {
      proposed_burst_ = {t, {t - settings.dump_before, t + settings.dump_after}};
    }
    desk_.submit(cluster, settings);
  }

  DetectorTime terms_end() const {
    return std::max(log_.decided_until, log_.terms.empty() ? DetectorTime{} : log_.terms.back().during.end);
  }

  /// Tells the log how far it has come, and hears what the log has.
  Instant exchange() {
    if (is_asking_) {
      return never;
    }
    const bool lacks_terms = has_run_ && search_ && search_->position() + terms_lead / 2 > terms_end();
    const bool is_urgent = lacks_terms || proposed_burst_ || is_open(phase_) != has_run_;
    const Instant due = asked_at_ + (is_urgent ? shortest_exchange_interval : exchange_interval);
    if (world_.now() < due) {
      return due;
    }
    if (has_run_ && search_) {
      send_note();
    }
    is_asking_ = true;
    asked_at_ = world_.now();
    session_.ask_head([this](Head head) {
      phase_ = head.state.phase;
      clock_.hear(head.run_clock - head.state.run_clock_lead);
      head_ = std::move(head);
    });
    return never;
  }

  void send_note() {
    NoteSearch note{.burst = std::exchange(proposed_burst_, std::nullopt)};
    if (!search_->is_handicapped(log_.decided_until) || world_.now() >= other_heard_at_ + deference) {
      note.decided = {log_.decided_until, std::min(search_->closed_until(), desk_.answered_until())};
      note.gaps = gaps_.within(note.decided);
      note.wanted_until = std::max(search_->position(), log_.decided_until) + terms_lead;
      note.skipped = search_->dispensable();
      note.skipped.add(excluded_finders());
      noted_until_ = std::max(noted_until_, note.decided.end);
    } else if (!note.burst) {
      return;
    }
    session_.command(std::move(note), [this](const Result<>& result) {
      refusal_ = result ? std::nullopt : std::optional(result.error().message);
    });
  }

  void learn(const Head& head) {
    is_asking_ = false;
    format_ = head.state.version;
    excluded_ = head.state.excluded;
    has_run_ = is_open(head.state.phase) && head.state.search;
    const SearchLog last = std::exchange(log_, head.state.search.value_or(SearchLog{}));
    // The leader itself moves the log on only where the samples are gone.
    if (log_.decided_until > std::max({last.decided_until, noted_until_, clock_.now() - config_.buffer})) {
      other_heard_at_ = world_.now();
    }
    if (log_.burst) {
      bursts_.forget_before(log_.burst->window.end);
      dumps_.submit(*log_.burst);
    }
    const DetectorTime idle_until = head.run_clock - head.state.run_clock_lead - run_clock_slack;
    const DetectorTime settled =
        has_run_ ? log_.decided_until : std::max(log_.decided_until, period_begin(idle_until));
    const bool went_back = head.state.search && log_.decided_until < last.decided_until;
    if (!search_ || went_back || !search_->learn(log_.terms, settled) ||
        search_->position() < settled - 2 * search_memory) {
      search_afresh(settled);
    }
    gaps_.forget_before(settled);
    log_skips(last);
  }

  void search_afresh(DetectorTime from) {
    if (search_) {
      spdlog::info("searching afresh from {}", nanoseconds(from));
      earlier_hits_ += search_->hits();
      earlier_withheld_ += search_->withheld();
      for (const Node& finder : config_.nodes_of(Role::finder)) {
        world_.close(peer_of(finder));
      }
    }
    noted_until_ = {};
    bursts_ = BurstWatch(config_.detector);
    bursts_.forget_before(log_.burst ? log_.burst->window.end : DetectorTime{});
    search_.emplace(world_, config_, from, gaps_).learn(log_.terms, from);
  }

  /// Those whose links are all excluded. They may be absent, as spares are, and nobody misses them.
  RangeSet<uint32_t> excluded_finders() const {
    RangeSet<uint32_t> finders;
    const auto is_excluded = [&](LinkId link) { return excluded_.contains(link); };
    for (const Node& finder : config_.nodes_of(Role::finder)) {
      if (!excluded_.empty() && std::ranges::all_of(config_.links_of_readout(finder.index), is_excluded)) {
        finders.add({finder.index, finder.index + 1});
      }
    }
    return finders;
  }

  /// But for the excluded ones.
  std::vector<std::string> skipped_in(const SearchLog& log) const {
    std::vector<std::string> names;
    const RangeSet<uint32_t> missed =
        log.terms.empty() ? RangeSet<uint32_t>{} : log.terms.back().skipped - excluded_finders();
    for (const Node& finder : config_.nodes_of(Role::finder)) {
      if (missed.contains(finder.index)) {
        names.push_back(finder.name);
      }
    }
    return names;
  }

  void log_skips(const SearchLog& last) const {
    if (const std::vector<std::string> names = skipped_in(log_); names != skipped_in(last)) {
      spdlog::info("doing without {}", names.empty() ? "no finder" : some_of(names, most_named));
    }
  }

  Report report() {
    const std::vector<std::string> skipped = has_run_ ? skipped_in(log_) : std::vector<std::string>{};
    std::vector<std::string> muted;
    Duration lag{};
    if (search_) {
      for (const uint32_t wire : search_->muting().muted_since(search_->position() - mute_memory)) {
        muted.push_back(name_of_wire(wire, config_.detector));
      }
      bursts_.forget_before(search_->closed_until() - burst_span);
      lag = has_run_ ? std::max(clock_.now() - std::max(search_->position(), log_.decided_until), 0ns) : 0ns;
    }
    const auto count = [](uint64_t number) { return static_cast<double>(number); };
    Report report{.ready = true,
                  .clock = world_.clock(),
                  .metrics = {{"hits_total", count(earlier_hits_ + (search_ ? search_->hits() : 0))},
                              {"withheld_clusters_total",
                               count(earlier_withheld_ + (search_ ? search_->withheld() : 0))},
                              {"burst_clusters", count(bursts_.count())},
                              {"muted_channels", count(muted.size())},
                              {"skipped_finders", count(skipped.size())},
                              {"lag_seconds", seconds(lag)}}};
    desk_.add_to(report);
    dumps_.add_to(report);
    add_alarms(report.alarms, skipped, muted, lag);
    return report;
  }

  /// Without a leader nothing is decided, and that has an alarm of its own.
  void add_alarms(std::vector<std::string>& alarms, const std::vector<std::string>& skipped,
                  const std::vector<std::string>& muted, Duration lag) const {
    if (format_ < NoteSearch::added_in) {
      alarms.push_back(fmt::format("needs format {}; raise cluster.format", NoteSearch::added_in));
    } else if (const std::optional<Error> error = search_ ? search_->error() : std::nullopt) {
      alarms.push_back(error->message);
    } else if (has_run_ && refusal_) {
      alarms.push_back(*refusal_);
    } else if (session_.has_leader() && lag > config_.buffer * 7 / 8) {
      alarms.emplace_back("is so far behind that samples are overwritten before it decides");
    }
    if (!skipped.empty()) {
      alarms.push_back(fmt::format("does without the hits of {}", some_of(skipped, most_named)));
    }
    if (!muted.empty()) {
      alarms.push_back(fmt::format("muted, with more hits than self_trigger.max_rate_hz: channel{} {}",
                                   muted.size() == 1 ? "" : "s", some_of(muted, most_named)));
    }
  }

  World& world_;
  const Config& config_;
  HeardClock clock_{world_};
  GapList gaps_;
  Session session_;
  DecisionDesk desk_;
  DumpDesk dumps_;
  BurstWatch bursts_;
  std::optional<ClusterSearch> search_;

  SearchLog log_;
  RangeSet<LinkId> excluded_;
  FormatVersion format_ = newest_version;
  bool has_run_ = false;                ///< An open one, in which the log takes notes.
  RunPhase phase_ = RunPhase::stopped;  ///< By the latest heartbeat or head.
  std::optional<Head> head_;
  bool is_asking_ = false;
  Instant asked_at_ = world_.now() - exchange_interval;
  Instant other_heard_at_ = world_.now();
  DetectorTime noted_until_;
  std::optional<Burst> proposed_burst_;
  std::optional<std::string> refusal_;
  uint64_t earlier_hits_ = 0;
  uint64_t earlier_withheld_ = 0;
};

}  // namespace

std::unique_ptr<Machine> make_self_trigger(World& world, const Config& config) {
  return std::make_unique<SelfTrigger>(world, config);
}

}  // namespace pluck
