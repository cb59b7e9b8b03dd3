#include "storage/swap_guard.h"

#include <utility>

namespace pluck {

bool SwapGuard::is_known() {
  const std::optional<FileIdentity> now = identity_of(folder_);
  const std::lock_guard lock(mutex_);
  known_ = known_ ? known_ : now;
  // If it cannot be reached, the write will fail and say why.
  return !now || now == known_;
}

void SwapGuard::before_listing() {
  const std::optional<FileIdentity> now = identity_of(folder_);
  const std::lock_guard lock(mutex_);
  if (const bool is_again = std::exchange(last_listed_, now) == now; now && (is_again || !known_)) {
    known_ = now;
  }
}

void SwapGuard::on_created() {
  const std::optional<FileIdentity> now = identity_of(folder_);
  const std::lock_guard lock(mutex_);
  known_ = now;
}

}  // namespace pluck
