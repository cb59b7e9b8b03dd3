#pragma once

#include "archiver/task_exchange.h"

namespace pluck {

/// Has other hosts answer one question of a FillVolume. A part that fails or stalls goes to the next host.
class DealtWork {
 public:
  /// `orders` are always the leader's latest. It and the others must outlive this.
  DealtWork(TaskExchange& exchange, const Config& config, const Node& self, const ArchiveOrders& orders)
      : exchange_(exchange), config_(config), self_(self), orders_(orders) {}

  void begin(const WriteShare& all);
  /// Any host but this one may do it.
  void begin(const SeeFiles& files);

  /// The parts' results together once all have succeeded, or the error of one that is given up.
  std::optional<TaskResult> poll();

 private:
  struct Part {
    ArchiveTask task;
    std::shared_ptr<TaskExchange::Asked> asked;
    int failures = 0;
  };

  /// False if nobody can take it.
  bool give_to_next(Part& part, uint32_t after);
  /// Says whether the part is done.
  bool follow(Part& part);

  TaskExchange& exchange_;
  const Config& config_;
  const Node& self_;
  const ArchiveOrders& orders_;
  std::list<Part> parts_;  ///< The unfinished ones.
  TaskResult all_;
};

}  // namespace pluck
