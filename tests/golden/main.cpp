// The tests name golden files by relative paths, and write those that are missing. So they run in the folder
// of those files, wherever the program was started.
#include <gmock/gmock.h>

#include <filesystem>

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  std::filesystem::current_path(PLUCK_GOLDEN_FILES);
  return RUN_ALL_TESTS();
}
