#pragma once

#include <deque>
#include <map>

#include "client/session.h"
#include "self_trigger/clusterer.h"
#include "self_trigger/dump_desk.h"
#include "self_trigger/gap_list.h"

namespace pluck {

/// All of it follows from the cluster and its terms, so every self-trigger sends the same.
Decision decision_for(const HitCluster& cluster, const SelfTriggerSettings& settings,
                      const Geometry& detector);

/// Sees each cluster's decision through to its answer.
class DecisionDesk {
 public:
  /// Its arguments must outlive it, and `session` must pass its events on to on_event().
  DecisionDesk(World& world, const Config& config, Session& session, GapList& gaps)
      : world_(world), config_(config), session_(session), gaps_(gaps) {}

  void submit(const HitCluster& cluster, const SelfTriggerSettings& settings);
  void on_event(const DecisionEvent& event);
  Instant step();

  /// Each earlier cluster has been accepted, or is among the gaps.
  DetectorTime answered_until() const;
  void add_to(Report& report) const;

 private:
  struct Open {
    TimeRange during;
    Range<ModuleId> modules;
    uint32_t tries = 1;
  };
  struct Retry {
    Instant due;
    uint64_t tag = 0;
    Decision decision;
  };

  void on_answer(const DecisionEvent& event, const Open& open);
  void lose(const Open& open, std::string_view cause);

  World& world_;
  const Config& config_;
  Session& session_;
  GapList& gaps_;
  std::map<uint64_t, Open> open_;  ///< By tag.
  uint64_t next_tag_ = DumpDesk::tags;
  std::deque<Retry> retries_;
  std::string loss_;
  Instant loss_until_;
  uint64_t submitted_ = 0;
  uint64_t accepted_ = 0;
  uint64_t lost_ = 0;
  Duration delay_{};  ///< Of all that were submitted, from their first hits.
};

}  // namespace pluck
