#include "records/sample_reader.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "output/record_json.h"
#include "support/fake_log.h"
#include "verify/sample_check.h"

namespace pluck {
namespace {

using testing::HasSubstr;

class ReadingTest : public testing::Test, public FakeLog {
 protected:
  Result<nlohmann::json> get(const Record& one, uint64_t cache = 64U << 20) {
    std::string text;
    RecordJsonWriter writer(detector, [&](std::string_view part) { text += part; });
    return read({one}, writer, cache).map([&] { return nlohmann::json::parse(text); });
  }

  static nlohmann::json span(LinkId link, SampleRange range) {
    return {{"first", range.begin.value},
            {"count", range.size()},
            {"samples", absl::Base64Escape(values(link, range))}};
  }
};

TEST_F(ReadingTest, CutsTheWindowAndHidesWhatIsListedAsMissing) {
  const Gap gap{LinkId{1}, samples(12, 15), GapReason::not_arrived};
  const PackRef pack = write_pack({piece(1, {samples(0, 100)}), piece(0, {samples(0, 100)})});
  const nlohmann::json json = get(record(samples(10, 20), {pack}, {gap})).value();
  ASSERT_EQ(json["fragments"].size(), 3);
  EXPECT_EQ(json["complete"], false);
  EXPECT_EQ(json["fragments"][0]["spans"], nlohmann::json::array({span(LinkId{0}, samples(10, 20))}));
  EXPECT_EQ(json["fragments"][1]["spans"],
            nlohmann::json::array({span(LinkId{1}, samples(10, 12)), span(LinkId{1}, samples(15, 20))}));
  EXPECT_EQ(json["fragments"][1]["missing"].dump(), R"([{"count":3,"first":12,"reason":"not_arrived"}])");
}

TEST_F(ReadingTest, AWindowWithoutASampleHasEmptyFragments) {
  Record empty = record(samples(10, 11), {});
  empty.accepted.decision.t += 1ns;
  empty.accepted.decision.after = 5ns;
  EXPECT_EQ(get(empty).value()["fragments"][2].dump(), R"({"link":2,"missing":[],"spans":[]})");
}

TEST_F(ReadingTest, ReadsExactlyWhenRandomOverlappingPacksCoverTheWindow) {
  std::mt19937 random(1);
  int readable = 0;
  for (int round = 0; round < 500; ++round) {
    std::vector<PackRef> packs;
    std::array<SampleSet, 3> stored;
    while (packs.size() < 3) {
      std::vector<StoredPiece> pieces;
      while (pieces.size() < 3) {
        const int64_t at = random() % 60;
        const SampleRange second = samples(at + 22, at + 23 + random() % 30);
        StoredPiece& next = pieces.emplace_back(piece(0, {samples(at, at + 1 + random() % 20), second}));
        next.piece.links.begin = LinkId(random() % 4 / 3);
        if (random() % 3 == 0) {
          next.contents.gaps = {{LinkId{2}, {second.begin, second.begin + 1}}};
        }
        for_each_span(next.piece, next.contents, detector,
                      [&](PieceSpan part) { stored[part.link.value].add(part.range); });
      }
      packs.push_back(write_pack(pieces));
    }
    const SampleRange window = samples(30, 31 + random() % 50);
    const Result<nlohmann::json> json = get(record(window, packs));
    ASSERT_EQ(json.has_value(), std::ranges::all_of(stored, [&](const SampleSet& set) {
                return std::ranges::any_of(set.ranges,
                                           [&](SampleRange range) { return (range & window) == window; });
              }));
    for (uint32_t link = 0; json && link < 3; ++link, ++readable) {
      ASSERT_EQ((*json)["fragments"][link]["spans"], nlohmann::json::array({span(LinkId{link}, window)}));
    }
  }
  EXPECT_GT(readable, 300);
}

TEST_F(ReadingTest, StreamsARecordThatIsLargerThanTheCache) {
  std::vector<PackRef> packs;
  for (int64_t at = 0; at < 2'000'000; at += 25'000) {
    packs.push_back(write_pack({piece(0, {samples(at, at + 25'000)})}));
  }
  const Record large = record(samples(5, 1'999'999), packs);
  EXPECT_EQ(get(large, 1U << 20).value()["fragments"][2]["spans"][0], span(LinkId{2}, samples(5, 1'999'999)));
  blobs.bytes_read = 0;
  VerifyReport report;
  SampleCheck checker(settings, report);
  ASSERT_TRUE(read({large}, checker));
  EXPECT_TRUE(report.ok());
  EXPECT_LT(blobs.bytes_read, 25'000'000);
}

TEST_F(ReadingTest, ModulesLargerThanTheCacheAreReadOnceAndPrintTheSame) {
  std::vector<PackRef> packs;
  for (int64_t at = 0; at < 400'000; at += 5'000) {
    packs.push_back(write_pack({piece(0, {samples(at, at + 5'000)})}));
    packs.push_back(write_pack({piece(1, {samples(at, at + 5'000)})}));
  }
  Record large = record(samples(5, 399'999), packs,
                        {{LinkId{1}, samples(70, 200'000)}, {LinkId{5}, samples(5, 399'999)}});
  large.accepted.modules = {ModuleId{0}, ModuleId{1}};
  const Record small = record(samples(10, 20), {packs[0]});
  const auto print = [&](uint64_t cache) {
    std::string text;
    RecordJsonWriter writer(detector, [&](std::string_view part) { text += part; });
    blobs.bytes_read = 0;
    EXPECT_TRUE(read({small, large, small, large}, writer, cache));
    return text;
  };
  const std::string expected = print(64U << 20);
  const uint64_t stored = blobs.bytes_read;
  EXPECT_TRUE(print(1U << 20) == expected);
  EXPECT_LT(blobs.bytes_read, stored * 21 / 10);

  large.packs.erase(large.packs.begin() + 101);
  EXPECT_THAT(get(large, 1U << 20).error().message, HasSubstr("in none of its packs"));
}

TEST_F(ReadingTest, AnExcerptIsThatPartOfTheWholeAndCostsOnlyItsPieces) {
  constexpr int64_t length = 40'000;
  constexpr int64_t piece_length = 5'000;
  std::vector<PackRef> packs;
  uint64_t index_bytes = 0;
  for (int64_t at = 0; at < length; at += piece_length) {
    packs.push_back(
        write_pack({piece(0, {samples(at, at + piece_length)}), piece(2, {samples(at, at + piece_length)})}));
    index_bytes += packs.back().index_size;
  }
  const Gap gap{LinkId{1}, samples(9'000, 21'000)};
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    Record one = record(samples(0, length), packs, round % 2 == 0 ? std::vector{gap} : std::vector<Gap>());
    one.accepted.modules = {ModuleId{0}, ModuleId{2}};
    const int64_t begin = random() % length;
    const SampleRange stretch = samples(begin, begin + 1 + random() % (length - begin));
    one.excerpt.between = {detector.time_of(stretch.begin) - 1ns, detector.time_of(stretch.end)};
    while (one.fragments(detector) == 0 || random() % 4 != 0) {
      const LinkId link(random() % detector.links());
      one.excerpt.links.add({link, link + 1});
    }

    nlohmann::json expected;
    std::set<ModuleId> modules;
    for (const uint32_t number : {0, 1, 2, 6, 7, 8}) {
      const LinkId link{number};
      if (!one.excerpt.links.empty() && !one.excerpt.links.contains(link)) {
        continue;
      }
      modules.insert(detector.module_of(link));
      nlohmann::json& fragment = expected.emplace_back(nlohmann::json{
          {"link", number}, {"spans", nlohmann::json::array()}, {"missing", nlohmann::json::array()}});
      SampleSet present{{stretch}};
      if (const SampleRange lacking = gap.range & stretch;
          !one.complete() && link == gap.link && !lacking.empty()) {
        present.remove(lacking);
        fragment["missing"].push_back(
            {{"first", lacking.begin.value}, {"count", lacking.size()}, {"reason", "link_gap"}});
      }
      for (const SampleRange range : present.ranges) {
        fragment["spans"].push_back(span(link, range));
      }
    }
    blobs.bytes_read = 0;
    ASSERT_TRUE(get(one).value()["fragments"] == expected) << round;
    const int64_t pieces = (stretch.end.value - 1) / piece_length - begin / piece_length + 1;
    ASSERT_LE(blobs.bytes_read, index_bytes + modules.size() * pieces * (packs[0].blob.size * 51 / 100))
        << round;
    // A cache of four pieces sends long stretches through a file, and reads those of five pieces repeatedly.
    ASSERT_TRUE(get(one, 256U << 10).value()["fragments"] == expected) << round;
  }
}

TEST_F(ReadingTest, ThousandsOfSmallPiecesTakeFewReads) {
  std::vector<StoredPiece> pieces;
  for (int64_t at = 0; at < 50'000; at += 10) {
    pieces.push_back(piece(0, {samples(at, at + 20)}));
  }
  const PackRef pack = write_pack(pieces);
  std::vector<Record> records;
  for (const StoredPiece& stored : pieces) {
    records.push_back(record(stored.piece.ranges[0], {pack}));
  }
  VerifyReport report;
  SampleCheck checker(settings, report);
  ASSERT_TRUE(read(records, checker));
  EXPECT_TRUE(report.ok());
  EXPECT_EQ(report.sample_bytes, 5000 * detector.module_bytes(samples(0, 20)));
  EXPECT_LE(blobs.reads, 6);
}

TEST_F(ReadingTest, FailsLoudlyOnAnUnlistedHoleOrDamage) {
  const PackRef pack = write_pack({piece(0, {samples(0, 10)})});
  EXPECT_THAT(get(record(samples(5, 11), {pack})).error().message,
              HasSubstr("record 7 of run 1 cannot be read: sample 10 of link 0 is in none of its packs"));
  const std::string good(blobs.blobs.at(pack.blob.id).text());
  for (size_t place = 0; place < good.size(); ++place) {
    std::string damaged = good;
    damaged[place] ^= 1;
    blobs.blobs.at(pack.blob.id) = Bytes::copy_of(damaged);
    EXPECT_THAT(get(record(samples(0, 5), {pack})).error().message, HasSubstr("no good copy"));
  }
}

}  // namespace
}  // namespace pluck
