#pragma once

#include <functional>
#include <memory>

#include "log/whole_log.h"

namespace pluck {

/// Reads the folders that the log names. `wake` is called on any thread, when step() has something to do.
std::unique_ptr<PageArchive> open_archived_pages(std::function<void()> wake);

}  // namespace pluck
