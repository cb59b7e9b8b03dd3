#pragma once

#include <map>

#include "ring/link_view.h"

namespace pluck {

/// What the writer of dumps needs of its readout node, which stays the one judge of what is missing. The
/// links must be the node's own.
class DumpSource {
 public:
  virtual ~DumpSource() = default;

  /// Detector time on this node.
  virtual DetectorTime clock() const = 0;
  virtual Ring ring_of(LinkId link) = 0;
  virtual LinkView view_of(LinkId link, SampleRange range) = 0;
  /// Samples before this one can be read now, with their values or with a reason.
  virtual SampleIndex answerable(LinkId link) = 0;
  /// Copies the samples that are there to `out`, and appends the others to `gaps`. Returns the end of the
  /// copy.
  virtual std::byte* read(LinkId link, SampleRange range, std::byte* out, std::vector<Gap>& gaps) = 0;
  /// The gap that the range begins with, if the node has nothing of its first frame. Unlike read(), it takes
  /// no longer for a longer gap.
  virtual std::optional<Gap> leading_gap(LinkId link, SampleRange range) = 0;
  /// As in Kept.
  virtual SampleSet repeated() const = 0;
  /// The times under which the node's earlier rings may have given samples. Nothing until a leader has told.
  virtual std::optional<SampleSet> spent_by_earlier_rings() const = 0;
  virtual void add_from_earlier_rings(const SampleSet& times) = 0;
  /// Has these kept in place of those before, in the room that the hold areas have for dumps.
  virtual void claim(const std::map<LinkId, SampleSet>& samples) = 0;
};

}  // namespace pluck
