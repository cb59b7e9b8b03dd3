// What the leader and the writers of dumps say to each other (dump.h). Each message replaces the one before.
#pragma once

#include "format/dump.h"
#include "format/dump_manifest.h"
#include "format/message.h"
#include "format/pack.h"
#include "format/volume.h"

namespace pluck {

/// One readout node's part of a volume of dumps. Its manifests can be found by this name alone.
struct ShareName {
  VolumeId volume;
  RunId run_id;
  uint32_t readout = 0;  ///< As the nodes were numbered when the dumps were accepted.

  friend auto operator<=>(const ShareName&, const ShareName&) = default;
};

/// Bring these samples to two copies, or list them as gaps. What a manifest of the share has already, from
/// any writer, is not written again.
struct DumpOrder {
  ShareName share;
  /// By ascending links, each with ascending ranges. It changes when a dump joins the volume or leaves it.
  std::vector<Piece> wanted;
  /// False if the share's own writer is given up, or the rings are of another detector by now. What no
  /// manifest has is then `readout_unreachable`. That goes into the report alone, since the host may return.
  bool has_rings = true;
  Duration ends_in{};      ///< Until the last wanted sample is due, by detector time. It may be negative.
  uint32_t most_gaps = 0;  ///< For ShareContents::gaps.

  Since<5> version_5;
  /// Each dump's part of `wanted`. If one has any gap, ShareContents::gaps lists one, even beyond
  /// `most_gaps`.
  std::vector<LinkStretch> windows;
};

/// From the leader, ten times a second while a node has orders and else once. It is answered at once with
/// DumpReports. Orders stand until later ones leave them out, however long the leader is silent.
struct DumpOrders {
  static constexpr MessageKind kind = 170;
  LogPosition as_of;  ///< Orders of the same era and a lower epoch are a deposed leader's, and get no answer.
  uint64_t serial = 0;
  std::vector<DumpOrder> orders;  ///< Oldest first.
  std::vector<StorageId> retired;
  /// As in LogState. The other retired nodes are waited for, since a gap in a record is never taken back.
  std::vector<StorageId> drained;
};

/// Each wanted sample is in a pack that one of the manifests names, or else is a gap. Every such manifest and
/// pack is synced on two nodes that are apart, and none is in doubt. So a manifest with a lost pack (S2) has
/// been replaced by one that lists those samples as `readout_unreachable`.
struct ShareContents {
  std::vector<ManifestRef> manifests;
  std::vector<Gap> gaps;
  bool has_more_gaps = false;  ///< Those that were left out are listed in the manifests.

  Since<5> version_5;
  uint64_t stored_bytes = 0;  ///< As in DumpManifest.
};

struct ShareReport {
  ShareName share;
  /// Whether the wanted samples are kept from now on, also through a restart of any process.
  bool is_secured = false;
  uint64_t written_bytes = 0;  ///< As in DumpProgress, as are the next two.
  uint64_t copied_bytes = 0;
  std::string trouble;
  bool is_written = false;  ///< The rings are needed no more, and a power cut would cost nothing.
  /// Once that is true, and for as long as it is, unless earlier volumes' gaps fill the message.
  std::optional<ShareContents> contents;
};

/// It speaks of the orders just as the message that it answers gave them.
struct DumpReports {
  static constexpr MessageKind kind = 171;
  Epoch epoch;
  uint64_t serial = 0;
  /// How many bytes of samples, before compression, it can bring to a first copy in a second. 0 if unknown.
  uint64_t speed = 0;
  std::vector<ShareReport> shares;  ///< One for each order.
};

}  // namespace pluck
