#include "storage/last_room.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "storage/folder.h"

namespace pluck {
namespace {

TEST(LastRoom, IsTakenBackBeforeAnyOtherWriteAlsoAfterARestart) {
  std::string name = std::filesystem::temp_directory_path() / "last-room-XXXXXX";
  const std::filesystem::path dir = ::mkdtemp(name.data());
  const absl::Cleanup remove = [&] { std::filesystem::remove_all(dir); };
  LastRoom room(dir);
  room.replenish({.free_bytes = 1U << 30});
  EXPECT_FALSE(room.give_bytes(Disk::whole_last_room_bytes + block_bytes));
  EXPECT_TRUE(room.give_bytes(Disk::whole_last_room_bytes));
  EXPECT_EQ(room.bytes(), 0);
  while (room.give_file(dir / "given")) {
  }

  Folder folder(dir);
  ASSERT_TRUE(folder.append("repaired", 0, std::array{Bytes::copy_of("page")}, Disk::Lane::log));
  EXPECT_EQ(folder.last_room_bytes(), Disk::whole_last_room_bytes);
  EXPECT_TRUE(room.give_file(dir / "given"));
}

}  // namespace
}  // namespace pluck
