#include "golden.h"
#include "support/example_dump.h"

namespace pluck {
namespace {

/// The example's names are worked out, so this also holds the rule by which a writer finds its manifests.
TEST(Golden, DumpManifest) {
  const Bytes bytes = encode(example_dump_manifest(), newest_version);
  expect_golden(fmt::format("dump-manifest.{}", dump_manifest_format), bytes);
  EXPECT_EQ(encode(parse_dump_manifest(read_golden("dump-manifest.1").view()).value(), newest_version).text(),
            bytes.text());
}

}  // namespace
}  // namespace pluck
