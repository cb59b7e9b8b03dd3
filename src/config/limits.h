// What a configuration may ask for. Within these limits no product of sizes, rates and times overflows 63
// bits.
#pragma once

#include <cstdint>

#include "core/units.h"

namespace pluck {

inline constexpr uint64_t max_config_bytes = 1U << 20;
/// Each dot of a key nests a table, and the parser recurses through them without a limit of its own.
inline constexpr int64_t max_dots_in_line = 1000;
inline constexpr uint32_t max_modules = 4096;
inline constexpr uint32_t max_links = 65536;
/// One frame of all the links of one module is the least that a job can fetch.
inline constexpr uint64_t max_module_frame_bytes = 1U << 20;
inline constexpr double max_detector_bytes_per_second = 1e14;
inline constexpr Duration max_sample_period = 10ms;
inline constexpr Duration max_buffer = 1h;
inline constexpr Duration max_hold = 4h;
inline constexpr uint32_t max_builders = 1024;
inline constexpr uint32_t max_storage_nodes = 1024;
inline constexpr uint32_t max_hosts = 4096;
inline constexpr uint32_t max_type_shares = 16;
inline constexpr uint32_t max_prescales = 64;
inline constexpr uint32_t max_prescale = 1'000'000'000;

}  // namespace pluck
