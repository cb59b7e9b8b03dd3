// A trigger on a silent readout node waits for it for a whole buffer, or longer. The other nodes of its
// modules cannot keep their samples for so long, or their hold areas would fill and turn new triggers away.
//
// So once a trigger has everything but the links of silent nodes, the leader logs that as an interim record.
// When it is committed, the trigger's claims are narrowed to the nodes of those links. A new leader takes the
// other links from the interim record, and fetches only the awaited ones. So each sample that an unsaved
// trigger needs is claimed, or in a pack that the log names for that very trigger (R6). Triggers count their
// claims one by one, so it does not matter which others overlap, or of which run they are.
//
// An interim record promises nothing to clients, and readers pass over it. The final record stands alone.
// A trigger's later interim record replaces its earlier one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <vector>

#include "format/page.h"
#include "trigger/model/pack_uses.h"

namespace pluck {

using SharedLinks = std::shared_ptr<const RangeSet<LinkId>>;

/// Those of the modules that have some of the links.
ModuleList modules_with(const RangeSet<LinkId>& links, std::span<const ModuleId> modules,
                        const Geometry& detector);

/// As a standby keeps it. Every sample of the trigger is in one of the packs, in `missing`, or of an awaited
/// link.
struct InterimRecord {
  SharedLinks awaited;
  std::vector<PackUse> packs;  ///< Without rows.
  std::vector<Gap> missing;    ///< Of links that are not awaited.
};

using InterimRecords = absl::flat_hash_map<TriggerId, InterimRecord>;

/// Gives the packs that a page's entries name. Entries that share a list in the page share it here too.
class PagePacks {
 public:
  explicit PagePacks(const PageBody& body) : body_(body) {}

  /// The uses have no rows.
  std::vector<PackUse> of(const Saved& entry);

 private:
  const PageBody& body_;
  std::vector<PackList> lists_;
};

/// Those of a page. If they await the same links as `awaited` they share it, and otherwise they replace it.
InterimRecords interim_records_of(const PageBody& body, SharedLinks& awaited);

}  // namespace pluck
