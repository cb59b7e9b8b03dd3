#pragma once

#include "records/pack_cache.h"
#include "records/sample_reader.h"

namespace pluck {

/// Makes a lost pack cost only its own samples. It reads the indexes of each record's packs first, and lists
/// the samples that only a lost pack had as missing, with the reason `lost`. Then the sink prepares the
/// record, and `reader`, which should share the cache, delivers it.
std::unique_ptr<SampleReader> with_lost_packs_as_gaps(std::unique_ptr<SampleReader> reader,
                                                      std::shared_ptr<PackCache> cache,
                                                      const Geometry& detector);

}  // namespace pluck
