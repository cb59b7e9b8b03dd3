#pragma once

#include "format/salvage.h"
#include "trigger/recovery/witness.h"

namespace pluck {

inline constexpr const char* choose_a_history = "choose a history with --from NODE, or none with --empty";

/// The folders that hold one history's log (S5). All others count as empty disks.
struct LogSide {
  Lineage
      lineage;  ///< As far as any witness knows it. It has no eras if the folders are blank or of version 1.
  std::optional<LogPlace> limit;  ///< A folder with a later stamp is not of this side.
  bool has_version_1 = false;     ///< Until an Adoption has sorted them out, all such folders are of it.

  bool has(const FolderIdentity& folder) const;
  /// With the other folders as empty ones, and without the bookmarks of other histories.
  Surveys sift(Surveys surveys) const;
};

/// Unless an operator names another, the side is the one whose history explains every folder. Fails if there
/// is none, and says why. Folders of one history may be far apart, so a named node's side has them all,
/// unless it is `restored_to` a place.
Result<LogSide> choose_side(const Surveys& surveys, std::span<const Witness> witnesses, SalvageChoice choice,
                            std::optional<LogPlace> restored_to);

}  // namespace pluck
