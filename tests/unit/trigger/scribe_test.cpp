#include "trigger/commit/scribe.h"

#include <gmock/gmock.h>

#include <random>

#include "log/catalog.h"
#include "unit/trigger/intake_rig.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

PackList list_of(std::initializer_list<uint64_t> serials) {
  std::vector<PackRef> packs;
  for (const uint64_t serial : serials) {
    packs.push_back({.blob = {.id = {1, serial}, .size = 1}});
  }
  return std::make_shared<const std::vector<PackRef>>(std::move(packs));
}

PackUse use_of(const PackList& list, uint32_t count, std::initializer_list<uint32_t> places) {
  PackUse use{list, count, static_cast<uint32_t>(list->size())};
  for (const uint32_t place : places) {
    use.rows.add(place);
  }
  return use;
}

SharedUses shared(std::vector<PackUse> uses) {
  return std::make_shared<const std::vector<PackUse>>(std::move(uses));
}

Gap gap_of(int64_t begin, int64_t end) {
  return {.link = LinkId{3}, .range = {SampleIndex{begin}, SampleIndex{end}}};
}

/// Numbered from `first`. It notes in `body` what a page should say of them.
PageDraft::Acceptances acceptances_of(TriggerId first, uint32_t count, PageBody& body) {
  TriggerBatchMaker maker;
  BatchDecisions decisions;
  for (uint32_t place = 0; place < count; ++place) {
    const Accepted& entry = body.accepted.emplace_back(Accepted{first + place,
                                                                numbered((first + place).value % 1000 * 700),
                                                                place,
                                                                {ModuleId{place}, ModuleId{300}}});
    maker.add({.id = entry.trigger, .modules = entry.modules, .window = entry.decision.window()});
    decisions.owners.push_back(encode(entry.decision, stored_version));
    decisions.entries.push_back({decisions.owners.back().view(), place});
  }
  return {maker.finish({}, false), std::move(decisions)};
}

Page parsed(const EncodedPage& page) {
  const Bytes bytes = Bytes::join(page.parts);
  EXPECT_EQ(checksum(bytes.view()), page.sum);
  return parse_page({}, bytes).value();
}

void expect_page(const PageText& text, const PageBody& body) {
  const Page page = parsed(encode_page(text));
  EXPECT_TRUE(std::ranges::equal(page.encoded_body.view(), encode(body, stored_version).view()));
  EXPECT_TRUE(std::ranges::equal(encode(page.header.contents, stored_version).view(),
                                 encode(summarise(page.header.number, body), stored_version).view()));
}

TEST(PageEncoding, RowsGiveTheBytesOfTheirPageBody) {
  const TriggerId first = trigger_id(RunNumber{2}, 62);
  const PackList three = list_of({1, 2, 3});
  const PackList one = list_of({2});
  const PackList two = list_of({4, 1});
  const SharedUses uses = shared({use_of(list_of({8, 9}), 2, {4}), use_of(three, 2, {0, 2}),
                                  use_of(one, 1, {0, 1}), use_of(one, 0, {2}), use_of(two, 2, {3})});
  const auto awaited = std::make_shared<const RangeSet<LinkId>>(RangeSet<LinkId>{{{LinkId{7}, LinkId{9}}}});
  PageBody body;
  PageText text{{.number = PageNumber{5}}};
  const PageDraft::Acceptances accepted = acceptances_of(first, 5, body);
  const Rows& rows = accepted.rows;
  text.draft.add(accepted);
  text.draft.add(acceptances_of(first + 5, 2, body));
  text.draft.add({rows & RowSet::only(2), uses, {{2, {gap_of(5, 9), gap_of(1, 5)}}}, true});
  text.draft.add({rows & RowSet::only(3), uses, {{3, {gap_of(5, 9), gap_of(1, 5)}}}, false, awaited});
  text.draft.add(body.events.emplace_back(RunEvent{RunNumber{2}, detector_time(77), PhaseChanged{}}));
  text.draft.add({rows & RowSet::below(2), uses});
  text.draft.add({rows & RowSet::only(3), uses});

  body.packs = *list_of({1, 2, 3, 4});
  body.pack_lists = {{0, 1, 2}, {3, 0}};
  const auto add = [](std::vector<Saved>& entries, TriggerId trigger, const std::vector<uint32_t>& packs,
                      const std::vector<ListPrefix>& lists, const std::vector<Gap>& missing = {}) {
    Saved& entry = entries.emplace_back();
    entry.trigger = trigger;
    entry.packs.assign(packs.begin(), packs.end());
    entry.lists.assign(lists.begin(), lists.end());
    entry.missing = missing;
  };
  add(body.saved, first + 2, {}, {{0, 2}}, {gap_of(1, 9)});
  add(body.saved, first, {1}, {{0, 2}});
  add(body.saved, first + 1, {1}, {});
  add(body.saved, first + 3, {}, {{1, 2}});
  add(body.interim.emplace_back(*awaited).records, first + 3, {}, {{1, 2}}, {gap_of(5, 9), gap_of(1, 5)});
  expect_page(text, body);
}

TEST(PageEncoding, ItsContentsNameTheRecordsWhereverTheyLie) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 200; ++round) {
    PageBody earlier;
    PageBody body;
    PageText text;
    for (const uint64_t start : {500, 1, 65, 129}) {
      const Rows batch = acceptances_of(TriggerId{start + round % 2 * 63}, 64, earlier).rows;
      const uint32_t end = random() % 2 == 0 ? 64 : random() % 64 + 1;
      const Rows rows = batch & (RowSet::below(end) - RowSet::below(random() % 2 * (random() % end)));
      text.draft.add({rows, shared({})});
      for (const TriggerRow& row : rows) {
        body.saved.emplace_back().trigger = row.id;
      }
    }
    expect_page(text, body);
  }
}

TEST(PageEncoding, ADumpsWindowHasNoOtherDecisionsTime) {
  PageBody body;
  Decision dump = numbered(0, AllModules{});
  dump.dump = true;
  dump.after = 10s;
  const Bytes encoded = encode(dump, stored_version);
  TriggerBatchMaker maker;
  maker.add({.id = TriggerId{1}, .window = dump.window(), .decision = DecisionId::of(dump)});
  PageText text;
  text.draft.add({maker.finish({}, false), {{{encoded.view()}}}, true});
  body.accepted.push_back({TriggerId{1}, dump});
  expect_page(text, body);
  EXPECT_THAT(encode_page(text).header.contents.undecided.ranges, testing::SizeIs(1));
}

/// Its one thread runs only when the test says so.
class SteppedWorld final : public Lines {
 public:
  std::unique_ptr<Branch> branch(const std::string& /*name*/) override {
    return has_threads ? std::make_unique<Thread>(*this) : nullptr;
  }
  void run_thread() {
    for (std::vector<Branch::Work>* queue : {&down, &up}) {
      for (Branch::Work& work : std::exchange(*queue, {})) {
        work();
      }
    }
  }

  bool has_threads = true;
  std::vector<Branch::Work> down;
  std::vector<Branch::Work> up;

 private:
  class Thread final : public Branch {
   public:
    explicit Thread(SteppedWorld& parent) : parent_(parent) {}
    World& world() override { return parent_; }
    void start(Machine& /*machine*/) override {}
    void stop() override {}
    void post(Work work) override { parent_.down.push_back(std::move(work)); }
    void post_back(Work work) override { parent_.up.push_back(std::move(work)); }
    bool adopt(Peer /*accepted*/) override { return false; }
    void give_back(Peer /*adopted*/, Work /*then*/) override {}

   private:
    SteppedWorld& parent_;
  };
};

class Scribes : public testing::Test {
 protected:
  void order(uint64_t number, size_t bytes = 1U << 20) {
    scribe.encode({{.number = PageNumber{number}}, {}, bytes}, [this, number](const EncodedPage& page) {
      EXPECT_EQ(parsed(page).header.number.value, number);
      done.push_back(number);
    });
  }
  void pass(Duration length, Duration step = 5ms) {
    for (; length > 0ms; length -= step) {
      world.time += step;
      scribe.watch();
    }
  }

  SteppedWorld world;
  Scribe scribe{world};
  std::vector<uint64_t> done;
};

TEST_F(Scribes, OnlyLargePagesGoToTheThread) {
  order(1, 1000);
  order(2);
  EXPECT_THAT(done, ElementsAre(1));
  world.run_thread();
  EXPECT_THAT(done, ElementsAre(1, 2));
  pass(2s);
  EXPECT_FALSE(scribe.is_hung());
}

TEST_F(Scribes, WithoutAThreadTheCallerEncodes) {
  world.has_threads = false;
  order(1);
  EXPECT_THAT(done, ElementsAre(1));
}

TEST_F(Scribes, TheCallerTakesOverFromAHungOneWhoseLateWorkIsNoOtherPage) {
  order(1);
  pass(400ms);
  EXPECT_THAT(done, IsEmpty());
  pass(150ms);
  EXPECT_TRUE(scribe.is_hung());
  order(2);
  EXPECT_THAT(done, ElementsAre(1, 2));

  std::exchange(world.down, {}).at(0)();
  pass(5ms);
  EXPECT_FALSE(scribe.is_hung());
  order(3);
  world.run_thread();
  EXPECT_THAT(done, ElementsAre(1, 2, 3));
}

TEST_F(Scribes, AStandstillOfTheWholeProcessIsNoHang) {
  order(1);
  pass(10s, 5s);
  EXPECT_FALSE(scribe.is_hung());
}

}  // namespace
}  // namespace pluck
