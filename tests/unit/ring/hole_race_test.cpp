// Frames with holes, whose stamps take two words.
#include <gtest/gtest.h>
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

TEST(FrameHoles, ADamagedStampOfNoFrameOverflowsNothing) {
  constexpr Stamp damaged = Stamp::from_word(3);
  constexpr FrameBits present = damaged.present(damaged.frame);  // An overflow would not compile.
  EXPECT_EQ(present, 0b111);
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
      writer.write(next, {1, static_cast<uint64_t>(next - first)},
                   true_samples(rings.config, LinkId{0}, {next, next + 1}),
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

TEST(FrameHoles, AWriterThatRacesWithAReaderAndIsKilledLeavesNoWrongSample) {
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
