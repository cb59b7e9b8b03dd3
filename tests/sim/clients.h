// The client library's machines, as simulated processes.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "client/session.h"
#include "records/record_scan.h"
#include "records/sample_reader.h"
#include "sim/archive_folders.h"
#include "support/sim_world.h"

namespace pluck::sim {

/// Whether one is a retry of the other.
bool are_same(const Decision& a, const Decision& b);

/// One decision line: what a client sent, and what it has heard.
struct Attempt {
  Decision decision;
  Duration sent_at{};
  Duration heard_at{};  ///< Of the latest answer.
  std::optional<TriggerId> trigger;
  bool is_accepted = false;      ///< Whether it has heard just that.
  std::optional<bool> complete;  ///< Set once it is saved.
  std::optional<RefusalReason> refusal;
  std::string refusal_detail;
  bool is_unknown = false;  ///< The leader has said that the log has lost what became of it.
  bool abandoned = false;   ///< Its client died first.

  bool is_open() const { return !complete && !refusal && !is_unknown && !abandoned; }
};

/// Submits decisions and commands through a Session.
class Sender {
 public:
  /// `on_news` is called after each change to an attempt.
  Sender(SimNetwork& network, const Config& config, const std::string& name,
         std::function<void(const Attempt&)> on_news);

  NodeId place() const { return place_; }
  const std::deque<Attempt>& attempts() const { return attempts_; }
  bool idle() const { return session_->open_decisions() == 0; }

  const Attempt& submit(Decision decision);
  void command(Action action, std::function<void(Result<>)> done);
  void ask_head(std::function<void(Head)> done);
  /// Kills the process and starts another, which knows nothing of what was open.
  void restart();

 private:
  void start();
  void note(const DecisionEvent& event);

  SimNetwork& network_;
  const Config& config_;
  NodeId place_;
  std::function<void(const Attempt&)> on_news_;
  std::deque<Attempt> attempts_;  ///< By tag.
  std::unique_ptr<Session> session_;
};

/// Hears of one pass of a Reader.
class ReadObserver : public SampleSink {
 public:
  virtual void on_head(const Head& head) = 0;
  virtual void on_losses(RunNumber /*run*/, const Losses& /*losses*/) {}
  /// Called once all of a run's records that match the query have been passed on.
  virtual void end_run(const RunInfo& run, const RecordQuery& query) = 0;
};

/// Reads records and their samples the way `pluck get` does.
class Reader final : public Machine {
 public:
  Reader(SimNetwork& network, const Config& config, const ArchiveFolders& archive);

  NodeId place() const { return world_.self(); }
  bool idle() const { return observer_ == nullptr; }
  /// Why the last pass ended early.
  const std::optional<Error>& error() const { return error_; }

  void find_copies(const BlobRef& blob, std::function<void(std::vector<StorageId>)> done);
  /// Starts a pass over all runs from `first_run` on. The observer must last until idle().
  void read(RunNumber first_run, RecordQuery query, ReadObserver& observer);

  void on_open(Peer peer) override { owner(peer).on_open(peer); }
  void on_close(Peer peer) override { owner(peer).on_close(peer); }
  bool on_message(Peer peer, const Message& message) override {
    return owner(peer).on_message(peer, message);
  }
  Instant step() override;

 private:
  /// The reading of one run.
  struct Reading {
    RunLookup lookup;
    std::optional<RunInfo> run;
    std::optional<RecordScan> scan;
    std::unique_ptr<SampleReader> samples;
  };

  Machine& owner(Peer peer);
  Result<bool> advance();
  Result<bool> advance(Reading& reading);

  const Config& config_;
  SimWorld& world_;
  Session session_;
  std::unique_ptr<BlobStore> blobs_;
  WithArchive source_;
  ReadObserver* observer_ = nullptr;
  RecordQuery query_;
  std::optional<Head> head_;
  RunNumber run_;
  std::unique_ptr<Reading> reading_;
  std::optional<Error> error_;
};

}  // namespace pluck::sim
