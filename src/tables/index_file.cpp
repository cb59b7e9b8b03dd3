#include "tables/index_file.h"

#include "tables/record_tables.h"

namespace pluck {

Result<Losses> write_index(Reader& reader, const RunInfo& run, const IndexContents& contents,
                           const std::filesystem::path& path, const std::function<void()>& on_created) {
  const auto& [triggers, livetime, livetime_lacks_pages, find_lost_samples] = contents;
  TableFile file(path);
  on_created();
  RecordTables tables(file, run);
  Losses losses;
  const RecordQuery query{
      .numbers = triggers, .with_packs = find_lost_samples && !run.released, .as_saved = true};
  HeaderSink sink([&](const Record& record) { tables.add(record); });
  const auto add = [&](const Record& record) {
    tables.add(record);
    return file.status();
  };
  if (!triggers.empty()) {
    PLUCK_TRY(query.with_packs ? reader.read_samples(run, query, sink, &losses)
                               : reader.read_records(run, query, add, &losses));
  }
  write_livetime_table(file, livetime);
  write_lost_table(file, losses);
  file.attribute("livetime_lacks_pages", livetime_lacks_pages ? 1 : 0);
  return file.close().map([&] { return losses; });
}

}  // namespace pluck
