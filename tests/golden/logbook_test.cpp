#include "golden.h"
#include "logbook/logbook_file.h"

namespace pluck {
namespace {

TEST(Golden, TheHistoryOfVersion4) {
  const DetectorTime at{1'799'404'490'250'000'000ns};
  const LogbookEntry command{7, 0, "command", "", "run start: run 3 was started", at, at};
  const LogbookEntry raised{UINT64_MAX, 1, "readout_trouble", "critical", "no data from link 3", at + 1s};
  LogbookEntry cleared = raised;
  cleared.revision = 2;
  cleared.cleared = at + 9s;
  cleared.times = 4;
  cleared.calm = 3s;
  expect_golden(fmt::format("history.{}", newest_version),
                Bytes::copy_of(logbook_records(std::vector{command, raised, cleared})));
  Logbook book;
  ASSERT_TRUE(read_logbook("history.4", book));
  EXPECT_EQ(book.entries(), (std::vector{command, cleared}));
}

}  // namespace
}  // namespace pluck
