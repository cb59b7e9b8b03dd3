#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "format/page.h"
#include "trigger/intake/candidate.h"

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
  };

  void add_accepted(TriggerId trigger, const Candidate& candidate, uint32_t cursor);
  /// Returns how many of the packs are new to this page.
  size_t add_saved(TriggerId trigger, std::span<const PackRef* const> packs, std::vector<Gap> missing);
  void add_event(RunEvent event) { body_.events.push_back(std::move(event)); }

  /// Leaves the draft empty, with room for as much again.
  Finished finish(PageNumber number);

 private:
  PageBody body_;     ///< But for its `accepted`.
  Encoder accepted_;  ///< Those entries.
  uint64_t accepted_count_ = 0;
  PageContents contents_;
  absl::flat_hash_map<BlobId, uint32_t> pack_places_;
};

}  // namespace pluck
