#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/lifetime.h"
#include "trigger/model/context.h"
#include "trigger/recovery/adoption.h"
#include "trigger/recovery/start_verdict.h"

namespace pluck {

/// Finds the head of the log on the storage nodes, for the first leader of a new etcd cluster (T8). It must
/// be started after that cluster's token has been read, when no earlier cluster can commit any more.
///
/// A page is written only when its predecessor is on two disks, and an epoch writes a second page only when
/// its opening page is committed. So the newest page that is not an opening page has every answered commit
/// behind it, unless too many disks are lost (T9) or a witness tells of others (T11). The search changes
/// nothing on any disk before go_on(), so the real end is still found if those disks come back.
class HeadSearch {
 public:
  struct Terms {
    std::optional<Epoch> lost_head;  ///< As in Evidence.
    Instant since;                   ///< When the first search of this kind began.
  };

  HeadSearch(const TriggerContext& context, const Terms& terms, SalvageChoice choice);

  /// Hears from every storage node in service, but for those that an operator has declared `gone`.
  void advance(const std::set<StorageId>& gone);
  const std::optional<StartVerdict>& verdict() const { return verdict_; }
  /// Only if the verdict has no doubt, or an operator has agreed to its plan.
  void go_on();
  bool is_going_on() const { return is_going_on_; }
  /// Null until then. The head is on two disks, unless it is salvaged.
  const NextEra* found() const { return has_found_ ? &verdict_->next : nullptr; }

  /// Whether it takes a new search: the newest page could not be read after all, or the verdict has grown
  /// old.
  bool is_spent() const;
  /// Whether all nodes that have answered were started after `pluck down`, and none after a power cut.
  bool follows_down() const;
  const SalvageChoice& choice() const { return evidence_.choice; }
  bool has_page() const { return evidence_.newest.has_value(); }
  std::vector<StorageId> awaited(const std::set<StorageId>& gone) const;
  std::vector<std::string_view> awaited_hosts(const std::set<StorageId>& gone) const;

 private:
  bool is_booting() const;
  void await_retired_if_needed(const LogSide& side);
  std::vector<StorageId> out_of_service(const std::set<StorageId>& gone) const;
  std::vector<StorageId> draining() const;
  bool falls_back_to_restored(const LogSide& side);
  void read(const LabelledBlob& head);
  void conclude(const Result<LogSide>& side);

  TriggerContext context_;
  Instant since_;
  Instant began_at_;
  std::optional<Instant> awaits_retired_until_;
  std::set<StorageId> running_on_;  ///< They have not restarted since they obeyed a leader.
  Evidence evidence_;
  std::optional<LogPlace> restored_to_;  ///< If the operator has chosen the old side of a rift.
  std::optional<Adoption> adoption_;
  bool reading_ = false;
  bool has_failed_ = false;
  BlobLabel newest_label_;
  Bytes newest_bytes_;
  std::optional<StartVerdict> verdict_;
  Instant concluded_at_;
  bool is_going_on_ = false;
  bool has_found_ = false;
  Lifetime lifetime_;
};

}  // namespace pluck
