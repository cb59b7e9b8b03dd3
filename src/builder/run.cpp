#include "builder/run.h"

#include "builder/builder.h"
#include "builder/ring_mapper.h"
#include "net/socket_world.h"
#include "note/note_file.h"

namespace pluck {

Result<> run_builder(const Config& config, const Node& node) {
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  const RingMapper mapper(config, node);
  run_with_note(**world, config, node, *make_builder(**world, config, node, mapper.finder()));
  return {};
}

}  // namespace pluck
