#pragma once

#include <optional>
#include <set>
#include <string_view>

#include "net/world.h"

namespace pluck {

/// From a node to a visitor. If that is a node too, it sends this back, and is given a seat all the same.
struct NoSeat {
  static constexpr MessageKind kind = 14;
};

/// The objection of a node that has sent NoSeat.
constexpr std::string_view no_seat_objection =
    "it has as many clients as its limit on open files allows; end some, or raise its `ulimit -n`";

/// Keeps clients from using up a node's descriptors.
///
/// A connection that has proved the secret gets a seat while the process has descriptors to spare, and keeps
/// it. The others are visitors. They share a further part of the descriptors, and a new one pushes out the
/// oldest. So a question or a command always gets in, and the node can always dial and open its files.
class Seats {
 public:
  /// For the connection with this descriptor. `strangers` are connections that will soon give theirs back.
  bool has_one_for(int descriptor, size_t strangers);
  /// Returns the visitor that has to go for it, if any.
  std::optional<Peer> add_visitor(Peer peer);
  /// It has gone, or is to stay.
  void remove_visitor(Peer peer) { visitors_.erase(peer); }

 private:
  int highest_descriptor_ = 0;
  std::set<Peer> visitors_;  ///< Later ones have higher numbers.
};

}  // namespace pluck
