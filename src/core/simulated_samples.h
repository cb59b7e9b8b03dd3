// The values that simulated links produce. Links write them, and `verify` computes them again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "core/bytes.h"
#include "core/geometry.h"

namespace pluck {

/// What simulated values depend on, apart from the geometry, the link and the sample.
struct SampleRecipe {
  uint32_t seed = 1;
  uint32_t tracks_hz = 0;
  Bytes waveform;  ///< Whole samples to replay, or none for noise.
};

/// The generator is compiled once for each of these, and they all give the same values.
enum class VectorUnit : uint8_t { baseline, avx2, avx512 };
/// The widest that this processor has.
VectorUnit best_vector_unit();

/// Fills `out`, which has exactly their size and any alignment, with a link's samples.
void simulate_samples(const SampleRecipe& recipe, const Geometry& geometry, LinkId link, SampleRange range,
                      std::span<std::byte> out, VectorUnit unit = best_vector_unit());

}  // namespace pluck
