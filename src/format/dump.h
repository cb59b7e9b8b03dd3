// A dump is a trigger whose window may be far longer than the hold areas. Each readout node's host writes its
// own *share* of it, and the record names manifests, which name the packs.
//
// Dumps of one run that overlap are one volume (volume.h). They share its packs, and get their records
// together. The log's entries are in page.h, and the orders in dump_messages.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/geometry.h"
#include "format/blob.h"

namespace pluck {

/// Names a manifest. The links and the samples may be wider than what that has.
struct ManifestRef {
  BlobRef blob;
  RangeSet<LinkId> links;
  SampleRange samples;
};

/// Of an open dump, with those that share its volume. Bytes are of samples, before compression.
struct DumpProgress {
  TriggerId trigger;
  uint64_t bytes = 0;
  uint64_t written_bytes = 0;  ///< They have a first copy, or are a gap.
  uint64_t copied_bytes = 0;   ///< They have two, or are a gap.
  RangeSet<uint32_t> awaited;  ///< The readout nodes whose shares lack a copy.
  RangeSet<uint32_t> silent;   ///< Those of them whose writers do not answer.
  std::string trouble;         ///< Why one of those shares is held up, if its writer says.
};

/// The longest dumps of the whole detector, from the present on, that the disks would take.
struct DumpRoom {
  Duration now{};
  Duration ever{};    ///< If they were empty, and no dump were open.
  std::string limit;  ///< What keeps `now` from being longer, in plain words. Empty if it is max_dump_lead.

  Since<6> version_6;
  uint64_t reserved_bytes = 0;  ///< Of one copy: what ordinary triggers leave free for a dump to come.
};

}  // namespace pluck
