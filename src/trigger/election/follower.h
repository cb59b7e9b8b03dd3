#pragma once

#include <map>
#include <memory>
#include <optional>

#include "log/log_scan.h"
#include "trigger/election/decoding_queue.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/key_index.h"
#include "trigger/model/unsaved.h"

namespace pluck {

/// A page with records that may not have been called `saved` yet.
struct UngatedPage {
  Page page;
  std::optional<DetectorTime> earliest_window;  ///< When the first of their windows began, if that is known.
};
using UngatedPages = std::map<PageNumber, UngatedPage>;

/// All that a leader needs to know of the log up to some page.
struct Ledger {
  std::optional<BlobRef> head;
  PageHeader header;                     ///< Of the head.
  RunSettings settings;                  ///< Of the latest run, or the configured ones if those are lost.
  std::optional<RunEvent> restatement;   ///< Of the latest run's start, unless that is lost.
  RunNumber lacks_settings_of;           ///< The latest run whose start has been looked for in vain.
  std::optional<Configured> configured;  ///< The latest, unless that is lost.
  PageNumber configured_page;
  ArchivedRuns archived_runs;  ///< The latest that could be read.
  DumpLog with_hits;           ///< As in the latest DumpLog::hits_page that could be read.
  KeyIndex keys;
  LoggedTriggers unsaved;             ///< With what the log says of them.
  InterimRecords interim;             ///< Of some of those.
  UngatedPages ungated;               ///< The head, and those of its PageHeader::ungated.
  std::optional<Instant> current_at;  ///< When the log last had nothing that this lacks.
  bool has_holes = false;             ///< Pages that it needs were lost when they were sought.
  RangeSet<TriggerId> in_holes;       ///< Those pages may have had these triggers' decisions or records.

  /// Drops the unsaved triggers among these, whose records may be lost. They get none, so that none gets a
  /// second (T2), and a retry of one ends in `unknown`.
  void give_up(TriggerRange triggers);
};

/// Keeps a standby's Ledger up with the log. It reads only the last seconds of the log and the pages of what
/// is unsaved, so a takeover grows neither with the run nor with a wait. It goes on across holes, but waits
/// for a page that is only out of reach.
class Follower {
 public:
  Follower(BlobStore& blobs, const Config& config, DecodingQueue::Offload offload)
      : blobs_(blobs),
        config_(config),
        retention_(key_retention(config)),
        decoding_(config, std::move(offload)) {}

  /// Does what it can towards `head`. True if the ledger is there.
  bool advance_to(const std::optional<BlobRef>& head, Instant now);

  /// Whether the ledger has all that the log had a few seconds ago.
  bool keeps_up(Instant now) const;

  /// Has the next advance_to() read the log afresh. Only once the last one has returned true.
  void forget() { ledger_ = {}; }

  /// That of the newest page that has been read, or null. A ledger that is catching up has older ones.
  const LogState* newest_state() const;
  const Ledger& ledger() const { return ledger_; }
  /// Its open dumps have their hits, and its state names the triggers that it lacks.
  Ledger take_ledger();
  /// Why the last attempt failed, if it did.
  const std::optional<Error>& error() const { return error_; }

 private:
  enum class Stage : uint8_t { reading_head, finding_start, applying, finding_settings };

  void scan(Stage stage, LogScan::Wanted wanted);
  /// Nothing if no page is there to be taken.
  std::optional<Result<>> take_next();
  std::optional<Result<>> apply_next();
  Result<> on_head(const Page& page);
  bool passes_over(const Page& page);
  void read_on();
  void on_start(PageNumber first);
  void start_afresh_from(PageNumber first);
  DetectorTime horizon() const { return target_.header.written_at - retention_; }
  Result<> apply(const Page& page, const DecodedPage& body);
  /// But for those of the `settled` triggers, and with the interim records.
  void apply_decisions(PageNumber page, const DecodedPage& body, const RangeSet<TriggerId>& settled);
  void apply_records(const Page& page, std::span<const DecodedPage::Record> records);
  void on_hole(const Hole& hole);
  void note_settings(const Page& page, const PageBody& body);
  bool knows_settings() const;
  void finish();

  BlobStore& blobs_;
  const Config& config_;
  Duration retention_;
  Ledger ledger_;
  Page target_;
  Instant aimed_at_;  ///< When the target was the head.
  Stage stage_ = Stage::reading_head;
  /// In a fresh ledger, earlier pages are read only for the run's settings and the triggers that wait.
  PageNumber first_page_;
  uint64_t waiters_pages_ = 0;  ///< How many of the latter the last fresh ledger took.
  RangeSet<DetectorTime>
      skipped_times_;  ///< Of the pages that a fresh ledger passes over, or that are freed.
  bool follows_hole_ = false;
  SharedLinks last_awaited_;
  std::unique_ptr<LogScan> scan_;
  DecodingQueue decoding_;  ///< What the scan has given, while the stage is `applying`.
  std::optional<Error> error_;
};

}  // namespace pluck
