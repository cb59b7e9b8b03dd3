#pragma once

#include "records/sample_reader.h"

namespace pluck {

/// Lets `reader` take dumps, which may have millions of packs.
///
/// It gets a dump's excerpt cell by cell (dump_cells.h), twice. The first pass, the *survey*, reads only the
/// packs' indexes, so that the sink can prepare the record with its lost samples listed. The second reads
/// what the sink has asked for, and joins the cells again.
std::unique_ptr<SampleReader> with_dumps(std::unique_ptr<SampleReader> reader, BlobSource& blobs,
                                         const Geometry& detector, uint64_t manifest_cache_bytes);

}  // namespace pluck
