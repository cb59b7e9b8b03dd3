#include "trigger/model/interim_record.h"

#include <span>

namespace pluck {
namespace {

PackList packs_at(const PageBody& body, std::span<const uint32_t> places) {
  std::vector<PackRef> packs;
  packs.reserve(places.size());
  for (const uint32_t place : places) {
    packs.push_back(body.packs[place]);
  }
  return std::make_shared<const std::vector<PackRef>>(std::move(packs));
}

}  // namespace

ModuleList modules_with(const RangeSet<LinkId>& links, std::span<const ModuleId> modules,
                        const Geometry& detector) {
  ModuleList found;
  std::ranges::copy_if(modules, std::back_inserter(found),
                       [&](ModuleId module) { return links.overlaps(detector.links_of(module)); });
  return found;
}

std::vector<PackUse> PagePacks::of(const Saved& entry) {
  std::vector<PackUse> packs;
  for (const auto [list, count] : entry.lists) {
    lists_.resize(body_.pack_lists.size());
    if (lists_[list] == nullptr) {
      lists_[list] = packs_at(body_, body_.pack_lists[list]);
    }
    packs.push_back({lists_[list], count, static_cast<uint32_t>(lists_[list]->size())});
  }
  if (!entry.packs.empty()) {
    const auto count = static_cast<uint32_t>(entry.packs.size());
    packs.push_back({packs_at(body_, entry.packs), count, count});
  }
  return packs;
}

InterimRecords interim_records_of(const PageBody& body, SharedLinks& awaited) {
  InterimRecords records;
  PagePacks packs(body);
  for (const Interim& interim : body.interim) {
    if (awaited == nullptr || *awaited != interim.awaited) {
      awaited = std::make_shared<const RangeSet<LinkId>>(interim.awaited);
    }
    for (const Saved& entry : interim.records) {
      records[entry.trigger] = {awaited, packs.of(entry), entry.missing};
    }
  }
  return records;
}

}  // namespace pluck
