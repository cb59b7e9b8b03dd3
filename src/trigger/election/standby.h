#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "core/lifetime.h"
#include "format/trigger_messages.h"
#include "trigger/election/challenge.h"
#include "trigger/election/exit_watch.h"
#include "trigger/election/follower.h"
#include "trigger/election/relay.h"
#include "trigger/model/office.h"
#include "trigger/model/step_meter.h"
#include "trigger/readouts/run_clock.h"
#include "trigger/recovery/head_search.h"

namespace pluck {

/// A trigger node that does not lead. It follows the log, and raises the epoch when the leader's writes to
/// etcd stop, its process has ended (exit_watch.h), or it names this one as the successor. Reads and timers
/// only decide when to try: the swap succeeds only if the value, head included, is still the one that the
/// ledger was built for (T5, T6).
class Standby {
 public:
  struct Mandate {
    Office office;  ///< As it now stands in etcd.
    Ledger ledger;
    RunClock::Handover run_clock;
    bool proposes = false;             ///< Whether the node's own configuration is to replace the log's.
    std::optional<Epoch> handed_from;  ///< The epoch whose leader chose this node, if one did.
    Office found;                      ///< As it stood before.
  };

  Standby(const TriggerContext& context, Knock knock, bool was_deposed = false, Forbearance forbearance = {});

  /// With `goes_last` it lets the others come first in a takeover.
  Instant step(bool goes_last);
  /// Something once this node has won the office.
  std::optional<Mandate> take_mandate() { return std::exchange(mandate_, std::nullopt); }

  void go_on_without(StorageId storage) { gone_.insert(storage); }
  SalvageState on_salvage(const AskSalvage& ask);
  /// Nothing unless etcd confirms that no node leads.
  std::optional<UnknownEnd> unknown_end() const { return etcd_answers_ ? unknown_end_ : std::nullopt; }
  void on_detour(Peer client, const Detour& detour);
  Relay& relay() { return relay_; }
  /// A connection to that trigger node has closed.
  void on_close(const Node& colleague);
  const ExitWatch& exit_watch() const { return exit_watch_; }

  /// Whether it follows a leader, and could take over at once.
  bool is_ready() const;
  /// Why it should not be handed the lead, in plain words.
  std::optional<std::string> obstacle() const;
  /// As in Fitness. Its claims lose against a leader that swaps many times a second, so that has to give way.
  std::optional<Epoch> challenges() const { return challenges_; }
  /// Until then it reads etcd with hardly a pause, and takes over from the leader of `yielded`.
  void follow_closely(Instant until, std::optional<Epoch> yielded);
  /// Whether it has both heard from etcd and reached the head since then.
  bool has_log_as_of(Instant then) const { return seen_at_ >= then && follower_.ledger().current_at >= then; }
  /// Whether etcd shows that some leader has committed its opening pages.
  bool sees_service() const { return office_ && office_->served_at; }
  TriggerStatus status() const;

 private:
  Instant call_etcd_if_due();
  void observe(const Register::Reply& reply);
  RunClock::Handover run_clock_after(const PageHeader& head) const;
  bool another_leads() const;
  std::optional<Office> next_claim();
  std::optional<Office> claim_after_search(Office desired);
  /// The last step before a claim. A leader gives up the triggers in a hole for good, and the pages may have
  /// come back since they were sought. So a ledger with holes is built once more.
  bool must_reread();
  void end_search();
  bool is_chosen_by(const Office& office) const;
  bool leader_has_failed(const Office& office);
  void claim(const Office& desired);
  std::string activity() const;

  TriggerContext context_;
  Follower follower_;
  std::unique_ptr<HeadSearch> search_;
  /// One for each choice that is being asked about. It takes the other's place once its plan is agreed to.
  std::vector<std::unique_ptr<HeadSearch>> operators_searches_;
  HeadSearch::Terms terms_;

  std::set<StorageId> gone_;
  std::optional<UnknownEnd> unknown_end_;  ///< From the last search that came to an end.
  Relay relay_;
  Challenge challenge_;
  std::optional<Epoch> challenges_;
  ExitWatch exit_watch_;
  Forbearance forbearance_;

  std::optional<std::string> value_;  ///< As last seen in etcd.
  std::optional<Office> office_;      ///< The same, parsed.
  bool etcd_answers_ = false;
  Instant changed_at_;
  Instant seen_at_;
  std::optional<RunClock::Handover> run_clock_;  ///< From the office.
  bool goes_last_ = false;
  bool is_rereading_ = false;
  bool calling_ = false;
  bool claiming_ = false;  ///< While it holds, the ledger must stay where it is.
  Instant next_read_;
  Instant closely_until_ = Instant::min();
  std::optional<Epoch> yielded_;
  std::optional<Office> found_;
  std::optional<Epoch> handed_from_;  ///< As in Mandate, for the latest claim.
  std::optional<Mandate> mandate_;
  Lifetime lifetime_;
};

}  // namespace pluck
