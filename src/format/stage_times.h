// Where records' waits are spent, as the leader sees it.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "core/histogram.h"
#include "format/message.h"

namespace pluck {

/// Each batch counts once in each stage, with the fetch and the store of its slowest part.
struct GroupStages {
  CoarseHistogram queue;  ///< From its first trigger until it went to a builder, less the lag.
  CoarseHistogram
      relay;  ///< From then until its report, less the next two: its messages' ways there and back.
  CoarseHistogram fetch;
  CoarseHistogram store;

  Since<6> version_6;
  CoarseHistogram lag;  ///< Waiting for samples that their links or readout nodes could not give yet.
};

/// Each part that the builder made counts once in each stage.
struct BuilderStages {
  CoarseHistogram fetch;
  CoarseHistogram store;
};

template <class Stages>
struct NamedStage {
  std::string_view name;
  CoarseHistogram Stages::* times;
};
inline constexpr auto group_stages = std::to_array<NamedStage<GroupStages>>({{"lag", &GroupStages::lag},
                                                                             {"queue", &GroupStages::queue},
                                                                             {"relay", &GroupStages::relay},
                                                                             {"fetch", &GroupStages::fetch},
                                                                             {"store", &GroupStages::store}});
inline constexpr auto builder_stages = std::to_array<NamedStage<BuilderStages>>(
    {{"fetch", &BuilderStages::fetch}, {"store", &BuilderStages::store}});

/// The answer grows with the cluster, so it is no part of a status.
struct AskStages {
  static constexpr MessageKind kind = 98;
};

/// Since the leader took over. From a standby it is empty, and of epoch 0.
struct StageTimes {
  static constexpr MessageKind kind = 99;
  Epoch epoch;
  /// For each message of decisions: from its arrival until all of them were judged.
  CoarseHistogram intake;
  /// For each trigger: from its acceptance, or the end of its window, until its readout nodes could answer.
  CoarseHistogram ready;
  /// For each round of planning: from its first trigger or report until its batches and records were out.
  CoarseHistogram plan;
  std::vector<GroupStages> groups;
  std::vector<BuilderStages> builders;
  /// For each page with records: from its first entry until its commit.
  CoarseHistogram commit;
};

/// Those that belong to no group.
inline constexpr auto leader_stages =
    std::to_array<NamedStage<StageTimes>>({{"intake", &StageTimes::intake},
                                           {"ready", &StageTimes::ready},
                                           {"plan", &StageTimes::plan},
                                           {"commit", &StageTimes::commit}});

/// How long a machine's builders have lately taken to fetch and store a part, on average.
struct HostPace {
  std::string host;
  Duration part_time{};
  Duration slow_for{};  ///< For how long that has been far above the typical time.
};

struct SlowestHosts {
  static constexpr size_t most_named = 5;
  Duration typical_part_time{};  ///< That of the median machine.
  std::vector<HostPace> hosts;   ///< The slowest first. None if there are too few to compare.
};

}  // namespace pluck
