#include "client/archived_losses.h"

#include "recall/run_place.h"

namespace pluck {

Result<bool> was_archived_damaged(Reader& reader, const RunInfo& run) {
  if (!run.archive || run.archive->volumes->folders.empty()) {
    return false;
  }
  // So that reading the newest records of a sound run does not depend on the folders.
  if (!run.archive->is_whole && !run.stands_alone()) {
    const Result<Head> head = reader.head_for(run);
    PLUCK_TRY(head);
    const VolumeLog& log = head->state.volumes;
    if (!log.lacking().overlaps(volumes_of(run.number)) &&
        !log.freeable.accepted.overlaps(volumes_of(run.number))) {
      return false;
    }
  }
  const RunVolumes stock = run.archive->volumes->take_stock();
  return std::ranges::any_of(stock.files(), [](const RunVolumes::File& file) {
    return !file.volume->manifest->losses.damaged.empty();
  });
}

}  // namespace pluck
