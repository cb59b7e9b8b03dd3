#include "records/query_text.h"

#include <gmock/gmock.h>

#include "output/text.h"
#include "records/dates.h"

namespace pluck {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

TEST(QueryText, EachWayToWriteATimeGivesTheSameOne) {
  for (const char* text :
       {"1799404490250000000", "2027-01-08T10:34:50.25Z", "2027-01-08 10:34:50.250000000Z",
        "2027-01-08T11:34:50,25+01:00", "2027-01-08 05:04:50.25 -0530", "2027-01-08 10:34:50.25 UTC"}) {
    EXPECT_EQ(nanoseconds(parse_time(text).value()), 1'799'404'490'250'000'000) << text;
  }
  EXPECT_EQ(nanoseconds(parse_time("2027-01-08T10:34:50.000000001Z").value()), 1'799'404'490'000'000'001);
  EXPECT_EQ(nanoseconds(parse_time("2027-01-08T10:34Z").value()), 1'799'404'440'000'000'000);
}

TEST(QueryText, TheClockOffsetMovesDatesAndNotNanoseconds) {
  EXPECT_EQ(nanoseconds(parse_time("2027-01-08T10:34:50.25Z", 37s).value()), 1'799'404'527'250'000'000);
  EXPECT_EQ(nanoseconds(parse_time("1799404490250000000", 37s).value()), 1'799'404'490'250'000'000);
  EXPECT_EQ(parse_time("1970-01-01T00:00Z", -37s).value(), DetectorTime{});
  EXPECT_EQ(parse_time("2262-04-11T23:47Z", 24h).value(), DetectorTime::max());
}

TEST(QueryText, ATimeIsGivenAsItIsShown) {
  const DetectorTime time = detector_time(1'799'404'527'250'000'001);
  EXPECT_EQ(in_utc(time, 37s), "2027-01-08 10:34:50.250000001Z");
  EXPECT_EQ(second_in_utc(time, 37500ms), "2027-01-08 10:34:49Z");
  EXPECT_EQ(parse_time(in_utc(time, -1500ms), -1500ms).value(), time);
}

TEST(QueryText, ATimeIsNeverGuessed) {
  EXPECT_THAT(parse_time("2027-01-08T10:34:50").error().message, HasSubstr("no time zone"));
  for (const char* text :
       {"", "2027-01-08", "1.8e18", "1799404490.25", "2027-02-30T00:00:00Z", "9999999999999999999"}) {
    EXPECT_THAT(parse_time(text).error().message, HasSubstr("is not a time")) << text;
  }
  for (const char* text : {"1969-12-31T23:59:59Z", "2263-01-01T00:00:00Z", "infinite-future"}) {
    EXPECT_THAT(parse_time(text).error().message, HasSubstr("between the years")) << text;
  }
}

TEST(QueryText, ListsAreSets) {
  EXPECT_EQ(list_ranges(parse_number_list("133,70-79, 075,80", 200).value()), "70-80, 133");
  for (const char* text : {"", "1,", "9-7", "-1", "1-2-3", "201", "0x10"}) {
    EXPECT_FALSE(parse_number_list(text, 200)) << text;
  }
}

TEST(QueryText, AFileOfTriggersIsReadAsItWasSavedOrTheCauseIsNamed) {
  EXPECT_EQ(list_ranges(parse_trigger_lines("\xEF\xBB\xBF# µ\r\n17\r\n\r\n\t3-5 \r\n17\n4").value()),
            "3-5, 17");
  EXPECT_TRUE(parse_trigger_lines("").value().empty());
  EXPECT_THAT(parse_trigger_lines("1\n2 3\n").error().message, HasSubstr(R"(line 2: "2 3")"));
  EXPECT_THAT(parse_trigger_lines("1\n#N/A\n").error().message, HasSubstr("line 2"));
  EXPECT_THAT(parse_trigger_lines("1,024\n").error().message, HasSubstr("plain digits"));
  EXPECT_THAT(parse_trigger_lines("1\0\n\0"sv).error().message, HasSubstr("UTF-16"));
  EXPECT_THAT(parse_trigger_lines("# chosen\r1\r2\r").error().message, HasSubstr("CR alone"));
}

}  // namespace
}  // namespace pluck
