#pragma once

#include <optional>
#include <string>

#include "format/blob.h"
#include "format/builder_messages.h"
#include "format/codec.h"
#include "format/lineage.h"
#include "format/page.h"

namespace pluck {

inline constexpr uint32_t office_format = 2;
/// From this version on, the value begins with the version that it is written in.
inline constexpr FormatVersion marked_office_format = 4;

struct RefusalCount {
  RunNumber run;
  uint64_t count = 0;
};

/// What a salvage takes over from the witnesses of the pages that it gives up.
struct Bequest {
  /// No page is missing after all, so the unsaved triggers can get their records, and none gets a second.
  bool is_whole = false;
  std::optional<RangeSet<LinkId>> excluded;
  std::vector<StorageId> retired;  ///< Only for a log that has no page yet.
  std::optional<Checksum> plan;    ///< The SalvagePlan::digest that was agreed to.
};

/// The value in etcd: who leads, and where the log ends. Every write swaps the whole value, so it is
/// conditional on the token, the epoch and the head at once.
struct Office {
  uint32_t format = office_format;
  /// Drawn anew for each etcd cluster, so that nothing learnt in one can be acted on in the next.
  uint64_t token = 0;
  /// Zero until this etcd cluster's first leader has found the head on the storage nodes.
  Epoch epoch;
  uint32_t holder = 0;  ///< The index of the leading trigger node.
  uint64_t beat = 0;    ///< Counts the holder's writes.
  std::optional<BlobRef> head;
  /// By the run clock: the log up to `head` has the dead time until then. Nothing if no leader has served in
  /// this etcd cluster.
  std::optional<DetectorTime> served_at;
  std::optional<DetectorTime> run_clock;  ///< When that leader wrote this.
  /// The holder cannot reach storage or builders, and invites a standby that can to take over.
  bool stalled = false;

  Since<2> version_2;
  /// With this etcd cluster's own era, until a page that has it is committed.
  std::optional<Lineage> lineage;
  /// Every storage host had been through `pluck down` when the head was found, so a file may be taken up
  /// (C1).
  bool follows_down = false;

  Since<3> version_3;
  /// The readout nodes that the holder reaches on no route, and for how long no leader has.
  std::vector<Unreached> silent_readouts;
  /// While there are such nodes: the builders that do not answer the holder, and so were no route.
  RangeSet<uint32_t> silent_builders;
  /// If the count in `head` is out of date. Refusals are worth no page, and full disks get no idle ones.
  std::optional<RefusalCount> refusals;
  bool loses_packets = false;  ///< Only nodes of version 3 set it, or heed it.
  /// As in PageHeader, for the pages up to `head` that none of them tells of yet, and their triggers' runs.
  std::vector<SlowCommit> slow_commits;
  RangeSet<RunNumber> slowed_runs;
  /// The storage nodes that the holder does not hear, if they are several and a record waits for its copies.
  std::vector<StorageId> unheard_storage;

  Since<4> version_4;
  std::optional<Bequest> bequest;  ///< It goes with `lineage`.
  /// The holder has stopped leading, and the trigger node of this index is to take over at once.
  std::optional<uint32_t> successor;

  /// Version 3 may end before `refusals`. From there on each field that is empty is a zero byte.
  static constexpr size_t optional_fields = 5;

  /// In the oldest version that holds it, which more trigger nodes can read.
  std::string text() const {
    if (bequest || successor || (lineage && !lineage->given_up.empty())) {
      Office marked = *this;
      marked.format = marked_office_format;
      return std::string(encode(marked, marked_office_format).text());
    }
    const bool ends_early =
        !refusals && !loses_packets && slow_commits.empty() && slowed_runs.empty() && unheard_storage.empty();
    const FormatVersion version = silent_readouts.empty() && ends_early ? 2 : 3;
    std::string text(encode(*this, version).text());
    if (version == 3 && ends_early) {
      text.resize(text.size() - optional_fields);
    }
    return text;
  }

  static std::optional<Office> parse(const std::string& text) {
    const auto read = [](const std::string& whole, FormatVersion version) {
      return decode<Office>(std::as_bytes(std::span(whole)), version);
    };
    if (text.starts_with(static_cast<char>(marked_office_format))) {
      std::optional<Office> office = read(text, marked_office_format);
      if (office) {
        office->format = office_format;
      }
      return office;
    }
    std::optional<Office> office = read(text, 2);
    office = office ? office : read(text, 3);
    office = office ? office : read(text + std::string(optional_fields, '\0'), 3);
    return office && office->format == office_format ? office : std::nullopt;
  }
};

}  // namespace pluck
