#pragma once

#include <nlohmann/json_fwd.hpp>

#include "format/trigger_messages.h"

namespace pluck {

/// How far a dump has got that is not saved yet.
struct DumpReport {
  enum class Phase : uint8_t { writing, draining };

  Accepted accepted;
  Phase phase = Phase::writing;
  std::optional<DumpProgress> progress;  ///< Only a leader knows it.
  Duration one_copy_for{};               ///< Since its first samples were written.
  Duration draining_for{};               ///< Since its last were.

  /// Such as "dump 17 of run 3".
  std::string name() const;
  /// Such as "draining: 40% has two copies; ...".
  std::string in_words() const;
  nlohmann::ordered_json json() const;
};

/// Ascending. `now` is a detector time.
std::vector<DumpReport> report_dumps(const TriggerStatus& status, DetectorTime now);

}  // namespace pluck
