#pragma once

#include "core/silence.h"
#include "trigger/model/context.h"
#include "trigger/model/office.h"

namespace pluck {

/// A standby's reasons to take over from a leader that still writes to etcd, but is cut off from something
/// that the standby reaches. A cut has to last a while, since connections come and go at different times.
class Challenge {
 public:
  Challenge(const TriggerContext& context, bool was_deposed);

  /// `accepted` is the last trigger in the log. `has_stranded_client` is as in Relay. Each reason has
  /// to last `extra` longer than usual.
  bool is_due(const Office& office, TriggerId accepted, bool has_stranded_client, Duration extra);

 private:
  bool reaches_silent_node(const Office& office) const;
  bool lacks_a_builder_of(const Office& office) const;
  bool hears_more_storage(const Office& office, Duration extra);

  TriggerContext context_;
  Epoch epoch_;
  TriggerId accepted_;
  /// Clients on both sides of a cut must not make two nodes depose each other without a pause.
  Instant heeds_clients_from_;
  Silence stall_;
  Silence better_reach_;
  Silence stranding_;
  std::vector<StorageId> unheard_storage_;
  Instant unheard_since_;  ///< When the leader first named just those.
};

}  // namespace pluck
