// What became of each link's samples on their way into its ring, as a readout node reports it.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "core/units.h"
#include "format/message.h"

namespace pluck {

/// Each is a count that only grows, for as long as the rings last.
enum class LinkCount : uint8_t {
  samples_written,
  samples_lost,            ///< Left out between two that were written, whatever the cause.
  samples_repeated,        ///< Dropped, since the ring has them.
  samples_late,            ///< Dropped, since their place had been given up.
  samples_early,           ///< Dropped, since they were too far ahead of the host's clock.
  samples_misstamped,      ///< Dropped, since their timestamps were at odds with the link's other packets.
  packets_damaged,         ///< With a wrong checksum, length or header.
  packets_second_sender,   ///< From another address or port than the link's sender.
  packets_queue_overflow,  ///< Dropped by the kernel, whose queue for the link was full.
};
inline constexpr auto link_count_names = std::to_array<std::string_view>(
    {"samples_written", "samples_lost", "samples_repeated", "samples_late", "samples_early",
     "samples_misstamped", "packets_damaged", "packets_second_sender", "packets_queue_overflow"});

/// An IPv4 address and UDP port, in the host's byte order. All zeros is nobody.
struct PacketSource {
  uint32_t address = 0;
  uint16_t port = 0;

  friend bool operator==(PacketSource, PacketSource) = default;
};

struct LinkReport {
  LinkId link;
  PacketSource sender;           ///< Nobody, unless the link comes over UDP.
  std::vector<uint64_t> counts;  ///< By LinkCount.
};

struct AskLinks {
  static constexpr MessageKind kind = 20;
};

struct LinkReports {
  static constexpr MessageKind kind = 21;
  std::vector<LinkReport> links;
};

}  // namespace pluck
