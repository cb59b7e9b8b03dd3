#include "client/run_dumps.h"

#include "records/entry_checks.h"

namespace pluck {

Result<std::vector<Record>> find_saved_dumps(Reader& reader, const RunInfo& run) {
  const Result<Head> head = reader.head_for(run);
  PLUCK_TRY(head);
  DumpSearch search(reader.blobs_of(run), run, head->state);
  reader.work_until([&] { return search.poll(); });
  if (const std::optional<Error>& error = search.error()) {
    return tl::unexpected(*error);
  }
  std::vector<Record> dumps;
  for (const auto& [trigger, dump] : search.found()) {
    if (dump.saved && !run.open_dumps.contains(dump.number()) &&
        is_possible(dump.accepted, run.settings.detector)) {
      dumps.push_back(dump);
    }
  }
  return dumps;
}

}  // namespace pluck
