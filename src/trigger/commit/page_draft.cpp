#include "trigger/commit/page_draft.h"

#include "log/catalog.h"

namespace pluck {

void PageDraft::add_accepted(TriggerId trigger, const Candidate& candidate, uint32_t cursor) {
  static_assert(boost::pfr::tuple_size_v<Accepted> == 4);
  accepted_.put(trigger);
  accepted_.put_encoded(candidate.encoded);
  accepted_.put(cursor);
  accepted_.put(candidate.modules);
  ++accepted_count_;
  note_accepted(contents_, trigger, candidate.window);
}

size_t PageDraft::add_saved(TriggerId trigger, std::span<const PackRef* const> packs,
                            std::vector<Gap> missing) {
  const size_t packs_before = body_.packs.size();
  Saved& saved = body_.saved.emplace_back();
  saved.trigger = trigger;
  saved.missing = std::move(missing);
  for (const PackRef* pack : packs) {
    if (!body_.packs.empty() && body_.packs.back().blob.id == pack->blob.id) {
      saved.packs.push_back(body_.packs.size() - 1);
      continue;
    }
    const auto [place, is_new] = pack_places_.try_emplace(pack->blob.id, body_.packs.size());
    if (is_new) {
      body_.packs.push_back(*pack);
    }
    saved.packs.push_back(place->second);
  }
  return body_.packs.size() - packs_before;
}

PageDraft::Finished PageDraft::finish(PageNumber number) {
  static_assert(boost::pfr::tuple_size_v<PageBody> == 4);
  Encoder events;
  events.put(body_.events);
  events.put(accepted_count_);
  accepted_.put(body_.packs);
  accepted_.put(body_.saved);
  Finished finished{summarise(number, body_, std::move(contents_)), events.bytes(), accepted_.bytes()};
  finished.saved.reserve(body_.saved.size());
  for (const Saved& saved : body_.saved) {
    finished.saved.push_back(saved.trigger);
  }
  *this = {};
  accepted_.reserve(finished.entries.size());
  body_.saved.reserve(finished.saved.size() + finished.saved.size() / 2);
  return finished;
}

}  // namespace pluck
