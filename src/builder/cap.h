#pragma once

#include <memory>
#include <optional>

#include "format/builder_messages.h"

namespace pluck {

/// Limits the bytes that a builder has asked of other hosts and not yet received (B1). They are counted
/// before compression, which may gain nothing.
///
/// The default is half of a shallow switch queue, which then holds the replies even if all come at once. It
/// does not grow to fill a long path, since nobody can know which sources will answer together
/// (journal/bugs/121). It grows only while all replies come from within this machine, and pass no switch.
class Cap {
 public:
  static constexpr uint64_t least = 128U << 10;
  static constexpr uint64_t most = 4U << 20;

  /// `fixed` is 0 for the default.
  explicit Cap(uint64_t fixed) : fixed_(fixed) {}

  uint64_t bytes() const;
  bool is_fixed() const { return fixed_ > 0; }
  bool has_network() const { return has_network_; }
  bool allows(JobClass job_class, uint64_t bytes) const;

  struct GiveBack {
    JobClass job_class;
    uint64_t bytes;
    void operator()(Cap* cap) const;
  };
  /// The part of the cap that one request holds. It goes back however the request ends.
  using Loan = std::unique_ptr<Cap, GiveBack>;
  Loan lend(JobClass job_class, uint64_t bytes);

  struct Reply {
    uint64_t bytes = 0;
    Duration took{};
    std::optional<Duration> round_trip;  ///< The least of its connection, if that crosses a network.
  };
  void on_reply(const Reply& reply);

 private:
  uint64_t fixed_;
  uint64_t lent_ = 0;
  ByClass<uint64_t> lent_to_;
  bool has_network_ = false;
  uint64_t window_ = least;   ///< The cap without a network.
  uint64_t swift_bytes_ = 0;  ///< What the port has been seen to pass on swiftly. Bulk work may use as much.
};

}  // namespace pluck
