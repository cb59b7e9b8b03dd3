// The tables that describe a run's records. docs/reference/archive-format.md lists their columns.
#pragma once

#include "records/livetime.h"
#include "records/losses.h"
#include "records/record.h"
#include "tables/table_file.h"

namespace pluck {

inline constexpr int64_t tables_format = 1;

/// Every table of records' parts has the column `trigger`, which ascends.
class RecordTables {
 public:
  /// The file must outlive it.
  RecordTables(TableFile& file, const RunInfo& run);

  /// Saved records, ascending.
  void add(const Record& record);

 private:
  using Column = TableFile::Column;
  static constexpr size_t name_bytes = 24;

  void add_decision(const Accepted& accepted);

  TableFile& file_;
  // Pointers, since GCC 12 evaluates such an initialiser of a reference twice under its sanitizers.
  struct Records {
    TableFile& file;
    Column* run = &file.numbers<uint32_t>("records/run");
    Column* trigger = &file.numbers<int64_t>("records/trigger");
    Column* key = &file.texts("records/key", max_key_bytes);
    Column* type = &file.texts("records/type", max_type_bytes);
    Column* t = &file.numbers<int64_t>("records/t");
    Column* begin = &file.numbers<int64_t>("records/begin");
    Column* end = &file.numbers<int64_t>("records/end");
    Column* complete = &file.numbers<uint8_t>("records/complete");
  } records_{file_};
  struct Modules {
    TableFile& file;
    Column* trigger = &file.numbers<int64_t>("modules/trigger");
    Column* module = &file.numbers<uint32_t>("modules/module");
  } modules_{file_};
  struct Decisions {
    TableFile& file;
    Column* trigger = &file.numbers<int64_t>("decisions/trigger");
    Column* selector = &file.texts("decisions/selector", name_bytes);
    Column* count = &file.numbers<uint32_t>("decisions/count");
    Column* neighbours = &file.numbers<uint32_t>("decisions/neighbours");
    Column* cursor = &file.numbers<uint32_t>("decisions/cursor");
    Column* dump = &file.numbers<uint8_t>("decisions/dump");
    /// A text that ends in NULs cannot be told from its padding without these.
    Column* key_length = &file.numbers<uint8_t>("decisions/key_length");
    Column* type_length = &file.numbers<uint8_t>("decisions/type_length");
  } decisions_{file_};
  struct Hits {
    TableFile& file;
    Column* trigger = &file.numbers<int64_t>("hits/trigger");
    Column* link = &file.numbers<uint32_t>("hits/link");
    Column* t = &file.numbers<int64_t>("hits/t");
    Column* charge = &file.numbers<int64_t>("hits/charge");
  } hits_{file_};
  struct Gaps {
    TableFile& file;
    Column* trigger = &file.numbers<int64_t>("gaps/trigger");
    Column* link = &file.numbers<uint32_t>("gaps/link");
    Column* first = &file.numbers<int64_t>("gaps/first");
    Column* count = &file.numbers<int64_t>("gaps/count");
    Column* reason = &file.texts("gaps/reason", name_bytes);
  } gaps_{file_};
};

void write_livetime_table(TableFile& file, const Livetime& livetime);
void write_lost_table(TableFile& file, const Losses& losses);

}  // namespace pluck
