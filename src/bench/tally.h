// What became of the decisions of one load, as its clients saw it.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "bench/traffic.h"
#include "core/histogram.h"

namespace pluck {

struct Second {
  uint64_t offered = 0;  ///< Scheduled in this second.
  Histogram waits;       ///< Of those.
  uint64_t saved = 0;    ///< Answered in this second.
  uint64_t refused = 0;  ///< Likewise.
};

using WaitsByKind = std::array<Histogram, trigger_kind_names.size()>;

/// By whether they need a node of an ExpectedOutage.
struct ApartTally {
  WaitsByKind untouched;
  WaitsByKind touched;
  std::vector<Histogram> untouched_series;  ///< By the second in which they were scheduled.
  uint64_t unexplained_refusals = 0;        ///< Of untouched ones.
  uint64_t touched_incomplete = 0;

  void count_saved(TriggerKind kind, size_t second, Duration wait, bool is_touched, bool complete);
  void add(const ApartTally& other);
};

/// Each thread keeps its own, and they are added up at the end.
struct Tally {
  DetectorTime origin;
  std::vector<Second> series;
  WaitsByKind waits;
  ApartTally apart;  ///< Only if an outage is expected.
  std::array<uint64_t, trigger_kind_names.size()> refused_by_kind{};
  std::map<RefusalReason, uint64_t> refusals;
  std::string first_refusal;  ///< Its detail.
  uint64_t incomplete = 0;
  /// For each `saved` of a decision that is sent twice: a hash of its key and time, and its trigger.
  std::vector<std::pair<uint64_t, TriggerId>> sent_twice;
  uint64_t saved_again = 0;  ///< Second answers for one record.
  uint64_t doubled = 0;      ///< Decisions that became two triggers.
  DetectorTime last_saved;
  DetectorTime peak_end;
  DetectorTime peak_saved;  ///< When the last record that was asked for by `peak_end` was saved.
  /// How long after its time each decision was handed to the client, unless the client was held back.
  Histogram send_lag;
  /// The longest, in all, that one client had too many open decisions or was catching up after that.
  Duration held_back{};

  void count_offered(DetectorTime send);
  /// A wait runs from the scheduled send, however late the decision really left, or from the end of the
  /// window if that is later. Returns it.
  Duration count_saved(TriggerKind kind, DetectorTime send, TimeRange window, DetectorTime at, bool complete);
  void count_refused(TriggerKind kind, DetectorTime at, RefusalReason reason, std::string_view detail);
  void add(const Tally& other);
  /// Turns `sent_twice` into the two counts, once all tallies are added up.
  void match_replays();

  uint64_t total(uint64_t Second::* field) const;
  uint64_t records() const { return total(&Second::saved) - saved_again; }
  /// For each second, how many decisions were due and without a final answer at its end.
  std::vector<uint64_t> backlog() const;

 private:
  Second& second_of(DetectorTime time);
};

}  // namespace pluck
