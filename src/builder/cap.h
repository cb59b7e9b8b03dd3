#pragma once

#include <memory>

#include "format/builder_messages.h"
#include "net/tcp_counters.h"

namespace pluck {

/// Limits the bytes that a builder has asked of other hosts and not yet received (B1). They are counted
/// before compression, which may gain nothing.
///
/// No one figure serves every network. On a short path it is half of a shallow switch queue, which then holds
/// the replies even if all come at once. A long path keeps most of them elsewhere, so there the cap also
/// has the bytes that were seen to be outside the queue while requests kept waiting for it. So a burst does
/// not raise it, and nor does a full port.
///
/// Sources that stall can still answer together. So the cap also keeps within a window like TCP's, which
/// grows quickly until the first overflow, and which each overflow halves. A lone loss is not taken for one,
/// since the window grows back only slowly. Nor are losses at a rate that has been seen to go on under the
/// least cap. Without a network only that window counts.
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

  /// Call it after asking for all that it allows.
  void on_asked(bool do_more_wait);

  struct Reply {
    uint64_t bytes = 0;
    Duration took{};
    Duration least_round_trip{};  ///< Of its connection, or `no_network`.
    bool was_lost = false;        ///< Whether a packet of it had to be sent again.
  };
  void on_reply(const Reply& reply);

 private:
  /// Replies of twice the cap.
  struct Round {
    uint64_t bytes = 0;
    int64_t replies = 0;
    Duration took{};  ///< All together.
    Duration quickest = Duration::max();
    uint64_t lent = UINT64_MAX;  ///< The least, when all that it allows was asked for.
    bool had_lull = false;
  };

  void measure_path(const Reply& reply);

  uint64_t fixed_;
  uint64_t lent_ = 0;
  ByClass<uint64_t> lent_to_;
  Duration round_trip_ = no_network;  ///< The least of any connection.
  uint64_t window_ = least;
  Round round_;
  Duration quickest_ = Duration::max();  ///< Of all replies.
  uint64_t on_path_ = 0;                 ///< The bytes under way that are in no queue.
  uint64_t swift_bytes_ = 0;  ///< What the port has been seen to pass on swiftly. Bulk work may use as much.
  bool has_overflowed_ = false;
  double losses_ = 0;                  ///< Recent ones. They leak away with each reply.
  double tolerated_losses_ = 1;        ///< In a thousand replies.
  uint64_t bytes_until_next_cut_ = 0;  ///< One overflow hits many connections, and halves the cap once.
};

}  // namespace pluck
