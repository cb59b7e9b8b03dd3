#pragma once

#include <cstdint>
#include <filesystem>

#include "launch/host.h"

namespace pluck {

/// What the files under a folder really take, which for sparse ones is less than their size.
uint64_t bytes_held_in(const std::filesystem::path& folder);

/// Fails, with the amount needed, if the host's nodes cannot fit. What they hold already is not needed again.
Result<> check_memory(const Host& host);

}  // namespace pluck
