#pragma once

#include <list>
#include <map>
#include <set>

#include "archiver/archive_work.h"
#include "net/world.h"

namespace pluck {

struct AskTask {
  static constexpr MessageKind kind = 135;
  uint64_t request = 0;
  std::optional<ArchiveTask> task;  ///< Nothing: it is no longer wanted.
};

struct TaskAnswer {
  static constexpr MessageKind kind = 136;
  uint64_t request = 0;
  std::optional<TaskResult> result;  ///< Nothing: it has got further.
};

/// How archivers do tasks for each other. One is connected to another only while it waits for a result.
///
/// It is part of its owner's Machine, which passes on to it step() and the events of peers.
class TaskExchange {
 public:
  struct Asked {
    uint32_t archiver = 0;
    std::optional<ArchiveTask> unsent;
    Duration patience{};
    Instant heard_at;
    Instant dial_at;
    std::optional<TaskResult> result;
  };

  TaskExchange(World& world, ArchiveWork& work, const Config& config, const Node& self)
      : world_(world), work_(work), archivers_(config.nodes_of(Role::archiver)), self_(peer_of(self)) {}

  /// The archiver may be this one. The result is an error if it shows no progress for `patience`. Dropping
  /// the pointer ends the task.
  std::shared_ptr<Asked> ask(uint32_t archiver, ArchiveTask task, Duration patience);

  void on_close(Peer peer);
  bool on_message(Peer peer, const Message& message);
  void step();

  /// In one folder, by the shares that this host has done.
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  struct Served {
    Peer asker;
    uint64_t request = 0;
    ArchiveTask task;
    std::unique_ptr<ArchiveWork::Task> running;
  };

  template <class Body>
  void tell(Peer peer, Body body);
  void handle(Peer peer, AskTask asked);
  void handle(Peer peer, TaskAnswer answer);
  void follow_asked();
  void send_once_open(uint64_t request, Asked& asked);
  void pass_on_news();
  void start_served();

  World& world_;
  ArchiveWork& work_;
  std::span<const Node> archivers_;
  Peer self_;
  std::map<uint64_t, std::shared_ptr<Asked>> asked_;  ///< By request.
  uint64_t next_request_ = 1;
  std::set<Peer> dialled_;
  std::list<Served> served_;  ///< Oldest first.
  uint64_t written_bytes_ = 0;
};

}  // namespace pluck
