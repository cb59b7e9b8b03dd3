// A dump's manifest.
#include "fuzz/target.h"
#include "support/example_dump.h"

namespace pluck::fuzz {
namespace {

std::vector<Bytes> seeds() {
  return {encode(example_dump_manifest(), newest_version), encode(DumpManifest{}, newest_version)};
}

void read(ByteView input) {
  if (const Result<DumpManifest> manifest = parse_dump_manifest(input)) {
    const SampleRange own = manifest->own_range();
    for (const DumpPack& entry : manifest->packs) {
      PLUCK_CHECK((entry.stretch.range & own) == entry.stretch.range);
      PLUCK_CHECK(entry.pack.index_range().size() == entry.pack.index_size);
    }
    PLUCK_CHECK(manifest->as_head({}).links.empty() == manifest->covered.empty());
    PLUCK_CHECK((manifest->blobs - manifest->blobs).empty());
    PLUCK_CHECK(parse_dump_manifest(encode(*manifest, newest_version).view()).has_value());
  }
}

}  // namespace

const Target dump_manifest_target{seeds, read, change_a_number};

}  // namespace pluck::fuzz
