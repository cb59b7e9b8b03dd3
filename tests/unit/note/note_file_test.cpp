#include "note/note_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "support/temporary_folder.h"

namespace pluck {
namespace {

LogPlace page(uint64_t number) {
  return {Epoch{1}, PageNumber{number}};
}

HostNote at(uint64_t number, Lineage lineage) {
  return {.lineage = std::move(lineage), .committed = page(number)};
}

Lineage continued(Lineage lineage, uint64_t era, uint64_t after) {
  lineage.begin({.id = EraId{era}, .after = page(after)});
  return lineage;
}

class NoteFile : public testing::Test {
 protected:
  NoteFile() { EXPECT_TRUE(takes(at(10, first))); }

  bool takes(const HostNote& offer) const { return consult_note(path, offer).has_taken; }
  std::optional<HostNote> stored() const { return read_note(path).value(); }

  TemporaryFolder folder;
  std::filesystem::path path = folder.path() / "a.note";
  Lineage first = continued({}, 1, 0);
};

TEST_F(NoteFile, MovesOnlyForward) {
  EXPECT_FALSE(takes(at(9, first)));
  EXPECT_TRUE(takes(at(11, first)));
  EXPECT_TRUE(takes(at(13, continued(first, 2, 11))));
  EXPECT_FALSE(takes(at(20, first)));
  EXPECT_EQ(stored(), at(13, continued(first, 2, 11)));
}

TEST_F(NoteFile, GoesToAnotherHistoryOnlyOnceItsPlaceIsGivenUp) {
  for (Lineage other : {continued(first, 2, 9), continued({}, 3, 0)}) {
    folder.write("a.note", "");
    EXPECT_TRUE(takes(at(10, first)));
    EXPECT_EQ(consult_note(path, at(50, other)).note, at(10, first));
    other.give_up(first.position(page(9)), first);
    EXPECT_FALSE(takes(at(50, other)));
    other.give_up(first.position(page(10)), first);
    EXPECT_TRUE(takes(at(50, other)));
  }
}

TEST_F(NoteFile, KeepsTheErasThatAnOfferLeavesOut) {
  Lineage lineage = first;
  for (uint64_t era = 2; era < 3 * max_eras; ++era) {
    lineage = continued(lineage, era, 10 * era);
    EXPECT_TRUE(takes(at(10 * era + 2, lineage.recent())));
  }
  EXPECT_EQ(stored().value().lineage, lineage);
}

TEST_F(NoteFile, ADamagedOneIsNoneAndOneThatCannotBeReadIsNamed) {
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(stored(), std::nullopt);
  std::filesystem::remove(path);
  EXPECT_EQ(stored(), std::nullopt);
  std::filesystem::create_directory(path);
  EXPECT_THAT(consult_note(path, at(11, first)).unreadable.value_or(""), testing::HasSubstr(path.native()));
}

TEST_F(NoteFile, IsReadButNotWrittenWhileAnotherProcessWrites) {
  const int lock = open((path.native() + ".lock").c_str(), O_RDONLY | O_CLOEXEC);
  ASSERT_EQ(flock(lock, LOCK_EX), 0);
  EXPECT_EQ(consult_note(path, at(11, first)).note, at(10, first));
  close(lock);
  EXPECT_TRUE(takes(at(11, first)));
}

}  // namespace
}  // namespace pluck
