#pragma once

#include <set>

#include "dump/share_writer.h"
#include "dump/standing_orders.h"

namespace pluck {

/// One readout node's share of a volume of dumps, from its order until it has two copies.
///
/// A ShareWriter begins at once with what the rings have. Older samples may be in an earlier writer's
/// manifests, and must not be listed as gaps, so they wait until those have been searched for and joined to
/// the chain. No time ends a search. It ends once it has found all that the standing orders list, or else
/// with the word of every storage node (S2).
///
/// Then it watches the storage nodes make the second copies. If blobs are lost for good meanwhile, it builds
/// a chain without them and starts a writer on that, which lists their samples as gaps.
class DumpShare {
 public:
  DumpShare(DumpTools tools, const StandingShare& known);

  struct Terms {
    SamplesByLink wanted;
    bool has_rings = true;
    uint32_t most_gaps = 0;
    std::vector<LinkStretch> windows;

    friend bool operator==(const Terms&, const Terms&) = default;
  };
  void order(Terms terms, Duration ends_in);
  Instant step();

  /// The samples that the rings must still give.
  const SamplesByLink& unwritten() const { return unwritten_; }
  /// As much of those as is worth a claim.
  const SamplesByLink& claimed() const { return claimed_; }
  /// What manifests are known to have, found or not.
  SamplesByLink written() const;
  /// How many manifests there are, if that is known. None of them has any of unwritten().
  std::optional<uint32_t> synced() const { return synced_; }
  /// The marks of the latest writers on this memory.
  const std::vector<uint64_t>& writers() const { return writers_; }
  const ShareClock& clock() const { return clock_; }
  /// Whether one of those has changed since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }
  /// All but `is_secured`.
  ShareReport report() const;

 private:
  using Head = ManifestChain::Head;
  /// A reading of some manifests, one after another.
  struct Walk {
    std::deque<BlobRef> left;
    std::function<void(const BlobRef&, const DumpManifest&)> visit;
    std::function<void()> on_end;
  };

  struct Search {
    SamplesByLink unwritten;
    SamplesByLink written;
    bool is_first = false;  ///< None has ended on this memory, so there may be manifests from earlier rings.
    std::map<LinkId, SampleIndex> oldest;  ///< In each buffer, when the terms last changed.
    std::set<BlobId> joined;
    SamplesByLink of_earlier_rings;  ///< What their heads cover, of those that are joined.
    /// The blobs and the samples of each joined head that this memory's writers had no part in.
    std::vector<std::pair<RangeSet<BlobId>, SamplesByLink>> of_others;
  };

  void note_writer();
  void review();
  void search();
  bool is_own(Range<BlobId> blobs) const;
  bool is_of_others(const Head& found) const;
  bool is_of_earlier_rings(const Head& found) const;
  void join(const Head& found);
  SamplesByLink to_write() const;
  SamplesByLink awaited() const;
  bool is_covered() const;
  bool awaits_search() const;
  std::vector<LinkStretch> windows() const;
  void follow_writer();
  void follow_links();
  void watch_copies();
  void mend(const RangeSet<BlobId>& lost);
  void list_contents();
  void note_splice(const Head& found);
  void note_spent(const DumpManifest& found);
  std::optional<SamplesByLink> had_twice() const;
  void store_marks();
  std::optional<ShareContents> marked_contents() const;
  void walk();
  void read(const BlobId& id, const std::function<void(Head)>& done);

  DumpTools tools_;
  ShareName name_;
  std::optional<uint32_t> synced_;  ///< Nothing during a search for manifests that no standing orders list.
  Terms terms_;
  Instant began_;
  ShareClock clock_;
  SamplesByLink unwritten_;
  SamplesByLink claimed_;
  bool has_changed_ = true;

  ShareCensus census_;
  std::optional<Search> search_;
  std::optional<ShareWriter> writer_;  ///< There is always one.
  std::vector<uint64_t> writers_;
  std::optional<BlobId> followed_head_;
  std::optional<Walk> walk_;
  bool is_reading_ = false;
  Instant next_review_{};
  uint64_t copied_blobs_ = 0;
  Instant copied_at_;                      ///< When that last changed.
  std::optional<ShareContents> contents_;  ///< Of the head, under the present terms.
  ShareContents marks_;                    ///< Only the gaps that store_marks() has given this writer.
  SamplesByLink spliced_;  ///< Two earlier writers have had them, and neither knew of the other.
};

}  // namespace pluck
