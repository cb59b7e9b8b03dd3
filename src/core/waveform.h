// Files of measured samples, which simulated links replay in place of their noise.
//
// A file is little-endian 16-bit values with no header, sample by sample, with as many channels as a link.
// The configuration names its checksum too, so that only links and `verify` need the file itself.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "core/config.h"
#include "core/result.h"
#include "core/simulated_samples.h"

namespace pluck {

/// Sixteen hexadecimal digits.
std::string checksum_text(Checksum sum);
std::optional<Checksum> parse_checksum(std::string_view text);

/// Reads the file to learn its checksum.
Result<WaveformFile> describe_waveform(const std::filesystem::path& file, const Geometry& detector);

/// Fails if the configuration names a waveform, and this host's file is missing or another.
Result<SampleRecipe> load_recipe(const Config& config);

}  // namespace pluck
