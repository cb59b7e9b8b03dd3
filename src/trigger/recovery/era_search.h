#pragma once

#include "log/whole_log.h"
#include "trigger/model/context.h"

namespace pluck {

/// The log with its archived pages, as a leader reads it. `committed` must outlive it.
WholeLog whole_log_of(const TriggerContext& context, const LogState& committed);

/// Finds the oldest eras for a leader whose lineage is not whole. Without them, nobody can tell this
/// history's early volumes from another's, and readers take neither.
///
/// The hosts' notes mostly have them, and then this does nothing. New hosts have no notes, so it asks the
/// storage nodes. Releases before 0.2.0 kept old eras only in old pages, so it also reads the last page of
/// the oldest era that it knows, which lists those before. What it finds goes into the stamps and notes.
class EraSearch {
 public:
  /// Both must outlive it.
  EraSearch(const TriggerContext& context, const LogState& committed);

  void step();

 private:
  void read(const std::optional<LabelledBlob>& page);
  void take(const Lineage& listed);

  const TriggerContext& context_;
  const LogState& committed_;
  WholeLog log_;
  size_t misses_ = 0;  ///< How many of the oldest eras have given no page.
  Instant due_{};
  Lifetime lifetime_;
};

}  // namespace pluck
