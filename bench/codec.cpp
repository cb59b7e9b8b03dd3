// Measures the sample codecs on files of 16-bit values: how much they shrink, and how fast in the cache.
#include <CLI/CLI.hpp>
#include <ctime>

#include "core/waveform.h"
#include "format/piece_store.h"
#include "format/rice_codec.h"
#include "format/sample_codec.h"

namespace pluck {
namespace {

constexpr int passes = 51;

struct Options {
  std::vector<std::filesystem::path> files;
  uint32_t channels = 64;
  uint32_t samples = 78;
};

double cpu_seconds() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return seconds(used.tv_sec * 1s + used.tv_nsec * 1ns);
}

/// In GB/s of samples, for the median pass.
template <class Work>
double speed(std::span<const Bytes> pieces, Work work) {
  std::array<double, passes> times{};
  for (double& time : times) {
    const double start = cpu_seconds();
    for (size_t i = 0; i < pieces.size(); ++i) {
      work(i);
    }
    time = cpu_seconds() - start;
  }
  std::ranges::sort(times);
  return static_cast<double>(total_size(pieces)) / times[passes / 2] / 1e9;
}

template <class Compress, class Expand>
void measure(std::string_view name, std::span<const Bytes> pieces, Compress compress, Expand expand) {
  std::vector<std::byte> stored(rice_room(total_size(pieces)));
  std::vector<size_t> ends(pieces.size() + 1);
  Scratch scratch;
  const std::span<std::byte> again = scratch.take(pieces.front().size());
  const auto expand_one = [&](size_t i) {
    PLUCK_CHECK(expand(ByteView(stored).subspan(ends[i], ends[i + 1] - ends[i]), again));
  };
  const double in = speed(pieces, [&](size_t i) {
    ends[i + 1] = ends[i] + compress(pieces[i].view(), std::span(stored).subspan(ends[i]));
  });
  const double out = speed(pieces, expand_one);
  for (size_t i = 0; i < pieces.size(); ++i) {
    expand_one(i);
    PLUCK_CHECK(std::ranges::equal(again, pieces[i].view()));
  }
  fmt::print("  {:<16} {:.2f} times, {:.1f} GB/s to compress, {:.1f} to expand\n", name,
             static_cast<double>(total_size(pieces)) / static_cast<double>(ends.back()), in, out);
}

Result<> measure_file(const std::filesystem::path& file, const Options& options) {
  Config config;
  config.detector = {1, 1, options.channels, 1us};
  const Result<WaveformFile> waveform = describe_waveform(file, config.detector);
  PLUCK_TRY(waveform);
  config.simulation.waveform = *waveform;
  const Result<SampleRecipe> recipe = load_recipe(config);
  PLUCK_TRY(recipe);
  std::vector<Bytes> pieces;
  const size_t size = options.samples * config.detector.sample_bytes();
  for (size_t offset = 0; offset + size <= recipe->waveform.size(); offset += size) {
    pieces.push_back(recipe->waveform.slice(offset, size));
  }
  if (pieces.empty()) {
    return bad_input("{} is shorter than one piece", file.native());
  }
  std::vector<StoredPiece> index(pieces.size(), {.piece = {config.detector.links_of(ModuleId{0})}});
  const size_t stored = store_pieces(index, pieces, config.detector).size();
  fmt::print("{}: {:.2f} times as a pack holds it\n", file.filename().native(),
             static_cast<double>(total_size(pieces)) / static_cast<double>(stored));
  measure(
      "format 1", pieces, [&](auto from, auto to) { return compress_samples(from, options.channels, to); },
      [&](auto from, auto to) { return expand_samples(from, options.channels, to); });
  const RiceShape shape{options.channels, options.samples};
  ReadAhead nothing;
  for (const RiceCodec& codec : rice_codecs()) {
    measure(
        fmt::format("Rice, {}", codec.name), pieces,
        [&](auto from, auto to) { return codec.compress(from, shape, to, nothing).size; },
        [&](auto from, auto to) { return codec.expand(from, shape, to); });
  }
  return {};
}

}  // namespace
}  // namespace pluck

int main(int count, char** arguments) {
  pluck::Options options;
  CLI::App app("Measures the sample codecs");
  app.option_defaults()->always_capture_default();
  app.add_option("files", options.files, "Samples of one link, as simulation.waveform takes them")
      ->required();
  app.add_option("--channels", options.channels)->check(CLI::Range(1, 65536));
  app.add_option("--samples", options.samples, "In a piece")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, count, arguments);
  for (const std::filesystem::path& file : options.files) {
    if (const pluck::Result<> measured = pluck::measure_file(file, options); !measured) {
      fmt::print(stderr, "{}\n", measured.error().message);
      return 1;
    }
  }
}
