#include "core/waveform.h"

#include <charconv>
#include <fstream>

namespace pluck {
namespace {

constexpr size_t checksum_digits = 16;
constexpr uint64_t max_waveform_bytes = 256U << 20;

Result<Bytes> read_waveform(const std::filesystem::path& file, const Geometry& detector) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(file, error);
  if (error) {
    return bad_input("cannot read the waveform {}: {}", file.native(), error.message());
  }
  if (size == 0 || size > max_waveform_bytes || size % detector.sample_bytes() != 0) {
    return bad_input("the waveform {} has {} bytes; it must be whole samples of {} bytes, and {} MiB at most",
                     file.native(), size, detector.sample_bytes(), max_waveform_bytes >> 20);
  }
  Buffer buffer(size);
  if (!std::ifstream(file, std::ios::binary)
           .read(reinterpret_cast<char*>(buffer.data()), static_cast<std::streamsize>(size))) {
    return bad_input("cannot read the waveform {}", file.native());
  }
  return buffer.share();
}

}  // namespace

std::string checksum_text(Checksum sum) {
  return fmt::format("{:0{}x}", static_cast<uint64_t>(sum), checksum_digits);
}

std::optional<Checksum> parse_checksum(std::string_view text) {
  uint64_t value = 0;
  const bool is_whole = text.size() == checksum_digits &&
                        std::from_chars(text.begin(), text.end(), value, 16).ptr == text.end();
  return is_whole ? std::optional(Checksum{value}) : std::nullopt;
}

Result<WaveformFile> describe_waveform(const std::filesystem::path& file, const Geometry& detector) {
  return read_waveform(file, detector).map([&](const Bytes& bytes) {
    return WaveformFile{std::filesystem::absolute(file), checksum(bytes.view())};
  });
}

Result<SampleRecipe> load_recipe(const Config& config) {
  const Simulation& simulation = config.simulation;
  SampleRecipe recipe{simulation.seed, simulation.tracks_hz};
  if (!simulation.waveform) {
    return recipe;
  }
  const Result<Bytes> bytes = read_waveform(simulation.waveform->path, config.detector);
  PLUCK_TRY(bytes);
  if (const Checksum found = checksum(bytes->view()); found != simulation.waveform->checksum) {
    return bad_input("the waveform {} has the checksum {}, and simulation.waveform_checksum is {}",
                     simulation.waveform->path.native(), checksum_text(found),
                     checksum_text(simulation.waveform->checksum));
  }
  recipe.waveform = *bytes;
  return recipe;
}

}  // namespace pluck
