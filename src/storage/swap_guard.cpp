#include "storage/swap_guard.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

namespace pluck {

std::optional<SwapGuard::Identity> SwapGuard::identify() const {
  struct statx facts{};
  if (::statx(AT_FDCWD, folder_.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) {
    return std::nullopt;
  }
  const statx_timestamp born = (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
  return Identity{facts.stx_ino, born.tv_sec, born.tv_nsec};
}

bool SwapGuard::is_known() {
  const std::optional<Identity> now = identify();
  const std::lock_guard lock(mutex_);
  known_ = known_ ? known_ : now;
  // If it cannot be reached, the write will fail and say why.
  return !now || now == known_;
}

void SwapGuard::before_listing() {
  const std::optional<Identity> now = identify();
  const std::lock_guard lock(mutex_);
  if (const bool is_again = std::exchange(last_listed_, now) == now; now && (is_again || !known_)) {
    known_ = now;
  }
}

void SwapGuard::on_created() {
  const std::optional<Identity> now = identify();
  const std::lock_guard lock(mutex_);
  known_ = now;
}

}  // namespace pluck
