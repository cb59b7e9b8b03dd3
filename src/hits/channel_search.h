// The rule of what a hit is.
//
// A channel's pedestal starts as the median of a block. Each later sample moves it by a 256th of a count
// towards itself, which takes effect with the next block. So it stays at the median, and pulses hardly move
// it.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/config.h"
#include "hits/sample_block.h"

namespace pluck {

/// All that a channel's hits depend on, beside its samples. It is stored as it is.
struct ChannelState {
  enum class Mask : uint8_t { none, screaming, configured };
  static constexpr int32_t parts_of_count = 256;
  static constexpr int32_t no_pedestal = -1;

  /// Since ChannelHealth last took it.
  struct Tally {
    int64_t samples = 0;
    int64_t distance = 0;  ///< Of those samples from the pedestal.
    int64_t hits = 0;
    int64_t samples_for_hits = 0;  ///< A masked channel's hits are counted in only some.
  };

  Tally tally;
  /// Each hit adds the time between two at the highest allowed rate, and searched time pays it off.
  Duration debt{};
  /// Its mean distance from the pedestal over some dozens of blocks, in parts of a count. 0 if not known.
  int64_t distance = 0;
  int32_t pedestal = no_pedestal;  ///< In parts of a count.
  uint16_t taken = 0;              ///< So many samples of the next block belong to the last hit.
  uint8_t one_sided_blocks = 0;    ///< In a row.
  Mask mask = Mask::none;

  void forget_samples() {
    pedestal = no_pedestal;
    distance = 0;
    taken = 0;
    one_sided_blocks = 0;
  }
};
static_assert(std::has_unique_object_representations_v<ChannelState>);

/// The RMS of normal noise, over its mean distance from the middle.
inline constexpr double rms_per_distance = 1.2533;
/// After so many blocks that lie wholly on one side of the pedestal, that starts again from the median.
inline constexpr int blocks_for_new_pedestal = 16;

/// It keeps nothing from one block to the next, but its memory.
class ChannelSearch {
 public:
  explicit ChannelSearch(const Config& config, SurveyKernel kernel = survey_kernels().front());

  /// Appends the hits that begin in the block, but for those of masked channels. `load_next` is called if one
  /// of them reaches its end. Returns whether any channel's mask has changed, from the block's beginning on.
  bool search(LinkId link, SampleBlock& block, absl::FunctionRef<void(SampleBlock&)> load_next,
              std::span<ChannelState> channels, std::vector<FoundHit>& hits);

  /// Drops a debt that only a lower allowed rate can have left.
  void take_over(ChannelState& channel) const;

 private:
  void start_pedestals(SampleBlock& block, absl::FunctionRef<void(SampleBlock&)> load_next,
                       std::span<ChannelState> channels);
  int32_t threshold_of(ChannelState& channel, int64_t distance, int64_t samples) const;
  uint16_t trace(FoundHit hit, int32_t threshold, const SampleBlock& block, int64_t from,
                 absl::FunctionRef<const SampleBlock&()> next, std::vector<FoundHit>& hits);
  bool review_mask(ChannelState& channel) const;

  Geometry geometry_;
  int32_t threshold_;
  double threshold_per_distance_;
  Duration debt_of_hit_;
  Duration most_debt_;    ///< With more, a channel screams.
  Duration masked_debt_;  ///< It then starts from this.
  BlockSurvey survey_;
  SampleBlock next_;
};

}  // namespace pluck
