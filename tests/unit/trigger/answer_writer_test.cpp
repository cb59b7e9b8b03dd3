#include "trigger/porter/answer_writer.h"

#include <gmock/gmock.h>

#include "unit/trigger/intake_rig.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr Peer one{1};
constexpr Peer other{2};

class Recorder final : public Lines {
 public:
  void transmit(Peer peer, MessageKind /*kind*/, Bytes body, std::span<const Bytes> /*payload*/) override {
    const Answers answers = decode<Answers>(body.view()).value();
    std::string& text = heard[peer].emplace_back();
    for (const auto& [tag, trigger] : answers.accepted) {
      text += fmt::format("a{}={} ", tag, trigger.value);
    }
    for (const auto& [tag, trigger, complete] : answers.saved) {
      text += fmt::format("{}{}={} ", complete ? 's' : 'g', tag, trigger.value);
    }
    for (const RefusedAnswer& refused : answers.refused) {
      text += fmt::format("r{} ", refused.tags.size());
    }
    for (const uint64_t tag : answers.unknown) {
      text += fmt::format("u{} ", tag);
    }
  }

  std::map<Peer, std::vector<std::string>> heard;
};

/// Numbered from 1, with tags from 10.
Rows rows_of(const std::vector<Peer>& sessions) {
  TriggerBatchMaker maker;
  for (const Peer session : sessions) {
    maker.add({.id = TriggerId{1} + maker.size(), .waiter = {session, 10 + maker.size()}});
  }
  return maker.finish({}, false);
}

TEST(AnswerWriters, EachSessionGetsOneMessageWithItsOwnAnswers) {
  Recorder world;
  AnswerWriter writer(world);
  const Rows rows = rows_of({one, other, one, other});
  writer.send({{{rows & RowSet::below(3), true, RowSet::below(2)}, {rows & RowSet::only(3)}},
               {{other, {.refused = {{.tags = {5, 6}}}, .unknown = {7}}}}});
  writer.send({{{rows & RowSet::only(3), true, rows.set()}}});
  writer.send({});
  EXPECT_THAT(world.heard[one], ElementsAre("s10=1 g12=3 "));
  EXPECT_THAT(world.heard[other], ElementsAre("a13=4 s11=2 r2 u7 ", "s13=4 "));
}

TEST(AnswerWriters, NoFinalAnswerOvertakesAnAcceptedWhenTheyFillSeveralMessages) {
  Recorder world;
  const Rows rows = rows_of(std::vector(64, one));
  News news{.others = {{one, {.accepted = {{98, TriggerId{98}}}, .saved = {{99, TriggerId{99}, true}}}}}};
  for (int count = 0; count < 300; ++count) {
    news.of_rows.push_back({rows});
    news.of_rows.push_back({rows, true, rows.set()});
  }
  AnswerWriter(world).send(std::move(news));
  const std::vector<std::string>& messages = world.heard[one];
  ASSERT_THAT(messages, SizeIs(3));
  const std::string all = messages[0] + messages[1] + messages[2];
  EXPECT_LT(all.rfind('a'), all.find('s'));
  EXPECT_EQ(std::ranges::count(all, '='), 2 + 2 * 300 * 64);
}

TEST(AnswerWriters, RefusalsFillAMessageByTheirTags) {
  Recorder world;
  const RefusedAnswer many{.tags = std::vector<uint64_t>(10'000)};
  AnswerWriter(world).send({.others = {{one, {.refused = {many, many, many}}}}});
  EXPECT_THAT(world.heard[one], ElementsAre("r10000 r10000 ", "r10000 "));
}

}  // namespace
}  // namespace pluck
