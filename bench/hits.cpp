// Measures one thread's search for hits: from rings that are larger than the caches, to slices in their
// store.
#include <CLI/CLI.hpp>
#include <ctime>

#include "core/waveform.h"
#include "hits/slice_store.h"
#include "ring/ring_writer.h"

namespace pluck {
namespace {

struct Options {
  std::vector<std::filesystem::path> files;
  Geometry detector{1, 10, 64, 640ns};
  HitSettings hits{60, 7812};
  uint32_t tracks_hz = 0;
  int64_t megabytes = 1200;
  int passes = 3;
  bool all_kernels = false;
};

double cpu_seconds() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return seconds(used.tv_sec * 1s + used.tv_nsec * 1ns);
}

Config config_of(const Options& options) {
  const Geometry& detector = options.detector;
  const auto samples =
      options.megabytes * 1'000'000 / static_cast<int64_t>(detector.links() * detector.sample_bytes());
  return {.detector = detector,
          .buffer = samples * detector.sample_period,
          .hits = options.hits,
          .nodes = {{.role = Role::readout}}};
}

void fill(const RingLayout& layout, Memory memory, const SampleRecipe& recipe, SampleRange range) {
  const DetectorTime end = layout.geometry.time_of(range.end);
  for (size_t index = 0; index < layout.links.size(); ++index) {
    RingWriter writer(layout, memory, index);
    writer.write(range, {writer.next_boot()}, {end, Instant{}}, [&](SampleRange part, Memory room) {
      simulate_samples(recipe, layout.geometry, layout.links[index], part, room);
    });
  }
}

/// As a finder that has just started, so the hits of screaming channels count until they are masked.
double measure(const Config& config, Memory rings, SampleRange range, SurveyKernel kernel) {
  const SliceLayout layout(config, 0);
  std::vector<std::byte> memory(layout.size);
  SliceStore store(layout, memory, 1);
  SliceSearch search(config, 0, kernel);
  const int64_t step =
      std::max<int64_t>(1, 10ms / config.detector.sample_period / block_samples) * block_samples;
  int64_t samples = 0;
  size_t hits = 0;
  size_t unsearched = 0;
  const double began = cpu_seconds();
  for (SampleIndex first = range.begin; first + step + block_samples <= range.end; first = first + step) {
    search.begin({{first, first + step}}, rings);
    for (size_t part = 0; part < search.parts(); ++part) {
      search.search(part);
    }
    const SliceSearch::Outcome outcome = search.finish();
    store.append(outcome.slice, {first + step}, search.channels());
    samples += outcome.samples;
    hits += outcome.slice.hits.size();
    unsearched = outcome.slice.unsearched.size();
  }
  const double took = cpu_seconds() - began;
  const double speed = static_cast<double>(samples * config.detector.sample_bytes()) / took / 1e9;
  fmt::print("  {:<9} {:6.2f} GB/s  {:9} hits  {:7.3f} million a second  {} masks at the end\n", kernel.name,
             speed, hits, static_cast<double>(hits) / took / 1e6, unsearched);
  return speed;
}

/// No search of these rings on one thread can be faster than this copy of each frame.
void measure_reading(const RingLayout& layout, Memory memory, SampleRange range) {
  std::vector<Ring> rings;
  for (size_t index = 0; index < layout.links.size(); ++index) {
    rings.emplace_back(layout, memory, index);
  }
  std::vector<std::byte> frame(layout.frame_bytes);
  int64_t samples = 0;
  const double began = cpu_seconds();
  for (SampleIndex first = range.begin; first < range.end; first = first + frame_samples) {
    for (const Ring& ring : rings) {
      samples += ring.copy({first, first + frame_samples}, frame.data());
    }
  }
  const auto bytes = static_cast<double>(samples * layout.geometry.sample_bytes());
  fmt::print("  {:<9} {:6.2f} GB/s\n", "only read", bytes / (cpu_seconds() - began) / 1e9);
}

Result<double> measure_file(const Options& options, const std::filesystem::path& file) {
  Config config = config_of(options);
  config.simulation.tracks_hz = options.tracks_hz;
  if (!file.empty()) {
    const Result<WaveformFile> waveform = describe_waveform(file, config.detector);
    PLUCK_TRY(waveform);
    config.simulation.waveform = *waveform;
  }
  const Result<SampleRecipe> recipe = load_recipe(config);
  PLUCK_TRY(recipe);
  const RingLayout layout(config, 0);
  std::vector<std::byte> memory(layout.size);
  const SampleIndex first{int64_t{1} << 36};
  const SampleRange range = whole_frames({first, first + config.buffer / config.detector.sample_period});
  fill(layout, memory, *recipe, range);

  fmt::print("{}\n", file.empty() ? "simulated noise" : file.filename().native());
  measure_reading(layout, memory, range);
  double slowest = std::numeric_limits<double>::infinity();
  for (int pass = 0; pass < options.passes; ++pass) {
    slowest = std::min(slowest, measure(config, memory, range, survey_kernels().front()));
  }
  for (const SurveyKernel kernel :
       survey_kernels().subspan(1, options.all_kernels ? std::dynamic_extent : 0)) {
    measure(config, memory, range, kernel);
  }
  return slowest;
}

}  // namespace
}  // namespace pluck

int main(int argc, char** argv) {
  pluck::Options options;
  CLI::App app(
      "Measures the search for hits, in GB of samples for each second of one thread's processor time");
  app.add_option("files", options.files, "Waveforms that the links replay (default simulated noise)");
  app.add_option("--links", options.detector.links_per_module)->check(CLI::Range(1, 1000));
  app.add_option("--channels", options.detector.channels)->check(CLI::Range(1, 128));
  app.add_option("--threshold", options.hits.threshold)->check(CLI::Range(1, 65534));
  app.add_option("--max-rate-hz", options.hits.max_rate_hz)->check(CLI::Range(1, 1'562'500));
  app.add_option("--tracks-hz", options.tracks_hz, "Adds their pulses")->check(CLI::Range(0, 24'000));
  app.add_option("--megabytes", options.megabytes, "Of samples in the rings")
      ->check(CLI::Range(100, 100'000));
  app.add_option("--passes", options.passes)->check(CLI::Range(1, 100));
  app.add_flag("--all-kernels", options.all_kernels, "Also with narrower vectors");
  CLI11_PARSE(app, argc, argv);
  options.files.resize(std::max<size_t>(options.files.size(), 1));
  double slowest = std::numeric_limits<double>::infinity();
  for (const std::filesystem::path& file : options.files) {
    const pluck::Result<double> speed = pluck::measure_file(options, file);
    if (!speed) {
      fmt::print(stderr, "{}\n", speed.error().message);
      return 2;
    }
    slowest = std::min(slowest, *speed);
  }
  fmt::print("slowest pass: {:.2f} GB/s a core\n", slowest);
}
