#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "builder/cap.h"

namespace pluck {

/// Lets one source at a time owe more than the Cap allows (B1). Across a long path, or from a host that
/// stutters, the cap alone would leave the port idle.
///
/// One source cannot cause an incast: its replies come one after another, no faster than its own port and its
/// TCP send them. It holds the window until it has answered or is disconnected, so no second source can
/// answer on top of it. While its replies fill the port, nothing else is to be asked for.
///
/// The window and the cap together are what the builder's port has been seen to pass on in 10 ms, or in four
/// round trips. That bounds how long a later request waits behind them, and it shuts the window behind a slow
/// port.
///
/// That does not hold for a host whose parts are taken over. It is sick, so each round trip to it can take
/// tens of milliseconds, and it shows nothing of this port. It is asked for whole parts, as it would have
/// sent whole packs to a partner (journal/sick-hosts.md).
class WideWindow {
 public:
  /// Each source has a place in `is_taken_over`.
  explicit WideWindow(const std::vector<bool>& is_taken_over);

  uint64_t bytes() const { return port_bytes_; }
  bool is_taken_over(uint32_t source) const { return sources_[source].is_taken_over; }
  std::optional<uint32_t> holder() const { return turn_ ? std::optional(turn_->source) : std::nullopt; }
  bool allows(uint32_t source, uint64_t bytes, Instant now) const;
  /// Until then the holder's replies are filling the port.
  Instant busy_until() const { return turn_ ? turn_->busy_until : Instant{}; }

  struct GiveBack {
    uint64_t bytes;
    uint64_t owed;  ///< By the source when it was asked, with these.
    void operator()(WideWindow* window) const;
  };
  using Loan = std::unique_ptr<WideWindow, GiveBack>;
  Loan lend(uint32_t source, uint64_t bytes, Instant now);

  /// For every reply from another host. `round_trip` is the least of its connection.
  void on_reply(uint32_t source, uint64_t bytes, Duration round_trip, Instant now);
  /// For a reply to a request that had a loan.
  void on_repaid(const Loan& loan, Duration took);
  /// Frees the window if its holder owes nothing.
  void step();

 private:
  struct Source {
    bool is_taken_over = false;
    uint64_t trusted = 0;  ///< What it can deliver long before it is overdue.
  };
  struct Turn {
    uint32_t source = 0;
    Instant began;
    Instant busy_until{};
    uint64_t lent = 0;
    uint64_t most_lent = 0;
    uint64_t largest_loan = 0;
    uint64_t best_burst = 0;
  };
  /// The replies that followed one within a short time.
  struct Burst {
    Instant ends{};
    uint64_t bytes = 0;
    uint64_t may_show = 0;  ///< A builder that was held up reads much at once, so each counts only so far.
  };

  std::vector<Source> sources_;
  uint64_t
      least_port_bytes_;  ///< A builder that takes parts over takes its port for one of 1 Gbit/s at least.
  uint64_t port_bytes_;
  std::optional<Turn> turn_;
  Burst burst_;
};

}  // namespace pluck
