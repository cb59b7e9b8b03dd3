#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "format/storage_messages.h"

namespace pluck {

/// The pages that a leader has freed. A later one may use their numbers again, after a salvage.
struct FreedPages {
  Epoch epoch;
  RangeSet<PageNumber> pages;

  bool has(Epoch of, PageNumber page) const { return of <= epoch && pages.contains(page); }
  bool has(const BlobLabel& label) const {
    return label.kind != BlobKind::pack && has(label.epoch, label.page);
  }
};

/// Finds a node's log pages by their numbers.
///
/// A leader names its pages with consecutive serials, so one entry describes all the pages of an epoch,
/// however long that lasts.
class PageIndex {
 public:
  void add(const BlobId& id, const BlobLabel& label);
  /// The page that best fits the search, of those that the node still holds.
  std::optional<BlobId> find(const PageSearch& search, absl::FunctionRef<bool(const BlobId&)> is_held) const;
  /// Shows the names that freed pages may have, and forgets them. False if it has stopped at the limit.
  bool take(const FreedPages& freed, size_t limit, absl::FunctionRef<void(const BlobId&)> visit);

 private:
  struct Series {
    Epoch epoch;
    uint64_t writer = 0;
    uint64_t offset = 0;  ///< A page's serial less its number, modulo 2^64.

    friend auto operator<=>(const Series&, const Series&) = default;
  };

  std::map<Series, RangeSet<PageNumber>> series_;  ///< The node's pages, and others between them.
};

}  // namespace pluck
