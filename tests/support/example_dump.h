#pragma once

#include "format/share_messages.h"

namespace pluck {

/// A manifest with one of everything.
inline DumpManifest example_dump_manifest() {
  const DumpSeries series = DumpSeries::of(volume_id(RunNumber{3}, first_dump_volume), RunId{77});
  const auto blob = [](BlobId id, uint64_t size) {
    return BlobRef{id, size, Checksum{size + 1}, StorageId{5}, StorageId{9}};
  };
  const RangeSet<LinkId> links{{{LinkId{5}, LinkId{6}}, {LinkId{205}, LinkId{207}}}};
  const SampleIndex start{2'812'500'000'000'000};
  const BlobId earlier = series.manifest(5, 0xabcdef, 0);
  const BlobId pack = series.pack(5, 0xabcdef, 41);
  return {.earlier = {{{start, start + 1000}, blob(earlier, 300), true}},
          .covered = {{links, {start, start + 2000}}},
          .blobs = {{only(earlier), only(pack)}},
          .stored_bytes = 90'300,
          .packs = {{{links, {start + 1000, start + 2000}}, {blob(pack, 90'000), 120, Checksum{7}}}},
          .gaps = {{LinkId{205}, {start + 1100, start + 1164}, GapReason::link_gap}}};
}

}  // namespace pluck
