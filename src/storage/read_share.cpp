#include "storage/read_share.h"

#include <algorithm>

namespace pluck {
namespace {

/// What readers may add to a write, beyond doubling it. A record waits for two or three writes in a row.
constexpr Duration allowance = 4ms;
constexpr double growth = 1.25;
constexpr double cut = 0.5;
constexpr Duration memory = 10s;

}  // namespace

void ReadShare::on_written(Duration took, bool is_wanted, Instant now) {
  // A disk's speed changes. It is measured again without the readers, or their delay would become the norm.
  if (now >= forgets_at_) {
    forgets_at_ = now + memory;
    quickest_ = took;
    reads_ = least;
  }
  quickest_ = std::min(quickest_, took);
  // A write that began before a change says nothing of it.
  const Instant began = now - took;
  if (took > 2 * quickest_ + allowance) {
    if (began >= cut_at_) {
      reads_ = std::max(least, reads_ * cut);
      cut_at_ = grown_at_ = now;
    }
  } else if (is_wanted && began >= grown_at_ + allowance) {
    reads_ = std::min(most, reads_ * growth);
    grown_at_ = now;
  }
}

}  // namespace pluck
