#include "play/decision_line.h"

#include <gmock/gmock.h>

namespace pluck {
namespace {

using testing::StartsWith;

constexpr DetectorTime origin = detector_time(1'799'145'300'000'000'001);

std::optional<DecisionLine> parse(std::string_view text) {
  return DecisionParser().parse(text, 1, origin, origin);
}

std::string problem(std::string_view text) {
  return parse(text).value().problem.value_or("none");
}

TEST(DecisionLine, CountsTimesFromTheOrigin) {
  const DecisionLine line =
      parse(
          R"({"key":"\u00e9","t":-5,"before":1,"after":9,"type":"beam","activity":{"hits":[{"link":31,"t":7,"charge":-2}],"neighbours":1}})")
          .value();
  ASSERT_EQ(line.problem, std::nullopt);
  EXPECT_EQ(line.decision.key, "\xc3\xa9");
  EXPECT_EQ(line.decision.type, "beam");
  EXPECT_EQ(line.decision.window(), (TimeRange{origin - 6ns, origin + 4ns}));
  EXPECT_EQ(line.send, origin + 4ns);
  const auto& active = std::get<ActiveModules>(line.decision.selector);
  EXPECT_EQ(active.neighbours, 1);
  EXPECT_EQ(std::tie(active.hits.at(0).link, active.hits[0].t, active.hits[0].charge),
            std::tuple(LinkId{31}, origin + 7ns, -2));
  EXPECT_EQ(parse(R"({"key":"","t":0,"before":1,"after":1,"modules":"all","send":77})")->send, origin + 77ns);
}

TEST(DecisionLine, ADumpIsDueWhenItsWindowBeginsOrAsSoonAsItMayBeSent) {
  const DecisionLine line =
      parse(R"({"key":"","t":50,"before":20,"after":9,"modules":"all","dump":true})").value();
  EXPECT_TRUE(line.decision.dump);
  EXPECT_EQ(line.send, origin + 30ns);
  EXPECT_EQ(parse(R"({"key":"","t":50,"before":20,"after":299999999995,"modules":"all","dump":true})")->send,
            origin + 45ns);
  EXPECT_EQ(parse(R"({"key":"","t":50,"before":20,"after":9,"modules":"all","dump":false})")->send,
            origin + 59ns);
  EXPECT_EQ(problem(R"({"key":"","t":5,"before":2,"after":9,"modules":"all","dump":1})"),
            "dump: must be true or false");
}

TEST(DecisionLine, IgnoresMarksAndSpaceAroundIt) {
  EXPECT_EQ(
      problem(
          "\xEF\xBB\xBF \t{ \"key\": \"a\", \"t\": 1 , \"before\": 1, \"after\": 1, \"modules\": [ 1 ] } \r"),
      "none");
  EXPECT_FALSE(parse(" \r"));
  EXPECT_FALSE(parse("\xEF\xBB\xBF"));
}

TEST(DecisionLine, NamesTheFieldAndTheCauseAndStillKnowsTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"("t":1,"modules":[1],"colour":1)", "colour: is an unknown field"},
      {R"("t":1,"t":1,"modules":[1])", "t: is given twice"},
      {R"("modules":[1])", "t: is missing"},
      {R"("t":"1","modules":[1])", "t: must be an integer, not a string"},
      {R"("t":null,"modules":[1])", "t: must be an integer, not null"},
      {R"("t":NaN,"modules":[1])", "t: must be an integer, and NaN is not a JSON value"},
      {R"("t":1.0,"modules":[1])", "t: must be an integer with no fraction"},
      {R"("t":1e6,"modules":[1])", "t: must be an integer with no fraction"},
      {R"("t":9223372036854775808,"modules":[1])", "t: 9223372036854775808 overflows"},
      {R"("t":-9223372036854775809,"modules":[1])", "t: -9223372036854775809 overflows"},
      {R"("t":18446744073709551617,"modules":[1])", "t: 18446744073709551617 overflows"},
      {R"("t":9223372036854775807,"modules":[1])", "t: overflows a 64-bit integer when the origin is added"},
      {R"("t":-9223372036854775808,"modules":[1])", "t: must be a detector time"},
      {R"("t":1799145300000000000,"modules":[1])", "t: is more than 24 hours ahead"},
      {R"("t":1,"send":86400000000001,"modules":[1])", "send: is more than 24 hours ahead"},
      {R"("t":1,"send":86400000000000,"modules":[1])", "none"},
      {R"("t":1)", "there is no selector"},
      {R"("t":1,"modules":[1],"random":{"count":1})", "modules, random: there must be exactly one selector"},
      {R"("t":1,"modules":"ALL")", "modules: the only word"},
      {R"("t":1,"modules":"al\l")", "modules: has an escape"},
      {R"("t":1,"modules":3)", "modules: must be a list of numbers or \"all\", not 3"},
      {R"("t":1,"modules":[-1])", "modules: -1 is negative"},
      {R"("t":1,"modules":[4294967296])", "modules: 4294967296 is too large"},
      {R"("t":1,"modules":[[1]])", "modules: must be an integer, not a list"},
      {R"("t":1,"random":2)", "random: must be an object, not 2"},
      {R"("t":1,"sequential":{})", "sequential.count: is missing"},
      {R"("t":1,"activity":{"hits":[{"link":1,"t":1}]})", "activity.hits.charge: is missing"},
      {R"("t":1,"modules":[1],"type":7)", "type: must be a string, not 7"},
      {R"("t":1,"modules":[1],"type":"\ud800")", "type: has an escape"}};
  for (const auto& [fields, expected] : cases) {
    const DecisionLine line = parse("{" + fields + R"(,"before":1,"after":1,"key":"k"})").value();
    EXPECT_THAT(line.problem.value_or("none"), StartsWith(expected)) << fields;
    EXPECT_TRUE(line.has_key && line.decision.key == "k") << fields;
  }
}

TEST(DecisionLine, RefusesAnImpossibleWindowAtOnce) {
  const DecisionLine line =
      parse(R"({"key":"k","t":1,"before":1,"after":9223372036854775807,"modules":[1]})").value();
  EXPECT_THAT(line.problem.value(), StartsWith("after: "));
  EXPECT_LT(line.send, origin);
}

TEST(DecisionLine, SaysWhatIsWrongWithTheLineAsAWhole) {
  const std::string good = R"({"key":"k","t":1,"before":1,"after":1,"modules":[1]})";
  for (size_t length = 1; length < good.size(); ++length) {
    EXPECT_NE(problem(good.substr(0, length)), "none");
    EXPECT_NE(problem(good.substr(0, length - 1) + "}}"), "none");
  }
  EXPECT_THAT(problem(good + good), StartsWith("the line goes on after"));
  EXPECT_THAT(problem(good + ","), StartsWith("the line does not end with"));
  EXPECT_THAT(problem("[" + good + "]"), StartsWith("the line begins a JSON array"));
  EXPECT_THAT(problem(std::string("\xFF\xFE{\0\"\0", 6)), testing::HasSubstr("UTF-16"));
  EXPECT_EQ(problem("{\"key\":\"\xe9\"}"), "the line is not valid UTF-8");
  EXPECT_EQ(problem(good + std::string(max_line_bytes - good.size(), ' ')), "none");
  EXPECT_THAT(problem(good + std::string(max_line_bytes - good.size() + 1, ' ')),
              StartsWith("the line is longer"));
}

}  // namespace
}  // namespace pluck
