#pragma once

#include <memory>
#include <span>
#include <vector>

#include "format/pack.h"

namespace pluck {

/// Packs that many records have in common. A log page has each such list once.
using PackList = std::shared_ptr<const std::vector<PackRef>>;

/// The first packs of such a list.
struct ListedPacks {
  PackList list;
  uint32_t count = 0;
};

/// Where a record's samples are.
struct RecordPacks {
  std::span<const PackRef* const> own;
  std::span<const ListedPacks> lists;
};

}  // namespace pluck
