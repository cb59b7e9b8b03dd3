// A fuzz target gives arbitrary input to one of the product's readers. It fails by a sanitizer's report, a
// PLUCK_CHECK, an exception, a hang or a huge allocation.
#pragma once

#include <cstring>
#include <vector>

#include "core/bytes.h"
#include "support/sim_loop.h"

namespace pluck::fuzz {

struct Target {
  /// Valid inputs, made by the product's own writers, so that they follow every change of a format.
  std::vector<Bytes> (*seeds)();
  void (*run)(ByteView input);
  /// If set, it takes turns with libFuzzer's own mutations.
  Bytes (*mutate)(const Bytes& input, SimRandom& random) = nullptr;
};

extern const Target frames_target, handshake_target, cluster_target, etcd_target, page_target, pack_target,
    samples_target, rice_target, segment_target, rings_target, packets_target, decision_target, config_target,
    manifest_target, blob_file_target, note_target, dump_manifest_target;
extern const Target history_target;
extern const Target hits_target;
extern const Target query_target;

template <class T>
Bytes bytes_of(const T& value) {
  return Bytes::copy_of(std::as_bytes(std::span(&value, 1)));
}

/// The input as plain structs, for which any bytes are valid.
template <class T>
std::vector<T> structs_in(ByteView input, size_t limit) {
  std::vector<T> all(std::min(input.size() / sizeof(T), limit));
  std::ranges::copy(input.first(all.size() * sizeof(T)), std::as_writable_bytes(std::span(all)).begin());
  return all;
}

/// A change to a number in three bytes, so that random ones often reach its neighbours and its type's limits.
struct NumberChange {
  int8_t amount = 1;
  uint8_t shift = 0;
  uint8_t replaces = 0;

  static NumberChange draw(SimRandom& random) {
    return {random.one_of<int8_t>({0, 1, 1, -1, 2, static_cast<int8_t>(random.next())}),
            random.one_of<uint8_t>({0, 0, 31, 32, 62, 63, static_cast<uint8_t>(random.next())}),
            static_cast<uint8_t>(random.next())};
  }

  uint64_t applied_to(uint64_t number) const {
    const uint64_t change = static_cast<uint64_t>(int64_t{amount}) << (shift % 64);
    return replaces % 3 == 0 ? number + change : change - (replaces % 3 - 1);
  }
};

/// Changes one of the varints of an encoded value. Nearly all of it is varints, and the rest passes for some.
Bytes with_number_changed(const Bytes& body, size_t place, NumberChange change);
Bytes change_a_number(const Bytes& input, SimRandom& random);

}  // namespace pluck::fuzz
