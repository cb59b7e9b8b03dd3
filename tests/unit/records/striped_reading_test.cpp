// What reading costs when a record lies in one pack for each readout host and batch.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "support/fake_log.h"
#include "verify/sample_check.h"

namespace pluck {
namespace {

constexpr uint32_t hosts = 10;
constexpr Geometry group{10, hosts, 64, 640ns};
constexpr int64_t window_samples = 128;
/// The whole detector has 15 such groups, which share a thread's cache in `pluck verify`.
constexpr uint64_t cache_bytes = (64U << 20) / 15;

/// One group of the striped `full` profile at 20 kHz: seven records of 400 kB in each batch.
class StripedReading : public testing::Test, public FakeLog {
 protected:
  StripedReading() { settings.detector = group; }

  void write_batches(int batches, int triggers = 7) {
    for (int batch = 0; batch < batches; ++batch) {
      std::map<ModuleId, std::vector<SampleRange>> wanted;
      const size_t first = records.size();
      for (int trigger = 0; trigger < triggers; ++trigger) {
        const auto begin = static_cast<int64_t>(records.size()) * 1000;
        const SampleRange window = samples(begin, begin + window_samples);
        const auto lowest = static_cast<uint32_t>(random_() % 8);
        Accepted entry = accepted(records.size() + 1, window, {});
        entry.decision.t = group.time_of(window.begin);
        entry.decision.after = window_samples * group.sample_period;
        for (ModuleId module{lowest}; module.value < lowest + 2 + records.size() % 2; ++module) {
          entry.modules.push_back(module);
          wanted[module].push_back(window);
        }
        records.push_back({entry, true});
      }
      for (uint32_t host = 0; host < hosts; ++host) {
        const PackRef pack = write_part(host, wanted);
        stored_bytes += pack.blob.size;
        for (Record& one : std::span(records).subspan(first)) {
          one.packs.push_back(pack);
        }
      }
    }
  }

  PackRef write_part(uint32_t host, const std::map<ModuleId, std::vector<SampleRange>>& wanted) {
    std::vector<StoredPiece> pieces;
    for (const auto& [module, windows] : wanted) {
      const LinkId link = group.links_of(module).begin + host;
      // A builder gives each window of this size a piece of its own.
      for (const SampleRange window : windows) {
        pieces.push_back({{{link, link + 1}, {window}}});
      }
    }
    return write_pack(std::move(pieces));
  }

  /// Reads with a new reader, checks every sample, and returns how many bytes of them there were.
  uint64_t check(const std::vector<Record>& some) {
    VerifyReport report;
    SampleCheck checker(settings, report);
    EXPECT_TRUE(read(some, checker, cache_bytes));
    EXPECT_TRUE(report.ok());
    return report.sample_bytes;
  }

  std::vector<Record> records;
  uint64_t stored_bytes = 0;

 private:
  std::mt19937 random_{1};
};

TEST_F(StripedReading, OneRecordCostsItsOwnPiecesAndTheIndexes) {
  write_batches(6);
  uint64_t fragments = 0;
  for (const Record& one : records) {
    check({one});
    fragments += one.accepted.modules.size() * hosts;
  }
  // No two records share a sample, so their own pieces add up to all that is stored.
  EXPECT_LT(blobs.bytes_read, stored_bytes * 11 / 10);
  EXPECT_LE(blobs.reads, fragments + records.size() * hosts);
}

TEST_F(StripedReading, ARunIsReadOnceEvenIfABatchOutgrowsTheCache) {
  write_batches(3, 28);
  const uint64_t sample_bytes = check(records);
  EXPECT_EQ(blobs.bytes_read, stored_bytes);
  EXPECT_LT(blobs.reads, sample_bytes / (15U << 10));
}

TEST_F(StripedReading, APackTakesAFewRequestsIfItsBatchFitsTheCacheCompressed) {
  constexpr int batches = 12;
  write_batches(batches, 13);
  check(records);
  EXPECT_EQ(blobs.bytes_read, stored_bytes);
  EXPECT_LT(blobs.reads, batches * hosts * 3);
}

TEST_F(StripedReading, DamageInAPackThatIsReadAheadCostsOnlyTheRecordThatNeedsIt) {
  write_batches(1, 13);
  Bytes& pack = blobs.blobs.at(records.front().packs.front().blob.id);
  std::string damaged(pack.text());
  damaged[damaged.size() / 2] ^= 1;
  pack = Bytes::copy_of(damaged);
  VerifyReport report;
  SampleCheck checker(settings, report);
  EXPECT_TRUE(read(records, checker, cache_bytes));
  EXPECT_THAT(report.faults.described, testing::ElementsAre(testing::HasSubstr("cannot be read")));
}

TEST_F(StripedReading, APackOfOneRecordTakesAboutTwoRequests) {
  write_batches(300, 1);
  check(records);
  EXPECT_EQ(blobs.bytes_read, stored_bytes);
  EXPECT_LT(blobs.reads, records.size() * hosts * 5 / 2);
}

TEST_F(StripedReading, ALostPackCostsOnlyItsHostsLinks) {
  constexpr uint32_t host = 4;
  write_batches(2);
  const BlobId lost = records.front().packs[host].blob.id;
  blobs.lost.insert(lost);
  std::vector<Record> headers;
  HeaderSink sink([&](Record&& one) { headers.push_back(std::move(one)); });
  ASSERT_TRUE(read(records, sink));
  ASSERT_EQ(headers.size(), records.size());

  uint64_t left = 0;
  for (size_t place = 0; place < records.size(); ++place) {
    const Record& one = records[place];
    std::vector<Gap> expected;
    for (const ModuleId module : one.accepted.modules) {
      if (one.packs[host].blob.id == lost) {
        expected.push_back(
            {group.links_of(module).begin + host, group.samples_in(one.window()), GapReason::lost});
      }
    }
    EXPECT_EQ(headers[place].missing, expected);
    left += (one.accepted.modules.size() * hosts - expected.size()) * window_samples * group.sample_bytes();
  }
  EXPECT_EQ(check(records), left);
}

}  // namespace
}  // namespace pluck
