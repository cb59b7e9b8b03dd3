// The cluster's format: its checker, and clusters whose nodes differ in what they speak.
#pragma once

#include "format/trigger_messages.h"
#include "sim/cluster.h"
#include "sim/ledger.h"

namespace pluck::sim {

/// C4: nothing is stored or sent in a version above the highest format applied, and the log's never falls. A
/// connection of version 5 also carries only the kinds of message that the last release knows.
class FormatChecker {
 public:
  FormatChecker(const Config& config, const Ledger& ledger, Findings& findings)
      : ledger_(ledger), findings_(findings), highest_(format_of(config)) {}

  /// An operator has asked for it.
  void allow(FormatVersion format) { highest_ = std::max(highest_, format); }
  void note_command(const Action& action);
  void on_commit();
  void on_transmit(const Message& message);

 private:
  const Ledger& ledger_;
  Findings& findings_;
  FormatVersion highest_;
};

/// As after the format has been raised, when some hosts know of that and others do not. Each life of a node
/// draws what it offers.
void mix_versions(Cluster& cluster, const Config& config, uint64_t seed);

}  // namespace pluck::sim
