#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "trigger/model/findings.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/rows.h"
#include "trigger/readouts/readout_promises.h"

namespace pluck {

/// Readout nodes, in ascending order.
using ReadoutList = absl::InlinedVector<uint32_t, 4>;

/// Rows whose gaps say that the same nodes were unreachable, and what is known of those nodes now.
struct Blame {
  RowSet rows;
  ReadoutList blamed;
  ReadoutList back;   ///< Those of them that are no longer given up.
  ReadoutList owing;  ///< Those that may still hold the samples for these rows (R4).
};

/// Works out whom gaps blame.
class Blames {
 public:
  Blames(const Config& config, const LogState& log, const ReadoutWatch& readouts,
         const ReadoutPromises& promises)
      : config_(config), log_(log), readouts_(readouts), promises_(promises) {}

  /// It leaves out the rows that blame no node. There may be millions of gaps, so it reads them only once.
  std::vector<Blame> of(const Rows& rows, const Findings& found) const;
  /// The same object for the same nodes, since triggers share jobs only if they want the same object's links.
  SharedLinks links_of(const ReadoutList& nodes);

 private:
  Blame of(TriggerId id, const std::vector<Gap>& missing) const;

  const Config& config_;
  const LogState& log_;
  const ReadoutWatch& readouts_;
  const ReadoutPromises& promises_;
  std::map<ReadoutList, SharedLinks> links_by_nodes_;
};

}  // namespace pluck
