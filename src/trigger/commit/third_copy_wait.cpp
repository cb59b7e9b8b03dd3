#include "trigger/commit/third_copy_wait.h"

#include <algorithm>

#include "log/reserve.h"

namespace pluck {
namespace {

constexpr Duration patience = 1s;

}  // namespace

ThirdCopyWait::ThirdCopyWait(const Office& office, const PageHeader& head)
    : waiting_through_(head.number), storage_nodes_(head.state.storage_nodes) {
  if (is_salvage(office.epoch, head)) {
    waiting_through_ = head.number + 2;
  } else if (head.state.ending != LogEnding::none || office.lineage) {
    // A search may have found the page after a clean end on two nodes, before that had its third copy.
    waiting_through_ = head.number + 1;
  }
}

void ThirdCopyWait::begin_page(const PageHeader& header) {
  if (header.state.ending != LogEnding::none) {
    waiting_through_ = std::max(waiting_through_, header.number + 1);
  }
  const bool has_other_nodes = header.state.storage_nodes != storage_nodes_;
  storage_nodes_ = header.state.storage_nodes;
  waiting_ =
      header.number <= waiting_through_ || has_other_nodes ? std::optional(header.number) : std::nullopt;
}

void ThirdCopyWait::on_stored(Instant now) {
  deadline_ = now + patience;
}

void ThirdCopyWait::on_third(PageNumber page) {
  if (waiting_ == page) {
    waiting_.reset();
  }
}

std::optional<Instant> ThirdCopyWait::held_until(Instant now) const {
  return waiting_ && now < deadline_ ? std::optional(deadline_) : std::nullopt;
}

}  // namespace pluck
