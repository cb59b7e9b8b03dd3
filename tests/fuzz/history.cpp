// The logbook, as a file or another node has it.
#include "format/envelope.h"
#include "fuzz/target.h"
#include "logbook/logbook_file.h"

namespace pluck::fuzz {
namespace {

std::vector<Bytes> seeds() {
  std::vector<LogbookEntry> entries{{1, 1, "busy", "critical", "storage is full", DetectorTime{5s}}};
  for (uint64_t id = 1; id < 6; ++id) {
    entries.push_back({id, 2, "command", "", "run stop", DetectorTime{7s}, DetectorTime{8s}});
  }
  return {Bytes::copy_of(logbook_records(entries)), encode(TradeEntries{entries}, newest_version)};
}

void read(ByteView input) {
  constexpr size_t capacity = 4;
  Logbook book(capacity);
  parse_logbook(Bytes::copy_of(input).text(), book);
  const TradeEntries trade = decode<TradeEntries>(input).value_or(TradeEntries{});
  for (const LogbookEntry& entry : trade.entries) {
    book.merge(entry);
  }
  PLUCK_CHECK(book.changed_after(trade.after).entries.size() <= capacity);
  Logbook copy(capacity);
  parse_logbook(logbook_records(book.entries()), copy);
  PLUCK_CHECK(copy.size() >= book.size());
}

}  // namespace

const Target history_target{seeds, read, change_a_number};

}  // namespace pluck::fuzz
