// The note that a storage node makes of each page before it acknowledges it.
#include <gmock/gmock.h>

#include <fstream>

#include "core/files.h"
#include "simulated_storage.h"
#include "storage/page_note_file.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using Condition = SimBookmarkStore::Condition;

LogPlace place(uint64_t page) {
  return {Epoch{1}, PageNumber{page}};
}

TEST(PageNote, IsOnTheDiskBeforeThePageIsAcknowledgedEvenByANodeThatNoLeaderHasConfirmed) {
  SimulatedStorage storage("ab");
  storage.put(page_at(1, 2));
  EXPECT_EQ(storage.bookmarks[0].note, place(2));
  const StorageOrders orders = storage.leader->orders.value();
  storage.leader->orders->lineage.eras.clear();
  storage.restart(0);
  storage.put(page_at(1, 3));
  EXPECT_EQ(storage.bookmarks[0].note, place(3));

  storage.restart(0);
  storage.leader->orders = orders;
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.bookmarks[0].load().value().acknowledged, place(3));
}

TEST(PageNote, ThatCannotBeWrittenStopsNothingAndProvesNothing) {
  SimulatedStorage storage("ab");
  storage.put(page_at(1, 2));
  storage.bookmarks[0].condition = Condition::full;
  storage.put(page_at(1, 3));
  EXPECT_FALSE(storage.bookmarks[0].load().value().is_exact);
}

TEST(PageNote, ThatCannotBeRemovedEitherHoldsUpPagesUnderAnAlarm) {
  SimulatedStorage storage("ab");
  storage.put(page_at(1, 2));
  storage.bookmarks[0].condition = Condition::read_only;
  const SimulatedStorage::Blob& page = storage.start_put(page_at(1, 3), 5000);
  storage.loop.run_for(2s);
  EXPECT_FALSE(page.ref);
  EXPECT_THAT(storage.report(0).alarms, testing::Contains(testing::HasSubstr("takes no log pages")));

  storage.bookmarks[0].condition = Condition::good;
  storage.loop.run_for(2s);
  EXPECT_TRUE(page.ref);
  EXPECT_THAT(storage.report(0).alarms, testing::IsEmpty());
}

std::string first_word(const fs::path& path) {
  std::string word;
  std::getline(std::ifstream(path), word, '\0');
  return word;
}

Result<> write(PageNoteFile& file, std::string_view text) {
  return file.write(std::as_bytes(std::span(text)));
}

TEST(PageNoteFile, IsMadeAgainIfItWasDeletedAndNeedsNoNewFileOtherwise) {
  const TemporaryFolder folder;
  const fs::path path = folder.path() / "note";
  PageNoteFile file(path);
  ASSERT_TRUE(write(file, "first"));
  fs::remove(path);
  ASSERT_TRUE(write(file, "second"));
  EXPECT_EQ(first_word(path), "second");
  fs::create_directory(draft_of(path));
  ASSERT_TRUE(write(file, "third"));
  EXPECT_EQ(first_word(path), "third");
}

TEST(PageNoteFile, IsRemovedIfItCannotBeWritten) {
  const TemporaryFolder folder;
  const fs::path path = folder.path() / "note";
  fs::create_symlink("/dev/full", path);
  fs::create_directory(draft_of(path));
  PageNoteFile file(path);
  EXPECT_TRUE(write(file, "first"));
  EXPECT_FALSE(fs::is_symlink(path));
}

}  // namespace
}  // namespace pluck
