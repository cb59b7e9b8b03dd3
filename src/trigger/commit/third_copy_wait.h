#pragma once

#include <optional>

#include "format/page.h"
#include "trigger/model/office.h"

namespace pluck {

/// Decides which few pages wait for their third copy before they count as written, because a search of the
/// disks relies on that (T9, T10). All others commit on two.
///
/// None waits for a node that is out or refuses, since one failed node must not stop the log.
class ThirdCopyWait {
 public:
  /// `head` is the page that the epoch follows.
  ThirdCopyWait(const Office& office, const PageHeader& head);

  /// Call it for each page, in order.
  void begin_page(const PageHeader& header);
  /// The page is on two nodes.
  void on_stored(Instant now);
  /// The third node has answered for this page, or there is none.
  void on_third(PageNumber page);
  /// Until when the page that is on two nodes is held back, if it is.
  std::optional<Instant> held_until(Instant now) const;

 private:
  PageNumber waiting_through_;  ///< Pages up to this one wait.
  uint32_t storage_nodes_;      ///< As of the page before.
  std::optional<PageNumber> waiting_;
  Instant deadline_{};
};

}  // namespace pluck
