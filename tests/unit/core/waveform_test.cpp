#include "core/waveform.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "support/temporary_folder.h"

namespace pluck {
namespace {

using testing::HasSubstr;

/// A file of 100 samples of two channels, whose values count up from 0.
class Waveform : public testing::Test {
 protected:
  Waveform() {
    config.detector = {1, 2, 2, 1us};
    write(200);
    config.simulation.waveform = describe_waveform(file, config.detector).value();
  }

  void write(size_t count) const {
    std::vector<uint16_t> values(count);
    std::iota(values.begin(), values.end(), 0);
    std::ofstream(file, std::ios::binary) << Bytes::copy_of(std::as_bytes(std::span(values))).text();
  }

  std::vector<uint16_t> replayed(uint32_t link, int64_t begin, int64_t end) const {
    std::vector<uint16_t> values(2 * (end - begin));
    simulate_samples(load_recipe(config).value(), config.detector, LinkId{link},
                     {SampleIndex{begin}, SampleIndex{end}}, std::as_writable_bytes(std::span(values)));
    return values;
  }

  TemporaryFolder folder;
  std::filesystem::path file = folder.path() / "wires.u16";
  Config config;
};

TEST_F(Waveform, EachPassIsTheWholeFileInOrderFromAPlaceOfItsOwn) {
  const std::vector<uint16_t> pass = replayed(0, 500, 600);
  EXPECT_EQ(pass.front() % 2, 0);
  for (size_t i = 0; i < pass.size(); ++i) {
    ASSERT_EQ(pass[i], (pass.front() + i) % 200);
  }
  EXPECT_NE(replayed(0, 600, 700), pass);
  EXPECT_NE(replayed(1, 500, 600), pass);
}

TEST_F(Waveform, ASampleIsTheSameHoweverItsRangeIsCut) {
  const std::vector<uint16_t> whole = replayed(1, 1030, 1400);
  for (int64_t cut = 1030; cut <= 1400; ++cut) {
    std::vector<uint16_t> joined = replayed(1, 1030, cut);
    std::ranges::copy(replayed(1, cut, 1400), std::back_inserter(joined));
    ASSERT_EQ(joined, whole) << cut;
  }
}

TEST_F(Waveform, AFileThatIsAnotherOrCutOrEmptyOrMissingIsRefused) {
  write(202);
  EXPECT_THAT(load_recipe(config).error().message, HasSubstr("has the checksum"));
  write(201);
  EXPECT_THAT(load_recipe(config).error().message, HasSubstr("whole samples"));
  write(0);
  EXPECT_THAT(load_recipe(config).error().message, HasSubstr("has 0 bytes"));
  std::filesystem::remove(file);
  EXPECT_THAT(load_recipe(config).error().message, HasSubstr("cannot read"));
}

}  // namespace
}  // namespace pluck
