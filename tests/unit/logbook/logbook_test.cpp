#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <fstream>

#include "logbook/logbook_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

LogbookEntry entry(uint64_t id, std::string kind = "busy") {
  const DetectorTime at{id * 1s};
  return {.id = id, .kind = std::move(kind), .text = fmt::format("text {}", id), .raised = at, .cleared = at};
}

RC_GTEST_PROP(Logbook, CopiesAgreeInWhateverOrderEntriesCome, (std::vector<std::array<uint8_t, 3>> draws)) {
  std::array<Logbook, 2> books;
  for (Logbook& book : books) {
    for (const auto [id, revision, time] : draws) {
      book.merge({.id = id % 8U, .revision = revision % 3U, .raised = DetectorTime{time * 1s}});
    }
    std::ranges::reverse(draws);
  }
  RC_ASSERT(books[0].entries() == books[1].entries());
  const uint64_t changes = books[0].changes();
  for (const LogbookEntry& again : books[1].entries()) {
    books[0].merge(again);
  }
  RC_ASSERT(books[0].changes() == changes);
}

TEST(Logbook, AFloodPushesOutOnlyItsOwnKindAndNothingThatLasts) {
  Logbook book(4);
  LogbookEntry lasting = entry(2);
  lasting.cleared.reset();
  book.merge(entry(1, "command"));
  book.merge(lasting);
  for (uint64_t id = 3; id <= 100; ++id) {
    book.merge(entry(id));
  }
  EXPECT_EQ(book.entries(), (std::vector{entry(1, "command"), lasting, entry(99), entry(100)}));
}

TEST(Logbook, ItBeginsAnewOnlyIfNoCopyIsLeft) {
  Logbook emptied;
  emptied.merge(first_entry(DetectorTime{9s}));
  emptied.merge(first_entry(DetectorTime{1s}));
  emptied.merge(first_entry(DetectorTime{12s}));
  EXPECT_EQ(emptied.entries(), std::vector{first_entry(DetectorTime{1s})});
}

TEST(Logbook, ChangesComeInPiecesAndNoneIsMissed) {
  Logbook book;
  for (uint64_t id = 1; id <= 1000; ++id) {
    book.merge(entry(id));
  }
  Logbook copy;
  int pieces = 0;
  for (ChangedEntries changed{.has_more = true}; changed.has_more; ++pieces) {
    LogbookEntry revised = entry(1 + 150 * pieces);
    revised.revision = 1;
    book.merge(revised);
    changed = book.changed_after(changed.through);
    parse_logbook(logbook_records(changed.entries), copy);
  }
  EXPECT_GT(pieces, 3);
  EXPECT_EQ(copy.entries(), book.entries());
}

TEST(Logbook, AnyDamagedByteCostsOneEntryAtMost) {
  const std::vector sound{entry(1), entry(2), entry(3)};
  const std::string records = logbook_records(sound);
  for (size_t place = 0; place < records.size(); ++place) {
    std::string damaged = records;
    damaged[place] ^= 0x55;
    Logbook book;
    parse_logbook(damaged, book);
    EXPECT_EQ(book.size(), 2) << place;
    EXPECT_THAT(book.entries(), testing::IsSubsetOf(sound));
  }
}

TEST(Logbook, TheLongestEntryIsReadAgain) {
  Logbook book;
  const std::string words(5000, 'x');
  book.merge(
      {UINT64_MAX, UINT64_MAX, words, words, words, DetectorTime::max(), DetectorTime::min(), UINT64_MAX});
  Logbook copy;
  parse_logbook(logbook_records(book.entries()), copy);
  EXPECT_EQ(copy.entries(), book.entries());
}

class StoredLogbook : public testing::Test {
 protected:
  StoredLogbook() { fs::create_directories(folder); }
  ~StoredLogbook() override { fs::remove_all(folder); }

  std::vector<LogbookEntry> stored() const {
    Logbook read;
    EXPECT_TRUE(read_logbook(path, read));
    return read.entries();
  }

  fs::path folder = fs::path(testing::TempDir()) / fmt::format("pluck-logbook-{}", getpid());
  fs::path path = folder / "history" / "monitor-0";
  Logbook book;
};

TEST_F(StoredLogbook, TheFileStaysBoundedAndOutlastsATornEnd) {
  uint64_t id = 0;
  for (int start = 0; start < 2; ++start) {
    book = Logbook();
    {
      LogbookFile file(path, book);
      EXPECT_EQ(file.last_used().has_value(), start > 0);
      for (size_t count = 0; count < 5 * max_logbook_entries; ++count) {
        book.merge(entry(++id, count == 0 ? "command" : "busy"));
        file.save(DetectorTime{id * 1s});
      }
    }
    EXPECT_EQ(stored(), book.entries());
    EXPECT_LE(fs::file_size(path), 2 * logbook_records(book.entries()).size() + 100);
    std::ofstream(path, std::ios::app) << logbook_records(std::vector{entry(0)}).substr(0, 20);
  }
  EXPECT_EQ(stored().front(), entry(1, "command"));
}

TEST_F(StoredLogbook, AFileThatIsDeletedComesBackWhole) {
  LogbookFile file(path, book);
  DetectorTime now;
  for (const uint64_t id : {1, 2}) {
    fs::remove(path);
    book.merge(entry(id));
    while (stored() != book.entries()) {
      file.save(now += 1s);
    }
  }
  EXPECT_EQ(stored().size(), 2);
}

}  // namespace
}  // namespace pluck
