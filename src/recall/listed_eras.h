#pragma once

#include "format/lineage.h"

namespace pluck {

/// Whether a page's lineage includes the position, or it is of that cluster and older than the eras listed.
inline bool may_include(const Lineage& listed, const LogPosition& position) {
  return listed.includes(position) || (position.cluster == listed.cluster && listed.eras.size() == max_eras &&
                                       position.place <= listed.eras.front().after);
}

}  // namespace pluck
