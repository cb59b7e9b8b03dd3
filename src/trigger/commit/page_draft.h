#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "format/page.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/pack_uses.h"
#include "trigger/model/rows.h"

namespace pluck {

/// The entries of a log page, as the Rows that they are to be made of. It gives each list of packs its place,
/// and does nothing for each trigger: that is left to encode_page().
class PageDraft {
 public:
  struct Acceptances {
    Rows rows;  ///< A whole batch.
    BatchDecisions decisions;
    bool is_dump = false;
  };
  struct Records {
    Rows rows;
    SharedUses uses;
    std::vector<RowGaps> gaps;
    bool merges_gaps = false;
    SharedLinks awaited;  ///< Null unless they are interim records.
  };

  void add(Acceptances acceptances);
  /// Returns how many of their single packs are new to this page.
  size_t add(Records records);
  void add(RunEvent event) { body_.events.push_back(std::move(event)); }
  /// Whether the page has so many lists of packs that it should take no others, and lacks one of these.
  bool lacks_room_for(RowSet rows, std::span<const PackUse> uses) const;
  /// An empty draft with room for as much again.
  PageDraft next() const;

  /// It lacks the accepted, saved and interim entries.
  const PageBody& body() const { return body_; }
  const std::vector<Acceptances>& acceptances() const { return acceptances_; }
  const std::vector<Records>& records() const { return records_; }
  /// In PageBody::packs for a list of one pack, and otherwise in PageBody::pack_lists.
  uint32_t place_of(const PackUse& use) const { return list_places_.at(use.list.get()); }
  size_t accepted_count() const { return accepted_count_; }
  size_t saved_count() const { return saved_count_; }
  /// An upper bound, with the packs that only the lists name.
  size_t list_bytes() const { return list_bytes_; }

 private:
  uint32_t add_pack(const PackRef& pack);
  uint32_t add_list(std::span<const PackRef> list);

  PageBody body_;
  std::vector<Acceptances> acceptances_;
  std::vector<Records> records_;
  size_t accepted_count_ = 0;
  size_t saved_count_ = 0;
  absl::flat_hash_map<BlobId, uint32_t> pack_places_;
  /// `records_` keeps the lists alive, so no other has the same address.
  absl::flat_hash_map<const std::vector<PackRef>*, uint32_t> list_places_;
  size_t list_bytes_ = 0;
};

}  // namespace pluck
