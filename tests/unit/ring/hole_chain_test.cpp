#include "ring/hole_chain.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

constexpr FrameIndex frame{1000};
constexpr SampleIndex first = samples_of(frame).begin;

/// One link, whose smallest hole is two bytes long.
Config narrow_outside_link() {
  Config config = small_detector();
  config.detector.modules = config.detector.links_per_module = config.detector.channels = 1;
  config.links.source = LinkSettings::Source::external;
  return config;
}

SampleRange places(int64_t begin, int64_t end) {
  return {first + begin, first + end};
}

struct OneSlot {
  std::atomic<int64_t> word;
  std::array<uint16_t, frame_samples> values{};
  HoleChain chain{word, reinterpret_cast<std::byte*>(values.data()), sizeof(uint16_t)};
};

RC_GTEST_PROP(HoleChain, KeepsAnyMaskAndTouchesOnlyTheHoles, ()) {
  const FrameBits present = *rc::gen::resize(100, rc::gen::nonZero<FrameBits>());
  const int64_t count = std::bit_width(present);
  OneSlot slot;
  slot.chain.store({frame, count, bits_of(places(0, count)) & ~present});
  RC_ASSERT(slot.chain.load().present(frame) == present);
  for (int64_t place = 0; place < frame_samples; ++place) {
    RC_ASSERT(slot.values[place] == 0 || (place < count && (present >> place & 1) == 0));
  }
}

RC_GTEST_PROP(HoleChain, DamageLeadsNowhereOutsideTheFrame, (int64_t word)) {
  OneSlot slot;
  slot.word = word;
  for (uint16_t& value : slot.values) {
    value = *rc::gen::resize(100, rc::gen::arbitrary<uint16_t>());
  }
  RC_ASSERT(slot.chain.load().count <= frame_samples);
}

TEST(HoleChain, ADamagedStampOfNoFrameOverflowsNothing) {
  constexpr Stamp damaged = Stamp::from_word(3);
  constexpr FrameBits present = damaged.present(damaged.frame);  // An overflow would not compile.
  EXPECT_EQ(present, 0b111);
}

TEST(HoleChain, AnEarlierReleaseTakesAFrameWithHolesForAnother) {
  OneSlot slot;
  slot.chain.store({frame, 20});
  EXPECT_EQ(slot.word, (Stamp{frame, 20}.word()));
  slot.chain.store({frame, 40, bits_of(places(20, 30))});
  EXPECT_GT(Stamp::from_word(slot.word).frame, frame + (int64_t{1} << 54));
}

TEST(HoleChain, AReaderSeesThatAnEarlierReleaseHasEmptiedItsFrame) {
  HeapRings rings(narrow_outside_link());
  const auto stamp_now = [&] {
    const FrameBits present = rings.ring(0).samples_in(frame);
    const int64_t count = std::bit_width(present);
    return Stamp{frame, count, bits_of(places(0, count)) & ~present};
  };
  rings.write(0, places(0, 10));
  const Stamp before_copy = stamp_now();
  rings.write(0, places(11, 20));
  EXPECT_TRUE(stamp_now().still_has(before_copy));
  *std::ranges::find_if(rings.layout.stamps.in(rings.memory), [](int64_t word) { return word < 0; }) =
      Stamp{frame}.word();
  EXPECT_FALSE(stamp_now().still_has(before_copy));
  rings.write(0, places(30, 40));  // Its note takes the place of the first sample.
  EXPECT_FALSE(stamp_now().still_has(before_copy));
  EXPECT_EQ(rings.readable(0, places(0, 64)), SampleSet{{places(30, 40)}});
}

/// Three or four of each frame, and in other places than in the frame that the slot had before.
bool is_left_out(SampleIndex sample) {
  return sample.value % 19 == 0;
}

[[noreturn]] void write_with_holes(const HeapRings& rings, Memory memory) {
  ::alarm(60);
  RingWriter writer(rings.layout, memory, 0);
  for (SampleIndex next = std::max(first, Ring(rings.layout, memory, 0).written());; ++next) {
    if (!is_left_out(next)) {
      writer.write(next, true_samples(rings.config, LinkId{0}, {next, next + 1}),
                   never_set(rings.config.detector.time_of(next + 1)));
    }
  }
}

/// Returns how many samples of the frame the ring has.
int64_t check_frame(const Config& config, const Ring& ring, FrameIndex wanted) {
  std::vector<std::byte> bytes(config.detector.frame_bytes());
  const FrameBits present = ring.extend_copy({wanted}, bytes.data()).present(wanted);
  const SampleRange all = samples_of(wanted);
  const std::vector<std::byte> expected = true_samples(config, LinkId{0}, all);
  for (int64_t place = 0; place < frame_samples; ++place) {
    if ((present >> place & 1) != 0) {
      EXPECT_FALSE(is_left_out(all.begin + place));
      EXPECT_EQ(std::memcmp(&bytes[2 * place], &expected[2 * place], 2), 0);
    }
  }
  return std::popcount(present);
}

TEST(HoleChain, AWriterThatRacesWithAReaderAndIsKilledLeavesNoWrongSample) {
  const HeapRings rings(narrow_outside_link());
  void* const shared =
      ::mmap(nullptr, rings.layout.size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const Memory memory{static_cast<std::byte*>(shared), rings.layout.size};
  const Ring ring(rings.layout, memory, 0);
  int64_t checked = 0;
  const auto check_both_ends = [&] {
    if (const SampleIndex written = ring.written(); written > first) {
      checked += check_frame(rings.config, ring, frame_of(written));
      checked += check_frame(rings.config, ring, frame_of(written) + (1 - ring.slots()));
    }
  };
  for (int life = 0; life < 300 && !HasFailure(); ++life) {
    const SampleIndex before = ring.written();
    const pid_t child = ::fork();
    PLUCK_CHECK(child >= 0);
    if (child == 0) {
      write_with_holes(rings, memory);
    }
    for (const Instant deadline = std::chrono::steady_clock::now() + 100ms;
         ring.written() - before < 2000 && std::chrono::steady_clock::now() < deadline;) {
      check_both_ends();
    }
    ::kill(child, SIGKILL);
    int status = 0;
    ::waitpid(child, &status, 0);
    EXPECT_EQ(WTERMSIG(status), SIGKILL);
    check_both_ends();
  }
  EXPECT_GT(checked, 0);
  ::munmap(shared, memory.size());
}

}  // namespace
}  // namespace pluck
