// A manifest in which every field is set, for tests of the archive's format.
#pragma once

#include "archive/volume_manifest.h"

namespace pluck {

inline VolumeManifest example_manifest(std::vector<VolumeFile> files) {
  const VolumeName name{ClusterId{0xc1}, RunNumber{12}, 3, EraId{0xe2a}, 1};
  return {.name = name,
          .run = {.number = name.run,
                  .settings = {.detector = {2, 4, 16, 500ns},
                               .selection = {{1, 3}, -7, 0xffff'ffff'ffff'fff0},
                               .simulation_seed = 5,
                               .tracks_hz = 6,
                               .waveform = Checksum{0xfedcba9876543210}},
                  .started_at = DetectorTime{1'700'000'000s},
                  .first_page = PageNumber{40},
                  .head = {{9, 2}, 20, Checksum{0x0123456789abcdef}},
                  .id = RunId{0x1d},
                  .head_place = {Epoch{7}, PageNumber{51}},
                  .is_cut_short = true},
          .stopped_at = DetectorTime{1'700'000'060s},
          .configuration = "[detector]\nmodules = 2  # \"µ\"\n",
          .pages = {PageNumber{50}, PageNumber{52}},
          .triggers = {100, 110},
          .records = 9,
          .incomplete = 2,
          .windows = {DetectorTime{1'700'000'050s}, DetectorTime{1'700'000'059s}},
          .losses = {.pages = {{{PageNumber{45}, PageNumber{46}}}},
                     .records = {{{104, 105}}},
                     .damaged = {{{107, 109}}}},
          .files = std::move(files)};
}

}  // namespace pluck
