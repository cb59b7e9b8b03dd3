#pragma once

#include <optional>

#include "core/lifetime.h"
#include "net/knock.h"
#include "net/world.h"
#include "trigger/model/office.h"

namespace pluck {

/// Tells a standby that the leader's process has ended, long before silence would.
///
/// It takes three signs: a connection to the leader closes, its host refuses another, and the leader misses a
/// swap. A host that is slow, frozen or cut off refuses nothing, so it keeps the usual patience. A firewall
/// can give the first two signs, so they count once in an epoch, and lapse when the leader goes on swapping.
/// A wrong verdict costs a takeover and nothing else (T5, T6).
class ExitWatch {
 public:
  /// Without a `knock` it never has a verdict.
  ExitWatch(const World& world, Knock knock, bool was_deposed);

  /// For each value that etcd has shown, in their order.
  void on_office(const Office& office);
  /// A connection to that trigger node has closed.
  void on_close(const Node& colleague);
  Instant step();

  /// Whether the first sign is fresh, or the second stands.
  bool suspects() const { return is_refused() || world_.now() < knocks_until_; }
  bool is_refused() const;
  /// After a refusal: for how long etcd must show no swap.
  std::optional<Duration> patience() const;

 private:
  /// What is known of one leader.
  struct Term {
    uint64_t token = 0;
    Epoch epoch;
    uint32_t holder = 0;
    uint64_t beat = 0;
    Instant beat_seen_at;
    Duration swap_interval{};  ///< A moving average.
    std::optional<Instant> refused_at;
    /// The last that a leader could have reached that was dead by then.
    std::optional<uint64_t> last_beat;
  };

  bool has_lapsed() const { return term_->last_beat && term_->beat > *term_->last_beat; }

  const World& world_;
  Knock knock_;
  Instant heeds_from_;
  std::optional<Term> term_;
  const Node* leader_ = nullptr;  ///< Once a connection to it has closed.
  Instant knocks_until_ = Instant::min();
  Instant next_knock_;
  bool is_knocking_ = false;
  Lifetime lifetime_;
};

}  // namespace pluck
