#include "tables/table_file.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

#include "support/temporary_folder.h"
#include "tables/hdf5_basics.h"

namespace pluck {
namespace {

/// Through the library's own filters.
template <class Cell>
std::vector<Cell> read_column(const std::filesystem::path& path, const char* name) {
  const Hdf5Id file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const Hdf5Id dataset(H5Dopen2(*file, name, H5P_DEFAULT));
  const Hdf5Id type(H5Dget_type(*dataset));
  EXPECT_EQ(H5Tget_size(*type), sizeof(Cell));
  std::vector<Cell> cells(H5Sget_simple_extent_npoints(*Hdf5Id(H5Dget_space(*dataset))));
  EXPECT_GE(H5Dread(*dataset, *type, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells.data()), 0);
  return cells;
}

TEST(TableFile, ColumnsOfAnyLengthComeBackAsTheyWere) {
  const TemporaryFolder folder;
  std::mt19937_64 dice(1);
  for (const size_t rows : {0, 1, 31'249, 31'250, 31'251, 100'000}) {
    const std::filesystem::path path = folder.path() / std::to_string(rows);
    std::vector<int64_t> noise(rows);
    std::vector<std::array<char, 8>> texts(rows);
    TableFile file(path);
    TableFile::Column& numbers = file.numbers<int64_t>("table/noise");
    TableFile::Column& words = file.texts("table/words", 8);
    for (size_t row = 0; row < rows; ++row) {
      numbers.add(noise[row] = static_cast<int64_t>(dice()));
      const std::string word(dice() % 9, static_cast<char>('a' + row % 26));
      words.add(word);
      word.copy(texts[row].data(), word.size());
    }
    ASSERT_TRUE(file.close());
    EXPECT_EQ(read_column<int64_t>(path, "table/noise"), noise);
    EXPECT_EQ((read_column<std::array<char, 8>>(path, "table/words")), texts);
  }
}

TEST(TableFile, AFailedWriteIsReportedAndTheProcessEndsNormally) {
  const TemporaryFolder folder;
  const auto overfill = [&] {
    const rlimit limit{100'000, 100'000};
    std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &limit);
    std::mt19937_64 dice(1);
    TableFile file(folder.path() / "full");
    TableFile::Column& numbers = file.numbers<uint64_t>("table/noise");
    for (int row = 0; row < 100'000; ++row) {
      numbers.add(dice());
    }
    return file.close().error().message.ends_with("File too large") ? 0 : 1;
  };
  EXPECT_EXIT(std::exit(overfill()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pluck
