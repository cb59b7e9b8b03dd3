// Highway compiles this file once for each kind of vector, as it does format/rice_codec.cpp.
#include "hits/block_survey.h"

#include <algorithm>
#include <bit>

#include "format/rice_codec.h"

#ifndef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "hits/block_survey.cpp"
#define HWY_BROKEN_EMU128 0
#ifdef __x86_64__
#define HWY_WANT_AVX3_DL
#define HWY_COMPILE_ALL_ATTAINABLE
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_AVX3)
#else
#define HWY_COMPILE_ONLY_STATIC
#endif
#endif
#include <hwy/foreach_target.h>  // Must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace pluck::HWY_NAMESPACE {
namespace {

/// A column is a lane. The last vector of a row overlaps the one before it.
void survey(const uint16_t* values, size_t rows, SurveyColumns& columns) {
  namespace hn = hwy::HWY_NAMESPACE;
  constexpr hn::CappedTag<uint16_t, SurveyKernel::least_columns> d;
  constexpr hn::RebindToSigned<decltype(d)> with_sign;
  const size_t width = columns.pedestal.size();
  const auto one = hn::Set(d, 1);
  for (size_t done = 0; done < width; done += hn::Lanes(d)) {
    const size_t first = std::min(done, width - hn::Lanes(d));
    const auto pedestal = hn::LoadU(d, &columns.pedestal[first]);
    auto farthest = hn::Zero(d);
    auto distance = hn::Zero(d);
    auto votes = hn::Zero(d);
#pragma GCC unroll 4
    for (size_t row = 0; row < rows; ++row) {
      const auto value = hn::LoadU(d, values + row * width + first);
      const auto above = hn::SaturatedSub(value, pedestal);
      const auto below = hn::SaturatedSub(pedestal, value);
      farthest = hn::Max(farthest, hn::Or(above, below));
      distance = hn::SaturatedAdd(distance, hn::Or(above, below));
      votes = hn::Add(votes, hn::Sub(hn::Min(above, one), hn::Min(below, one)));
    }
    hn::StoreU(farthest, d, &columns.farthest[first]);
    hn::StoreU(distance, d, &columns.distance[first]);
    hn::StoreU(hn::BitCast(with_sign, votes), with_sign, &columns.votes[first]);
  }
}

}  // namespace
}  // namespace pluck::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace pluck {
namespace {

/// The codec has found out which of these the processor runs.
std::vector<SurveyKernel> find_kernels() {
  std::vector<SurveyKernel> kernels{
#ifdef __x86_64__
      {"AVX-512", N_AVX3_DL::survey},
      {"AVX2", N_AVX2::survey},
      {"SSE4", N_SSE4::survey},
#endif
      {"baseline", HWY_STATIC_DISPATCH(survey)}};
  std::erase_if(kernels, [](const SurveyKernel& kernel) {
    return std::ranges::count(rice_codecs(), kernel.name, &RiceCodec::name) == 0;
  });
  return kernels;
}

}  // namespace

std::span<const SurveyKernel> survey_kernels() {
  static const std::vector<SurveyKernel> kernels = find_kernels();
  return kernels;
}

BlockSurvey::BlockSurvey(uint32_t channels, SurveyKernel kernel)
    : channels_(channels),
      samples_in_row_(std::bit_ceil((SurveyKernel::least_columns + channels - 1) / channels)),
      kernel_(kernel) {
  const size_t width = channels_ * samples_in_row_;
  columns_.pedestal.resize(width);
  columns_.farthest.resize(width);
  columns_.distance.resize(width);
  columns_.votes.resize(width);
}

const SurveyColumns& BlockSurvey::run(std::span<const uint16_t> values) {
  auto& [pedestal, farthest, distance, votes] = columns_;
  const size_t width = pedestal.size();
  for (size_t done = channels_; done < width; done *= 2) {
    std::copy_n(pedestal.data(), done, &pedestal[done]);
  }
  kernel_.survey(values.data(), block_samples / samples_in_row_, columns_);
  for (size_t channel = 0; channel < channels_ && samples_in_row_ > 1; ++channel) {
    uint16_t most = 0;
    uint32_t sum = 0;
    int balance = 0;
    for (size_t column = channel; column < width; column += channels_) {
      most = std::max(most, farthest[column]);
      sum += distance[column];
      balance += votes[column];
    }
    farthest[channel] = most;
    distance[channel] = std::min<uint32_t>(sum, UINT16_MAX);
    votes[channel] = static_cast<int16_t>(balance);
  }
  return columns_;
}

}  // namespace pluck
#endif
