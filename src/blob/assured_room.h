#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace pluck {

/// How many more bytes of packs one storage node takes, whatever the others get.
struct NodeRoom {
  uint32_t domain = 0;
  uint64_t bytes = 0;
};

/// One storage node's room for packs, with its part of a filesystem that it shares.
struct PackRoom {
  uint32_t domain = 0;
  bool answers = false;  ///< Or is retired. Otherwise the rest is not known.
  uint64_t free = 0;
  uint64_t capacity = 0;
  uint64_t held = 0;  ///< What would come free with all that it holds.
  uint64_t held_of_dumps = 0;
};

/// The room for one dump. What the nodes hold of dumps counts as a part of it.
struct DumpReserve {
  std::vector<uint64_t> by_node;
  uint64_t bytes = 0;  ///< In all, as assured_room() counts them.

  friend bool operator==(const DumpReserve&, const DumpReserve&) = default;
};

/// How many bytes of packs are sure to get two copies in different failure domains, wherever the writers
/// choose to put them.
///
/// More would fit if every pack went to the roomiest nodes. But writers choose by speed, and two small disks
/// that fill each other leave a large one with no partner.
uint64_t assured_room(std::span<const NodeRoom> nodes);

/// How many bytes each node has to keep for itself, or all of its room if that is less, so that `bytes` of
/// packs stay assured when all other room is gone. It is rounded up, so that it changes far less often than
/// `bytes`.
uint64_t room_to_keep(std::span<const NodeRoom> nodes, uint64_t bytes);

}  // namespace pluck
