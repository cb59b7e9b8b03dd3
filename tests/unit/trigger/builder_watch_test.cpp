#include "trigger/model/builder_watch.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"
#include "support/sim_world.h"

namespace pluck {
namespace {

TEST(BuilderWatch, ANodeIsUnreachedOnlyForAsLongAsEveryBuilderHasMissedIt) {
  Config config{.nodes = sim_nodes({{Role::readout, 1}, {Role::trigger, 1}, {Role::builder, 2}})};
  config.detector = {1, 1, 1, 1us};
  SimLoop loop(1);
  SimNetwork network(loop, config);
  BuilderWatch builders(network.start(config.nodes_of(Role::trigger).front().id), config);
  builders.on_state(0, {true, {{{0, 1}, 20s}}});
  builders.on_state(1, {true, {{{0, 1}, 1s}}});
  loop.run_for(time_to_reconnect);
  EXPECT_EQ(builders.unreached_for(0), 1s);

  builders.on_state(1, {true, {}});
  EXPECT_EQ(builders.unreached_for(0), 0ns);
}

}  // namespace
}  // namespace pluck
