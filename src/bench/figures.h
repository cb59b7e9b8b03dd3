// What one trial measured, and what follows from it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/breakdown.h"
#include "bench/outage.h"
#include "bench/tally.h"
#include "bench/usage.h"
#include "verify/verify.h"

namespace pluck {

/// At the sustained rate, the slowest 1% of each kind of trigger wait at most this long.
inline constexpr Duration sustained_wait = 250ms;

/// In whole microseconds, as both reports give a wait.
inline double in_ms(Duration length) {
  return static_cast<double>(length / 1us) / 1000;
}

/// What the run's log says, once the run has stopped.
struct LoggedTotals {
  uint64_t records = 0;
  uint64_t fragments = 0;
  uint64_t record_bytes = 0;  ///< The samples that each record asked for, added up.
  uint64_t union_bytes = 0;   ///< The same, with each sample counted once.
  uint64_t fetched_bytes = 0;
  uint64_t excused = 0;  ///< Incomplete records that an expected outage explains.

  double over_union(uint64_t bytes) const {
    return union_bytes == 0 ? 0 : static_cast<double>(bytes) / static_cast<double>(union_bytes);
  }
};

struct Figures {
  std::string profile;       ///< Or the configuration's file.
  bool own_cluster = false;  ///< Whether it was started for this trial, so that nobody else kills its nodes.
  Geometry detector;
  size_t readouts = 0;
  size_t builders = 0;
  size_t storage = 0;
  TrafficSpec traffic;
  uint32_t clients = 0;
  RunNumber run;

  Tally tally;
  bool has_stopped = true;  ///< Whether the run's accepted triggers were all saved in good time.
  LoggedTotals logged;
  std::optional<uint64_t> stored_bytes;  ///< Both copies and the log. Unknown if a storage node was silent.
  Usage usage;
  Breakdown breakdown;
  std::optional<ExpectedOutage> outage;
  std::optional<VerifyReport> verified;  ///< Nothing if the user skipped it.
  Duration verify_time{};

  /// Over the length of the traffic, or until the last record was saved if that is later.
  double per_second(uint64_t amount) const;
  double gb_per_second(uint64_t bytes) const { return per_second(bytes) / 1e9; }
  /// Complete records a second.
  double saved_rate() const {
    return per_second(tally.records() - std::min(tally.records(), tally.incomplete));
  }
  /// Both copies of each saved sample, before compression. A sample that was fetched again counts once.
  uint64_t sample_bytes() const { return 2 * std::min(logged.union_bytes, logged.fetched_bytes); }
  uint64_t unanswered() const;
  double microseconds_per_decision(Duration time) const;
  /// Without the triggers that an outage explains.
  const WaitsByKind& judged_waits() const { return outage ? tally.apart.untouched : tally.waits; }
  /// Whether the clients were themselves so late that the waits say too little about the cluster.
  bool generator_limited() const;
  /// Whether the backlog in the last third is within 50 ms of traffic of that in the first, by their medians.
  bool backlog_is_flat() const;

  /// For a mix with a peak: records saved a second during the peak.
  double peak_saved_rate() const;
  /// Likewise: from the end of the peak to the end of the last second with a refusal or a long p99.
  /// Nothing if that is the last second of the traffic, or if a decision was never answered.
  std::optional<Duration> recovery_time() const;
  /// Likewise: from the end of the peak until the last record that was asked for in it was saved.
  Duration drain_time() const;

  /// Wrong results, in plain words. Being slow or busy is not one.
  std::vector<std::string> failed_checks() const;
  /// Why this trial is no proof that its rate can be sustained, or nothing.
  std::vector<std::string> shortfalls() const;
};

/// One object on one line.
std::string to_json(const Figures& figures);
/// Tables for people, with the headline last.
std::string to_text(const Figures& figures);
std::string headline(const Figures& figures);

}  // namespace pluck
