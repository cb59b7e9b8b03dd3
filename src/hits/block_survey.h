// The one pass over every sample. It sums up each channel of a block, so that only the few that pass the
// threshold have to be looked at again.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "format/hit_messages.h"

namespace pluck {

/// A channel's pedestal stays the same for so many samples. A hit thus reaches into one further block at
/// most.
inline constexpr int64_t block_samples = max_hit_samples;

/// Each array has one value for each column.
struct SurveyColumns {
  std::vector<uint16_t> pedestal;
  std::vector<uint16_t> farthest;  ///< The greatest distance from the pedestal.
  std::vector<uint16_t> distance;  ///< The sum of the distances, or 65,535 if it is more.
  std::vector<int16_t> votes;      ///< The values above the pedestal, less those below it.
};

/// The same loop for one kind of vector.
struct SurveyKernel {
  static constexpr size_t least_columns = 32;

  std::string_view name;
  void (*survey)(const uint16_t* values, size_t rows, SurveyColumns& columns);
};
/// Those that this processor runs, the fastest first.
std::span<const SurveyKernel> survey_kernels();

class BlockSurvey {
 public:
  explicit BlockSurvey(uint32_t channels, SurveyKernel kernel = survey_kernels().front());

  /// To be set before run().
  std::span<uint16_t> pedestals() { return std::span(columns_.pedestal).first(channels_); }
  /// `values` are a block, by sample and channel. The result begins with the channels.
  const SurveyColumns& run(std::span<const uint16_t> values);

 private:
  size_t channels_;
  size_t samples_in_row_;  ///< Several, if one has too few channels to fill a vector.
  SurveyKernel kernel_;
  SurveyColumns columns_;
};

}  // namespace pluck
