#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "blob/blob_store.h"
#include "core/lifetime.h"
#include "log/hole.h"

namespace pluck {

/// Reads the pages of the log that may hold something wanted, oldest first. It descends the catalog, skipping
/// what cannot match, and keeps a bounded number of reads ahead of its consumer. This is the only way in
/// which anything reads the log.
///
/// A lost page is passed to `on_hole` from inside next(), in its place among the pages. If it held the names
/// of earlier pages, the storage nodes are asked for those by number. Without `on_hole` a lost page is an
/// error, and so is a lost head in any case.
class LogScan {
 public:
  /// Must hold for a set of pages if it holds for one of them.
  using Wanted = std::function<bool(const PageContents&)>;

  LogScan(BlobSource& blobs, const BlobRef& head, Wanted wanted, OnHole on_hole = {});
  /// Reads just the page that is named.
  struct OnePage {};
  LogScan(OnePage tag, BlobSource& blobs, const BlobRef& page);

  /// The next page, if it has arrived. Call it again after each event, until finished().
  std::optional<Page> next();
  /// Whether there will be no more pages, because all were returned or because of error().
  bool finished() const { return error_ || pending_.empty(); }
  const std::optional<Error>& error() const { return error_; }
  /// Known before anything is returned.
  const LogState& head_state() const { return head_state_; }

  /// From now on, pages that cannot be read for now are passed to `on_hole` too, as `unreachable`.
  void pass_over_unreachable() { passes_unreachable_ = true; }
  /// Does that at once with the pages that have been asked for and have not arrived, but for the head.
  void stop_waiting();

 private:
  /// The pages of one catalog entry. That of the head has no contents.
  struct Subtree {
    CatalogEntry entry;
    std::optional<BlobId> follows;  ///< The page before them, if there is one.
    Epoch latest_epoch;
    BlobRef named_by;  ///< The page whose catalog has the entry.
    bool requested = false;
    bool expanded = false;     ///< Whether its earlier pages stand before it in pending_.
    bool is_beside = false;    ///< None of them is of the run that the source has.
    std::optional<Page> page;  ///< The last of them that can be read.
    std::optional<Hole> hole;  ///< Those after it.

    Range<PageNumber> pages() const { return entry.contents.pages; }
    bool is_head() const { return entry.contents.pages.end == PageNumber{0}; }
    bool has_arrived() const { return page || hole || is_beside; }
  };
  using Held = std::shared_ptr<Subtree>;

  void read_ahead();
  void read(const Held& subtree, const BlobRef& ref, PageNumber number);
  void take_instead(Subtree& subtree, Page last_of_run);
  void take(Subtree& subtree, Page page);
  void take_if_same_epoch(const Held& subtree, const LabelledBlob& found, const BlobRef& later);
  void look_before(const Held& subtree, PageNumber end);
  void fail(Subtree& subtree, const Error& error);
  void expand(size_t place);

  BlobSource& blobs_;
  Wanted wanted_;
  OnHole on_hole_;
  bool passes_unreachable_ = false;
  LogState head_state_;
  std::deque<Held> pending_;
  size_t looked_at_ = 0;  ///< How many of pending_ the last read_ahead() covered.
  size_t taken_ = 0;      ///< How many have left since.
  std::optional<Error> error_;
  Lifetime lifetime_;
};

}  // namespace pluck
