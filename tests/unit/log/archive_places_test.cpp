#include "log/archive_places.h"

#include <gtest/gtest.h>

#include "format/codec.h"

namespace pluck {
namespace {

using Folders = std::vector<ArchiveFolder>;

TEST(ArchivePlaces, ARunIsInItsLatestPairAndAFolderAtItsLatestPath) {
  LogState state;
  note_archived(state, RunNumber{1}, {{2, "/b"}, {1, "/a"}});
  note_archived(state, RunNumber{2}, {{1, "/a"}, {2, "/b"}});
  EXPECT_EQ(state.archives.size(), 1U);
  note_archived(state, RunNumber{2}, {{3, "/c"}, {1, "/moved"}});
  EXPECT_EQ(place_of(state, RunNumber{1})->folders, (Folders{{1, "/moved"}, {2, "/b"}}));
  EXPECT_EQ(place_of(state, RunNumber{2})->folders, (Folders{{1, "/moved"}, {3, "/c"}}));
  EXPECT_EQ(place_of(state, RunNumber{3}), nullptr);
}

TEST(ArchivePlaces, ThePairsThatWereUsedLeastLatelyAreForgotten) {
  LogState state;
  for (uint32_t run = 1; run < 1000; run += 2) {
    note_archived(state, RunNumber{run}, {{1, "/a"}, {2, "/b"}});
    note_archived(state, RunNumber{run + 1}, {{1, "/a"}, {run + 2, std::string(100, 'x')}});
  }
  EXPECT_LE(encode(state.archives).size(), max_archive_places_bytes);
  EXPECT_NE(place_of(state, RunNumber{1}), nullptr);
  EXPECT_EQ(place_of(state, RunNumber{2}), nullptr);
  EXPECT_NE(place_of(state, RunNumber{900}), nullptr);
}

}  // namespace
}  // namespace pluck
