// Archives of many volumes and histories, which these tests write themselves.
#include "client/archive.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "archive/volume_writer.h"
#include "client/run_watch.h"
#include "support/fake_log.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

constexpr RunNumber run = FakeLog::run;

SampleRange window_of(uint64_t trigger) {
  return samples(static_cast<int64_t>(100 * trigger), static_cast<int64_t>(100 * trigger + 20));
}

/// A run in which each page accepts a trigger and saves the one before, with a pack of its own. A copy of it
/// is a backup.
class WrittenRun {
 public:
  WrittenRun(fs::path folder, uint64_t era) : folder_(std::move(folder)) {
    begin_era(era);
    header_.state.run = run;
    header_.state.phase = RunPhase::running;
    write({.events = {{run, {}, RunStarted{packs_.settings}}}});
  }

  void begin_era(uint64_t era) {
    header_.state.lineage.begin({EraId{era}, {header_.epoch, header_.number}, run});
    header_.state.lineage = header_.state.lineage.recent();
    take_over();
  }
  /// Cold starts that close no volume.
  void restart(Range<uint64_t> eras) {
    for (uint64_t era = eras.begin; era < eras.end; ++era) {
      begin_era(era);
      write({});
    }
  }
  void take_over() { ++header_.epoch; }

  /// Returns its folder. The page that saves its last trigger accepts the next volume's first.
  fs::path add_volume(uint64_t records, bool is_last = false) {
    const Range<uint64_t> triggers{saved_ + 1, saved_ + 1 + records};
    std::vector<BlobRef> packs;
    while (saved_ + 1 < triggers.end) {
      PageBody body;
      if (saved_ < accepted()) {
        body.packs = {packs_.write_pack({FakeLog::piece(0, {window_of(++saved_)})})};
        body.saved = {{trigger_id(run, saved_), {0}}};
        packs.push_back(body.packs[0].blob);
      }
      if (!is_last || accepted() + 1 < triggers.end) {
        const uint64_t number = ++header_.state.counts.accepted;
        body.accepted = {FakeLog::accepted(number, window_of(number))};
      }
      write(body);
    }
    if (is_last) {
      header_.state.phase = RunPhase::stopped;
      write({.events = {{run, stopped_at, PhaseChanged{RunPhase::stopped}}}});
    }
    return close_volume(triggers, packs, is_last);
  }

  uint64_t saved() const { return saved_; }
  std::string origin() const { return fmt::format("{:016x}-{:016x}", name().cluster, name().era); }

  static constexpr DetectorTime stopped_at{1s};

 private:
  uint64_t accepted() const { return header_.state.counts.accepted; }
  VolumeName name() const {
    return {header_.state.lineage.cluster, run, volumes_, header_.state.lineage.eras.back().id};
  }

  void write(const PageBody& body) {
    header_.catalog = pages_.empty() ? header_.catalog : catalog_after(pages_.back().first, last_header_);
    header_.contents = summarise(++header_.number, body);
    const Bytes bytes =
        Bytes::join(std::array{encode(header_, header_.format), encode(body, header_.format)});
    pages_.emplace_back(
        BlobRef{{name().era.value + 1, header_.number.value}, bytes.size(), checksum(bytes.view())}, bytes);
    last_header_ = header_;
  }

  fs::path close_volume(Range<uint64_t> triggers, const std::vector<BlobRef>& packs, bool is_last) {
    ++volumes_;
    VolumeManifest manifest{.name = name(),
                            .run = packs_.info(),
                            .stopped_at = is_last ? std::optional(stopped_at) : std::nullopt,
                            .pages = {std::exchange(opening_, header_.number), header_.number + 1},
                            .triggers = triggers,
                            .records = triggers.size()};
    manifest.run.head = pages_.back().first;
    manifest.run.head_place = {header_.epoch, header_.number};
    manifest.run.open = !is_last;
    const std::array folder{volume_path(folder_, manifest.name)};
    fs::create_directories(folder[0]);
    VolumeWriter page_writer(folder, VolumeFileKind::pages);
    for (PageNumber number = manifest.pages.begin; number < manifest.pages.end; ++number) {
      const auto& [ref, bytes] = pages_[number.value - 1];
      PLUCK_CHECK(page_writer.add(ref, number, bytes.view()));
    }
    VolumeWriter pack_writer(folder, VolumeFileKind::packs, 50'000);
    for (const BlobRef& ref : packs) {
      PLUCK_CHECK(pack_writer.add(ref, {}, packs_.blobs.blobs.at(ref.id).view()));
    }
    manifest.files = page_writer.finish().value();
    std::ranges::copy(pack_writer.finish().value(), std::back_inserter(manifest.files));
    std::ofstream(folder[0] / manifest_file_name) << volume_manifest_text(manifest);
    return folder[0];
  }

  fs::path folder_;
  FakeLog packs_;
  PageHeader header_;
  PageHeader last_header_;
  std::vector<std::pair<BlobRef, Bytes>> pages_;
  PageNumber opening_{1};
  uint64_t saved_ = 0;
  uint32_t volumes_ = 0;
};

/// Checks each sample, and notes the records that came whole.
class CheckingSink final : public SampleSink {
 public:
  void on_samples(const Record& /*record*/, LinkId link, SampleRange range, ByteView values) override {
    EXPECT_EQ(Bytes::copy_of(values).text(), FakeLog::values(link, range));
  }
  void end_record(const Record& record) override {
    EXPECT_EQ(FakeLog::detector.samples_in(record.window()), window_of(record.number()));
    next = record.number() + 1;
    if (record.complete()) {
      whole.add({record.number(), next});
    }
  }

  RangeSet<uint64_t> whole;
  uint64_t next = 1;
};

class ArchiveTest : public testing::Test {
 protected:
  std::unique_ptr<Archive> open(std::string origin = "") const {
    return Archive::open({folder_.path(), std::move(origin)}).value();
  }

  struct Reading {
    RangeSet<uint64_t> whole;
    Losses losses;
    std::string error;
  };
  Reading read(const RecordQuery& query = {}, std::string origin = "") const {
    const std::unique_ptr<Archive> archive = open(std::move(origin));
    const Result<RunInfo> info = archive->find_run(run);
    if (!info) {
      return {.error = info.error().message};
    }
    CheckingSink sink;
    Losses losses;
    EXPECT_TRUE(
        again_after_loss([&] { return archive->read_samples(*info, query.from(sink.next), sink, &losses); }));
    const Result<> whole = check_whole(*info, losses);
    return {sink.whole, losses, whole ? "" : whole.error().message};
  }

  static RangeSet<uint64_t> numbers(uint64_t first, uint64_t last) { return {{{first, last + 1}}}; }

  static void overwrite(const fs::path& file, uint64_t offset, size_t count) {
    std::fstream(file).seekp(static_cast<std::streamoff>(offset)) << std::string(count, '\xa5');
  }
  static fs::path file_in(const fs::path& volume, std::string_view prefix) {
    const std::vector<std::string> names = names_in(volume).value();
    return volume /
           *std::ranges::find_if(names, [&](const std::string& name) { return name.starts_with(prefix); });
  }

  TemporaryFolder folder_;
  WrittenRun log_{folder_.path(), 10};
};

TEST_F(ArchiveTest, VolumesOfSeveralErasAreOneRun) {
  log_.add_volume(700);
  log_.begin_era(20);
  log_.add_volume(1);
  log_.add_volume(40, true);
  EXPECT_EQ(read().whole, numbers(1, 741));
  EXPECT_EQ(read().error, "");
  const std::vector<RunSummary> runs = open()->runs().value();
  ASSERT_EQ(runs.size(), 1);
  EXPECT_EQ(runs[0].saved, 741);
  EXPECT_EQ(runs[0].stopped_at, WrittenRun::stopped_at);
  EXPECT_EQ(runs[0].lacks, "");
}

TEST_F(ArchiveTest, AMissingVolumeIsNamedToThoseWhoAskForItsRecords) {
  log_.add_volume(100);
  fs::remove_all(log_.add_volume(100));
  log_.add_volume(100, true);
  EXPECT_EQ(read().whole, numbers(1, 300) - numbers(101, 200));
  EXPECT_THAT(read().error, HasSubstr("volume 2 is missing"));
  EXPECT_EQ(read({.numbers = numbers(201, 300)}).error, "");
  EXPECT_THAT(open()->runs().value()[0].lacks, HasSubstr("volume 2 is missing"));
}

/// A catalog entry lists 256 epochs.
TEST_F(ArchiveTest, ManyTakeoversInMissingVolumesCostNoRecordOfAnEarlierOne) {
  constexpr uint64_t takeovers = 300;
  constexpr uint64_t last_missing = 20 + takeovers + 200;
  log_.add_volume(20);
  for (size_t count = 0; count < takeovers; ++count) {
    log_.take_over();
    fs::remove_all(log_.add_volume(1));
  }
  fs::remove_all(log_.add_volume(200));
  log_.add_volume(10, true);
  EXPECT_EQ(read().whole, numbers(1, last_missing + 10) - numbers(21, last_missing));
  EXPECT_THAT(read().error, HasSubstr("volumes 2-302 are missing"));
}

TEST_F(ArchiveTest, VolumesAreReadOutsideTheirArchiveUnderAnyName) {
  const fs::path first = log_.add_volume(10);
  const fs::path second = log_.add_volume(5, true);
  fs::rename(first, folder_.path() / "tape 1");
  fs::rename(second, folder_.path() / "tape 2");
  EXPECT_THAT(open()->runs().value().at(0).lacks, HasSubstr("its volumes are missing"));
  fs::remove(run_path(folder_.path(), run));
  EXPECT_EQ(read().whole, numbers(1, 15));
  EXPECT_EQ(read().error, "");
  const RunSummary lone = Archive::open({folder_.path() / "tape 2"}).value()->runs().value().at(0);
  EXPECT_EQ(lone.saved, 5);
  EXPECT_THAT(lone.lacks, HasSubstr("volume 1 is missing"));
}

TEST_F(ArchiveTest, AMissingLastVolumeIsNotTheEndOfTheRun) {
  log_.add_volume(100);
  fs::remove(log_.add_volume(100, true) / manifest_file_name);
  EXPECT_EQ(read().whole, numbers(1, 100));
  EXPECT_THAT(read().error, AllOf(HasSubstr("records 101 onwards"), HasSubstr("no manifest"),
                                  HasSubstr("goes on in volume 2")));
  EXPECT_EQ(read({.numbers = numbers(1, 100)}).error, "");
  const std::unique_ptr<Archive> archive = open();
  const RunWatch watch = RunWatch::open(*archive, run).value();
  EXPECT_FALSE(watch.losses().empty() || watch.has_stopped() || watch.check_can_follow());
}

TEST_F(ArchiveTest, ADamagedLastPageCostsNoRecord) {
  const fs::path pages = file_in(log_.add_volume(20, true), "pages");
  overwrite(pages, index_range(fs::file_size(pages), 23).value().begin - 1, 1);
  EXPECT_EQ(read().whole, numbers(1, 20));
  const std::unique_ptr<Archive> archive = open();
  const RunWatch watch = RunWatch::open(*archive, run).value();
  EXPECT_EQ(watch.losses().in_words(), "log page 23");
  EXPECT_EQ(watch.livetime().span.end, WrittenRun::stopped_at);
}

TEST_F(ArchiveTest, HistoriesThatPartWithinARunAreToldApartAndShareTheirPast) {
  log_.add_volume(10);
  WrittenRun restored = log_;
  log_.add_volume(10);
  log_.add_volume(10, true);
  restored.begin_era(20);
  restored.add_volume(5, true);
  WrittenRun stranger(folder_.path(), 30);
  stranger.add_volume(3, true);

  EXPECT_THAT(read().error,
              AllOf(HasSubstr(log_.origin()), HasSubstr(restored.origin()), HasSubstr(stranger.origin())));
  EXPECT_EQ(open()->runs().value().size(), 3);
  for (const WrittenRun* chosen : {&log_, &restored, &stranger}) {
    EXPECT_EQ(read({}, chosen->origin()).whole, numbers(1, chosen->saved()));
    EXPECT_EQ(read({}, chosen->origin()).error, "");
  }
}

TEST_F(ArchiveTest, HistoriesAreToldApartHoweverManyErasARunSpans) {
  log_.add_volume(10);
  WrittenRun restored = log_;
  log_.begin_era(20);
  log_.add_volume(10, true);
  restored.begin_era(30);
  restored.add_volume(20);
  restored.restart({100, 100 + 3 * max_eras});
  restored.add_volume(5, true);

  EXPECT_EQ(open()->runs().value().size(), 2);
  for (const WrittenRun* chosen : {&log_, &restored}) {
    EXPECT_EQ(read({}, chosen->origin()).whole, numbers(1, chosen->saved()));
    EXPECT_EQ(read({}, chosen->origin()).error, "");
  }
}

TEST_F(ArchiveTest, VolumesThatNoPageConnectsAreNotTakenForOneHistory) {
  log_.add_volume(10);
  const std::string early = log_.origin();
  log_.restart({100, 100 + max_eras});
  fs::remove_all(log_.add_volume(10));
  log_.add_volume(10, true);

  EXPECT_THAT(read().error, AllOf(HasSubstr(early), HasSubstr(log_.origin())));
  EXPECT_EQ(read({}, early).whole, numbers(1, 10));
  EXPECT_EQ(read({}, log_.origin()).whole, numbers(21, 30));
}

TEST_F(ArchiveTest, ADamagedManifestDoesNotHandItsRunToAnotherCluster) {
  overwrite(log_.add_volume(10, true) / manifest_file_name, 200, 1);
  WrittenRun(folder_.path(), 30).add_volume(3, true);
  EXPECT_THAT(read().error, HasSubstr("several runs 1"));
  EXPECT_THAT(read({}, log_.origin()).error, HasSubstr("manifest.json"));
}

TEST_F(ArchiveTest, WhateverIsMissingOrDamagedEachRecordIsRightOrNamedAndSoundVolumesAreWhole) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 dice(seed);
    fs::remove_all(run_path(folder_.path(), run));
    WrittenRun log(folder_.path(), 10);
    RangeSet<uint64_t> sound;
    for (uint32_t left = 1 + dice() % 5; left-- > 0;) {
      const uint64_t first = log.saved() + 1;
      if (dice() % 2 == 0) {
        log.take_over();
      }
      const fs::path volume = log.add_volume(1 + dice() % 300, left == 0);
      const fs::path file = file_in(volume, dice() % 2 == 0 ? "pages" : "packs");
      const uint64_t size = fs::file_size(file);
      const std::array<std::function<void()>, 6> fates{
          [&] { sound.add(numbers(first, log.saved())); },
          [&] { sound.add(numbers(first, log.saved())); },
          [&] { fs::remove_all(volume); },
          [&] { fs::resize_file(file, size - dice() % std::min<uint64_t>(size, 9000)); },
          [&] { overwrite(file, dice() % size, 1 + dice() % 5000); },
          [&] { overwrite(file, size - dice() % std::min<uint64_t>(size, 15000), 7000); }};
      fates.at(dice() % fates.size())();
    }
    const Reading reading = read();
    EXPECT_TRUE((sound - reading.whole).empty());
    const RangeSet<uint64_t> lacking = numbers(1, log.saved()) - reading.whole;
    EXPECT_TRUE(lacking.empty() || !reading.error.empty());
    EXPECT_TRUE(reading.whole.empty() || (lacking - reading.losses.records - reading.losses.damaged).empty());
  }
}

}  // namespace
}  // namespace pluck
