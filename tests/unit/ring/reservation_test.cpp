#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "ring/ring_files.h"
#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

/// A readout node writes its claims and stamps from its first moment.
TEST(Reservation, CoversAllButTheHeldSamplesOnceTheFileIsOpen) {
  Config config = small_detector();
  config.dir = fmt::format("/nowhere/reservation-{}", ::getpid());
  const std::filesystem::path folder = shared_memory_dir(config);
  const absl::Cleanup remover = [&] { std::filesystem::remove_all(folder); };
  const HoldLayout layout(config, RingLayout(config, 0));
  ASSERT_TRUE(SharedFile::open(config, 0, layout, "cluster"));

  struct stat status{};
  ASSERT_EQ(::stat(std::filesystem::directory_iterator(folder / "rings" / "0")->path().c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, layout.samples.offset);
}

}  // namespace
}  // namespace pluck
