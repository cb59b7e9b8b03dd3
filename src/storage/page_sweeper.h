#pragma once

#include "storage/orders_keeper.h"
#include "storage/segment_writer.h"

namespace pluck {

/// Gives back the room of the log pages that the orders free.
///
/// They leave the inventory only once the folder's stamp is beyond them, so a cold start can tell a folder
/// whose pages were freed from one that has lost them. A segment goes once it holds no other page. If at
/// least half of its pages are freed, or the rest are few, those are written to another, so that they pin
/// little room.
///
/// Each process begins a segment of its own. So while inodes are short, all small segments are emptied in the
/// same way, and restarts use up none.
class PageSweeper {
 public:
  PageSweeper(World& world, Inventory& inventory, const OrdersKeeper& orders, CopyReader& reader,
              SegmentWriter& writer, std::function<void()> on_emptied)
      : world_(world),
        inventory_(inventory),
        orders_(orders),
        reader_(reader),
        writer_(writer),
        on_emptied_(std::move(on_emptied)) {}

  /// `has_room` says whether so many bytes of pages may be written that nobody waits for.
  Instant step(bool is_short_of_inodes, absl::FunctionRef<bool(uint64_t)> has_room);

 private:
  bool is_swept(const Segment& segment) const;
  bool is_merged(const Segment& segment) const;
  void forget_empty_segments();
  void choose_pages_to_move(absl::FunctionRef<bool(uint64_t)> has_room);
  void move(const BlobId& page);

  World& world_;
  Inventory& inventory_;
  const OrdersKeeper& orders_;
  CopyReader& reader_;
  SegmentWriter& writer_;
  std::function<void()> on_emptied_;
  bool is_short_of_inodes_ = false;
  Instant first_sweep_ = never;
  Instant next_sweep_{};
  std::deque<BlobId> to_move_;
  size_t moving_ = 0;
};

}  // namespace pluck
