#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "recall/run_blobs.h"
#include "records/record_scan.h"
#include "records/run_summary.h"
#include "records/sample_reader.h"

namespace pluck {

/// Reading runs and records, as blocking calls. A Client reads through a cluster, and an Archive from a
/// folder.
///
/// It is for one thread at a time, on which its callbacks come. They must not call it.
class Reader {
 public:
  Reader() : folders_([this] { work_again(); }) {}
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  virtual ~Reader() = default;

  /// Has `look` called many times a second while any call waits. It may throw to abandon the call, as on
  /// Ctrl-C; then the reader is good only for being destroyed.
  void while_waiting(std::function<void()> look) { while_waiting_ = std::move(look); }

  /// Ascending.
  virtual Result<std::vector<RunSummary>> runs() = 0;
  /// Fails if there is none.
  virtual Result<RunNumber> latest_run() = 0;
  /// The run as it is now. Reading with it sees no later records.
  virtual Result<RunInfo> find_run(RunNumber run) = 0;
  /// The latest head of the log that the run is in.
  virtual Result<Head> head_for(const RunInfo& run) = 0;

  /// An error from `visit` stops the reading, and is returned. If part of the answer is lost, these two give
  /// all the rest and then an error of the kind `lost`, unless there are `losses` to add it to.
  /// The first lists what a record is known to have lost since it was saved as gaps, and that is no error.
  Result<> read_records(const RunInfo& run, RecordQuery query, const std::function<Result<>(Record&&)>& visit,
                        Losses* losses = nullptr);
  Result<> read_samples(const RunInfo& run, RecordQuery query, SampleSink& sink, Losses* losses = nullptr);
  /// The pages from `from` on that may hold something wanted, oldest first.
  Result<> read_pages(const RunInfo& run, PageNumber from, LogScan::Wanted wanted,
                      const std::function<void(const Page&, const PageBody&)>& visit, OnHole on_hole = {});
  /// The run with the suspects that the log's head does not name. It may take a second, or read manifests.
  Result<RunInfo> with_all_suspects(RunInfo run);
  /// For a reader that has missed packs, which a release during the reading would explain too.
  virtual Result<> check_still_stored(const RunInfo& /*run*/) { return {}; }

  /// For those who drive a scan or a SampleReader themselves. The run may be one that another Reader of the
  /// same cluster or archive has found.
  BlobSource& blobs_of(const RunInfo& run);
  /// Does the work of reading until `done`, which is asked after each batch of events, returns true.
  virtual void work_until(const std::function<bool()>& done) = 0;
  /// Passes samples to the sink until the reader is idle and `feed` has returned true. `feed` is called after
  /// each batch of events, to add records to the reader, and says whether it has added the last.
  Result<> deliver_all(SampleReader& reader, SampleSink& sink, const std::function<Result<bool>()>& feed);
  /// Has `done` asked again without waiting for an event. From any thread.
  virtual void work_again() = 0;
  /// Calls `work` while the reader has no other thread, as fork() needs.
  virtual Result<> without_threads(const std::function<Result<>()>& work);

 protected:
  /// A call's deadline and a part's last callbacks are noticed at least this often.
  static constexpr Duration look_every = 20ms;

  /// Null if there are none.
  virtual BlobSource* storage_nodes() = 0;
  std::map<RunNumber, RunBlobs>& run_blobs() { return run_blobs_; }
  /// A destructor must call it before work_again() ceases to work.
  void leave_folders() { folders_.close(); }
  /// Passes on what has come from the folders, and says whether anything has.
  bool read_from_folders();
  void look() const;
  void warn_once(const std::string& text);
  void warn_if_cut_short(const RunInfo& run);

 private:
  std::function<void()> while_waiting_;
  std::set<std::string> warnings_;
  FolderThreads folders_;
  std::map<RunNumber, RunBlobs> run_blobs_;
  /// The last answers that with_all_suspects() has got.
  std::pair<std::shared_ptr<const InArchive>, RangeSet<uint64_t>> in_manifests_;
  std::optional<std::pair<Instant, bool>> from_monitor_;
};

}  // namespace pluck
