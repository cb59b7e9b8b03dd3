#pragma once

#include "client/status.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/context.h"

namespace pluck {

/// Logs a retired storage node as drained once it has passed its data on. Until then its host starts it,
/// since it may have the only copies. It asks the nodes in service only while a retired one answers and
/// drains.
class DrainWatch {
 public:
  DrainWatch(const TriggerContext& context, LogWriter& log);

  void on_report(const Node& storage, Report report);
  Instant step();

 private:
  void judge_round();
  void begin_round(std::vector<NodeId> retired);

  World& world_;
  const Config& config_;
  LogWriter& log_;
  ClusterStatus round_;
  Instant round_ends_;
};

}  // namespace pluck
