#include "storage/loans.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t used = 4096;
constexpr size_t length = 256U << 10;

class LentFile : public testing::Test {
 protected:
  void SetUp() override {
    write("segment", "");
    ASSERT_TRUE(loans.resume("segment", used));
  }
  void TearDown() override { fs::remove_all(folder); }

  static fs::path new_folder() {
    std::string name = fs::temp_directory_path() / "pluck-loans-XXXXXX";
    EXPECT_NE(::mkdtemp(name.data()), nullptr);
    return name;
  }
  /// The used part, zeros, and `end`.
  void write(const std::string& file, const std::string& end) const {
    std::ofstream(folder / file) << std::string(used, 'x') << std::string(length - used - end.size(), 0)
                                 << end;
  }
  void replace() const {
    write("other", "");
    fs::rename(folder / "other", folder / "segment");
  }
  uint64_t size() const { return fs::file_size(folder / "segment"); }

  const fs::path folder = new_folder();
  Loans loans{folder};
};

TEST_F(LentFile, GivesItsZerosBack) {
  EXPECT_TRUE(loans.take_back(4096));
  EXPECT_EQ(size(), length - 4096);
  EXPECT_TRUE(loans.take_back(UINT64_MAX));
  EXPECT_FALSE(loans.take_back(UINT64_MAX));
  EXPECT_EQ(size(), used);
}

TEST_F(LentFile, IsNotCutOnceOverwrittenInPlace) {
  write("segment", "blob");
  EXPECT_FALSE(loans.take_back(UINT64_MAX));
  EXPECT_EQ(size(), length);
}

TEST_F(LentFile, AnotherOfItsNameIsNotCut) {
  replace();
  EXPECT_FALSE(loans.take_back(UINT64_MAX));
  EXPECT_EQ(size(), length);
}

TEST_F(LentFile, AnotherOfItsNameIsNoLoanToAppendTo) {
  replace();
  EXPECT_EQ(loans.begin_append("segment"), std::nullopt);
}

}  // namespace
}  // namespace pluck
