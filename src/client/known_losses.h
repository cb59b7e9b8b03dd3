// A record's entry in the log says whether it was complete when it was saved. Readers of entries alone ask
// here whether that may no longer hold.
#pragma once

#include <optional>
#include <string>

#include "client/reader.h"

namespace pluck {

/// How a monitor's alarm of a loss begins. Its report can have others, as that of any node.
inline constexpr std::string_view loss_alarm_opening = "saved data of run ";

inline bool tells_of_loss(std::string_view alarm) {
  return alarm.starts_with(loss_alarm_opening);
}

/// What a monitor or the log's state knows to be lost, in plain words. Nothing for an archive's folder.
Result<std::optional<std::string>> find_known_losses(Reader& reader);

}  // namespace pluck
