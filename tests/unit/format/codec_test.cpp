#include "format/codec.h"

#include <gtest/gtest.h>

#include <random>

#include "format/builder_messages.h"
#include "format/trigger_messages.h"

namespace pluck {
namespace {

Submit sample_batch() {
  const DetectorTime t = detector_time(1'799'145'300'001'250'000);
  return {{{1, {"a-1", t, 10us, 40us, "beam", ListedModules{{ModuleId{9}, ModuleId{3}}}}},
           {2, {"a-2", t - 1s, 0us, 1ns, "", AllModules{}}},
           {3, {"a-3", t, 1us, 1us, "", ActiveModules{{{LinkId{31}, t + 5ns, -812}}, 1}}}}};
}

TEST(Codec, AVectorOfSampleRangesIsWrittenAndReadAsAnyOtherListIs) {
  using Quick = std::vector<SampleRange>;
  using Plain = absl::InlinedVector<SampleRange, 1>;
  std::mt19937_64 random(1);
  uint64_t sample = 0;
  const auto next = [&] {
    const uint64_t shift = random() % 2 == 0 ? random() % 64 : 48 + random() % 16;
    const uint64_t step = random() >> shift;
    return std::bit_cast<SampleIndex>(sample += random() % 2 == 0 ? step : 0 - step);
  };
  for (size_t list = 0; list < 2000; ++list) {
    Quick ranges;
    while (ranges.size() < list % 150) {
      ranges.push_back({next(), next()});
    }
    const Bytes bytes = encode(ranges, newest_version);
    ASSERT_EQ(bytes.text(), encode(Plain(ranges.begin(), ranges.end()), newest_version).text());
    ASSERT_EQ(decode<Quick>(bytes.view()), ranges);

    std::string text(bytes.text());
    const size_t place = random() % text.size();
    text[place] = static_cast<char>(random());
    const Bytes damaged = Bytes::copy_of(list % 2 == 0 ? text : text.substr(0, place));
    const std::optional<Quick> quick = decode<Quick>(damaged.view());
    const std::optional<Plain> plain = decode<Plain>(damaged.view());
    ASSERT_EQ(quick.has_value(), plain.has_value());
    ASSERT_TRUE(!quick || std::ranges::equal(*quick, *plain));
  }
}

TEST(Codec, ValuesComeBackUnchanged) {
  const Bytes bytes = encode(sample_batch(), newest_version);
  const Submit back = decode<Submit>(bytes.view()).value();
  ASSERT_EQ(back.submissions.size(), 3);
  EXPECT_EQ(back.submissions[1].decision.t, detector_time(1'799'145'299'001'250'000));
  EXPECT_EQ(std::get<ActiveModules>(back.submissions[2].decision.selector).hits.at(0).charge, -812);
  EXPECT_EQ(encode(back, newest_version).text(), bytes.text());
}

TEST(Codec, EveryTruncationIsRefused) {
  const Bytes bytes = encode(sample_batch(), newest_version);
  for (size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode<Submit>(bytes.view().first(length))) << length;
  }
}

TEST(Codec, TrailingBytesAreRefused) {
  EXPECT_FALSE(decode<uint8_t>(Bytes::copy_of("\x01\x01").view()));
}

TEST(Codec, NumbersOutOfRangeAreRefused) {
  EXPECT_FALSE(decode<uint8_t>(encode(256U, newest_version).view()));
  EXPECT_FALSE(decode<GapReason>(encode(5U, newest_version).view()));
  EXPECT_FALSE(decode<std::vector<Job>>(encode(uint64_t{1} << 60, newest_version).view()));
}

struct Earlier {
  uint32_t first = 0;
};

struct Later {
  uint32_t first = 0;
  Since<2> version_2;
  std::string added = "default";
};

TEST(Codec, AFieldExistsOnlyFromTheVersionThatAddedIt) {
  const std::vector<Later> later{{.first = 7, .added = "new"}, {.first = 8}};
  const Bytes old_bytes = encode(std::vector<Earlier>{{7}, {8}}, 1);
  EXPECT_EQ(encode(later, 1).text(), old_bytes.text());
  const std::vector<Later> from_old = decode<std::vector<Later>>(old_bytes.view(), 1).value();
  EXPECT_EQ(from_old.at(0).added, "default");
  EXPECT_EQ(from_old.at(1).first, 8);
  EXPECT_EQ(decode<std::vector<Later>>(encode(later, 2).view(), 2).value().at(0).added, "new");
  EXPECT_FALSE(decode<std::vector<Later>>(old_bytes.view(), 2));
}

}  // namespace
}  // namespace pluck
