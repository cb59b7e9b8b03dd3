#include "tables/index_file.h"

#include "client/run_watch.h"
#include "tables/record_tables.h"

namespace pluck {

Result<Losses> write_index(Reader& reader, const RunInfo& run, Range<uint64_t> triggers,
                           const std::filesystem::path& path, bool find_lost_samples) {
  const Result<RunWatch> watch = RunWatch::open(reader, run.number);
  PLUCK_TRY(watch);
  TableFile file(path);
  RecordTables tables(file, run);
  Losses losses;
  const RecordQuery query{.numbers = {{triggers}}, .with_packs = find_lost_samples && !run.released};
  HeaderSink sink([&](const Record& record) { tables.add(record); });
  const auto add = [&](const Record& record) {
    tables.add(record);
    return file.status();
  };
  if (!triggers.empty()) {
    PLUCK_TRY(query.with_packs ? reader.read_samples(run, query, sink, &losses)
                               : reader.read_records(run, query, add, &losses));
  }
  write_livetime_table(file, watch->livetime());
  write_lost_table(file, losses);
  file.attribute("livetime_lacks_pages", watch->losses().empty() ? 0 : 1);
  return file.close().map([&] { return losses; });
}

}  // namespace pluck
