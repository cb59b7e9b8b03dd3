// Waveforms as real wires give them, and rings that hold them.
#pragma once

#include <cmath>
#include <cstdlib>
#include <fstream>
#include <random>

#include "hits/slice_search.h"
#include "unit/ring/heap_rings.h"

namespace pluck {

/// The values of one link, by sample and channel.
struct Wires {
  uint32_t channels = 0;
  std::vector<uint16_t> values;

  int64_t samples() const { return std::ssize(values) / channels; }
  uint16_t& at(int64_t sample, uint32_t channel) { return values[sample * channels + channel]; }
  uint16_t at(int64_t sample, uint32_t channel) const { return values[sample * channels + channel]; }

  void add(int64_t sample, uint32_t channel, double amount) {
    at(sample, channel) = std::clamp<int64_t>(at(sample, channel) + std::llround(amount), 0, UINT16_MAX);
  }
  void add_pulse(int64_t centre, uint32_t channel, double height) {
    for (int64_t step = -8; step <= 8; ++step) {
      add(centre + step, channel, height * std::exp(static_cast<double>(-step * step) / 12));
    }
  }
};

/// Each file of 64 channels in the folder PLUCK_WAVEFORMS, repeated to this length. They are not part of the
/// project. There is always one made-up link too, whose pedestals, correlated noise and wild wires are alike.
inline std::vector<Wires> test_wires(int64_t samples) {
  constexpr uint32_t channels = 64;
  std::vector<Wires> all(1, {channels, std::vector<uint16_t>(samples * channels)});
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  for (uint32_t channel = 0; channel < channels; ++channel) {
    const double noise = channel % 16 == 5 ? 260 : 1 + channel % 10;
    double level = 0;
    for (int64_t sample = 0; sample < samples; ++sample) {
      level = 0.9 * level + std::sqrt(1 - 0.9 * 0.9) * noise * normal(random);
      all[0].add(sample, channel, (channel < 48 ? 2048 : 460) + channel + level);
    }
  }
  const char* const folder = std::getenv("PLUCK_WAVEFORMS");
  for (const auto& file : folder != nullptr ? std::filesystem::directory_iterator(folder)
                                            : std::filesystem::directory_iterator()) {
    if (file.path().extension() == ".u16") {
      std::vector<uint16_t> once(file.file_size() / sizeof(uint16_t));
      std::ifstream(file.path(), std::ios::binary)
          .read(reinterpret_cast<char*>(once.data()), static_cast<std::streamsize>(file.file_size()));
      Wires& wires = all.emplace_back(Wires{channels});
      for (int64_t place = 0; place < samples * channels; ++place) {
        wires.values.push_back(once[place % once.size()]);
      }
    }
  }
  return all;
}

/// One real link's ring, which holds all of the wires, and a search of it.
struct SearchRig {
  static constexpr SampleIndex origin{int64_t{1} << 40};
  static constexpr Duration period = 500ns;

  static Config config_for(const Wires& wires, HitSettings settings) {
    Config config = small_detector();
    config.detector = {1, 1, wires.channels, period};
    config.buffer = wires.samples() * period - 490ms;  // A ring is half a second longer than that.
    config.links.source = LinkSettings::Source::udp;
    config.hits = std::move(settings);
    return config;
  }

  SearchRig(const Wires& wires, HitSettings settings, const RangeSet<int64_t>& lost = {},
            SurveyKernel kernel = survey_kernels().front())
      : rings(config_for(wires, std::move(settings))), search(rings.config, 0, kernel) {
    for (const Range<int64_t> part : (RangeSet<int64_t>{{{0, wires.samples()}}} - lost).ranges) {
      const HostTime now = never_set(time_of(part.end));
      rings.write(0, {origin + part.begin, origin + part.end}, now, [&](SampleRange range, Memory room) {
        std::memcpy(room.data(), &wires.values[(range.begin - origin) * wires.channels], room.size());
      });
    }
  }

  static DetectorTime time_of(int64_t sample) { return DetectorTime{(origin.value + sample) * period}; }
  static int64_t sample_of(DetectorTime time) { return time.time_since_epoch() / period - origin.value; }

  HitSlice slice(Range<int64_t> samples) {
    search.begin({{origin + samples.begin, origin + samples.end}}, rings.memory);
    search.search(0);
    return search.finish().slice;
  }

  HeapRings rings;
  SliceSearch search;
};

}  // namespace pluck
