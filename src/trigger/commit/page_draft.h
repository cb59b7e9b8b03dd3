#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "format/page.h"
#include "trigger/model/candidate.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/record_packs.h"

namespace pluck {

/// The entries of the next log page. Decisions go into it as their clients encoded them.
class PageDraft {
 public:
  /// The encoded PageBody is `events` and then `entries`.
  struct Finished {
    PageContents contents;
    Bytes events;
    Bytes entries;
    std::vector<TriggerId> saved;
    std::vector<std::pair<TriggerId, SharedLinks>> interim;
  };

  void add_accepted(TriggerId trigger, const Candidate& candidate, uint32_t cursor);
  /// With `awaited` it is an interim record. Returns how many of its single packs are new to this page.
  size_t add_saved(TriggerId trigger, RecordPacks packs, std::vector<Gap> missing,
                   const SharedLinks& awaited = {});
  /// Whether the page has so many lists of packs that it should take no others, and lacks one of these.
  bool lacks_room_for(std::span<const ListedPacks> lists) const;
  void add_event(RunEvent event) { body_.events.push_back(std::move(event)); }

  /// Leaves the draft empty, with room for as much again.
  Finished finish(PageNumber number);

 private:
  Saved& add_interim(TriggerId trigger, const SharedLinks& awaited);
  uint32_t place_of(const PackRef& pack);
  uint32_t place_of(const PackList& list);

  uint64_t serial_ = 1;  ///< For HeldList::draft.
  PageBody body_;        ///< But for `accepted` and `saved`, which are encoded while they are in the cache.
  Encoder accepted_{stored_version};
  uint64_t accepted_count_ = 0;
  Encoder saved_{stored_version};
  std::vector<TriggerId> saved_triggers_;
  Saved last_saved_;  ///< For its memory.
  PageContents contents_;
  std::vector<std::pair<TriggerId, SharedLinks>> interim_;
  absl::flat_hash_map<BlobId, uint32_t> pack_places_;
  absl::flat_hash_map<PackList, uint32_t> list_places_;
  size_t list_bytes_ = 0;  ///< An upper bound, with the packs that only the lists name.
};

}  // namespace pluck
