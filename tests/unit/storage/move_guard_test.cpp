#include "storage/move_guard.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

namespace fs = std::filesystem;

class MovedFolders : public testing::Test {
 protected:
  MovedFolders() { fs::create_directories(witness); }
  ~MovedFolders() override { fs::remove_all(root); }

  const fs::path root = fs::path(testing::TempDir()) / fmt::format("pluck-moves-{}", getpid());
  const fs::path blobs = root / "blobs";
  const fs::path witness = root / "state" / "in-force";
};

TEST_F(MovedFolders, EitherMayGoButNotBoth) {
  MoveGuard guard(blobs, witness);
  fs::create_directory(blobs);
  EXPECT_TRUE(guard.check());

  fs::rename(blobs, root / "moved-blobs");
  fs::create_directory(blobs);
  EXPECT_TRUE(guard.check());
  fs::rename(root / "state", root / "moved-state");
  fs::create_directories(witness);
  EXPECT_FALSE(guard.check());

  fs::rename(root / "moved-blobs", blobs);
  EXPECT_TRUE(guard.check());
}

}  // namespace
}  // namespace pluck
