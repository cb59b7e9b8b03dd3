#include "trigger/interim_record.h"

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

InterimRecords interim_records_of(const PageBody& body, SharedLinks& awaited) {
  InterimRecords records;
  std::vector<PackList> lists(body.interim.empty() ? 0 : body.pack_lists.size());
  for (const Interim& interim : body.interim) {
    if (awaited == nullptr || *awaited != interim.awaited) {
      awaited = std::make_shared<const RangeSet<LinkId>>(interim.awaited);
    }
    for (const Saved& entry : interim.records) {
      InterimRecord& record = records[entry.trigger] = {awaited, {}, entry.missing};
      for (const auto [list, count] : entry.lists) {
        if (lists[list] == nullptr) {
          lists[list] = packs_at(body, body.pack_lists[list]);
        }
        record.lists.push_back({lists[list], count});
      }
      if (!entry.packs.empty()) {
        record.lists.push_back({packs_at(body, entry.packs), static_cast<uint32_t>(entry.packs.size())});
      }
    }
  }
  return records;
}

}  // namespace pluck
