#include "archiver/run.h"

#include "archiver/archiver_node.h"
#include "archiver/scrubber.h"
#include "archiver/worker_processes.h"
#include "note/note_file.h"

namespace pluck {

Result<> run_archiver(const Config& config, const Node& self, const std::filesystem::path& config_file) {
  const auto world = SocketWorld::create(config, self.id);
  PLUCK_TRY(world);
  const std::unique_ptr<ArchiveWork> work = make_worker_processes(**world, config, config_file);
  ArchiveScrubber scrubber(config, self);
  run_with_note(**world, config, self, *make_archiver_node(**world, *work, config, self, &scrubber));
  return {};
}

}  // namespace pluck
