#pragma once

#include <map>

#include "trigger/commit/log_writer.h"
#include "trigger/dumps/dump_plan.h"
#include "trigger/dumps/writer_lines.h"
#include "trigger/readouts/readout_promises.h"

namespace pluck {

/// The shares of the open dumps: who has the order for each, and what that node has last said of it.
///
/// A share is its own readout node's. It is given up once that has long been silent, unless the node may hold
/// samples for it that are neither excluded nor written off (R4). When the window is over too, another node
/// stands in, which sees to what was stored and lists the rest as gaps. The share goes back if its own node
/// answers before the record is logged. A report counts only if it answers the order as it stands.
///
/// A stand-in waits for the dead host's disk (S2). So there is none if the host never took the order.
class ShareBook {
 public:
  struct Share {
    PlannedShare plan;
    std::optional<uint32_t> holder;
    uint64_t ordered_in = 0;   ///< A serial.
    bool has_written = false;  ///< Its own node has said that all of it is on a disk.
    bool is_awaited = false;   ///< Its node has long been silent, and yet it is not given up.
    bool is_excluded = false;  ///< All of its links are, by now.
    bool is_given_up = false;
    bool is_abandoned = false;  ///< It is given up, and the window is over.
    ShareReport report;
  };
  struct Volume {
    std::vector<Share> shares;  ///< By ascending readout node.
    Instant ends_by;            ///< Whatever the clocks do (T5).
    /// When its first dump was accepted, and a moment by which that had happened.
    std::optional<std::pair<Instant, DetectorTime>> accepted;
    DetectorTime passed;  ///< A time that some host has written up to.
    bool has_rings = true;
    TriggerId last_dump;
    /// The readout nodes that have had an order for any of its dumps, and so may have stored some of each.
    RangeSet<uint32_t> ordered;

    /// Whether every node has its order, or has nothing more to give.
    bool is_secured() const;
    bool is_written() const;
    /// Nothing until all shares have two copies.
    std::optional<std::vector<const ShareContents*>> contents() const;
  };

  ShareBook(const TriggerContext& context, const LogWriter& log, const ReadoutWatch& readouts,
            const ReadoutPromises& promises);

  /// Call it whenever the log's state has gained or lost dumps of this volume, or they want more.
  void plan(VolumeId id);
  void on_reports(uint32_t writer, DumpReports reports);
  /// Finds a holder for each share, and sends what is due.
  Instant step();

  /// Whether each volume's window is over, and it lacks nothing but awaited shares.
  bool only_waits() const;
  const std::map<VolumeId, Volume>& volumes() const { return volumes_; }
  WriterLines& lines() { return lines_; }
  const WriterLines& lines() const { return lines_; }
  DumpProgress progress_of(const OpenDump& dump) const;

 private:
  Duration time_left(const Volume& volume, const Share& share) const;
  bool is_owed(const Volume& volume, const Share& share) const;
  void choose_holder(const Volume& volume, Share& share);
  std::optional<uint32_t> find_stand_in(const Share& share) const;
  void assign(Share& share, std::optional<uint32_t> holder);
  DumpOrders orders_for(uint32_t writer) const;

  TriggerContext context_;
  const LogWriter& log_;
  const ReadoutWatch& readouts_;
  const ReadoutPromises& promises_;
  WriterLines lines_;
  std::map<VolumeId, Volume> volumes_;
  std::vector<std::map<ShareName, Share*>> held_;  ///< By holder.
};

}  // namespace pluck
