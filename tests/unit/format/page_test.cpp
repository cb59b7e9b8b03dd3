#include "format/page.h"

#include <gtest/gtest.h>

#include "format/codec.h"

namespace pluck {
namespace {

PageBody some_body() {
  PageBody body{.events = {{RunNumber{1}, detector_time(5000), PhaseChanged{RunPhase::paused}}},
                .packs = {{}}};
  for (uint64_t number = 1; number <= 3; ++number) {
    const TriggerId trigger = trigger_id(RunNumber{1}, number);
    body.accepted.push_back(
        {trigger, {.key = "k", .t = detector_time(1000) + 1us * number}, 0, {ModuleId{7}}});
    Saved& saved = body.saved.emplace_back();
    saved.trigger = trigger;
    saved.packs.push_back(0);
  }
  return body;
}

TEST(Page, ShowsTheEntriesOfItsBodyOneAtATime) {
  const PageBody body = some_body();
  PageBody seen{.events = body.events, .packs = body.packs};
  EXPECT_TRUE(Page{.encoded_body = encode(body, newest_version)}.for_each_entry(
      [&](const Accepted& accepted) { seen.accepted.push_back(accepted); },
      [&](const Saved& saved) { seen.saved.push_back(saved); }));
  EXPECT_EQ(encode(seen, newest_version).text(), encode(body, newest_version).text());
}

TEST(Page, ThatIsCutShortAnywhereIsMalformed) {
  const Bytes whole = encode(some_body(), newest_version);
  for (size_t size = 0; size < whole.size(); ++size) {
    const Page page{.encoded_body = whole.slice(0, size)};
    EXPECT_FALSE(page.for_each_entry([](const Accepted&) {}, [](const Saved&) {})) << size;
  }
}

}  // namespace
}  // namespace pluck
