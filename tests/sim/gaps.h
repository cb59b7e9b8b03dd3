// Rule R3, and the truth of every reason: a record may lack only what a known cause took from it.
//
// Faults tell it of the few causes that count, which all concern links and readout nodes. Nothing that
// happens to trigger nodes, builders, storage or etcd excuses a gap in samples that were in the buffer when a
// client heard that their trigger was accepted. Only a dump also depends on storage, while it has no second
// copy. Nor does a readout node's silence excuse one, however long it lasts (R4).
#pragma once

#include "sim/host_clock.h"
#include "sim/ledger.h"

namespace pluck::sim {

class GapChecker {
 public:
  GapChecker(SimLoop& loop, const Config& config, const Ledger& ledger, Findings& findings);

  // Each of these is about the links of one readout node, from now on.
  void note_links_start(uint32_t readout);
  void note_links_killed(uint32_t readout, Duration length);
  void note_links_frozen(uint32_t readout, Duration length);
  void note_unreachable(uint32_t readout, Duration length);
  void note_memory_lost(uint32_t readout, Duration length);
  /// The offset of its host's clock, which includes the skew.
  void note_clock(uint32_t readout, Duration offset);
  /// Before its links start.
  void note_skew(uint32_t readout, Duration offset) { readouts_[readout].skew = offset; }

  /// Packs may not get to its disk.
  void note_storage_trouble(StorageId node, Duration length);
  /// One path, which leaves both of its ends their other paths.
  void note_cut(NodeId from, NodeId to, Duration length);
  /// A disk is lost that may have had the only copy of something that this node wrote for a dump.
  void note_only_copy_lost(uint32_t readout) { readouts_[readout].only_copies_lost.add(from_now(1ns)); }
  /// Every copy of it.
  void note_page_lost(PageNumber page, Duration at) { lost_pages_.emplace(page, at); }

  void check(const LoggedTrigger& trigger) const;
  bool is_excused(const LoggedTrigger& trigger, const Gap& gap) const;

 private:
  struct Readout {
    Duration skew{};
    std::vector<Duration> link_starts;
    RangeSet<Duration> links_dead;
    RangeSet<Duration> links_stopped;  ///< Dead or frozen.
    RangeSet<Duration> unreachable;
    RangeSet<Duration> out;  ///< Unreachable on all of its paths.
    std::map<StorageId, RangeSet<Duration>> cut_from_disks;
    RangeSet<Duration> only_copies_lost;
    std::vector<Range<Duration>> memory_losses;
    HostClock clock;
  };

  Range<Duration> from_now(Duration length) const { return {loop_.elapsed(), loop_.elapsed() + length}; }
  bool is_written_off(const LoggedTrigger& trigger, LinkId link, Range<Duration> life) const;
  bool is_given_up_early(const LoggedTrigger& dump, Range<Duration> taken) const;
  Range<Duration> surely_stored(const LoggedTrigger& dump, LinkId link) const;
  RangeSet<Duration> unwritable(const Readout& readout, Duration claimed_by, Duration saved_at) const;
  bool has_lost_interim(const LoggedTrigger& trigger, LinkId link) const;
  Duration claimed_again_by(const Readout& readout, Duration claimed_by, const LoggedTrigger& trigger) const;
  Duration reached_by(Range<Duration> loss, const LoggedTrigger& trigger) const;
  bool marks_a_recorded_time(const Gap& gap, Duration taken, Duration saved_at) const;
  Duration lead_that_costs(const Readout& readout, Duration taken, const LoggedTrigger& trigger) const;
  bool knew_its_lead(const Readout& readout, Range<Duration> during) const;
  Duration most_claimed(Range<Duration> during) const;
  RangeSet<Duration> unwritten(LinkId link, const Readout& readout, Duration saved_at) const;

  SimLoop& loop_;
  const Config& config_;
  const Ledger& ledger_;
  Findings& findings_;
  std::vector<Readout> readouts_;
  RangeSet<Duration> storage_troubles_;  ///< Of any node.
  std::vector<RangeSet<Duration>> troubles_by_storage_node_;
  std::map<PageNumber, Duration> lost_pages_;  ///< With the time of each loss.
};

}  // namespace pluck::sim
