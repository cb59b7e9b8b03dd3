// The usual wait between hosts, which is all round trips, syncs and gathering, since steps take no time here.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

TEST_P(Scenario, TheMedianWaitIsAFewTimesTheRoundTripsAndSyncs) {
  Trial& trial = begin(folded_config());
  // As on the machines of journal/the-median-wait.md, where those take 11 ms.
  trial.cluster.network.conditions.delay = 700us;
  trial.cluster.network.conditions.jitter = 300us;
  trial.cluster.network.conditions.host_bytes_per_second = 113e6;
  trial.cluster.etcd.latency = 2500us;
  std::vector<const Attempt*> attempts;
  for (uint32_t sent = 0; sent < 12'000; ++sent) {
    Decision next = decision(ListedModules{{ModuleId{sent % 4}, ModuleId{(sent + 1) % 4}}}, -50ms, 200us);
    next.key.resize(48, '.');  // So that it takes as much of a page as a usual one.
    attempts.push_back(&trial.submit(next));
    trial.run_for(50us);
  }
  trial.await("all answers", [&] { return std::ranges::none_of(attempts, &Attempt::is_open); });
  std::vector<Duration> waits;
  for (const Attempt* attempt : std::span(attempts).subspan(attempts.size() / 2)) {
    ASSERT_EQ(attempt->complete, true);
    waits.push_back(attempt->heard_at - attempt->sent_at);
  }
  std::ranges::sort(waits);
  RecordProperty("median_us", std::to_string(waits[waits.size() / 2] / 1us));
  EXPECT_LT(seconds(waits[waits.size() / 2]), 0.028);
}

}  // namespace
}  // namespace pluck::sim
