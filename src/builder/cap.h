#pragma once

#include <memory>

#include "format/builder_messages.h"
#include "net/tcp_counters.h"

namespace pluck {

/// Limits the bytes that a builder has asked of other hosts and not yet received (B1). They are counted
/// before compression, which may gain nothing.
///
/// No one figure serves every network. On a short path it is half of a shallow switch queue, which then holds
/// the replies even if all come at once. A long path keeps most of them elsewhere, so there the cap grows
/// while it is used and replies are prompt. As in TCP, it grows quickly until the first overflow, and each
/// overflow halves it. A lone loss is not taken for one, since the cap grows back only slowly. Nor are
/// losses at a rate that has been seen to go on under the least cap. Without a network it grows likewise.
class Cap {
 public:
  static constexpr uint64_t least = 128U << 10;
  static constexpr uint64_t most = 4U << 20;
  /// Stands for the round trip of a connection within one machine, which passes no switch.
  static constexpr Duration no_network = Duration::max();

  /// `fixed` is 0 to fit the cap to the network.
  explicit Cap(uint64_t fixed) : fixed_(fixed) {}

  uint64_t bytes() const;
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
    Duration least_round_trip{};  ///< Of its connection, or `no_network`.
    bool was_lost = false;        ///< Whether a packet of it had to be sent again.
  };
  void on_reply(const Reply& reply);

 private:
  uint64_t fixed_;
  uint64_t lent_ = 0;
  ByClass<uint64_t> lent_to_;
  Duration round_trip_ = no_network;  ///< The least of any connection.
  uint64_t on_long_path_ = least;
  uint64_t swift_bytes_ = 0;  ///< What the port has been seen to pass on swiftly. Bulk work may use as much.
  bool has_overflowed_ = false;
  double losses_ = 0;                  ///< Recent ones. They leak away with each reply.
  double tolerated_losses_ = 1;        ///< In a thousand replies.
  uint64_t bytes_until_next_cut_ = 0;  ///< One overflow hits many connections, and halves the cap once.
};

}  // namespace pluck
