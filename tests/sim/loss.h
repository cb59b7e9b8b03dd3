// Destroys every copy of some pages and packs, and checks that this costs only what they held.
//
//   Loss loss(trial);
//   loss.lose_page(number);
//   ...
//   loss.settle();  // in place of Trial::settle()
#pragma once

#include <map>
#include <set>

#include "sim/trial.h"

namespace pluck::sim {

class Loss final : private ReadObserver {
 public:
  explicit Loss(Trial& trial) : trial_(trial) { trial.answers.allow_holes(); }

  /// The pages before the one at which a new etcd cluster would find the log's end.
  Range<PageNumber> losable_pages() const;
  /// A copy that is on its way to a disk may survive these two.
  void lose_page(PageNumber number);
  void lose_pack(const BlobRef& pack);

  /// Whatever no disk has when the trial settles may be lost as well, from now on.
  void allow_lost_disks() { disks_lost_at_ = trial_.loop.elapsed(); }

  /// The pages that hold a trigger's entries.
  struct Pages {
    PageNumber accepted;
    std::optional<PageNumber> saved;
  };
  Pages pages_of(TriggerId trigger);

  /// Ends all faults. Then every decision must get an answer, the run must stop, and a new one must work. A
  /// retry may be `unknown`, and a reader may name a record as lost, only if its own blobs are gone.
  void settle();
  /// What the reader named during settle().
  const std::map<RunNumber, Losses>& named() const { return named_; }
  const RangeSet<LinkId>& links_with_lost_samples() const { return damaged_links_; }

 private:
  void note_what_no_disk_has();
  void destroy(const BlobRef& blob);
  bool has_both_pages(TriggerId trigger);
  bool had_its_packs(TriggerId trigger, Duration at) const;
  bool carry_out(Action action);
  bool takes_a_new_run();
  bool is_hidden_from_a_new_leader(Range<PageNumber> pages) const;
  void check_dropped();
  void check_said_damaged();
  bool answers_retries();
  void reads_what_is_left();
  void check_read(TriggerId trigger);

  void on_head(const Head& /*head*/) override {}
  void begin_record(const Record& record) override;
  void on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) override;
  void end_record(const Record& record) override;
  void on_losses(RunNumber run, const Losses& losses) override { named_[run].add(losses); }
  void end_run(const RunInfo& /*run*/, const RecordQuery& /*query*/) override {}

  Trial& trial_;
  std::set<PageNumber> lost_pages_;
  std::map<BlobId, Duration> lost_packs_;  ///< With the time of each loss, or zero if it is not known.
  std::map<TriggerId, Pages> pages_;
  std::optional<Duration> disks_lost_at_;
  size_t indexed_pages_ = 0;
  std::map<RunNumber, Losses> named_;
  RangeSet<LinkId> damaged_links_;
  std::map<TriggerId, bool> read_;  ///< Whether each record had lost samples.
};

/// Loses pages and packs of a settled trial at random, under traffic and takeovers.
void run_random_losses(Trial& trial);

}  // namespace pluck::sim
