// The truth that everything else is checked against: the log as etcd has committed it, commit by commit.
//
// It takes pages off the network, so it needs no disk to survive and no reader to be right. As it goes it
// checks that the log only grows (promise 2), that a trigger has one decision and one record (promise 1), and
// that each selection follows from the log (promise 3).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "format/page.h"
#include "log/gap_collector.h"
#include "sim/copies.h"
#include "sim/stored_samples.h"

namespace pluck::sim {

/// Times are SimLoop::elapsed().
struct LoggedTrigger {
  Accepted accepted;
  Duration submitted_at{};  ///< By the first attempt.
  Duration accepted_at{};
  std::optional<Duration> announced_at;  ///< When a client first heard `accepted`.
  std::optional<Duration> written_at;    ///< When the log first said that a dump has a first copy.
  std::optional<Duration> saved_at;
  std::optional<PageNumber> saved_in;
  std::vector<Gap> missing;
  std::vector<PackRef> packs;
  std::map<PageNumber, RangeSet<LinkId>> interim;  ///< The links that each interim record awaits.
};

struct LoggedPage {
  BlobRef ref;
  PageHeader header;
  Duration committed_at{};
  bool is_opening = false;
  RangeSet<LinkId> excluded;     ///< At any moment of the page.
  std::vector<RunEvent> events;  ///< But for GapParts.
};

class Ledger {
 public:
  Ledger(SimLoop& loop, Copies& copies, Findings& findings)
      : loop_(loop), copies_(copies), findings_(findings) {}

  /// etcd now names this page.
  void commit(const BlobRef& head);
  void note_submitted(const Decision& decision) {
    submitted_.emplace(Name{decision.key, decision.t}, loop_.elapsed());
  }
  /// An operator has given up the log's tail. The truth loses it too, but for the numbers that it used.
  void allow_salvage() { allows_salvage_ = true; }
  void note_announced(TriggerId trigger);

  const std::vector<LoggedPage>& pages() const { return pages_; }
  const LogState& state() const { return pages_.empty() ? no_state_ : pages_.back().header.state; }
  /// Of the latest run.
  const RunSettings& settings() const { return settings_; }
  const std::map<TriggerId, LoggedTrigger>& triggers() const { return triggers_; }
  const LoggedTrigger* find(TriggerId trigger) const;
  /// The trigger with the same key and time.
  const LoggedTrigger* find(const Decision& decision) const;
  /// Pages that were never committed until a salvage went on from them. Repair owes them a second copy.
  const std::vector<BlobRef>& salvaged_pages() const { return salvaged_pages_; }
  size_t unsaved() const { return unsaved_; }
  /// Whether the test holds for some page that was the head between the two times.
  bool was_ever(Range<Duration> during, const std::function<bool(const LoggedPage&)>& test) const;

 private:
  using Name = std::pair<std::string, DetectorTime>;

  std::optional<Page> load(const BlobRef& ref);
  bool is_committed(const Page& page) const;
  void drop_tail(size_t kept);
  void give_up_unsaved();
  void apply(const Page& page);
  void apply(const Accepted& accepted);
  void apply(const Saved& saved, const PageBody& body);
  void apply(const DumpSaved& dump);
  void check_nothing_is_left(TriggerId id);
  void check_dumps(const LogState& state);
  void check_is_in_time(const RunEvent& event);
  void check_state(const LogState& state);

  SimLoop& loop_;
  Copies& copies_;
  StoredSamples stored_{copies_};
  Findings& findings_;
  const LogState no_state_;
  std::vector<LoggedPage> pages_;
  std::map<TriggerId, LoggedTrigger> triggers_;
  std::map<Name, Duration> submitted_;
  std::map<Name, TriggerId> by_name_;
  size_t unsaved_ = 0;
  std::set<TriggerId> dumps_;
  GapCollector gaps_;
  bool allows_salvage_ = false;
  bool has_salvaged_ = false;
  std::vector<BlobRef> salvaged_pages_;
  std::vector<TriggerId> dumps_open_at_a_salvage_;
  RunNumber highest_run_;
  Epoch highest_epoch_;
  // Of the latest run.
  RunNumber run_;
  RunSettings settings_;
  RunCounts counts_;
  uint32_t cursor_ = 0;
};

}  // namespace pluck::sim
