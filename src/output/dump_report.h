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

  /// Such as "dump 17 of run 3".
  std::string name() const;
  /// Such as "draining: 40% has two copies; ...".
  std::string in_words() const;
  nlohmann::ordered_json json() const;
};

/// Ascending. `now` is a detector time.
std::vector<DumpReport> report_dumps(const std::optional<TriggerStatus>& status, DetectorTime now);
nlohmann::ordered_json dumps_json(const std::optional<TriggerStatus>& status, DetectorTime now);

std::string in_words(const DumpRoom& room);
/// Null if it is not known.
nlohmann::ordered_json dump_room_json(const std::optional<TriggerStatus>& status);

}  // namespace pluck
