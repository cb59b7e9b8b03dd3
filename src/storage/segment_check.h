#pragma once

#include "storage/inventory.h"

namespace pluck {

/// Ends a segment with a footer that lists `entries`. If that fails, their places stay in memory.
void append_footer(Disk& disk, Inventory& inventory, SegmentId segment, std::vector<SegmentEntry> entries,
                   Disk::Lane lane);

/// Appends an empty block to a segment that has lost a copy which its footer lists. The footer then no longer
/// ends the file, so the next start scans it, and does not take that copy for good.
void void_footer(Disk& disk, Inventory& inventory, SegmentId segment, std::function<void()> done);

/// Makes the inventory agree with what one segment's file holds.
///
/// It works in both directions, so a copy that was dropped over a passing read error comes back at the next
/// scan. Appends may go on meanwhile: only the bytes that were synced at its start are judged.
class SegmentCheck {
 public:
  enum class Mode : uint8_t {
    load,  ///< For a file that was found on the disk. It trusts a good footer, or else scans.
    open,  ///< A scan that fills Segment::places, for a segment whose footer has failed.
    scan   ///< Reads and checks every blob.
  };

  /// `fresh` is for Inventory::add. Once begun, the check must stay where it is until it is finished.
  SegmentCheck(Disk& disk, Inventory& inventory, SegmentId segment, Mode mode, bool fresh);

  bool is_finished() const { return stage_ == Stage::finished; }
  bool is_waiting() const { return waiting_; }
  /// Makes the next request of the disk, and returns the number of bytes that it reads.
  uint64_t advance();
  /// Advances if it can, and says whether it is still going on.
  bool keep_going();
  const std::optional<Error>& error() const { return error_; }
  /// Whether it is finding copies that the inventory lacks: in a new file, or where the last scan failed.
  bool is_regaining() const;

  struct DueFooter {
    SegmentId segment;
    std::vector<SegmentEntry> entries;
    uint64_t size = 0;
    uint64_t used_size = 0;  ///< The rest is zeros, as in a file that the ballast had lent.
  };
  /// After a load that found no footer, and may add one if there are entries. A fresh file gets none, since
  /// it may still grow.
  std::optional<DueFooter> take_due_footer() { return std::exchange(due_footer_, std::nullopt); }

 private:
  enum class Stage : uint8_t { footer, sync, scan, finished };

  uint64_t read(ByteRange range, void (SegmentCheck::*take)(const Result<Bytes>&));
  void take_tail(const Result<Bytes>& tail);
  void take_window(const Result<Bytes>& bytes);
  void finish_with_footer(std::span<const SegmentEntry> entries);
  void finish_scan();
  uint64_t used_size() const;
  void fill_places(Segment& segment) const;
  void adopt(const SegmentEntry& entry);
  /// Before anything is adopted.
  void drop_lost(Segment& segment, bool has_grown);

  Disk& disk_;
  Inventory& inventory_;
  SegmentId id_;
  // As at the start.
  SegmentName name_;
  uint64_t size_;
  uint32_t copies_;

  Mode mode_;
  bool fresh_;
  Stage stage_;
  bool waiting_ = false;
  uint64_t tail_bytes_;
  SegmentScanner scanner_;
  uint64_t readable_bytes_ = 0;  ///< As in Segment.
  uint64_t zeros_from_ = 0;      ///< In a load: where the zeros at the end of what was scanned begin.
  std::optional<Error> error_;
  std::optional<DueFooter> due_footer_;
};

}  // namespace pluck
