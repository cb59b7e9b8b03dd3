// Makes a finder's slices from its rings, one at a time. Its links are cut into parts, which may be searched
// on several threads at once.
#pragma once

#include <deque>

#include "hits/channel_search.h"

namespace pluck {

/// What a slice is to cover.
struct SliceOrder {
  SampleRange range;  ///< Whole blocks.
  /// If it is set, nothing is searched, for this reason.
  std::optional<UnsearchedReason> skipped;
  bool goes_back = false;  ///< It does not begin where the last one ended.
  SampleSet searched_before;
  RangeSet<LinkId> excluded;
};

/// A link's part of a slice: its hits, and its entries of what was not searched.
size_t most_findings_of_link(size_t links);
/// No slice of such a finder is longer when it is encoded.
uint64_t most_slice_bytes(size_t links, uint32_t channels);

class SliceSearch {
 public:
  struct Outcome {
    HitSlice slice;
    int64_t samples = 0;    ///< That were searched, of all links together.
    bool has_room = false;  ///< For a slice of twice the length, if the hits go on like this.
  };

  SliceSearch(const Config& config, uint32_t readout, SurveyKernel kernel = survey_kernels().front());

  const RingLayout& layout() const { return layout_; }
  size_t parts() const { return parts_.size(); }

  /// By link and channel. Like the next, it is not to be used between begin() and finish().
  std::span<ChannelState> channels() { return channels_; }
  /// Takes over from an earlier finder, which may have had other channels masked.
  void resume(std::span<const ChannelState> channels);

  /// `rings` is empty if there are none.
  void begin(SliceOrder order, Memory rings);
  /// Once for each part, on any thread.
  void search(size_t part);
  Outcome finish();

 private:
  struct Link {
    LinkId id;
    std::span<ChannelState> channels;
    std::optional<Ring> ring;  ///< If it is to be searched.
    std::vector<FoundHit> hits;
    std::vector<Unsearched> gaps;
    std::vector<Unsearched> masks;
    int64_t samples = 0;
    bool is_flooded = false;
  };
  struct Part {
    Part(const Config& config, SurveyKernel kernel, std::span<Link> own)
        : links(own), search(config, kernel), block(config.detector.channels) {}

    std::span<Link> links;
    ChannelSearch search;
    SampleBlock block;
  };

  void begin_link(Link& link, std::optional<Ring> ring);
  void search_block(Part& part, Link& link, SampleIndex first);
  void note_masks(Link& link, SampleIndex from);
  void leave_out(Link& link, SampleRange range, UnsearchedReason reason) const;
  void mask_as_configured();
  std::vector<FoundHit> hits_in_order() const;
  TimeRange window_of(SampleRange range) const;

  RingLayout layout_;
  std::vector<LinkChannel> masked_;
  size_t most_findings_;
  std::vector<ChannelState> channels_;
  std::vector<Link> links_;
  std::deque<Part> parts_;
  SliceOrder order_;
  std::optional<SpentTimes> spent_;
  bool is_unsure_ = false;
};

}  // namespace pluck
