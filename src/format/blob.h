// Everything durable is an immutable blob on two storage nodes.
#pragma once

#include <compare>
#include <cstdint>

#include "core/bytes.h"
#include "core/units.h"
#include "format/version.h"

namespace pluck {

inline constexpr uint64_t max_blob_bytes = 32U << 20;

/// A name never stands for two contents: each writer draws a new random `writer` when it starts, and counts.
struct BlobId {
  uint64_t writer = 0;
  uint64_t serial = 0;

  friend auto operator<=>(const BlobId&, const BlobId&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const BlobId& id) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), id.writer, id.serial);
  }
};

/// All that it takes to find a blob and to know it. The two nodes are where to look first.
struct BlobRef {
  BlobId id;
  uint64_t size = 0;
  Checksum checksum{};
  StorageId first_copy;
  StorageId second_copy;

  friend bool operator==(const BlobRef&, const BlobRef&) = default;
};

enum class BlobKind : uint8_t { pack, opening_page, page };
constexpr BlobKind last_of(BlobKind /*type*/) {
  return BlobKind::page;
}

/// Tells a run from all others of its number (lineage.h). It is 0 for a run that version 1 started.
using RunId = Ordinal<struct RunIdTag, uint64_t>;

/// What a storage node knows of a blob's meaning.
struct BlobLabel {
  BlobKind kind = BlobKind::pack;
  RunNumber run;    ///< For a pack: the run whose release deletes it.
  Epoch epoch;      ///< The epoch that it was written for.
  PageNumber page;  ///< For a page: its place in the log.
  RunId run_id;     ///< For a pack.

  Since<4> version_4;
  uint32_t volume = 1;  ///< For a pack: its number within the run (volume.h).

  friend bool operator==(const BlobLabel&, const BlobLabel&) = default;
};

}  // namespace pluck
