#pragma once

#include <deque>
#include <functional>

#include "trigger/commit/log_writer.h"

namespace pluck {

/// Logs the records that have more gaps than one entry may list, a page for each write to etcd, since
/// millions of gaps take longer to encode than a standby waits.
///
/// Other entries may come between a record's pages, but not the parts of another such record, which a
/// GapCollector could not tell apart from a broken series.
class LongRecords {
 public:
  /// The record's own entry has been appended.
  using OnAppended = std::function<void(TriggerId, RecordPacks)>;

  LongRecords(World& world, LogWriter& log, OnAppended on_appended)
      : world_(world), log_(log), on_appended_(std::move(on_appended)) {}

  void add(TriggerId id, RecordPacks packs, std::vector<Gap> missing);
  /// Appends one page, if that is due. True if it has, and more are left.
  bool step();

 private:
  struct Record {
    TriggerId id;
    KeptPacks packs;
    std::vector<Gap> missing;  ///< Those that are in no part yet.
    uint32_t parts = 0;
  };

  World& world_;
  LogWriter& log_;
  OnAppended on_appended_;
  std::deque<Record> records_;
  LogWriter::Mark next_page_at_;
};

}  // namespace pluck
