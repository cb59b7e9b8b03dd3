// What became of each link's samples on their way into its ring, as a readout node reports it.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "core/units.h"
#include "format/message.h"

namespace pluck {

/// Each is a count that only grows, for as long as the rings last.
enum class LinkCount : uint8_t {
  samples_written,
  samples_lost,      ///< Left out between two that were written, whatever the cause.
  samples_repeated,  ///< Dropped, since the ring has their timestamps. With other values they are misstamped
                     ///< too.
  samples_late,      ///< Dropped, since their place had been given up.
  samples_early,     ///< Dropped, since they were too far ahead of the host's clock.
  samples_misstamped,      ///< Dropped, since their timestamps were not believed. See LinkClock.
  packets_damaged,         ///< With a wrong checksum, length or header.
  packets_second_sender,   ///< From another board, address or port than the link's sender.
  packets_queue_overflow,  ///< Dropped by the kernel, whose queue for the link was full.
  samples_unproven,  ///< Dropped, since their boot or sender had not yet shown its time for long enough.
  packets_outdated,  ///< Of version 1 or 2.
  packets_fragments_refused,  ///< They came in IP fragments, which the host is not set up for.
};
inline constexpr auto link_count_names = std::to_array<std::string_view>(
    {"samples_written", "samples_lost", "samples_repeated", "samples_late", "samples_early",
     "samples_misstamped", "packets_damaged", "packets_second_sender", "packets_queue_overflow",
     "samples_unproven", "packets_outdated", "packets_fragments_refused"});

/// As in packaging/30-pluck.conf.
inline constexpr std::chrono::seconds packaged_fragment_time{1};
inline constexpr int64_t packaged_fragment_bytes = 256 << 20;
/// The command that gives a host those settings.
std::string fragment_remedy();

/// Who sends a link. All zeros is nobody.
struct PacketSource {
  uint32_t address = 0;  ///< IPv4, in the host's byte order.
  uint16_t port = 0;
  uint64_t board = 0;  ///< From the packet's header.

  friend bool operator==(PacketSource, PacketSource) = default;
};
/// Such as "10.0.0.7:4000" or "10.0.0.7:4000 (board 17)".
std::string name_of(PacketSource source);

struct LinkReport {
  LinkId link;
  PacketSource sender;           ///< Nobody, unless the link comes over UDP.
  std::vector<uint64_t> counts;  ///< By LinkCount.
  bool is_fragmented = false;    ///< Whether its packets have lately come in IP fragments.
};

struct AskLinks {
  static constexpr MessageKind kind = 20;
};

struct LinkReports {
  static constexpr MessageKind kind = 21;
  std::vector<LinkReport> links;
};

}  // namespace pluck
