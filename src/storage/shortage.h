#pragma once

#include <atomic>
#include <functional>

namespace pluck {

/// A process that lacks descriptors or memory learns nothing about its files. If such a failure were passed
/// on, it would be taken for damage, so the call is repeated instead. Any thread may use this.
class Shortage {
 public:
  /// `call` returns an errno, or 0. So does this, once `call` has failed for another reason or not at all.
  int outlast(const std::function<int()>& call);
  /// The errno for which calls are waiting, or 0.
  int cause() const { return waiting_ > 0 ? cause_.load() : 0; }
  /// Lets the calls fail, so that their threads can end.
  void give_up() { has_given_up_ = true; }

 private:
  std::atomic<int> waiting_ = 0;
  std::atomic<int> cause_ = 0;
  std::atomic<bool> has_given_up_ = false;
};

}  // namespace pluck
