// The greatest lead over the steady clock that a link's packets have had of late. That is the lead of a
// packet that nothing has held up.
//
// "Of late" is the last one or two seconds in which the link sent anything. So a clock that was once ahead
// earns no lasting trust, and a silence forgets nothing.
#pragma once

#include <algorithm>
#include <optional>

#include "core/units.h"
#include "ring/link_health.h"

namespace pluck {

class UsualLead {
 public:
  /// `kept` takes it to the next process, unless it is null. It is 0 while nothing is known, and negative
  /// while the link has left it, and odd if that was by a step back. A longer `spell` makes "of late" as much
  /// longer.
  explicit UsualLead(SharedWord* kept, Duration spell = 1s) : kept_(kept), spell_(spell) {
    if (const Duration word{kept == nullptr ? 0 : kept->load()}; word != 0ns) {
      const Duration most = end_of_time.time_since_epoch();
      before_ = std::chrono::abs(std::clamp(word, -most, most));
      is_left_ = word < 0ns;
      went_back_ = is_left_ && word.count() % 2 != 0;
    }
  }

  /// Nothing, until the link has been watched for long enough that a delay would have ended.
  std::optional<Duration> value() const { return before_ ? std::max(before_, latest_) : std::nullopt; }
  /// Whether the link's clock has leapt away from it, and has neither returned nor been believed.
  bool is_left() const { return is_left_; }
  bool is_left_by_a_step_back() const { return went_back_; }

  void note(Duration lead, Instant at, Duration first_watch) {
    if (!latest_) {
      since_ = at;
    }
    latest_ = std::max(latest_.value_or(lead), lead);
    if (at - since_ >= (before_ ? spell_ : first_watch)) {
      set(latest_);
    }
  }
  /// Forgets all else.
  void set(std::optional<Duration> lead, bool is_left = false, bool went_back = false) {
    before_ = lead;
    latest_.reset();
    is_left_ = is_left;
    went_back_ = went_back;
    if (kept_ != nullptr) {
      const int64_t count = lead.value_or(0ns).count();
      kept_->store(is_left ? -(count / 2 * 2 + (went_back ? 1 : 0)) : count, std::memory_order_relaxed);
    }
  }
  /// Keeps what is known so far, or else `otherwise`, until the next set().
  void leave(Duration otherwise, bool went_back) {
    set(std::max(before_, latest_).value_or(otherwise), true, went_back);
  }

 private:
  SharedWord* kept_;
  Duration spell_;
  std::optional<Duration> before_;  ///< The greatest in the spell before this one.
  std::optional<Duration> latest_;
  Instant since_;
  bool is_left_ = false;
  bool went_back_ = false;
};

}  // namespace pluck
