#include "trigger/commit/note_watch.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"
#include "unit/trigger/paths.h"

namespace pluck {
namespace {

TEST(NoteWatch, LearnsFromANoteTheErasThatAPageNoLongerLists) {
  const Config config{.nodes = sim_nodes({{Role::builder, 1}})};
  Lineage whole{.cluster = ClusterId{1}};
  for (uint64_t era = 1; era <= max_eras + 2; ++era) {
    whole.eras.push_back({.id = EraId{era}});
  }
  Paths paths;
  NoteWatch notes(paths, config);
  EXPECT_EQ(notes.complete(whole.recent()).eras.size(), max_eras);
  ASSERT_TRUE(notes.on_message(peer_of(config.nodes.front()),
                               {Noted::kind, encode(Noted{.note = HostNote{whole}}, newest_version)}));
  EXPECT_EQ(notes.complete(whole.recent()).eras, whole.eras);
}

}  // namespace
}  // namespace pluck
