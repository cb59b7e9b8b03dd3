// A log of version 1 does not say which leader wrote the pages that a lost page named.
#include <gmock/gmock.h>

#include "log/log_scan.h"
#include "support/fake_log.h"

namespace pluck {
namespace {

using testing::ElementsAre;

/// Its catalog names pages 1 to 8 by page 8 alone, and 9 to 16 by page 16.
class Version1Log : public testing::Test {
 protected:
  struct Tip {
    BlobRef ref;
    PageHeader header{.format = 1, .epoch = Epoch{1}};
  };

  Tip write_through(uint64_t last, Tip tip, Epoch epoch) {
    while (tip.header.number.value < last) {
      if (tip.header.number != PageNumber{0}) {
        tip.header.catalog = catalog_after(tip.ref, tip.header);
      }
      tip.header.epoch = epoch;
      tip.header.contents = summarise(++tip.header.number, {});
      tip.ref = blobs.add(Bytes::join(std::array{encode(tip.header, 1), encode(PageBody{}, 1)}));
      blobs.pages.push_back({tip.ref, {.kind = BlobKind::page, .epoch = epoch, .page = tip.header.number}});
    }
    return tip;
  }

  void lose(Epoch epoch, uint64_t first, uint64_t last) {
    for (const LabelledBlob& page : blobs.pages) {
      if (page.label.epoch == epoch && page.label.page.value >= first && page.label.page.value <= last) {
        blobs.lost.insert(page.ref.id);
      }
    }
  }

  /// The numbers of the pages that a scan gives, up to 16.
  std::vector<uint64_t> scan(const Tip& head) {
    std::vector<uint64_t> numbers;
    LogScan scan(
        blobs, head.ref, [](const PageContents& each) { return each.pages.begin <= PageNumber{16}; },
        [](const Hole& /*hole*/) {});
    do {
      while (const std::optional<Page> page = scan.next()) {
        numbers.push_back(page->header.number.value);
      }
    } while (!scan.finished() && blobs.serve());
    EXPECT_FALSE(scan.error());
    return numbers;
  }

  FakeBlobs blobs;
};

TEST_F(Version1Log, AHoleLetsInNoPageThatADeposedLeaderNeverCommitted) {
  const Tip committed = write_through(10, {}, Epoch{1});
  write_through(11, committed, Epoch{1});
  const Tip head = write_through(30, committed, Epoch{2});
  lose(Epoch{2}, 11, 16);
  EXPECT_THAT(scan(head), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(Version1Log, AHoleWithinOneEpochCostsOnlyItsOwnPages) {
  const Tip head = write_through(30, write_through(17, {}, Epoch{1}), Epoch{2});
  lose(Epoch{1}, 11, 16);
  EXPECT_THAT(scan(head), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9, 10));
}

}  // namespace
}  // namespace pluck
