#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <span>

#include "core/silence.h"
#include "trigger/model/planning.h"
#include "trigger/model/readout_review.h"

namespace pluck {

/// Judges readout nodes by the samples that they deliver. One may answer every Keep and yet get no sample to
/// a builder, as when its port drops large packets. Its triggers would then wait for ever.
///
/// A task that the node has left unanswered is a *debt*. Once a debt has been tried in vain for the length of
/// the buffer, and the node has delivered nothing as large meanwhile, its samples are given up (R4). For as
/// long as tries go on failing, so are those of all such tasks, and only a few of them are tried. A pack that
/// is larger than any packet counts as of any size, since it shows that the node is merely slow. The
/// RecordStage lists no such gap for a trigger that was called `accepted`.
///
/// A congested port may finish no task either. So nothing is given up unless an Echo of one large packet has
/// been missing for nearly all of that time.
///
/// Only time in which the node is asked over open connections counts, and only if the fault is not the
/// builders'. So no stall of builders, storage or the network uses up the wait.
class DeliveryWatch {
 public:
  explicit DeliveryWatch(const Config& config);

  /// Order::missing must include this report. It costs nothing while all is well.
  void on_report(const Order& order, std::span<const Part> parts, Instant now);
  bool has_given_up_any() const {
    return std::ranges::any_of(troubles_, [](const auto& entry) { return entry.second.is_hopeless(); });
  }
  bool has_given_up(uint32_t readout) const {
    return troubles_.contains(readout) && troubles_.at(readout).is_hopeless();
  }
  bool is_beside_given_up(uint32_t builder) const;
  /// The links of the nodes that the task need not wait for.
  RangeSet<LinkId> given_up_in(const Order& order) const;
  /// Those of them that a job which goes out now is not to try.
  RangeSet<LinkId> spare(const Order& order, Instant now);
  /// Moves them from Order::missing to `gaps`.
  void give_up(Order& order, std::vector<Gap>& gaps);
  /// For Job::relieved: the builders beside the nodes that may fail it, since those would hold it up too.
  RangeSet<uint32_t> builders_to_avoid(const Order& order) const;
  /// To go with the job of a debt. A builder that gets this much has shown that its own port is sound.
  Bytes padding_for(const Order& order) const;
  /// Calls `send`, which says whether it has, if a node that is failing is due for an Echo.
  void test_path(uint32_t readout, Instant now, absl::FunctionRef<bool(const Bytes& payload)> send);
  void on_echo(uint32_t readout);
  /// Call it for each answer of the node. Only this ends its trouble.
  WorkVerdict judge(uint32_t readout, Instant now);
  /// Forgets old deliveries.
  void review(Instant now);
  /// For a node that no builder is connected to, which is waited for however long that lasts.
  void forget(uint32_t readout) { troubles_.erase(readout); }

 private:
  struct Debt {
    Instant since;
    Duration failing_before{};  ///< Trouble::failing_for at that time.
    uint32_t tries = 0;
  };
  struct Delivered {
    Instant at;
    uint64_t bytes = 0;
  };
  struct Trouble {
    RangeSet<LinkId> links;
    RangeSet<uint32_t> builders;  ///< On its host.
    std::map<TaskNumber, Debt> debts;
    Duration failing_for{};  ///< A clock that runs only while tries fail.
    Instant failed_at;
    Instant next_echo = Instant::min();
    Silence echo;
    Instant next_probe = Instant::min();
    bool has_outdone_itself = false;  ///< With the size of a delivery since then.
    std::deque<Delivered> delivered;  ///< Lately. Each is larger than all that follow it.
    WorkVerdict verdict;
    /// It is given up for its silence, and yet alive enough to keep the builders waiting.
    bool is_out = false;

    bool is_hopeless() const { return verdict.is_given_up || is_out; }
  };

  Trouble& trouble_of(uint32_t readout, Instant now);
  bool is_given_up(const Trouble& trouble, const Order& order) const;
  /// Whether the task is larger than all that the node has lately delivered.
  bool is_beyond(const Trouble& trouble, const Order& order) const;
  void note_failure(Trouble& trouble, const Order& order, Instant now);
  static void note_delivery(Trouble& trouble, uint64_t bytes, Instant now);

  const Config& config_;
  Duration longest_wait_;
  std::map<uint32_t, Trouble> troubles_;  ///< By readout node.
  Instant others_delivered_at_ = Instant::min();
};

}  // namespace pluck
