#include "storage/run.h"

#include "core/heap.h"
#include "net/socket_world.h"
#include "note/note_file.h"
#include "storage/bookmark_file.h"
#include "storage/folder_disk.h"
#include "storage/storage_node.h"

namespace pluck {

Result<> run_storage(const Config& config, const Node& self) {
  // A direct write pins every page of a pack. A detector of slow links makes too few packs to repay the
  // memory.
  if (constexpr uint64_t least_frame_bytes = 4096; config.detector.frame_bytes() >= least_frame_bytes) {
    prefer_huge_pages();
  }
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, self.id);
  PLUCK_TRY(world);
  const std::unique_ptr<BookmarkStore> bookmarks = open_bookmark_file(**world, config, self);
  const std::unique_ptr<Disk> disk =
      open_folder_disk(**world, config, self, [&] { bookmarks->leave_farewell(); });
  const std::unique_ptr<Machine> node = make_storage_node(**world, *disk, *bookmarks, config, self);
  run_with_note(**world, config, self, *node);
  return {};
}

}  // namespace pluck
