#pragma once

#include "records/sample_reader.h"

namespace pluck {

/// Adds to `reader` a quick way through records of which one module does not fit its cache.
///
/// Each piece of a pack holds many links, and a sink gets link after link, so such a module would be read
/// from storage once for each link. It is read once instead, in slices of time, into a nameless temporary
/// file, and played from there. The file holds only what `reader` has cut out. Without room for it, the
/// record goes the slow way.
std::unique_ptr<SampleReader> with_spooling(std::unique_ptr<SampleReader> reader, const Geometry& detector,
                                            uint64_t cache_bytes);

}  // namespace pluck
