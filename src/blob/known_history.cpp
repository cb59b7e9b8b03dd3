#include "blob/known_history.h"

namespace pluck {

bool KnownHistory::admits(const FolderIdentity& folder) const {
  return !folder.fault && (!followed_ || !folder.reached || followed_->lineage.includes(*folder.reached));
}

void KnownHistory::follow(const StorageOrders& orders) {
  if (orders.lineage == Lineage{}) {
    followed_.reset();
    return;
  }
  followed_ = orders;
  if (orders.as_of >= position_.place || !orders.lineage.includes(position_)) {
    take(orders.position(), orders.retired, orders.draining);
  }
}

void KnownHistory::hear(const StorageState& state) {
  if (!state.folder.reached || !admits(state.folder)) {
    return;
  }
  const LogPosition& position = *state.folder.reached;
  const bool is_confirmed = state.confirmed && !followed_;
  const bool is_later =
      std::pair(is_confirmed, position.place) > std::pair(is_confirmed_ && !followed_, position_.place);
  if (is_later || (is_confirmed && position.cluster != position_.cluster)) {
    take(position, state.retired, state.draining);
    is_confirmed_ = is_confirmed;
  }
}

void KnownHistory::take(const LogPosition& position, const std::vector<StorageId>& retired,
                        const std::vector<StorageId>& draining) {
  position_ = position;
  latest_.retired = retired;
  latest_.draining = draining;
}

}  // namespace pluck
