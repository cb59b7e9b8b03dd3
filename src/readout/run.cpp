#include "readout/run.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <thread>

#include "net/credentials.h"
#include "net/socket_world.h"
#include "note/note_file.h"
#include "readout/readout_node.h"
#include "ring/ring_files.h"

namespace pluck {

namespace {

Result<> warm_up(const SharedFile& rings, const SharedFile& holds, bool touch_holds) {
  PLUCK_TRY(holds.reserve_all());
  PLUCK_TRY(rings.fault_in(1));
  return touch_holds ? holds.fault_in(1) : Result<>{};
}

/// Returns with no error when another file has taken the rings' place.
Result<> serve(const Config& config, const Node& node, const RingLayout& layout, const SharedFile& holds) {
  const auto rings = SharedFile::open(config, node.index, layout);
  PLUCK_TRY(rings);
  PLUCK_TRY((*rings)->announce_reading(node));
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  std::atomic<bool> warm = false;
  const auto machine = make_readout_node(**world, config, node, (*rings)->memory(), holds.memory(),
                                         [&] { return warm.load(); });
  PLUCK_TRY(machine);

  // In the background, so that a restarted node answers, and saves what is claimed, from its first moment.
  std::future<Result<>> keeping = std::async(std::launch::async, [&] {
    Result<> warmed = warm_up(**rings, holds, outruns_cold_memory(layout));
    warm = warmed.has_value();
    while (warmed && (*rings)->keep_current()) {
      holds.keep_current();
      std::this_thread::sleep_for(ring_check_interval);
    }
    (*world)->stop();
    return warmed;
  });
  run_with_note(**world, config, node, **machine);
  return keeping.get();
}

}  // namespace

Result<> run_readout(const Config& config, const Node& node) {
  const Result<Credentials> credentials = load_credentials(config);
  PLUCK_TRY(credentials);
  const RingLayout layout(config, node.index);
  const auto holds =
      SharedFile::open(config, node.index, HoldLayout(config, layout), credentials->authority.certificate);
  PLUCK_TRY(holds);
  PLUCK_TRY((*holds)->become_writer());
  for (;;) {
    PLUCK_TRY(serve(config, node, layout, **holds));
    spdlog::warn("the rings' file was deleted and made anew, so the samples in it are lost");
  }
}

}  // namespace pluck
