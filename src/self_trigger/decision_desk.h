#pragma once

#include <deque>
#include <map>

#include "client/session.h"
#include "self_trigger/clusterer.h"
#include "self_trigger/gap_list.h"

namespace pluck {

/// All of it follows from the cluster and its terms, so every self-trigger sends the same.
Decision decision_for(const HitCluster& cluster, const SelfTriggerSettings& settings,
                      const Geometry& detector);
Decision decision_for(const Burst& burst);

/// Sees each cluster's decision, and the latest burst's, through to its answer.
class DecisionDesk {
 public:
  /// Its arguments must outlive it, and `session` must pass its events on to on_event().
  DecisionDesk(World& world, const Config& config, Session& session, GapList& gaps)
      : world_(world), config_(config), session_(session), gaps_(gaps) {}

  void submit(const HitCluster& cluster, const SelfTriggerSettings& settings);
  /// May be repeated.
  void submit(const Burst& burst);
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
  struct Trouble {
    std::string text;
    Instant until;
  };

  void on_answer(const DecisionEvent& event, const Open& open);
  void on_dump_answer(const DecisionEvent& event);
  void lose(const Open& open, std::string_view cause);

  World& world_;
  const Config& config_;
  Session& session_;
  GapList& gaps_;
  std::map<uint64_t, Open> open_;  ///< By tag.
  uint64_t next_tag_ = 1;
  std::deque<Retry> retries_;
  std::optional<Burst> burst_;
  Instant retry_dump_at_ = never;
  Trouble lost_clusters_;
  Trouble refused_dump_;
  uint64_t submitted_ = 0;
  uint64_t accepted_ = 0;
  uint64_t lost_ = 0;
  uint64_t bursts_ = 0;
  Duration delay_{};  ///< Of all that were submitted, from their first hits.
};

}  // namespace pluck
