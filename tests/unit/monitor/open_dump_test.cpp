#include <gmock/gmock.h>

#include "check/storage_checks.h"
#include "healthy_cluster.h"
#include "monitor/alarms.h"
#include "output/dump_report.h"

namespace pluck {
namespace {

class AnOpenDump : public HealthyCluster {
 protected:
  AnOpenDump() {
    const TriggerId trigger = trigger_id(RunNumber{1}, 2);
    state().dumps.open = {{.accepted = {.trigger = trigger}}};
    leader().dumps = {{.trigger = trigger, .bytes = 300, .written_bytes = 300}};
  }
};

TEST_F(AnOpenDump, HasThePhaseThatItsFiguresShow) {
  const auto phase = [this] { return report_dumps(status.trigger, status.during.end).at(0).phase; };
  EXPECT_EQ(phase(), DumpReport::Phase::draining);
  state().dumps.open[0].written_at = status.during.begin;
  leader().dumps[0].written_bytes = 200;
  EXPECT_EQ(phase(), DumpReport::Phase::writing);
  leader().dumps.clear();
  EXPECT_EQ(phase(), DumpReport::Phase::draining);
}

TEST_F(AnOpenDump, RaisesAnAlarmOnlyWhileItIsHeldUp) {
  EXPECT_TRUE(find_alarms(status, config).empty());
  leader().dumps[0].trouble = "no storage node takes it";
  const Alarm alarm = find_alarms(status, config).at(0);
  EXPECT_EQ(alarm.kind->name, "dump_held_up");
  EXPECT_THAT(alarm.text, testing::MatchesRegex("dump 2 of run 1 .*no storage node takes it"));
}

TEST_F(AnOpenDump, IsNoFaultToTheCheckForItsOwnSingleCopies) {
  report_of("storage-1")->metrics.push_back({"draining_blobs", 500});
  status.single_copy_blobs = 500;
  const Finding finding = check_stored_copies(config, status);
  EXPECT_EQ(finding.verdict, Verdict::note);
  EXPECT_THAT(finding.text, testing::HasSubstr("replace no disk"));
  status.single_copy_blobs = 501;
  EXPECT_EQ(check_stored_copies(config, status).verdict, Verdict::fault);
}

}  // namespace
}  // namespace pluck
