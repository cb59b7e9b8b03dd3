#pragma once

#include <absl/container/inlined_vector.h>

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

using PackLists = absl::InlinedVector<ListedPacks, 3>;

/// Where a record's samples are.
struct RecordPacks {
  std::span<const PackRef* const> own;
  std::span<const ListedPacks> lists;
};

/// A copy of RecordPacks that outlasts the call.
struct KeptPacks {
  void add(RecordPacks packs) {
    own.reserve(own.size() + packs.own.size());
    for (const PackRef* pack : packs.own) {
      own.push_back(*pack);
    }
    lists.insert(lists.end(), packs.lists.begin(), packs.lists.end());
  }

  void add(KeptPacks&& packs) {
    std::ranges::copy(packs.own, std::back_inserter(own));
    lists.reserve(lists.size() + packs.lists.size());
    std::ranges::move(packs.lists, std::back_inserter(lists));
  }

  /// It overwrites `pointers`, and lasts as long as they do.
  RecordPacks view(std::vector<const PackRef*>& pointers) const {
    pointers.clear();
    for (const PackRef& pack : own) {
      pointers.push_back(&pack);
    }
    return {pointers, lists};
  }

  absl::InlinedVector<PackRef, 2> own;
  PackLists lists;
};

}  // namespace pluck
