#pragma once

#include <cstdint>

namespace pluck {

/// How much work a loop may still do before it leaves the rest to a later step. The leader's thread also
/// writes to etcd, and a standby takes over when those writes stop.
///
/// A unit is about what one trigger costs on one module, which is some tens of nanoseconds. Counting needs no
/// clock, and works in the simulator, where a step takes no time.
class Budget {
 public:
  /// A few milliseconds.
  static constexpr int64_t for_a_loop = 1 << 16;
  /// What a trigger costs apart from its modules.
  static constexpr int64_t per_trigger = 8;
  /// A decision may have megabytes of hits.
  static constexpr uint64_t decoded_bytes_per_unit = 64;

  explicit Budget(int64_t units = for_a_loop) : left_(units) {}

  void spend(uint64_t units) { left_ -= static_cast<int64_t>(units); }
  void spend_on_trigger(uint64_t modules) { spend(per_trigger + modules); }
  /// For rows that are handled together.
  void spend_on_rows(uint64_t rows, uint64_t modules) { spend(per_trigger + rows + modules); }
  bool is_spent() const { return left_ <= 0; }
  int64_t left() const { return left_; }

 private:
  int64_t left_;
};

}  // namespace pluck
