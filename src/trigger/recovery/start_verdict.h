// What a cold start makes of all that it has heard.
//
// It goes on by itself only if every witness is explained and the newest page is the log's end. In any other
// case it is an operator who chooses the side, and who gives up the rest by its name.
#pragma once

#include "trigger/model/office.h"
#include "trigger/recovery/log_side.h"

namespace pluck {

struct Evidence {
  SalvageChoice choice;
  /// The epoch of a living etcd cluster whose head no storage node has. That ends in doubt.
  std::optional<Epoch> lost_head;
  Surveys surveys;
  std::vector<Witness> witnesses;
  std::optional<Page> newest;  ///< Of the chosen side.
};

/// How the log goes on.
struct NextEra {
  std::optional<BlobRef> head;
  Epoch epoch;      ///< For its first leader.
  Lineage lineage;  ///< With the new era.
  std::optional<Bequest> bequest;
  std::vector<StorageId> retired;
};

struct StartVerdict {
  std::optional<UnknownEnd> doubt;  ///< Nothing if the log may go on without an operator.
  SalvagePlan plan;
  NextEra next;
};

/// By the newest page or, if there is none, by the furthest witness, whose word then means doubt.
std::vector<StorageId> retired_nodes(const Evidence& evidence);

/// `unreadable` is as from unreadable_files().
StartVerdict reach_verdict(const Evidence& evidence, const LogSide& side, EraId era,
                           std::span<const std::string> unreadable);

}  // namespace pluck
