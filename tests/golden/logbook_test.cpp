#include "golden.h"
#include "logbook/logbook_file.h"

namespace pluck {
namespace {

/// A command, an alarm, and that alarm once it has cleared.
std::vector<LogbookEntry> three_entries(Duration calm) {
  const DetectorTime at{1'799'404'490'250'000'000ns};
  const LogbookEntry command{7, 0, "command", "", "run start: run 3 was started", at, at};
  const LogbookEntry raised{UINT64_MAX, 1, "readout_trouble", "critical", "no data from link 3", at + 1s};
  LogbookEntry cleared = raised;
  cleared.revision = 2;
  cleared.cleared = at + 9s;
  cleared.times = 4;
  cleared.calm = calm;
  return {command, raised, cleared};
}

void expect_history(const std::string& file, Duration calm) {
  const std::vector<LogbookEntry> written = three_entries(calm);
  Logbook book;
  ASSERT_TRUE(read_logbook(file, book));
  EXPECT_EQ(book.entries(), (std::vector{written.front(), written.back()}));
}

TEST(Golden, TheHistoryOfVersion4) {
  expect_history("history.4", 0s);
}

TEST(Golden, TheHistoryThatHasALaterFieldUnderVersion4) {
  expect_history("history.4-with-calm", 3s);
}

TEST(Golden, TheHistoryOfVersion5) {
  expect_golden("history.5", Bytes::copy_of(logbook_records(three_entries(3s))));
  expect_history("history.5", 3s);
}

}  // namespace
}  // namespace pluck
