#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "format/storage_messages.h"
#include "storage/blob_map.h"
#include "storage/blob_set.h"
#include "storage/page_index.h"
#include "storage/segment_format.h"

namespace pluck {

/// Where this node's copy of a blob lies.
struct StoredCopy {
  SegmentId segment;
  uint32_t offset = 0;
  uint32_t size = 0;

  friend bool operator==(const StoredCopy&, const StoredCopy&) = default;
};

/// Orders pages, leaving out opening ones.
struct PageRank {
  Epoch epoch;
  PageNumber number;
  BlobId id;

  static std::optional<PageRank> of(const SegmentEntry& entry);
  friend auto operator<=>(const PageRank&, const PageRank&) = default;
};

struct Segment {
  SegmentName name;
  std::string file = name.file();
  uint64_t size = 0;         ///< As far as it is known to be synced.
  uint32_t copies = 0;       ///< How many of the inventory's copies lie in it.
  uint32_t freed_pages = 0;  ///< About how many of its pages are freed. With any, it takes no more.
  /// Where they lie, and perhaps others. Nothing: a Locator reads that from the footer.
  std::optional<absl::btree_map<BlobId, StoredCopy>> places{std::in_place};
  std::optional<FooterIndex> footer;    ///< Whenever there are no `places`.
  std::optional<PageRank> newest_page;  ///< None of them is newer. It may have been lost since.
  bool suspect = false;                 ///< It may differ from what the inventory says, and must be scanned.
  bool unreadable = false;  ///< The last scan met errors, so it may hold more than the inventory says.
  bool damaged = false;     ///< It has lost something, and takes no more.
  bool has_lost_copies = false;
  bool ends_in_footer = false;  ///< So the next start would list its blobs without reading them.
  /// This process did not write it, or has finished it. If its file grows, something is copying it there.
  bool is_finished = false;
  bool is_copied_in = false;    ///< Something else has put it there, or changed its size, since the start.
  uint64_t readable_bytes = 0;  ///< How far the last scan got before its first error.
  /// StorageOrders::commands when it turned up, or else in this process's first orders.
  std::optional<uint64_t> known_since;

  /// Whether the inventory lists all that it holds. Only a footer shows that a copy has ended.
  bool is_known_whole() const { return !suspect && !unreadable && (ends_in_footer || !is_copied_in); }
  /// Where `places` has the blob.
  std::optional<StoredCopy> place_of(const BlobId& id) const;
  /// A blob may be in a segment twice, and a footer does not say which copy is the damaged one.
  bool may_be_misled_by(const FooterIndex& index) const { return damaged && index.may_list_a_blob_twice(); }
  /// Drops `places` for the footer that ends the file and lists `entries`, if it can be trusted.
  void rely_on_footer(std::span<const SegmentEntry> entries);
};

/// The blobs whose other copy one particular node should hold.
struct Pairing {
  BlobSet blobs;
  /// Those that are so new that the partner may still be writing them, and how often it has been asked.
  absl::btree_map<BlobId, uint8_t> fresh;
  BlobSet lacking;   ///< Those that it could not show.
  BlobSet draining;  ///< The same for open dumps (dump_drain.h).
  /// Only if the node is in this one's failure domain: those for which repair has yet to judge whether it is
  /// a fit partner all the same.
  std::optional<BlobSet> unjudged;

  bool lacks(const BlobId& id) const { return lacking.contains(id) || draining.contains(id); }
  void note_shown(const BlobId& id) {
    lacking.erase(id);
    draining.erase(id);
  }

  // These two say whether the set has changed.
  bool insert(const BlobId& id);
  bool erase(const BlobId& id);
};

/// Which blobs a storage node holds, and in which segments. It lists only what is synced.
///
/// All that repair asks about is in memory, at a few bytes for each blob. Where in a finished segment a blob
/// lies is left on the disk.
///
/// A pack has exactly one partner. A page should have two, and has every node that has shown it. A copy with
/// no other node of the configuration for a partner is paired with this node itself, until repair finds it
/// one.
class Inventory {
 public:
  Inventory(StorageId self, uint32_t nodes) : self_(self), pairings_(nodes) {}

  StorageId self() const { return self_; }

  SegmentId add_segment(const SegmentName& name, uint64_t size);
  Segment* find_segment(SegmentId id);
  const std::map<SegmentId, Segment>& segments() const { return segments_; }
  void resize_segment(SegmentId id, uint64_t size);
  /// The segment must hold no copies.
  void forget_segment(SegmentId id);
  uint64_t next_segment_number() const { return next_segment_number_; }
  uint64_t stored_bytes() const { return stored_bytes_; }
  /// The part of them in dumps' volumes.
  uint64_t dump_bytes() const { return dump_bytes_; }

  /// Takes the place of any other copy of the blob. A fresh one is new to the partner too.
  void add(SegmentId segment, const SegmentEntry& entry, bool fresh);
  std::optional<SegmentId> segment_of(const BlobId& id) const { return copies_.find(id); }
  size_t size() const { return copies_.size(); }
  /// The one with the lowest name.
  std::optional<BlobId> first_pack() const;

  /// Drops a copy that turned out damaged or gone.
  void lose(const BlobId& id);
  void lose_all_but(SegmentId segment, const BlobSet& good);
  /// How many have been lost since the start.
  uint64_t losses() const { return losses_; }
  /// How many that it lacked have turned up in files, at the start or later.
  uint64_t finds() const { return finds_; }
  void count_find() { ++finds_; }
  /// From how many segments. One that has lost a copy takes no more.
  uint64_t segments_with_losses() const { return segments_with_losses_; }
  /// Drops the copies that the orders free, and the segments that have no others. It takes some milliseconds
  /// at most, so with many blobs it must be repeated until it returns true.
  bool release(const StorageOrders& orders);
  /// Whether the last orders free this blob, which lies in a segment that stays for a lost pack's sake.
  bool is_freed(const SegmentName& name, const BlobId& id) const;
  /// The runs of which it keeps packs that may be what an operator has accepted as lost.
  RangeSet<RunNumber> returned_runs() const;
  /// Whether release() has found that this segment of a volume with lost packs has none of them.
  bool has_sifted_out(const SegmentName& name) const { return sifted_out_.contains(name.salt); }

  /// Drops these pages, and ignores any more copies of them. It too must be repeated until it returns true.
  bool free_pages(FreedPages freed);
  const FreedPages& freed() const { return freed_; }
  /// Drops a segment of substitutes that are no longer needed, and has its file deleted.
  void shed(SegmentId id);
  /// It grows whenever copies go that a partner may count on.
  uint64_t departures() const { return losses_ + shed_segments_; }
  /// For a segment that holds nothing but freed pages, and whose file is to be deleted.
  void forget_emptied(SegmentId id);
  /// It remembers only the latest. The file of another is loaded, and emptied again.
  bool has_emptied(const SegmentName& name) const { return std::ranges::count(emptied_, name.salt) > 0; }
  /// If the file comes back, it may have the last copy of a page that had been moved out of it.
  void note_removed(const SegmentName& name) {
    std::erase(emptied_, name.salt);
    sifted_out_.erase(name.salt);
  }
  void for_each_in(SegmentId segment, absl::FunctionRef<void(const BlobId&)> visit) {
    copies_.for_each_in([&](SegmentId each) { return each == segment; }, visit);
  }

  Pairing& pairing(StorageId partner) { return pairings_.at(partner.value); }
  /// The blob must be here. It starts out as neither fresh nor lacking.
  void pair_with(const BlobId& id, StorageId partner);
  bool is_page(const BlobId& id) const;
  /// Leaves out this node itself.
  std::vector<StorageId> partners_of(const BlobId& id) const;
  /// The copy that goes may have been the only other one. So a partner that has yet to show the page lacks
  /// it.
  void unpair_page(const BlobId& id, StorageId partner);
  const BlobSet& pages_with_one_partner() const { return pages_with_one_partner_; }

  /// The highest by PageRank. An error if that is known only once a segment has been scanned, which is then
  /// marked as suspect.
  Result<std::optional<BlobId>> newest_page();
  std::optional<BlobId> find_page(const PageSearch& search) const {
    return pages_.find(search, [this](const BlobId& id) { return segment_of(id).has_value(); });
  }
  // These two count opening pages, and pages that have been lost since the start.
  Epoch highest_epoch() const { return highest_epoch_; }
  PageNumber highest_page() const { return highest_page_; }
  /// For a page that a scan has found damaged. Returns whether no page that it has listed is as new.
  bool note_damaged_page(LogPlace place);
  const std::optional<LogPlace>& newest_damaged_page() const { return newest_damaged_; }
  /// Whether the newest page that it has listed since the start is gone.
  bool has_lost_newest_page() const {
    return newest_ever_ && !is_freed(*newest_ever_) && !segment_of(newest_ever_->id);
  }

 private:
  bool is_freed(const PageRank& page) const { return freed_.has(page.epoch, page.number); }
  /// Whether the last look before the latest accepted loss has seen it.
  bool was_looked_at(const Segment& segment) const;
  void drop(const BlobId& id);
  void unpair(const BlobId& id);
  void note_partners(const BlobId& page, size_t count);

  StorageId self_;
  std::map<SegmentId, Segment> segments_;
  BlobMap copies_;
  StorageOrders orders_;
  std::optional<BlobId> release_from_;  ///< While a pass over the copies is under way.
  bool needs_pass_ = false;
  absl::btree_set<uint64_t> sifted_out_;  ///< By their salts.
  PageIndex pages_;
  FreedPages freed_;
  std::deque<uint64_t> emptied_;  ///< The salts of such segments.
  SegmentId next_segment_;
  uint64_t next_segment_number_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t dump_bytes_ = 0;
  uint64_t losses_ = 0;
  uint64_t shed_segments_ = 0;
  uint64_t finds_ = 0;
  uint64_t segments_with_losses_ = 0;
  std::vector<Pairing> pairings_;  ///< By node.
  BlobSet pages_with_one_partner_;
  Epoch highest_epoch_;
  PageNumber highest_page_;
  std::optional<PageRank> newest_ever_;
  std::optional<LogPlace> newest_damaged_;
};

}  // namespace pluck
