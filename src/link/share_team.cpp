#include "link/share_team.h"

namespace pluck {

ShareTeam::ShareTeam(size_t shares, Duration patience, Work work, Clock clock)
    : patience_(patience), work_(std::move(work)), clock_(std::move(clock)), shares_(shares) {
  for (Share& share : shares_) {
    share.begun_at = clock_();
  }
}

void ShareTeam::take_turn(Range<size_t> own) {
  for (size_t index = own.begin; index < own.end; ++index) {
    work_on(index);
  }
  for (size_t place = own.end; place < own.begin + shares_.size(); ++place) {
    if (const size_t index = place % shares_.size(); clock_() - shares_[index].begun_at.load() >= patience_) {
      work_on(index);
    }
  }
}

void ShareTeam::work_on(size_t index) {
  Share& share = shares_[index];
  if (!share.is_taken.exchange(true)) {
    share.begun_at = clock_();
    work_(index);
    share.is_taken = false;
  }
}

}  // namespace pluck
