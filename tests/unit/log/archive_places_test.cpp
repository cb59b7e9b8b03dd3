#include "log/archive_places.h"

#include <gtest/gtest.h>

#include "format/codec.h"

namespace pluck {
namespace {

using Paths = std::vector<std::string>;

TEST(ArchivePlaces, ARunIsInItsLatestPairAndAFolderAtItsLatestPath) {
  LogState state;
  note_archived(state, RunNumber{1}, {{2, "/b"}, {1, "/a"}});
  note_archived(state, RunNumber{2}, {{1, "/a"}, {2, "/b"}});
  EXPECT_EQ(state.archives.size(), 1U);
  note_archived(state, RunNumber{2}, {{3, "/c"}, {1, "/moved"}});
  EXPECT_EQ(folders_of(state, RunNumber{1}), (Paths{"/b", "/moved"}));
  EXPECT_EQ(folders_of(state, RunNumber{2}), (Paths{"/c", "/moved"}));
  EXPECT_EQ(folders_of(state, RunNumber{3}), Paths{});
}

TEST(ArchivePlaces, ARunStaysInEachPairThatGotAVolumeUntilANewPairHasAll) {
  LogState state;
  const RunNumber run{1};
  note_volume_in(state, run, {{1, "/a"}, {2, "/b"}});
  note_volume_in(state, run, {{3, "/c"}, {2, "/b"}});
  EXPECT_EQ(folders_of(state, run), (Paths{"/b", "/c", "/a"}));
  note_archived(state, run, {{3, "/c"}, {2, "/b"}});
  EXPECT_EQ(folders_of(state, run), (Paths{"/b", "/c", "/a"}));
  note_archived(state, run, {{1, "/a"}, {3, "/c"}});
  EXPECT_EQ(folders_of(state, run), (Paths{"/a", "/c"}));
}

TEST(ArchivePlaces, ThePairsThatWereUsedLeastLatelyAreForgotten) {
  LogState state;
  for (uint32_t run = 1; run < 1000; run += 2) {
    note_archived(state, RunNumber{run}, {{1, "/a"}, {2, "/b"}});
    note_archived(state, RunNumber{run + 1}, {{1, "/a"}, {run + 2, std::string(100, 'x')}});
  }
  EXPECT_LE(encode(state.archives, newest_version).size(), max_archive_places_bytes);
  EXPECT_NE(folders_of(state, RunNumber{1}), Paths{});
  EXPECT_EQ(folders_of(state, RunNumber{2}), Paths{});
  EXPECT_NE(folders_of(state, RunNumber{900}), Paths{});
}

}  // namespace
}  // namespace pluck
