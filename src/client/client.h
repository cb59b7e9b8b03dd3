#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "client/session.h"
#include "client/status.h"
#include "net/socket_world.h"
#include "records/record_scan.h"
#include "records/sample_reader.h"

namespace pluck {

/// Run control, status and reading, as blocking calls. To submit decisions, see SubmitClient.
///
/// It works on the caller's thread, and is for one thread at a time. Callbacks must not call it.
class Client {
 public:
  /// How long a call waits for the leader, or for the storage nodes that hold a blob, before it fails. It
  /// outlasts a takeover and a cold start.
  static constexpr Duration default_patience = 30s;

  /// Does not wait for the cluster. `config` must outlive the client.
  static Result<std::unique_ptr<Client>> connect(const Config& config, Duration patience = default_patience);
  ~Client();

  /// Has `look` called many times a second while any call waits. It may throw to abandon the call, as on
  /// Ctrl-C; then the client is good only for being destroyed.
  void while_waiting(std::function<void()> look) { while_waiting_ = std::move(look); }

  Result<RunNumber> start_run();
  /// Ends the running run and starts the next at the same instant. Returns the new run.
  Result<RunNumber> roll_run();
  Result<> pause_run();
  Result<> resume_run();
  /// Returns once every accepted trigger is saved. Succeeds if no run is open. It is the one call that waits
  /// for as long as there is a leader.
  Result<> stop_run();
  Result<> command(Action action);
  /// Includes everything that any client has been told so far. While the log's end is unknown, it warns and
  /// gives the newest page that is left, with every run stopped.
  Result<Head> head();
  /// The same, but has the leader write a new page if that one is lost. It has the catalog in memory.
  Result<Head> readable_head();

  Result<ClusterStatus> status() { return poll(StatusDetail::brief); }
  Result<ClusterStatus> poll(StatusDetail detail);

  /// The run as it is now. Reading with it sees no later records.
  Result<RunInfo> find_run(RunNumber run);
  /// An error from `visit` stops the reading, and is returned. If part of the answer is lost, these two give
  /// all the rest and then an error of the kind `lost`, unless there are `losses` to add it to.
  Result<> read_records(const RunInfo& run, RecordQuery query, const std::function<Result<>(Record&&)>& visit,
                        Losses* losses = nullptr);
  Result<> read_samples(const RunInfo& run, RecordQuery query, SampleSink& sink, Losses* losses = nullptr);
  /// The pages from `from` on that may hold something wanted, oldest first.
  Result<> read_pages(const RunInfo& run, PageNumber from, LogScan::Wanted wanted,
                      const std::function<void(const Page&, const PageBody&)>& visit, OnHole on_hole = {});
  /// For a reader that has missed packs, which a release during the reading would explain too.
  Result<> check_still_stored(const RunInfo& run);

  /// For readers that drive a scan or a SampleReader themselves.
  BlobStore& blobs();
  /// Does network work until `done`, which is asked after each batch of events, returns true.
  void work_until(const std::function<bool()>& done);
  /// Passes samples to the sink until the reader is idle and `feed` has returned true. `feed` is called after
  /// each batch of events, to add records to the reader, and says whether it has added the last.
  Result<> deliver_all(SampleReader& reader, SampleSink& sink, const std::function<Result<bool>()>& feed);
  /// Has `done` asked again without waiting for an event.
  void work_again() {
    world_->post([] {});
  }
  /// Calls `work` while the client has no other thread, as fork() needs. Looking up a host's name starts one.
  Result<> without_threads(const std::function<Result<>()>& work);

 private:
  class Driver;

  Client(const Config& config, Duration patience, std::unique_ptr<SocketWorld> world);
  Session& session();
  Result<> await_leader(const std::function<bool()>& answered, bool may_take_long = false);
  /// Fails if no leader answers, and otherwise holds what the leader said.
  Result<Result<>> await_answer(Action action);
  Result<Head> ask_head(bool wants_new_page);
  void warn_once(const std::string& text);
  Result<> set_phase(RunPhase phase);

  const Config& config_;
  Duration patience_;
  std::function<void()> while_waiting_;
  std::set<std::string> warnings_;
  std::unique_ptr<SocketWorld> world_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<BlobStore> blobs_;
  std::unique_ptr<Driver> driver_;
  std::unique_ptr<SocketWorld> status_world_;
  std::unique_ptr<StatusPoll> status_poll_;
  std::unique_ptr<Driver> status_driver_;
};

}  // namespace pluck
