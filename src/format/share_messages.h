// What the writers of dumps (dump.h) ask storage nodes, besides PutBlob.
#pragma once

#include "format/dump_manifest.h"
#include "format/storage_messages.h"

namespace pluck {

/// While a storage node hears of a series this often, its dumps are not saved, and their second copies may
/// take their time. Afterwards a copy that is missing is one like any other.
inline constexpr Duration open_series_memory = 5s;

struct AskShare {
  static constexpr MessageKind kind = 180;
  uint64_t request = 0;
  DumpSeries series;
  uint32_t readout = 0;
};

struct ShareHeld {
  static constexpr MessageKind kind = 181;
  uint64_t request = 0;
  RangeSet<BlobId> blobs;  ///< The share's packs and manifests that are synced here.
  bool is_sure = false;    ///< That it has no others (S2).
  bool counts = false;     ///< Whether a copy on this node is one of the two.
};

/// Has a storage node put the question to another, which the writer does not reach.
struct AskShareVia {
  static constexpr MessageKind kind = 185;
  uint64_t request = 0;
  StorageId node;
  DumpSeries series;
  uint32_t readout = 0;
};

struct ShareHeldVia {
  static constexpr MessageKind kind = 186;
  uint64_t request = 0;
  std::optional<ShareHeld> held;  ///< Nothing if this node does not reach it either.
};

/// For a blob of which only the name is known. The node checks it, and answers with BlobFound.
struct GetWholeBlob {
  static constexpr MessageKind kind = 182;
  uint64_t request = 0;
  BlobId id;
};

/// The node measures its disk, unless that has already reached `needed`, or was measured lately.
struct AskDiskSpeed {
  static constexpr MessageKind kind = 183;
  uint64_t request = 0;
  uint64_t needed = 0;
};

struct DiskSpeed {
  static constexpr MessageKind kind = 184;
  uint64_t request = 0;
  uint64_t bytes_per_second = 0;  ///< Of synced writes: the best that it has seen, or 0 if it cannot tell.
};

/// For a RangeSet. No writer counts up to the highest serial.
inline Range<BlobId> only(const BlobId& id) {
  return {id, {id.writer, id.serial + 1}};
}

}  // namespace pluck
