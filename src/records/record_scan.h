// Finding runs and records in the log. Like LogScan, these classes are polled after each event.
#pragma once

#include <deque>
#include <optional>

#include "format/trigger_messages.h"
#include "log/gap_collector.h"
#include "records/dump_gap_search.h"
#include "records/dump_search.h"
#include "records/losses.h"
#include "records/record.h"

namespace pluck {

class RunLookup {
 public:
  /// `stand_in` is for a run whose settings are lost. Without it, that is an error.
  RunLookup(BlobSource& blobs, const Head& head, RunNumber run, std::optional<RunSettings> stand_in = {});
  RunLookup(const RunLookup&) = delete;
  RunLookup& operator=(const RunLookup&) = delete;

  /// The answer, once it is known.
  std::optional<Result<RunInfo>> poll();

 private:
  void scan_from(PageNumber page);
  /// Nothing if the page does not have the run's start.
  std::optional<Result<RunInfo>> find_start(const Page& page);
  Result<RunInfo> with_start(const RunEvent& restatement);

  BlobSource& blobs_;
  std::optional<RunSettings> stand_in_;
  std::optional<Range<PageNumber>> first_hole_;
  RunNumber latest_;
  std::optional<PageNumber> freed_start_;  ///< Where to look next, if the scan has left out freed pages.
  RunInfo run_;
  std::optional<PatientScan> scan_;
  LogState head_state_;
  std::optional<DumpSearch> dumps_;  ///< They repeat the start too.
};

/// The records of a run that match a query, ascending.
///
/// It reads the pages that accept matching triggers, and holds each trigger until its Saved entry turns up.
/// Most do within a few pages. When too many are held, or those pages are through, a second scan looks up the
/// Saved entries of the stragglers. So its memory is bounded however late a record was saved.
///
/// It goes on across holes, and notes the records that they may have cost.
class RecordScan {
 public:
  RecordScan(BlobSource& blobs, const RunInfo& run, RecordQuery query);
  RecordScan(const RecordScan&) = delete;
  RecordScan& operator=(const RecordScan&) = delete;

  /// The next record, if it has arrived. Call it again after each event, until finished().
  std::optional<Record> next();
  /// Whether this head has no more records to give, or there is an error().
  bool finished() const;
  const std::optional<Error>& error() const { return error_; }
  /// An error() if there is one, or else the losses that have not been taken.
  Result<> status() const { return error_ ? tl::unexpected(*error_) : check_whole(run_, losses_); }
  /// They include all before the last record that was returned.
  Losses take_losses() { return std::exchange(losses_, {}); }

  /// The numbers of the unsaved dumps that it has passed over, with RecordQuery::Unsaved::stop.
  RangeSet<uint64_t> awaited_dumps() const;
  /// Of all that it has ever passed over for want of their records, lost ones too.
  const RangeSet<uint64_t>& passed_dumps() const { return passed_dumps_; }
  /// Goes on with a later head, to follow an open run. Meant for RecordQuery::Unsaved::stop.
  void continue_to(const BlobRef& head);

 private:
  /// Triggers whose Accepted entries are out of reach. All but the dumps among them are lost.
  struct Unseen {
    Range<PageNumber> pages;
    RangeSet<TriggerId> triggers;
    bool has_open_end = false;
  };

  bool is_first_settled() const;
  bool needs_dump_search() const;
  /// False if it has to wait.
  bool search_dumps();
  bool lacks_gaps(const Record& record) const;
  /// Of the first held record. False if it has to wait.
  bool search_gaps();
  bool is_turn_of_recovered() const;
  void hold_first_recovered();
  bool is_wanted(const Accepted& accepted);
  void give_record(Record& record, std::vector<Gap> missing, std::shared_ptr<const DumpEntry> dump);
  bool read_more();
  bool read_page(PatientScan& scan, bool take_accepted);
  void on_hole(const Hole& hole);
  void leave_out(const Losses& tail);
  void note_lost(const RangeSet<TriggerId>& lost, bool has_open_end);
  void look_up_stragglers();
  bool is_lost(const Record& record) const;
  void hold(std::span<Accepted> entries, PageNumber page);
  Record* find_held(TriggerId trigger);
  void join(PageBody& body, PageNumber page);
  void write_out_lists(Record& record);

  BlobSource& blobs_;
  RunInfo run_;
  RecordQuery query_;
  RangeSet<TriggerId> triggers_;
  BlobRef head_;
  PageNumber first_page_;
  PageNumber next_page_;
  std::optional<PatientScan> accepted_scan_;
  std::optional<PatientScan> straggler_scan_;
  RangeSet<TriggerId> stragglers_;
  /// A held trigger up to this one that is still unsaved has no Saved entry under this head.
  TriggerId looked_up_through_;
  LogState head_state_;    ///< As of that look-up.
  TriggerId unseen_from_;  ///< The pages that were read accept none from this one on.
  Losses losses_;
  GapCollector gaps_;
  std::vector<Unseen> unseen_;
  std::optional<DumpSearch> dumps_;        ///< Only once the log by itself has left a doubt under this head.
  TriggerId searched_through_;             ///< A held dump up to this one has got what that has found.
  std::map<TriggerId, Record> recovered_;  ///< Dumps among the unseen, until it is their turn to be held.
  std::optional<DumpGapSearch> gap_search_;
  TriggerId has_all_gaps_;  ///< The last dump that has had that search.
  std::vector<Record> awaited_;
  RangeSet<uint64_t> passed_dumps_;
  std::deque<Record> held_;
  size_t held_bytes_ = 0;
  std::optional<Error> error_;
};

}  // namespace pluck
