// What a follower of the hits asks for, and what it gets.
#pragma once

#include "core/result.h"
#include "format/hit_messages.h"

namespace pluck {

struct HitRequest {
  RangeSet<LinkId> links;
  /// Only hits from this time on, as far back as the finders have them. Nothing asks for the new ones.
  std::optional<DetectorTime> begin;
  /// Only those before this time. The following then comes to an end.
  std::optional<DetectorTime> end;
};

/// The fields of FoundHit, with one entry for each hit.
struct HitColumns {
  std::vector<uint32_t> link;
  std::vector<uint32_t> channel;
  std::vector<int64_t> t;  ///< Nanoseconds of detector time.
  std::vector<uint32_t> samples;
  std::vector<int32_t> peak;
  std::vector<int32_t> charge;

  size_t size() const { return t.size(); }
  FoundHit at(size_t row) const {
    return {detector_time(t.at(row)), LinkId{link[row]}, channel[row], samples[row], peak[row], charge[row]};
  }
  void push_back(const FoundHit& hit) {
    link.push_back(hit.link.value);
    channel.push_back(hit.channel);
    t.push_back(nanoseconds(hit.t));
    samples.push_back(hit.samples);
    peak.push_back(hit.peak);
    charge.push_back(hit.charge);
  }
};

struct SliceSummary {
  uint32_t finder = 0;
  SliceName name;
  TimeRange window;
  bool is_unsure = false;  ///< As in HitSlice.
  Range<size_t> rows;      ///< Of its hits in the batch.
};

/// The slices that have come since the last batch.
struct HitBatch {
  HitColumns hits;  ///< Slice by slice, and in each by time.
  std::vector<SliceSummary> slices;
  std::vector<Unsearched> unsearched;
  /// Each earlier hit of the links that are not `silent` has been given, or lies in something unsearched. It
  /// is 0 until all finders have been heard. It falls if a silent finder returns, or a clock goes back.
  DetectorTime watermark;
  /// Their finders do not answer. Their hits come later, if those return.
  RangeSet<LinkId> silent;
  bool is_last = false;  ///< The request's end has been reached.
};

}  // namespace pluck
