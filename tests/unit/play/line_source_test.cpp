#include "play/line_source.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

namespace pluck {
namespace {

using testing::ElementsAre;

std::string line_due(Duration send) {
  return fmt::format(R"({{"key":"k","t":0,"before":1,"after":1,"modules":[1],"send":{}}})", send.count()) +
         "\n";
}

std::vector<uint64_t> play_order(const std::string& text, bool as_stream) {
  std::FILE* const file = std::tmpfile();
  std::fwrite(text.data(), 1, text.size(), file);
  std::rewind(file);
  const DetectorTime origin = detector_now(0s);
  const auto source =
      as_stream ? open_stream_source(fileno(file), 0s) : open_file_source(fileno(file), origin, 0s).value();
  source->start(origin);
  for (size_t reads = 0; reads < text.size() / 4096 + 2; ++reads) {
    EXPECT_TRUE(source->wait(0ns));
  }
  std::vector<uint64_t> numbers;
  while (source->next_due()) {
    numbers.push_back(source->take().number);
  }
  EXPECT_TRUE(source->finished());
  std::fclose(file);
  return numbers;
}

class LineSourceTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(FileAndStream, LineSourceTest, testing::Bool());

TEST_P(LineSourceTest, PlaysBySendTimeWithInvalidLinesFirst) {
  std::string text = line_due(2h) + "\r\n" + line_due(1h) + "nonsense\n" +
                     std::string(max_line_bytes + 9, 'x') + "\n" + line_due(1h);
  text.pop_back();
  EXPECT_THAT(play_order(text, GetParam()), ElementsAre(4, 5, 3, 6, 1));
  EXPECT_THAT(play_order("", GetParam()), ElementsAre());
}

TEST_P(LineSourceTest, SortsAShuffledFileOfManyChunks) {
  std::mt19937 random(1);
  std::vector<std::pair<Duration, uint64_t>> lines;
  std::string text;
  for (uint64_t number = 1; number <= 30'000; ++number) {
    text += line_due(lines.emplace_back(1h + 1ms * (random() % 5000), number).first);
  }
  std::ranges::sort(lines);
  EXPECT_TRUE(std::ranges::equal(play_order(text, GetParam()), lines, {}, {},
                                 &std::pair<Duration, uint64_t>::second));
}

TEST(FileSource, PlaysNoLineOfAPartThatWasRewritten) {
  for (const std::string& later : {std::string(), line_due(3h) + line_due(4h)}) {
    std::FILE* const file = std::tmpfile();
    const auto rewrite = [&](const std::string& text) {
      return ftruncate(fileno(file), 0) == 0 && pwrite(fileno(file), text.data(), text.size(), 0) >= 0;
    };
    ASSERT_TRUE(rewrite(line_due(1h) + line_due(2h)));
    const auto source = open_file_source(fileno(file), detector_now(0s), 0s).value();
    source->start(detector_now(0s));
    ASSERT_TRUE(rewrite(later));
    for (const uint64_t number : {1, 2}) {
      const DecisionLine line = source->take();
      EXPECT_EQ(line.number, number);
      EXPECT_EQ(line.problem, "the file changed while it was played");
    }
    EXPECT_TRUE(source->finished());
    std::fclose(file);
  }
}

TEST(StreamSource, GivesALineAsSoonAsItEnds) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const auto source = open_stream_source(ends[0], 0s);
  source->start(detector_now(0s));
  const auto feed = [&](std::string_view text) {
    return write(ends[1], text.data(), text.size()) > 0 && source->wait(1s).has_value();
  };
  ASSERT_TRUE(feed(line_due(1h) + line_due(0s).substr(0, 9)));
  EXPECT_GT(source->next_due().value(), detector_now(0s));
  ASSERT_TRUE(feed(line_due(0s).substr(9)));
  EXPECT_LE(source->next_due().value(), detector_now(0s));
  EXPECT_EQ(source->take().number, 2);
  EXPECT_FALSE(source->finished());
  std::ranges::for_each(ends, close);
}

}  // namespace
}  // namespace pluck
