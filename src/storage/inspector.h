#pragma once

#include <deque>
#include <list>

#include "net/world.h"
#include "storage/orders_keeper.h"
#include "storage/pace.h"
#include "storage/scrub_place.h"
#include "storage/segment_check.h"

namespace pluck {

/// Keeps the inventory true to the disk, from the start and while files change behind the node's back.
///
/// It lists the folder again and again: it loads segments that it does not know, deletes those of released
/// runs, loads those again that something else has made longer, and scans those that have shrunk or are
/// suspect for another reason. Between times it scrubs all segments in turn.
class Inspector {
 public:
  Inspector(World& world, Disk& disk, Inventory& inventory, OrdersKeeper& orders);

  /// Whether everything that was on the disk at the start is in the inventory.
  bool is_loaded() const { return loaded_; }
  /// Whether the inventory lists every page on the disk that can be read.
  bool knows_all_pages() const;
  /// Whether a part of a file cannot be read, and no footer says which pages lie there.
  bool may_miss_pages() const;
  /// Whether copies that the inventory lacks may yet turn up: reads began to fail only lately, or work again,
  /// or a new file is being loaded.
  bool may_regain_copies();
  /// Why some of the disk cannot be read.
  std::optional<std::string> trouble() const;
  uint64_t scrubbed_bytes() const { return scrubbed_bytes_; }
  uint64_t scrub_rounds() const { return rounds_; }
  /// Seconds until the scrub's round is over, if that can be told.
  std::optional<double> scrub_time_left() const;

  void list_soon() { next_listing_ = {}; }
  /// The scrub slows down while the disk is busy with new data.
  Instant step(bool disk_is_busy);

 private:
  void list();
  /// Ascending.
  using Sizes = std::vector<std::pair<SegmentId, uint64_t>>;
  /// Has the segments checked whose files differ from the size in `known`. Returns the files that are no
  /// segments of the inventory, in order.
  std::vector<Disk::File> match(std::span<const Disk::File> files, const Sizes& known);
  void on_listed(std::span<const Disk::File> others);
  void discover(const Disk::File& file);
  void load(SegmentId id, uint64_t file_size);
  bool is_regaining() const;
  bool is_released(const SegmentName& name) const;
  void remove_released();
  void add_footers();
  void void_footers();
  void queue_suspects();
  /// Whether it is still going on.
  bool keep_going(SegmentCheck& check);
  void run_checks();
  Instant scrub(bool disk_is_busy);
  void begin_round();
  /// False at the end of a round.
  bool scrub_next_segment();

  World& world_;
  Disk& disk_;
  Inventory& inventory_;
  OrdersKeeper& orders_;
  bool listed_ = false;
  bool loaded_ = false;
  bool listing_ = false;
  Instant next_listing_{};
  std::optional<std::string> listing_error_;
  std::string read_error_;
  size_t unreadable_segments_ = 0;
  Instant regain_until_{};

  std::vector<std::string> to_remove_;
  bool removing_ = false;
  std::deque<std::pair<SegmentId, SegmentCheck::Mode>> to_check_;
  std::list<SegmentCheck> checks_;
  std::vector<SegmentCheck::DueFooter> due_footers_;  ///< They wait until the folder is confirmed.
  /// Inventory::segments_with_losses() at the last void_footers(). Nothing once a retry is due.
  std::optional<uint64_t> voided_for_;
  size_t voiding_ = 0;

  std::optional<SegmentCheck> scrubbing_;
  std::optional<std::pair<uint64_t, Instant>> scrub_read_;  ///< The size and start of the one under way.
  ScrubPlace scrub_place_;
  bool is_in_round_ = false;
  std::deque<SegmentId> to_scrub_;  ///< What is left of the round, from the one in hand on.
  uint64_t rounds_ = 0;
  Instant next_scrub_round_{};
  size_t damaged_segments_ = 0;  ///< At the end of the last round.
  Pace scrub_pace_;
  Forecast scrub_forecast_;
  Instant scrub_clock_{};  ///< For the forecast. It leaves out the pauses, and the bursts that follow them.
  uint64_t scrubbed_bytes_ = 0;
  uint64_t scrubbed_before_segment_ = 0;
};

}  // namespace pluck
