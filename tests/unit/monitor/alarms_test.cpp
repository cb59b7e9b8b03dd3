#include "monitor/alarms.h"

#include "healthy_cluster.h"
#include "monitor/metrics.h"
#include "monitor/trends.h"

namespace pluck {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

class Alarms : public HealthyCluster {
 protected:
  std::vector<std::string> alarms() const {
    std::vector<std::string> lines;
    for (const Alarm& alarm : find_alarms(status, config)) {
      lines.push_back(fmt::format("{} {}", alarm.kind->name, alarm.text));
    }
    return lines;
  }

  void set_trend(std::string_view name, double value) {
    report_of("monitor-0")->metrics = {{std::string(name), value}};
  }
};

auto alarm(const std::string& kind, const std::string& words) {
  return AllOf(StartsWith(kind + " "), HasSubstr(words));
}

TEST_F(Alarms, AHealthyClusterHasNone) {
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Alarms, ASilentRackHasOneInPlaceOfItsNodes) {
  for (const std::string_view name : {"link-7", "readout-7", "builder-1", "etcd-2"}) {
    config.nodes[config.find_node(name).value().value].rack = "r3";
  }
  report_of("readout-7").reset();
  report_of("builder-1").reset();
  EXPECT_THAT(alarms(), ElementsAre(alarm("readout_silent", "readout-7"), alarm("node_silent", "builder-1")));
  report_of("etcd-2").reset();
  report_of("builder-0").reset();
  EXPECT_THAT(alarms(),
              ElementsAre(alarm("rack_silent", "rack r3,"), alarm("node_silent", "from builder-0:")));
}

TEST_F(Alarms, DisksFillOnlyOnceTheArchiveFallsBehind) {
  config.archive.dirs = {"/a", "/b"};
  config.nodes.push_back({.id = NodeId{static_cast<uint32_t>(config.nodes.size())},
                          .role = Role::archiver,
                          .name = "archiver-0"});
  status.reports.emplace_back(Report{.ready = true, .clock = status.during.begin, .metrics = {{"fit", 1}}});
  set_trend(until_full_metric, 30);
  std::vector<LoggedVolume>& waiting = leader().state.value().volumes.waiting;
  const LoggedVolume cut{
      .id = volume_id(RunNumber{1}, 1), .opened_at = status.during.end - 9s, .bytes = 500'000};
  waiting.assign(2, cut);
  EXPECT_THAT(alarms(), IsEmpty());
  waiting.assign(4, cut);
  EXPECT_THAT(alarms(),
              ElementsAre(alarm("archive_behind", "2.0 MB of the last 9 s"), alarm("disk_filling", "1 min")));
}

TEST_F(Alarms, CriticalOnesComeFirst) {
  report_of("builder-1").reset();
  report_of("etcd-0")->ready = false;
  report_of("storage-2")->alarms = {"the disk is full"};
  status.single_copy_blobs = 7;
  status.leader.reset();
  leader().activity = "waiting for etcd";
  EXPECT_THAT(alarms(), ElementsAre(alarm("no_leader", "waiting for etcd"),
                                    alarm("storage_trouble", "storage-2: the disk is full"),
                                    alarm("node_silent", "builder-1"), alarm("node_not_ready", "etcd-0"),
                                    alarm("single_copies", "7")));
}

TEST_F(Alarms, AHostThatStaysSlowIsNamed) {
  leader().slowest = {12ms, {{"daq017", 200ms, 10s}, {"daq003", 150ms, 8s}, {"daq090", 20ms, 0s}}};
  EXPECT_THAT(alarms(), ElementsAre(alarm("slow_host", "daq017")));
}

TEST_F(Alarms, ANodeOfAnotherVersionIsNotOnlySilent) {
  report_of("builder-1").reset();
  status.refusal = Error{.message = "cannot talk to builder-1: it speaks version 1"};
  EXPECT_THAT(alarms(), ElementsAre(alarm("node_silent", "builder-1"), alarm("node_trouble", "version 1")));
}

TEST_F(Alarms, AWholeDetectorInTroubleMakesAFewLines) {
  for (const Node& node : config.nodes_of(Role::readout)) {
    status.reports[node.id.value]->alarms = {"no data"};
  }
  EXPECT_EQ(alarms().size(), 13);
  EXPECT_THAT(alarms().back(), HasSubstr("1488 more"));
  for (const Node& node : config.nodes_of(Role::readout)) {
    status.reports[node.id.value].reset();
  }
  EXPECT_THAT(alarms(), ElementsAre(alarm("readout_silent", "readout-7 and 1492 more")));
}

TEST_F(Alarms, BuildersThatMissADeadReadoutNodeAddNone) {
  report_of("builder-0")->metrics = {{"unreached_readouts", 1}};
  report_of("builder-1")->metrics = {{"unreached_readouts", 1}};
  EXPECT_THAT(alarms(), ElementsAre(AllOf(alarm("node_trouble", "builder-0"), HasSubstr("builder-1"))));
  report_of("readout-3").reset();
  EXPECT_THAT(alarms(), ElementsAre(alarm("readout_silent", "readout-3")));
}

TEST_F(Alarms, ARetiredStorageNodeIsNotMissed) {
  report_of("storage-1").reset();
  status.retired = {config.find_node("storage-1").value()};
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Alarms, TheLeaderTellsOfModulesAndLinks) {
  leader().busy = DeadCause::storage;
  leader().modules[4].busy = true;
  leader().modules[9].margin = -1ms;
  state().excluded.add({LinkId{30}, LinkId{40}});
  EXPECT_THAT(alarms(), ElementsAre(alarm("busy", "storage is full"), alarm("modules_busy", "module 4"),
                                    alarm("buffer_margin", "module 9"), alarm("links_excluded", "30-39")));
}

TEST_F(Alarms, ASlowAnswerIsNotAWrongClock) {
  report_of("readout-3")->clock = status.during.end;
  EXPECT_THAT(alarms(), IsEmpty());
  report_of("readout-3")->clock = status.during.begin - 600ms;
  EXPECT_THAT(alarms(), ElementsAre(alarm("clock_skew", "readout-3")));
}

TEST_F(Alarms, ALullIsAWarningSoonerIfAllIsRefused) {
  set_trend(unaccepted_metric, 30);
  EXPECT_THAT(alarms(), IsEmpty());
  report_of("monitor-0")->metrics.push_back({std::string(refused_metric), 1});
  EXPECT_THAT(alarms(), ElementsAre(alarm("nothing_recorded", "all decisions are refused")));
  set_trend(unaccepted_metric, 60);
  EXPECT_THAT(alarms(), ElementsAre(alarm("nothing_recorded", "no valid decision")));
  state().phase = RunPhase::paused;
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Alarms, TrendsRaiseThemOnlyBeyondTheirLimits) {
  for (const auto& [metric, harmless, harmful, kind] :
       {std::tuple(dead_ratio_metric, 0.005, 0.2, "busy"),
        {incomplete_metric, 0, 1, "records_incomplete"},
        {wait_p99_metric, wait_limit_seconds(18), wait_limit_seconds(19), "slow_records"},
        {until_full_metric, 3600, 600, "disk_filling"}}) {
    set_trend(metric, harmless);
    EXPECT_THAT(alarms(), IsEmpty());
    set_trend(metric, harmful);
    EXPECT_THAT(alarms(), ElementsAre(StartsWith(kind)));
  }
}

TEST_F(Alarms, MetricsHaveEveryKindAndLeaveOutWhatIsNotKnown) {
  EXPECT_THAT(prometheus_text(status, config),
              AllOf(HasSubstr(R"(pluck_alarm{kind="no_leader",severity="critical"} 0)"),
                    HasSubstr("pluck_records_saved_total 0"), HasSubstr("pluck_single_copy_blobs 0")));
  status.leader.reset();
  status.single_copy_blobs.reset();
  EXPECT_THAT(prometheus_text(status, config),
              AllOf(HasSubstr(R"(pluck_alarm{kind="no_leader",severity="critical"} 1)"),
                    Not(HasSubstr("pluck_records_saved_total")), Not(HasSubstr("pluck_single_copy_blobs"))));
}

}  // namespace
}  // namespace pluck
