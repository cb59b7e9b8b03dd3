// A log that meets another detector must know how its link numbers were meant.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace pluck {

/// For a file that was in force once, and whose other keys may mean nothing on this machine.
std::optional<uint32_t> links_per_module_in(std::string_view text);

}  // namespace pluck
