#pragma once

#include <functional>
#include <memory>

#include "blob/blob_store.h"
#include "client/lasting_reads.h"
#include "client/node_list.h"
#include "client/reader.h"
#include "client/salvaged_reads.h"
#include "client/session.h"
#include "client/status.h"
#include "net/socket_world.h"

namespace pluck {

/// Run control, status and reading, as blocking calls. To submit decisions, see SubmitClient.
///
/// It reads an archived run from the archive's folders, which this machine must see under the same paths.
class Client final : public Reader {
 public:
  /// How long a call waits for the leader, or for the storage nodes that hold a blob, before it fails. It
  /// outlasts a takeover and a cold start.
  static constexpr Duration default_patience = 30s;

  /// Does not wait for the cluster. `config` must outlive the client.
  static Result<std::unique_ptr<Client>> connect(const Config& config, Duration patience = default_patience);
  ~Client() override;

  /// The comment is logged with the run.
  Result<RunNumber> start_run(const std::string& comment = {});
  /// Ends the running run and starts the next at the same instant. Returns the new run.
  Result<RunNumber> roll_run(const std::string& comment = {});
  Result<> pause_run();
  Result<> resume_run();
  /// Returns once every accepted trigger is saved. Succeeds if no run is open. It is the one call that waits
  /// for as long as there is a leader.
  Result<> stop_run();
  Result<> command(Action action);
  /// Fails if no leader answers, and otherwise holds what the leader said.
  Result<Result<>> await_answer(Action action);
  /// Includes everything that any client has been told so far. While the log's end is unknown, it warns and
  /// gives the newest page that is left, with every run stopped.
  Result<Head> head();
  /// The same, but has the leader write a new page if that one is lost. It has the catalog in memory.
  Result<Head> readable_head();

  /// Fails within two seconds if no node at all answers. It does not wait for a leader.
  Result<> check_is_up();
  /// Nodes are numbered as in the configuration that connect() was given, whatever the cluster has now.
  Result<ClusterStatus> status() { return poll(StatusDetail::brief); }
  Result<ClusterStatus> poll(StatusDetail detail, NodeFilter filter = nullptr);

  Result<std::vector<RunSummary>> runs() override;
  Result<RunNumber> latest_run() override;
  Result<RunInfo> find_run(RunNumber run) override;
  Result<Head> head_for(const RunInfo& run) override;
  Result<> check_still_stored(const RunInfo& run) override;

  /// The storage nodes alone. For a run's blobs, see blobs_of(). The client then keeps to these nodes.
  BlobStore& blobs();
  /// For blobs that the log has on the storage nodes.
  BlobSource& stored_blobs() { return salvaged_reads_; }
  void work_until(const std::function<bool()>& done) override;
  void work_again() override {
    world_->post([] {});
  }
  /// Looking up a host's name starts a thread.
  Result<> without_threads(const std::function<Result<>()>& work) override;

 private:
  class Driver;
  /// The question to the leader whether more of some runs has been archived since their reading began.
  struct Inquiry {
    std::map<RunNumber, size_t> held;  ///< How many reads of each had failed by then.
    Instant overdue_at;
    std::optional<Head> answer;
  };

  Client(const Config& config, Duration patience, std::unique_ptr<SocketWorld> world);
  Session& session();
  Result<> await_leader(const std::function<bool()>& answered, bool may_take_long = false);
  Result<Head> ask_head(bool wants_new_page);
  BlobSource* storage_nodes() override { return &salvaged_reads_; }
  LastingReads& reads();
  std::unique_ptr<BlobStore> open_store();
  Instant step_parts();
  void see_to_held_reads();
  /// As locate_archived(), and it looks whether a run that is whole there has any volume.
  std::shared_ptr<const InArchive> archive_of(RunNumber run, const Head& head);
  Result<> set_phase(RunPhase phase);

  const Config& config_;
  Duration patience_;
  std::optional<Inquiry> inquiry_;
  bool has_failed_reads_unasked_ = false;
  bool was_let_in_ = false;  ///< By a trigger node. Until then, a refusal means that `config_` is wrong.
  std::unique_ptr<SocketWorld> world_;
  NodeList nodes_;
  std::unique_ptr<Session> session_;
  std::optional<LastingReads> reads_;
  SalvagedReads salvaged_reads_;
  bool has_lent_store_ = false;
  std::unique_ptr<Driver> driver_;
  std::unique_ptr<SocketWorld> status_world_;
  std::optional<NodeList> status_nodes_;
  std::unique_ptr<StatusPoll> status_poll_;
  std::unique_ptr<Driver> status_driver_;
};

}  // namespace pluck
