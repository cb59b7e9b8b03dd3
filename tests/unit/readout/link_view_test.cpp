#include "readout/hold_area.h"
#include "readout_rig.h"

namespace pluck {
namespace {

TEST(LinkView, GivesHeldFramesUntilTheirSlotsAreUsedAgain) {
  HeapRings rings;
  const HoldLayout layout(rings.config, rings.layout);
  std::vector<std::byte> memory(layout.size);
  HoldArea hold(rings.layout, layout, memory, 0);
  const auto write_until = [&](int64_t from, int64_t end) {
    for (; from < end; from += 50) {
      rings.write(0, at(from, from + 50));
    }
  };
  write_until(0, 200);
  ASSERT_TRUE(hold.rescue(frame_of(t0), rings.ring(0)) && hold.rescue(frame_of(t0 + 64), rings.ring(0)));
  write_until(200, 3000);

  const SampleRange range = at(10, 100);
  const LinkView view = hold.view(rings.ring(0), range);
  std::vector<std::byte> bytes(range.size() * rings.config.detector.sample_bytes());
  ASSERT_TRUE(view.copy(range, bytes.data()));
  EXPECT_EQ(bytes, true_samples(rings.config, LinkId{0}, range));

  hold.release({{at(0, 64)}});
  ASSERT_TRUE(hold.rescue(frame_of(t0 + 2800), rings.ring(0)));
  EXPECT_FALSE(view.copy(range, bytes.data()));
}

}  // namespace
}  // namespace pluck
