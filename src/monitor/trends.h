// Rates and forecasts from a series of statuses.
//
// Counters start again with each run, each leader and each restart, so they are first turned into what
// happened between two polls. Everything else is a sum over such steps, and never sees a reset.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "client/status.h"

namespace pluck {

/// How far back alarms, waits and the load of modules look.
inline constexpr Duration recent_span = 10s;
inline constexpr size_t max_history_points = 300;

// The metrics of a monitor node's report.
inline constexpr std::string_view dead_ratio_metric = "recent_dead_ratio";
inline constexpr std::string_view incomplete_metric = "recent_incomplete_records";
inline constexpr std::string_view unexcused_metric = "recent_incomplete_beyond_exclusions";
inline constexpr std::string_view fallen_rate_metric = "rate_before_fall_hertz";
inline constexpr std::string_view wait_p99_metric = "recent_wait_p99_seconds";
inline constexpr std::string_view refused_metric = "recent_refused_decisions";
inline constexpr std::string_view unaccepted_metric = "nothing_accepted_seconds";
inline constexpr std::string_view usual_lull_metric = "longest_usual_lull_seconds";
inline constexpr std::string_view unsaved_metric = "nothing_saved_seconds";
inline constexpr std::string_view busy_ratio_metric = "recent_busy_ratio";
inline constexpr std::string_view outage_metric = "recent_takeover_seconds";
inline constexpr std::string_view accepted_metric = "recent_accepted_triggers";
inline constexpr std::string_view saved_rate_metric = "recent_saved_hertz";
inline constexpr std::string_view inflow_metric = "saved_bytes_per_second";
inline constexpr std::string_view starting_metric = "cluster_starting";
inline constexpr std::string_view since_start_metric = "since_cluster_start_seconds";
inline constexpr std::string_view until_full_metric = "until_full_seconds";
std::string refused_metric_for(RefusalReason reason);
/// Since the node's start. Trigger, etcd and readout nodes report it too.
inline constexpr std::string_view age_metric = "age_seconds";

/// Nothing if the monitor node has not answered, or has no such figure.
std::optional<double> find_trend(const ClusterStatus& status, const Config& config, std::string_view name);

/// The waits counted in this place of TriggerStatus::waits were shorter than this.
double wait_limit_seconds(size_t bucket);

/// Whether no leader has answered, though a standby says that there is one.
bool is_leader_unheard(const ClusterStatus& status, const Config& config);
/// Whether too few trigger nodes have answered to tell if one leads. One alone may be cut off with the asker.
bool is_lead_unknown(const ClusterStatus& status, const Config& config);

/// What happened in a stretch of time.
struct Activity {
  Duration length{};
  RunCounts counts;
  Duration dead{};  ///< While a run was going, and the cluster was busy everywhere or had no leader.
  Duration
      unheard{};  ///< While there may have been a leader that did not answer, so that `dead` is not known.
  std::vector<uint64_t> waits;
  std::vector<uint64_t> module_triggers;
  std::vector<uint64_t> module_bytes;
  std::vector<uint64_t> refusals;  ///< By reason, also outside runs.
  Duration busy{};                 ///< The part of `dead` in which there was a leader.
  Duration outage{};       ///< For which nobody had led a running run, as the leaders that took over say.
  uint64_t unexcused = 0;  ///< More records were incomplete, by so many, than needed an excluded link.

  void add(const Activity& later);
  /// Per second.
  double rate(uint64_t count) const;
  /// Of the time for which it is known.
  std::optional<double> dead_ratio() const;
  /// An upper limit, in seconds, for this part of the waits.
  std::optional<double> wait_quantile(double part) const;
};

struct HistoryPoint {
  Instant at;
  Activity activity;  ///< Since the point before, without its modules.
};

class Trends {
 public:
  explicit Trends(const Config& config) : config_(config) {}

  void add(Instant now, const ClusterStatus& status);

  const std::deque<HistoryPoint>& history() const { return history_; }
  /// Of the last `recent_span`.
  Activity recent() const;
  /// Nothing unless it has been filling for a while.
  std::optional<double> seconds_until_full(StorageId storage) const;
  /// Of the last poll alone.
  Activity latest() const { return recent_.empty() ? Activity{} : recent_.back(); }
  std::vector<Metric> metrics() const { return metrics(recent()); }
  /// As if `activity` were all that is recent.
  std::vector<Metric> metrics(const Activity& activity) const;

 private:
  struct DiskReading {
    Instant at;
    double stored = 0;
    double free = 0;
    double kept = 0;  ///< Of `free`.
  };

  void judge_silent_polls(const ClusterStatus& status);
  void count_outage(Range<Duration> outage);
  Activity take_step(Duration length, const ClusterStatus& status);
  RunCounts take_counts(const LogState& state, bool is_leaders);
  void take_tallies(Activity& step, const TriggerStatus& leader);
  void set_off_exclusions(Activity& step);
  double usual_rate() const;
  void follow_rate();
  void read_disks(Instant now, const ClusterStatus& status);
  void read_inflow(Instant now, const ClusterStatus& status);
  Duration longest_usual_lull() const;
  double growth(const Node& storage) const;

  const Config& config_;
  std::optional<Instant> last_at_;
  std::optional<LogState> last_state_;
  std::optional<TriggerStatus> last_leader_;
  std::optional<Epoch> unheard_epoch_;  ///< If the last poll did not hear the leader.
  bool awaits_outage_ = false;
  int64_t silent_polls_ = 0;         ///< The latest ones, which too few trigger nodes have answered.
  Duration nothing_accepted_for_{};  ///< In a running run.
  Duration nothing_saved_for_{};     ///< Likewise.
  uint64_t excused_ = 0;             ///< Triggers on excluded links that are not saved yet.
  /// Of decisions, at this run's last polls before any fall.
  std::deque<double> usual_rates_;
  std::optional<double> fallen_from_;
  double earlier_rate_ = 0;                          ///< The last that was usual, in any run.
  std::map<NodeId, std::optional<double>> written_;  ///< By each storage node, at the last poll.
  /// The bytes that all storage nodes have written, at each poll of the last minute.
  std::deque<std::pair<Instant, double>> all_written_;
  std::deque<HistoryPoint> history_;
  std::deque<Activity> recent_;
  std::vector<std::deque<DiskReading>> disks_{config_.nodes_of(Role::storage).size()};
};

}  // namespace pluck
