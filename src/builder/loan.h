#pragma once

#include <utility>

#include "builder/credit.h"

namespace pluck {

/// The credit that one request holds. It goes back however the request ends.
class Loan {
 public:
  Loan() = default;
  Loan(Credit& credit, Lane lane, uint64_t bytes)
      : credit_(&credit), bytes_(bytes), lane_(lane), ahead_(credit.take(lane, bytes)) {}
  Loan(Loan&& other) noexcept { *this = std::move(other); }
  Loan& operator=(Loan&& other) noexcept {
    give_back();
    credit_ = other.credit_;
    bytes_ = std::exchange(other.bytes_, 0);
    lane_ = other.lane_;
    ahead_ = other.ahead_;
    return *this;
  }
  ~Loan() { give_back(); }

  /// What it still holds.
  uint64_t bytes() const { return bytes_; }
  Ahead ahead() const { return ahead_; }

  void give_back() {
    if (bytes_ > 0) {
      credit_->give_back(lane_, std::exchange(bytes_, 0));
    }
  }

 private:
  Credit* credit_ = nullptr;
  uint64_t bytes_ = 0;
  Lane lane_ = Lane::small;
  Ahead ahead_ = Ahead::some;
};

}  // namespace pluck
