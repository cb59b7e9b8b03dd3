// A record's entry in the log says whether it was complete when it was saved. Readers of entries alone ask
// here whether that may no longer hold.
#pragma once

#include <optional>
#include <string>

#include "client/reader.h"

namespace pluck {

/// What a monitor or the log's state knows to be lost, in plain words. Nothing for an archive's folder.
Result<std::optional<std::string>> find_known_losses(Reader& reader);

}  // namespace pluck
