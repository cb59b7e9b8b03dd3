#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>
#include <span>
#include <vector>

#include "format/pack.h"

namespace pluck {

/// Packs that many records have in common. A log page has each such list once.
using PackList = std::shared_ptr<const std::vector<PackRef>>;

/// One thread's hold on a PackList. The list's own count lies in a shard's cache, and a record would change
/// it twice for each of its jobs.
struct HeldList : boost::intrusive_ref_counter<HeldList, boost::thread_unsafe_counter> {
  explicit HeldList(PackList list) : packs(std::move(list)), is_single(packs->size() == 1) {}

  PackList packs;
  bool is_single;  ///< Then a page names the pack itself.
  // The last PageDraft that has had it, and where.
  uint64_t draft = 0;
  uint32_t place = 0;
};

inline boost::intrusive_ptr<HeldList> hold(PackList list) {
  return new HeldList(std::move(list));
}

/// The first packs of a list.
struct ListedPacks {
  boost::intrusive_ptr<HeldList> list;
  uint32_t count = 0;
};

/// Where a record's samples are.
using RecordPacks = std::span<const ListedPacks>;
using KeptPacks = absl::InlinedVector<ListedPacks, 6>;

inline void add_packs(KeptPacks& packs, KeptPacks&& more) {
  std::ranges::move(more, std::back_inserter(packs));
}

}  // namespace pluck
