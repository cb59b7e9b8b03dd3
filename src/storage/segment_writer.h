#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <map>

#include "net/world.h"
#include "storage/inventory.h"

namespace pluck {

/// Appends blobs to segments in groups, and reports each only after its group's sync (S4).
///
/// Pages, and each volume's packs, have segments of their own. A segment has one append under way at most, so
/// only its last can be torn; speed comes from filling several segments at once. A segment whose append
/// failed is never written again, since nobody can say what a failed sync left there. Its lane then takes
/// nothing until a trial write has succeeded.
///
/// A sync costs more processor time than a megabyte does. So after an append of packs, the next waits a
/// little for more to gather: the longer, the slower the disk or the host is. A pack that comes alone does
/// not wait, and a page never does.
class SegmentWriter {
 public:
  using Done = std::function<void(bool stored)>;
  /// Whether an append of so many bytes, with this as its newest page, may have the disk's last room. A trial
  /// stands for any page.
  using IsFreeing = std::function<bool(std::optional<LogPlace> page, uint64_t bytes)>;

  SegmentWriter(World& world, Disk& disk, Inventory& inventory, std::function<void(Duration)> on_append_timed,
                IsFreeing is_freeing = nullptr)
      : world_(world),
        disk_(disk),
        inventory_(inventory),
        on_append_timed_(std::move(on_append_timed)),
        is_freeing_(std::move(is_freeing)) {}

  static Disk::Lane lane_of(BlobKind kind) {
    return kind == BlobKind::pack ? Disk::Lane::bulk : Disk::Lane::log;
  }

  /// The entry's offset is filled in here. A pack that `is_urgent` does not wait for others. Those that stand
  /// in for one node's copies get segments of their own.
  void write(const SegmentEntry& entry, Bytes blob, Done done, bool is_urgent = false,
             std::optional<StorageId> stands_in_for = {});
  /// Drops the queued packs that the orders free, as not stored.
  void release(const StorageOrders& orders);
  Instant step();

  /// Whether it may still append to the segment.
  bool is_open(SegmentId segment) const;
  bool is_failing(Disk::Lane lane) const { return state(lane).failing; }
  /// Whether an append has been under way for seconds, as of the last step().
  bool hangs(Disk::Lane lane) const { return state(lane).hangs_for.has_value(); }
  /// Taken, and not yet reported, with the most that each can cost beside its bytes.
  uint64_t unwritten_bytes(Disk::Lane lane) const { return state(lane).unwritten_bytes; }
  uint64_t written_bytes() const { return written_bytes_; }
  uint64_t syncs() const { return syncs_; }
  uint64_t failures() const { return failures_; }
  /// The cause of a present or recent failure.
  std::optional<std::string> trouble() const;

 private:
  struct Write {
    SegmentEntry entry;
    Bytes blob;
    Done done;
  };
  struct OpenSegment {
    SegmentId id;
    std::vector<SegmentEntry> entries;
    std::vector<Write> writing;
    Instant used_at{};
    bool began_cramped = false;
  };
  using OpenSegments = std::list<OpenSegment>;
  struct Holds {
    std::optional<VolumeId> volume;  ///< Nothing for pages.
    RunId run_id;
    std::optional<StorageId> stands_in_for;

    friend auto operator<=>(const Holds&, const Holds&) = default;
  };
  struct Stream {
    std::deque<Write> queue;
    uint64_t queued_bytes = 0;
    Instant gathers_until{};
    OpenSegments open;
    bool is_archived = false;  ///< Only lost packs may still come.
  };
  struct LaneState {
    uint64_t unwritten_bytes = 0;
    bool failing = false;
    Instant next_trial = never;
    std::optional<Duration> hangs_for;
  };

  LaneState& state(Disk::Lane lane) { return lanes_.at(static_cast<size_t>(lane)); }
  const LaneState& state(Disk::Lane lane) const { return lanes_.at(static_cast<size_t>(lane)); }
  Disk::Lane lane_on_disk(Disk::Lane lane, std::optional<LogPlace> page, uint64_t bytes) const;

  /// The open segment that must be finished early to save memory, if any.
  std::optional<SegmentId> find_surplus() const;
  void look_for_hangs();
  void close_finished(Stream& stream, Disk::Lane lane, std::optional<SegmentId> surplus);
  static bool is_due(const Stream& stream, Instant now);
  void drain(const Holds& holds, Stream& stream, Disk::Lane lane, Instant now);
  void append(Stream& stream, OpenSegments::iterator open, Disk::Lane lane);
  void on_appended(Stream& stream, OpenSegments::iterator open, Disk::Lane lane, const Result<>& result);
  static void queue_again(Stream& stream, std::vector<Write> writes);
  void refuse_queued(Stream& stream);
  void report(const Write& write, bool stored);
  void fail(Disk::Lane lane, const Error& error);
  void try_again(Disk::Lane lane);

  World& world_;
  Disk& disk_;
  Inventory& inventory_;
  std::function<void(Duration)> on_append_timed_;
  IsFreeing is_freeing_;
  std::map<Holds, Stream> streams_;
  std::array<LaneState, 2> lanes_;
  Instant next_review_{};  ///< Of the open segments, if there is nothing to append before.
  Duration gathering_{};   ///< A moving average of what each append of packs calls for.
  uint64_t written_bytes_ = 0;
  uint64_t syncs_ = 0;
  uint64_t failures_ = 0;
  std::string last_error_;
  Instant last_error_at_{};
};

}  // namespace pluck
