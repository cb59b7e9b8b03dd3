#include "trigger/commit/page_draft.h"

#include <absl/container/btree_map.h>

#include <bit>

#include "core/limit.h"
#include "log/catalog.h"

namespace pluck {
namespace {

constexpr Limit most_list_bytes{"bytes of a page's lists", 2U << 20};

/// They come in any order, but most lie close together.
RangeSet<TriggerId> set_of(std::span<const TriggerId> triggers) {
  constexpr uint64_t word_bits = 64;
  absl::btree_map<uint64_t, uint64_t> words;
  auto word = words.end();
  for (const TriggerId trigger : triggers) {
    if (word == words.end() || word->first != trigger.value / word_bits) {
      word = words.try_emplace(trigger.value / word_bits).first;
    }
    word->second |= uint64_t{1} << trigger.value % word_bits;
  }
  RangeSet<TriggerId> set;
  for (auto [number, bits] : words) {
    for (; bits != 0; bits &= bits - 1) {
      const TriggerId trigger{number * word_bits + std::countr_zero(bits)};
      set.add({trigger, trigger + 1});
    }
  }
  return set;
}

}  // namespace

void PageDraft::add_accepted(TriggerId trigger, const Candidate& candidate, uint32_t cursor) {
  static_assert(boost::pfr::tuple_size_v<Accepted> == 4);
  accepted_.put(trigger);
  accepted_.put_encoded(candidate.encoded);
  accepted_.put(cursor);
  accepted_.put(candidate.modules);
  ++accepted_count_;
  if (candidate.is_dump) {
    note_accepted_dump(contents_, trigger, candidate.window, candidate.id.t);
  } else {
    note_accepted(contents_, trigger, candidate.window);
  }
}

uint32_t PageDraft::place_of(const PackRef& pack) {
  if (!body_.packs.empty() && body_.packs.back().blob.id == pack.blob.id) {
    return body_.packs.size() - 1;
  }
  const auto [place, is_new] = pack_places_.try_emplace(pack.blob.id, body_.packs.size());
  if (is_new) {
    body_.packs.push_back(pack);
  }
  return place->second;
}

uint32_t PageDraft::place_of(const PackList& list) {
  const auto [place, is_new] = list_places_.try_emplace(list, body_.pack_lists.size());
  if (is_new) {
    const size_t packs_before = body_.packs.size();
    std::vector<uint32_t>& places = body_.pack_lists.emplace_back();
    places.reserve(list->size());
    for (const PackRef& pack : *list) {
      places.push_back(place_of(pack));
    }
    list_bytes_ +=
        sizeof(uint32_t) * (places.size() + 1) + sizeof(PackRef) * (body_.packs.size() - packs_before);
  }
  return place->second;
}

bool PageDraft::lacks_room_for(std::span<const ListedPacks> lists) const {
  return list_bytes_ > most_list_bytes() && !std::ranges::all_of(lists, [this](const ListedPacks& packs) {
           return packs.list->is_single || list_places_.contains(packs.list->packs);
         });
}

Saved& PageDraft::add_interim(TriggerId trigger, const SharedLinks& awaited) {
  if (interim_.empty() || interim_.back().second != awaited) {
    body_.interim.push_back({*awaited});
  }
  interim_.emplace_back(trigger, awaited);
  return body_.interim.back().records.emplace_back();
}

size_t PageDraft::add_saved(TriggerId trigger, RecordPacks packs, std::vector<Gap> missing,
                            const SharedLinks& awaited) {
  Saved& saved = awaited == nullptr ? last_saved_ : add_interim(trigger, awaited);
  saved.trigger = trigger;
  saved.missing = std::move(missing);
  saved.lists.resize(0);
  saved.packs.resize(0);
  size_t new_packs = 0;
  for (const auto& [list, count] : packs) {
    if (std::exchange(list->draft, serial_) != serial_) {
      const size_t packs_before = body_.packs.size();
      list->place = list->is_single ? place_of(list->packs->front()) : place_of(list->packs);
      new_packs += list->is_single ? body_.packs.size() - packs_before : 0;
    }
    if (!list->is_single) {
      saved.lists.push_back({list->place, count});
    } else if (count > 0) {
      saved.packs.push_back(list->place);
    }
  }
  if (awaited == nullptr) {
    saved_.put(saved);
    saved_triggers_.push_back(trigger);
  }
  return new_packs;
}

PageDraft::Finished PageDraft::finish(PageNumber number) {
  static_assert(boost::pfr::tuple_size_v<PageBody> == 7);
  Encoder events{stored_version};
  events.put(body_.events);
  events.put(accepted_count_);
  accepted_.put(body_.packs);
  accepted_.put(saved_triggers_.size());
  // A trigger is written as its difference from the one before. So the first of `saved_` is written anew, and
  // what follows goes on from the last.
  Encoder& last = saved_triggers_.empty() ? accepted_ : saved_;
  last.put(body_.pack_lists);
  last.put(body_.interim);
  if (!saved_triggers_.empty()) {
    accepted_.put(saved_triggers_.front());
    accepted_.put_encoded(saved_.view().subspan(encode(saved_triggers_.front(), stored_version).size()));
  }
  contents_.saved = set_of(saved_triggers_);
  for (const RunEvent& event : body_.events) {
    if (const auto* dump = std::get_if<DumpSaved>(&event.what)) {
      std::erase(saved_triggers_, dump->accepted.trigger);
    }
  }
  Finished finished{summarise(number, body_, std::move(contents_)), events.bytes(), accepted_.bytes(),
                    std::move(saved_triggers_), std::move(interim_)};
  const size_t saved_bytes = saved_.size();
  const size_t packs = body_.packs.size();
  const size_t lists = body_.pack_lists.size();
  const uint64_t serial = serial_;
  *this = {};
  serial_ = serial + 1;
  body_.packs.reserve(packs + packs / 2);
  pack_places_.reserve(packs + packs / 2);
  list_places_.reserve(lists + lists / 2);
  accepted_.reserve(finished.entries.size());
  saved_.reserve(saved_bytes);
  saved_triggers_.reserve(finished.saved.size() + finished.saved.size() / 2);
  return finished;
}

}  // namespace pluck
