#include "trigger/commit/page_draft.h"

#include "core/limit.h"

namespace pluck {
namespace {

constexpr Limit most_list_bytes{"bytes of a page's lists", 2U << 20};

}  // namespace

void PageDraft::add(Acceptances acceptances) {
  accepted_count_ += acceptances.rows.size();
  acceptances_.push_back(std::move(acceptances));
}

uint32_t PageDraft::add_pack(const PackRef& pack) {
  if (!body_.packs.empty() && body_.packs.back().blob.id == pack.blob.id) {
    return body_.packs.size() - 1;
  }
  const auto [place, is_new] = pack_places_.try_emplace(pack.blob.id, body_.packs.size());
  if (is_new) {
    body_.packs.push_back(pack);
  }
  return place->second;
}

uint32_t PageDraft::add_list(std::span<const PackRef> list) {
  const size_t packs_before = body_.packs.size();
  std::vector<uint32_t>& places = body_.pack_lists.emplace_back();
  places.reserve(list.size());
  for (const PackRef& pack : list) {
    places.push_back(add_pack(pack));
  }
  list_bytes_ +=
      sizeof(uint32_t) * (places.size() + 1) + sizeof(PackRef) * (body_.packs.size() - packs_before);
  return body_.pack_lists.size() - 1;
}

bool PageDraft::lacks_room_for(RowSet rows, std::span<const PackUse> uses) const {
  return list_bytes_ > most_list_bytes() && !std::ranges::all_of(uses, [&](const PackUse& use) {
           return use.listed == 1 || !use.rows.overlaps(rows) || list_places_.contains(use.list.get());
         });
}

size_t PageDraft::add(Records records) {
  size_t new_packs = 0;
  for (const PackUse& use : *records.uses) {
    if (!use.rows.overlaps(records.rows.set())) {
      continue;
    }
    if (const auto [place, is_new] = list_places_.try_emplace(use.list.get()); is_new) {
      const size_t packs_before = body_.packs.size();
      place->second = use.listed == 1 ? add_pack(use.list->front()) : add_list(*use.list);
      new_packs += use.listed == 1 ? body_.packs.size() - packs_before : 0;
    }
  }
  saved_count_ += records.awaited == nullptr ? records.rows.size() : 0;
  records_.push_back(std::move(records));
  return new_packs;
}

PageDraft PageDraft::next() const {
  const auto more_than = [](const auto& used) { return used.size() + used.size() / 2; };
  PageDraft draft;
  draft.body_.packs.reserve(more_than(body_.packs));
  draft.acceptances_.reserve(more_than(acceptances_));
  draft.records_.reserve(more_than(records_));
  draft.pack_places_.reserve(more_than(pack_places_));
  draft.list_places_.reserve(more_than(list_places_));
  return draft;
}

}  // namespace pluck
