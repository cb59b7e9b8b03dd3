#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "log/damaged_volumes.h"
#include "records/dump_blobs.h"
#include "support/fake_log.h"
#include "verify/dump_parts.h"
#include "verify/loss_audit.h"
#include "verify/sample_check.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Unsaved = RecordQuery::Unsaved;

/// Checks all that a SampleSink is promised, and each value.
class StrictSink final : public SampleSink {
 public:
  explicit StrictSink(const Geometry& detector) : detector_(detector) {}

  std::vector<Record> prepare(Record record) override {
    prepared.push_back(record);
    on_prepared();
    return SampleSink::prepare(std::move(record));
  }
  void begin_record(const Record& /*record*/) override { links_ = 0; }
  void begin_fragment(const Record& record, LinkId link) override {
    EXPECT_EQ(count_links(record.links(detector_), link), links_);
    got_ = {};
  }
  void on_samples(const Record& /*record*/, LinkId link, SampleRange range, ByteView bytes) override {
    EXPECT_TRUE(got_.empty() || got_.ranges.back().end <= range.begin);
    got_.add(range);
    const std::string expected = FakeLog::values(link, range, detector_);
    EXPECT_TRUE(std::ranges::equal(bytes, std::as_bytes(std::span(expected))));
  }
  void end_fragment(const Record& record, LinkId link) override {
    EXPECT_TRUE(std::ranges::equal(
        got_.ranges, spans_between(detector_.samples_in(record.stretch()), record.missing_on(link))));
    ++links_;
  }
  void end_record(const Record& record) override {
    EXPECT_EQ(links_, record.fragments(detector_));
    ended.push_back(record.number());
  }
  Result<> on_unreadable(const Record& /*record*/, Error error) override {
    errors.push_back(error.kind);
    return {};
  }

  std::function<void()> on_prepared = [] {};
  std::vector<Record> prepared;
  std::vector<uint64_t> ended;
  std::vector<Error::Kind> errors;

 private:
  Geometry detector_;
  uint64_t links_ = 0;
  SampleSet got_;
};

class DumpTest : public testing::Test, public FakeLog {
 protected:
  static constexpr uint32_t hosts = 2;
  static constexpr size_t packs_per_manifest = 4;

  static Accepted dump(uint64_t number, SampleRange window = samples(0, 100)) {
    Accepted entry = accepted(number, window, {ModuleId{0}, ModuleId{2}});
    entry.decision.dump = true;
    return entry;
  }

  /// The hosts have the links in turn.
  Record write_dump(int64_t length, int64_t pack_length, const std::vector<Gap>& gaps = {},
                    uint32_t links = detector.links()) {
    DumpEntry entry;
    for (uint32_t host = 0; host < hosts; ++host) {
      LinkStretch all{.range = samples(0, length)};
      for (uint32_t link = host; link < links; link += hosts) {
        all.links.add({LinkId{link}, LinkId{link + 1}});
      }
      DumpManifest manifest{.covered = {all}};
      for (int64_t at = 0; at < length; at += pack_length) {
        if (manifest.packs.size() == packs_per_manifest) {
          manifest.earlier.push_back(
              {manifest.own_range(), store(manifest, {all.links, manifest.own_range()})});
          manifest.packs.clear();
          manifest.gaps.clear();
        }
        add_pack(manifest, {all.links, samples(at, at + pack_length)}, gaps);
      }
      for (int name = 0; name < (has_twins ? 2 : 1); ++name) {
        entry.manifests.push_back(manifest.as_head(store(manifest, has_twins ? LinkStretch{} : all)));
      }
    }
    const SampleRange window = samples(3, length - 2);
    return {.accepted = dump(9, window),
            .saved = true,
            .missing = gaps_within(window, gaps),
            .dump = std::make_shared<DumpEntry>(entry)};
  }

  /// Two writers have each stored samples 0 to 100 of link 0, but for their gaps. The log lists one sample.
  Record write_two_passes(const Gap& of_first, const Gap& of_second) {
    const LinkStretch all{{{{LinkId{0}, LinkId{1}}}}, samples(0, 100)};
    const auto store_as = [&](const DumpManifest& manifest, uint64_t writer) {
      BlobRef blob = blobs.add(encode(manifest, stored_version));
      const Bytes bytes = blobs.blobs.at(blob.id);
      blob.id = DumpSeries{1}.manifest(0, writer, 0);
      blobs.blobs.emplace(blob.id, bytes);
      return blob;
    };
    DumpManifest joined{.covered = {all}};
    for (const auto& [writer, gap] : {std::pair(1, of_first), std::pair(2, of_second)}) {
      DumpManifest pass{.covered = {all}};
      add_pack(pass, all, {gap});
      joined.earlier.push_back({pass.own_range(), store_as(pass, writer), true});
    }
    DumpEntry entry;
    entry.manifests = {joined.as_head(store_as(joined, 3))};
    entry.has_more_gaps = true;
    Record made{.accepted = dump(9),
                .saved = true,
                .missing = {{LinkId{0}, samples(0, 1)}},
                .dump = std::make_shared<DumpEntry>(entry)};
    made.excerpt.links = all.links;
    return made;
  }

  void write_record(uint64_t number) {
    std::erase_if(dumps.open,
                  [&](const OpenDump& open) { return number_of(open.accepted.trigger) == number; });
    write({.events = {{run, {}, DumpSaved{.accepted = dump(number), .run = {{settings}, PageNumber{1}}}}},
           .saved = {saved(number)}});
  }
  /// Triggers 1 to 5 in three pages. The middle one has 2 to 4, and 3 is a dump that is not saved.
  BlobId write_triggers() {
    write({.accepted = {accepted(1, samples(0, 1))}, .saved = {saved(1)}});
    dumps = {.open = {{.accepted = dump(3), .run = {{settings}, PageNumber{1}}}}, .volumes = 1};
    write({.accepted = {accepted(2, samples(0, 1)), dump(3), accepted(4, samples(0, 1))},
           .saved = {saved(2), saved(4)}});
    const BlobId middle = head.id;
    write({.accepted = {accepted(5, samples(0, 1))}, .saved = {saved(5)}});
    return middle;
  }
  std::vector<uint64_t> numbers(RecordScan& scan) {
    std::vector<uint64_t> found;
    for (const Record& record : drain(scan)) {
      EXPECT_EQ(record.dump != nullptr, record.is_dump() && record.saved);
      found.push_back(record.number());
    }
    EXPECT_TRUE(scan.finished());
    return found;
  }

  bool has_twins = true;
  std::map<BlobId, LinkStretch> needed_for;  ///< Each blob of the dump.

 private:
  BlobRef store(DumpManifest& manifest, const LinkStretch& stretch) {
    merge_gaps(manifest.gaps);
    const BlobRef blob = blobs.add(encode(manifest, newest_version));
    needed_for[blob.id] = stretch;
    return blob;
  }

  void add_pack(DumpManifest& manifest, const LinkStretch& stretch, const std::vector<Gap>& gaps) {
    std::vector<StoredPiece> pieces;
    for (const LinkRange link : stretch.links.ranges) {
      const std::vector<Gap> own =
          gaps_within(stretch.range, std::ranges::equal_range(gaps, link.begin, {}, &Gap::link));
      std::ranges::copy(own, std::back_inserter(manifest.gaps));
      pieces.push_back({{link, {stretch.range}}, {own}});
    }
    manifest.packs.push_back({stretch, write_pack(pieces)});
    needed_for[manifest.packs.back().pack.blob.id] = stretch;
  }
};

TEST_F(DumpTest, ACutListOfGapsGetsOnlyThoseThatBothPassesHave) {
  StrictSink sink(detector);
  ASSERT_TRUE(read({write_two_passes({LinkId{0}, samples(10, 40)}, {LinkId{0}, samples(30, 60)})}, sink));
  EXPECT_THAT(sink.prepared.at(0).missing,
              ElementsAre(Gap{LinkId{0}, samples(0, 1)}, Gap{LinkId{0}, samples(30, 40)}));
  EXPECT_THAT(sink.ended, ElementsAre(9));
}

TEST_F(DumpTest, AnyExcerptHasExactlyItsSamplesButForGapsAndLostBlobs) {
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const int64_t begin = random() % 200;
    return samples(begin, begin + 1 + random() % 150);
  };
  int with_losses = 0;
  for (int round = 0; round < 300; ++round) {
    std::vector<Gap> gaps{{LinkId(random() % 3), draw_range()}, {LinkId(6 + random() % 3), draw_range()}};
    needed_for.clear();
    has_twins = round % 2 == 0;
    Record part = write_dump(200, 10, gaps);
    if (round % 3 == 0) {
      DumpEntry entry = *part.dump;
      entry.has_more_gaps = true;
      part.dump = std::make_shared<DumpEntry>(entry);
      part.missing.resize(part.missing.size() / 2);
    }
    const SampleRange asked = draw_range();
    part.excerpt.between = {detector.time_of(asked.begin), detector.time_of(asked.end)};
    part.excerpt.links.add({LinkId(random() % 4), LinkId(random() % 12)});
    LinkStretch lost;
    const auto blob = std::next(needed_for.begin(), random() % needed_for.size());
    // A lost manifest would take the reasons of its gaps with it.
    if (!part.dump->has_more_gaps || !parse_dump_manifest(blobs.blobs.at(blob->first).view())) {
      blobs.lost = {blob->first};
      lost = blob->second;
    }

    StrictSink sink(detector);
    const Record small = record(samples(10, 20), {write_pack({piece(0, {samples(0, 50)})})});
    ASSERT_TRUE(read({small, part, small}, sink));
    ASSERT_THAT(sink.ended, ElementsAre(7, 9, 7));
    const SampleRange stretch = detector.samples_in(part.stretch());
    for (const LinkRange links : part.links(detector)) {
      for (LinkId link = links.begin; link < links.end; ++link) {
        std::vector<Gap> expected =
            gaps_within(stretch, std::ranges::equal_range(gaps, link, {}, &Gap::link));
        for (const SampleRange span :
             spans_between(lost.links.contains(link) ? lost.range & stretch : SampleRange(), expected)) {
          expected.push_back({link, span, GapReason::lost});
        }
        merge_gaps(expected);
        ASSERT_EQ(gaps_within(stretch, sink.prepared[1].missing_on(link)), expected) << "round " << round;
      }
    }
    with_losses += has_lost_samples(sink.prepared[1]) ? 1 : 0;
  }
  EXPECT_GT(with_losses, 50);
}

TEST_F(DumpTest, AMomentOfOneLinkTakesTwoManifestsAnIndexAndAPiece) {
  Record part = write_dump(4000, 10);
  part.excerpt = {{{{LinkId{7}, LinkId{8}}}},
                  {detector.time_of(SampleIndex{2001}), detector.time_of(SampleIndex{2008})}};
  StrictSink sink(detector);
  ASSERT_TRUE(read({part}, sink));
  EXPECT_THAT(sink.ended, ElementsAre(9));
  EXPECT_EQ(blobs.reads, 4);
}

TEST_F(DumpTest, LinksLargerThanTheCacheAreReadOnce) {
  settings.detector.channels = 128;
  Record whole = write_dump(110'000, 1000, {{LinkId{1}, samples(90'000, 100'500)}}, 2);
  whole.excerpt.links.add({LinkId{0}, LinkId{2}});
  uint64_t stored = 0;
  for (const auto& [id, stretch] : needed_for) {
    stored += blobs.blobs[id].size();
  }
  StrictSink sink(settings.detector);
  ASSERT_TRUE(read({whole}, sink, 4U << 20));
  EXPECT_THAT(sink.ended, ElementsAre(9));
  EXPECT_LE(blobs.bytes_read, stored);
}

TEST_F(DumpTest, ABlobThatIsOutOfReachOrLostLateFailsTheRecordOnceAndIsNoGap) {
  has_twins = false;  // So that every blob is needed.
  const Record whole = write_dump(200, 10);
  const Record small = record(samples(10, 20), {write_pack({piece(0, {samples(0, 50)})})});
  for (const BlobId& id : std::views::keys(needed_for)) {
    StrictSink late(detector);
    late.on_prepared = [&] { blobs.lost = {id}; };
    ASSERT_TRUE(read({whole, small}, late, 1));
    EXPECT_THAT(late.errors, ElementsAre(Error::Kind::lost));
    EXPECT_THAT(late.ended, ElementsAre(7));
    blobs.lost.clear();

    auto away = blobs.blobs.extract(id);
    StrictSink sink(detector);
    ASSERT_TRUE(read({whole, small}, sink));
    EXPECT_THAT(sink.errors, ElementsAre(Error::Kind::failed));
    EXPECT_THAT(sink.ended, ElementsAre(7));
    EXPECT_TRUE(sink.prepared[0].complete());
    blobs.blobs.insert(std::move(away));
  }
}

TEST_F(DumpTest, AHostsPartIsLostOnlyWithItsHeadAndTheTwin) {
  const Record whole = write_dump(200, 10);
  for (const size_t place : {0, 3, 1}) {
    blobs.lost.insert(whole.dump->manifests[place].blob.id);
    StrictSink sink(detector);
    ASSERT_TRUE(read({whole}, sink));
    EXPECT_THAT(sink.ended, ElementsAre(9));
    EXPECT_EQ(sink.prepared[0].complete(), place != 1);
  }
}

TEST_F(DumpTest, EachBlobIsNamedOnceAlthoughAHeadIsLost) {
  const Record whole = write_dump(2000, 10);
  blobs.lost = {whole.dump->manifests[0].blob.id};
  DumpBlobs walk(blobs);
  walk.add(whole.dump->manifests);
  walk.add(whole.dump->manifests);
  do {
    while (const std::optional<BlobRef> blob = walk.next()) {
      ASSERT_EQ(needed_for.erase(blob->id), 1);
    }
  } while (blobs.serve());
  EXPECT_TRUE(walk.idle());
  EXPECT_THAT(needed_for, IsEmpty());
}

TEST_F(DumpTest, ThePartsOfVerifyCheckEachSampleOnce) {
  Record whole = write_dump(10'000, 100, {{LinkId{8}, samples(0, 10'000)}}, 8);
  settings.detector.sample_period = 1ms;
  whole.accepted.decision.t = DetectorTime{} + 3ms;
  whole.accepted.decision.after *= 1000;
  VerifyReport report;
  SampleCheck check(settings, report);
  for (const uint32_t index : {0, 1}) {
    const uint64_t before = report.sample_bytes;
    DumpParts parts({&whole, 1}, settings.detector, {index, 2});
    while (const std::optional<Record> part = parts.take()) {
      ASSERT_TRUE(read({*part}, check));
    }
    EXPECT_GT(report.sample_bytes, before);
  }
  EXPECT_TRUE(report.ok());
  EXPECT_EQ(report.sample_bytes, whole.sample_bytes(settings.detector) / 6 * 5);
  EXPECT_EQ(report.fragments, 6);
}

TEST_F(DumpTest, AFollowerPassesOverADumpAndGivesItOnceItIsSaved) {
  write_triggers();
  RecordScan scan(blobs, info(), {.unsaved = Unsaved::stop});
  EXPECT_THAT(numbers(scan), ElementsAre(1, 2, 4, 5));
  write({.accepted = {accepted(6, samples(0, 1))}});
  scan.continue_to(head);
  EXPECT_THAT(numbers(scan), IsEmpty());
  EXPECT_EQ(scan.awaited_dumps(), (RangeSet<uint64_t>{{{3, 4}}}));
  write_record(3);
  write({.saved = {saved(6)}});
  scan.continue_to(head);
  EXPECT_THAT(numbers(scan), ElementsAre(3, 6));
  EXPECT_TRUE(scan.awaited_dumps().empty());
  EXPECT_TRUE(scan.status());
}

TEST_F(DumpTest, AScanGivesTheGapsThatOnlyTheManifestsList) {
  const std::vector<Gap> gaps{
      {LinkId{0}, samples(5, 8)}, {LinkId{1}, samples(35, 55)}, {LinkId{7}, samples(90, 91)}};
  const Record whole = write_dump(100, 10, gaps);
  DumpSaved entry{.accepted = whole.accepted,
                  .run = {{settings}, PageNumber{1}},
                  .manifests = whole.dump->manifests,
                  .has_more_gaps = true};
  Saved shortened = saved(whole.number());
  shortened.missing = {gaps.front()};
  write({.accepted = {whole.accepted}});
  write({.events = {{run, {}, std::move(entry)}}, .saved = {shortened}});

  RecordQuery query;
  query.excerpt.links.add({LinkId{0}, LinkId{1}});
  RecordScan scan(blobs, info(), query);
  const std::vector<Record> found = drain(scan);
  ASSERT_EQ(found.size(), 1);
  EXPECT_TRUE(found.front().missing == gaps);
  EXPECT_TRUE(check_has_all_gaps(info(), found.front()));

  const auto expect_short_list = [&](const RunInfo& known, const std::string& reason) {
    RecordScan again(blobs, known, {});
    const Record record = drain(again).at(0);
    EXPECT_TRUE(record.missing == shortened.missing);
    const Result<> checked = check_has_all_gaps(known, record);
    ASSERT_FALSE(checked);
    EXPECT_THAT(checked.error().message, testing::HasSubstr(reason));
  };
  RunInfo released = info();
  released.released = true;
  expect_short_list(released, "only its exports");
  for (const auto& [blob, stretch] : needed_for) {
    blobs.lost.insert(blob);
  }
  for (const ManifestRef& last : whole.dump->manifests) {
    blobs.lost.insert(last.blob.id);
  }
  expect_short_list(info(), "its volume is absent");
}

/// It is expected to fail.
TEST_F(DumpTest, AListTellsOfLostSamplesInADumpOfAnySize) {
  const Record small = write_dump(100, 10);
  for (const auto& [blob, stretch] : needed_for) {
    blobs.lost.insert(blob);
  }
  const auto tells_of_the_loss = [&](const Record& dump) {
    bool tells = false;
    HeaderSink sink([&](const Record& listed) { tells = has_lost_samples(listed); }, quick_survey_bytes);
    return !read({dump}, sink) || tells;
  };
  EXPECT_TRUE(tells_of_the_loss(small));

  Record large = small;
  large.accepted.decision.after = 200s;
  ASSERT_GT(large.sample_bytes(detector), quick_survey_bytes);
  const SampleRange rest{SampleIndex{100}, detector.samples_in(large.window()).end};
  for (uint32_t link = 0; link < detector.links(); ++link) {
    large.missing.push_back({LinkId{link}, rest});
  }
  large.is_suspect = true;
  EXPECT_TRUE(tells_of_the_loss(large));
}

TEST_F(DumpTest, TheAuditNamesOnlyTheDumpsThatNeedALostBlob) {
  const std::vector<ManifestRef> heads = write_dump(100, 10).dump->manifests;
  for (const auto& [number, window] : {std::pair(1, samples(0, 30)), {2, samples(25, 100)}}) {
    const DumpSaved entry{.accepted = dump(number, window),
                          .volume = first_dump_volume,
                          .run = {{settings}, PageNumber{1}},
                          .manifests = heads};
    write({.events = {{run, {}, entry}}, .accepted = {entry.accepted}, .saved = {saved(number)}});
  }
  const auto named_without = [&](const BlobId& blob) {
    blobs.lost = {blob};
    LossAudit audit(blobs, head_message());
    while (!audit.poll(UINT64_MAX) && blobs.serve()) {
    }
    EXPECT_TRUE(audit.poll(UINT64_MAX) && audit.is_conclusive());
    EXPECT_FALSE(audit.findings().packs.empty());
    const auto& records = audit.findings().records;
    return records.empty() ? RangeSet<uint64_t>() : numbers_in(records.begin()->second, run);
  };
  const auto pack_at = [&](int64_t sample) {
    const auto is_it = [&](const auto& blob) { return blob.second.range == samples(sample, sample + 10); };
    return std::ranges::find_if(needed_for, is_it)->first;
  };
  EXPECT_EQ(named_without(pack_at(0)), (RangeSet<uint64_t>{{{1, 2}}}));
  EXPECT_EQ(named_without(pack_at(20)), (RangeSet<uint64_t>{{{1, 3}}}));
  EXPECT_EQ(named_without(pack_at(90)), (RangeSet<uint64_t>{{{2, 3}}}));
  EXPECT_EQ(named_without(heads.front().blob.id), RangeSet<uint64_t>()) << "it has a twin";
}

TEST_F(DumpTest, ADumpIsFoundWithoutThePageThatAcceptedItWhereverItHasGot) {
  blobs.lost = {write_triggers()};
  const auto expect_found = [&](Unsaved unsaved) {
    RecordScan scan(blobs, info(), {.unsaved = unsaved});
    EXPECT_THAT(numbers(scan), ElementsAre(1, 3, 5));
    EXPECT_EQ(scan.take_losses().records, (RangeSet<uint64_t>{{{2, 3}, {4, 5}}}));
    RecordScan alone(blobs, info(), {.numbers = {{{3, 4}}}, .unsaved = unsaved});
    EXPECT_THAT(numbers(alone), ElementsAre(3));
    EXPECT_TRUE(alone.status());
  };
  expect_found(Unsaved::include);
  write_record(3);
  expect_found(Unsaved::skip);
  blobs.in_dump_volumes = {head};
  blobs.lost.insert(head.id);
  write({});
  expect_found(Unsaved::skip);
}

}  // namespace
}  // namespace pluck
