// What clients say to readout nodes, to look at samples without a record.
//
// A client cuts a peek into small parts, which a node answers one by one and in order. The node keeps nothing
// for a part that it cannot answer yet, and the client asks again.
#pragma once

#include <vector>

#include "format/message.h"
#include "format/pack.h"

namespace pluck {

/// It holds a sample of all links of the largest module.
inline constexpr uint64_t max_peek_part_bytes = 32U << 10;
inline constexpr size_t max_peek_parts_in_message = 256;
/// The most parts of one connection that a node lets wait. It answers further ones as `busy`.
inline constexpr size_t max_open_peek_parts = 2048;

struct PeekPart {
  uint64_t id = 0;
  LinkRange links;  ///< Of one module.
  /// Nothing asks only how far the links have got.
  std::optional<SampleRange> range;
  bool is_overdue = false;  ///< Then no link is waited for.
};

struct AskPeek {
  static constexpr MessageKind kind = 230;
  static constexpr FormatVersion added_in = 6;
  std::vector<PeekPart> parts;
};

struct PeekBusy {};
struct PeekNotYet {
  Duration wait{};  ///< Until it is worth asking again.
};
struct PeekReached {
  SampleIndex end;  ///< Of the newest samples. If the links are silent, it is the node's time.
};

struct PeekAnswer {
  uint64_t id = 0;
  std::variant<PeekBusy, PeekNotYet, PeekReached, PieceContents> outcome;
};

/// The payload is the bytes of the answers that have contents, one after another.
struct Peeked {
  static constexpr MessageKind kind = 231;
  Duration rings{};  ///< Names them, as in Pass.
  /// No leader has told these rings yet which times earlier ones have spent.
  bool has_shut_rings = false;
  std::vector<PeekAnswer> answers;
};

}  // namespace pluck
