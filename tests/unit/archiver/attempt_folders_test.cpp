#include "archiver/attempt_folders.h"

#include <gtest/gtest.h>

#include "archiver/volume_pair.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

TEST(AttemptFolders, EarlierOnesGoForGoodAndLaterOnesStay) {
  const TemporaryFolder root;
  const Folders archives{root.path() / "a", root.path() / "b"};
  const VolumeName name{.run = RunNumber{1}};
  for (const uint64_t number : {1, 2, 3}) {
    for (const fs::path& folder : attempt_folders(archives, {name, number})) {
      fs::create_directories(folder);
    }
  }
  clear_attempts_before(archives, {name, 2});

  VolumePair woken(archives, name);
  woken.build_in(attempt_folders(archives, {name, 1}));
  HeldBlobs held;
  std::ignore = woken.check_share({}, held, [](const std::string&) {});
  for (const uint64_t number : {1, 2, 3}) {
    for (const fs::path& folder : attempt_folders(archives, {name, number})) {
      EXPECT_EQ(fs::exists(folder), number > 1) << folder;
    }
  }
}

}  // namespace
}  // namespace pluck
