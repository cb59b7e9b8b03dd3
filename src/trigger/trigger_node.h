#pragma once

#include <memory>

#include "log/whole_log.h"
#include "net/knock.h"
#include "net/register.h"
#include "net/world.h"
#include "trigger/election/theft_watch.h"
#include "trigger/model/chronicle.h"
#include "trigger/model/step_meter.h"

namespace pluck {

/// What a trigger node learns of its host, and through it, beside the World.
struct OwnHost {
  Knock knock;
  uint64_t free_memory = 0;  ///< As in TriggerContext.
  TheftWatch::StolenTime stolen_time;
};

/// A trigger node, which is in turn a Standby and a Leader. It needs nothing on disk. By default its steps
/// take no time, as in the simulator. With no `shard_threads` its one shard is inline.
std::unique_ptr<Machine> make_trigger_node(
    World& world, Register& etcd, const Config& config, const Node& self, uint32_t shard_threads,
    StepMeter::ProcessorTime processor_time = [] { return Duration{}; },
    std::unique_ptr<PageArchive> archive = std::make_unique<PageArchive>(),
    const Chronicle* chronicle = nullptr, OwnHost host = {});

}  // namespace pluck
