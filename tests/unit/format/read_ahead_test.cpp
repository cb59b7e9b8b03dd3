#include "format/read_ahead.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "format/piece_store.h"

namespace pluck {
namespace {

/// The rings may have been let go, and gaps make pieces shorter than planned.
TEST(ReadAhead, APlanThatIsWrongChangesNothing) {
  constexpr size_t size = 100 * 128;
  void* const unreadable = ::mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(unreadable, MAP_FAILED);
  const Piece piece{{LinkId{0}, LinkId{1}}};
  const auto stored_with = [&](std::vector<size_t> planned) {
    PieceWriter writer({1, 1, 64, 1us});
    ReadAhead& ahead = writer.plan_reading();
    for (const size_t length : planned) {
      ahead.add({static_cast<const std::byte*>(unreadable), length});
    }
    writer.start(3 * size);
    for (int i = 0; i < 3; ++i) {
      const std::span<std::byte> samples = writer.room_for(size);
      std::ranges::fill(samples, static_cast<std::byte>(i));
      writer.add(piece, samples);
    }
    return writer.finish();
  };
  EXPECT_EQ(stored_with({0, 1, size, 0, size - 1}).text(), stored_with({}).text());
  EXPECT_EQ(stored_with(std::vector<size_t>(9, size)).text(), stored_with({}).text());
  ::munmap(unreadable, size);
}

}  // namespace
}  // namespace pluck
