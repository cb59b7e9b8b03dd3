// What a link's source tells its readout node besides samples: counts, senders and clock offsets. It lies in
// the rings' memory, so it outlives both processes and costs the source no message.
//
// Each word has one writing thread at a time, and stands for itself: a reader may see one word newer than
// another.
#pragma once

#include <algorithm>
#include <atomic>

#include "format/link_report.h"
#include "format/link_trouble.h"

namespace pluck {

/// A word that another process reads, or that must be whole after a crash.
using SharedWord = std::atomic<int64_t>;
static_assert(SharedWord::is_always_lock_free);

class SharedCounter {
 public:
  /// For its one writer, which so needs no locked instruction.
  void add(uint64_t amount) { value_.store(value() + amount, std::memory_order_relaxed); }
  uint64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_;
};

class SharedPacketSource {
 public:
  void store(PacketSource source) {
    word_.store(uint64_t{source.address} << 16 | source.port, std::memory_order_relaxed);
    board_.store(static_cast<int64_t>(source.board), std::memory_order_relaxed);
  }
  PacketSource load() const {
    const uint64_t word = word_.load(std::memory_order_relaxed);
    return {static_cast<uint32_t>(word >> 16), static_cast<uint16_t>(word),
            static_cast<uint64_t>(board_.load(std::memory_order_relaxed))};
  }

 private:
  std::atomic<uint64_t> word_;
  SharedWord board_;
};

struct LinkHealth {
  SharedCounter& operator[](LinkCount count) { return counts[static_cast<size_t>(count)]; }
  const SharedCounter& operator[](LinkCount count) const { return counts[static_cast<size_t>(count)]; }

  /// How far the last of `samples_out_of_time` were ahead of the host's clock.
  Duration dropped_offset() const {
    constexpr int64_t limit = INT64_MAX / 2;  // So that damaged memory cannot make a sum overflow.
    return Duration{std::clamp(dropped_offset_ns.load(std::memory_order_relaxed), -limit, limit)};
  }

  /// Why they were dropped. With no doubt, their timestamps had been used.
  Doubt doubt() const {
    return static_cast<Doubt>(std::clamp<int64_t>(doubt_word.load(std::memory_order_relaxed), 0,
                                                  static_cast<int64_t>(last_of(Doubt{}))));
  }

  std::array<SharedCounter, link_count_names.size()> counts;
  SharedCounter
      samples_out_of_time;  ///< New ones that were dropped for their timestamps, whatever the cause.
  SharedWord dropped_offset_ns;
  SharedWord doubt_word;
  SharedPacketSource sender;
  SharedPacketSource second_sender;  ///< The last whose packets were dropped.
  SharedCounter packets_fragmented;  ///< Those that came in IP fragments.
  SharedWord lost_until;             ///< The sample after the last that was lost.
  SharedWord
      dropped_count_offset;  ///< The timestamp less the count of the last samples that were not believed.
  std::array<int64_t, 2> padding;
};
static_assert(sizeof(LinkHealth) % 64 == 0,
              "links are written by different threads, so they share no cache line");

/// What befell packets on their way to a link node's port that cannot be put down to one of its links.
struct PortHealth {
  /// One that was sound, but is for another link node.
  struct Stray {
    SharedWord link;
    SharedPacketSource sender;
    SharedCounter packets;  ///< Grows, whichever link has this place.
  };

  SharedCounter packets_wrong_port;
  std::array<Stray, 16> strays;      ///< The latest links. A module's worth of swapped cables fits.
  SharedCounter packets_unreadable;  ///< Not even their link can be told.
  SharedPacketSource unreadable_sender;
  SharedCounter
      packets_queue_overflow;       ///< Of all links, also those that share a queue and cannot be told apart.
  SharedCounter fragment_failures;  ///< Packets that the host's kernel could not put together again.
  SharedWord fragment_time_s;       ///< The host's net.ipv4.ipfrag_time.
};

}  // namespace pluck
