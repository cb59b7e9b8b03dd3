#include "monitor/alarms.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "healthy_cluster.h"
#include "monitor/aftermath.h"
#include "monitor/archive_lag.h"
#include "monitor/metrics.h"
#include "monitor/recording.h"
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
      for (const Alarm& related : alarm.related) {
        lines.back() += fmt::format(" +{}", related.kind->name);
      }
      EXPECT_NE(alarm.advice, "");
    }
    return lines;
  }

  void set_trend(std::string_view name, double value) {
    std::vector<Metric>& metrics = report_of("monitor-0")->metrics;
    metrics.insert(metrics.begin(), {std::string(name), value});
  }

  void refuse(RefusalReason reason, double count) {
    leader().refusals.resize(refusal_reasons, {1, "the detail"});
    set_trend(refused_metric_for(reason), count);
  }

  std::string advice() const { return find_alarms(status, config).at(0).advice; }
  std::string_view recording() const { return name_of(find_recording(status, config).state); }

  void add_archiver() {
    config.archive.dirs = {"/a", "/b"};
    config.nodes.push_back({.id = NodeId{static_cast<uint32_t>(config.nodes.size())},
                            .role = Role::archiver,
                            .name = "archiver-0"});
    status.reports.emplace_back(Report{.ready = true, .clock = status.during.begin, .metrics = {{"fit", 1}}});
  }

  /// As the monitor node does. The trend `past` is only of earlier polls.
  void poll_for(Duration length, std::string_view past = "") {
    const auto publish = [this] {
      set_trend(aftermath_metric, static_cast<double>(aftermath.symptoms().to_ulong()));
    };
    for (const Instant end = now + length; now < end; now += 1s) {
      const std::optional<Report> whole = report_of("monitor-0");
      set_trend(past, 0);
      aftermath.follow(now, find_alarms(status, config));
      report_of("monitor-0") = whole;
      publish();
      aftermath.add(now, find_alarms(status, config));
      publish();
    }
  }

  Aftermath aftermath;
  Instant now;
};

auto alarm(const std::string& kind, const std::string& words) {
  return AllOf(StartsWith(kind + " "), HasSubstr(words));
}

TEST_F(Alarms, OnlyWhatAMonitorSaysOfSavedDataIsALoss) {
  report_of("monitor-0")->alarms = {"large packets are dropped"};
  EXPECT_THAT(alarms(), ElementsAre("node_trouble monitor-0: large packets are dropped"));
  report_of("monitor-0")->alarms = {"saved data of run 1 is lost"};
  EXPECT_THAT(alarms(), ElementsAre("data_lost saved data of run 1 is lost"));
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

TEST_F(Alarms, AHostThatMayBeCutOffDoesNotSayThatNothingIsRecorded) {
  status.leader.reset();
  report_of("trigger-0")->ready = false;
  const auto cut_off = [this](const std::string& name) {
    config.nodes[config.find_node(name).value().value].host = "beyond";
    report_of(name).reset();
  };
  report_of("trigger-1")->ready = false;
  cut_off("trigger-2");
  EXPECT_THAT(alarms(), ElementsAre(alarm("no_leader", "no trigger node leads, so no trigger is accepted")));
  EXPECT_EQ(recording(), "nothing");
  cut_off("trigger-1");
  cut_off("readout-1");
  EXPECT_THAT(alarms(), ElementsAre(alarm("no_leader", "either the asking host is cut off")));
  EXPECT_THAT(advice(), AllOf(StartsWith("First ask `pluck status`"), HasSubstr("host beyond")));
  EXPECT_EQ(recording(), "unknown");
}

TEST_F(Alarms, DisksFillOnlyOnceTheArchiveFallsBehind) {
  add_archiver();
  set_trend(until_full_metric, 30);
  std::vector<LoggedVolume>& waiting = leader().state.value().volumes.waiting;
  const LoggedVolume cut{
      .id = volume_id(RunNumber{1}, 1), .opened_at = status.during.end - 9s, .bytes = 500'000};
  waiting.assign(2, cut);
  EXPECT_THAT(alarms(), IsEmpty());
  waiting.assign(4, cut);
  EXPECT_THAT(alarms(), ElementsAre(alarm("archive_behind", "2.0 MB of the last 9 s wait +disk_filling")));
}

TEST_F(Alarms, AFolderOfTheArchiveWarnsAnHourBeforeItIsFull) {
  add_archiver();
  report_of("archiver-0")->metrics.push_back({"free_bytes", 3e9});
  set_trend(inflow_metric, 0.5e6);
  EXPECT_THAT(alarms(), IsEmpty());
  set_trend(inflow_metric, 1e6);
  EXPECT_THAT(alarms(), ElementsAre(alarm("archive_filling", "within 50 min")));
}

TEST_F(Alarms, AFrozenLeaderHasOneWhichSaysHowToRestartIt) {
  config.nodes[config.find_node("etcd-1").value().value].host = "trigger-1";
  report_of("trigger-1").reset();
  set_trend(outage_metric, 1.2);
  set_trend(dead_ratio_metric, 0.12);
  set_trend(wait_p99_metric, 2);
  refuse(RefusalReason::busy, 100);
  EXPECT_THAT(alarms(), ElementsAre(alarm("node_silent", "+triggers_refused +leader_changed +slow_records")));
  EXPECT_THAT(advice(), AllOf(HasSubstr("`kill -9`"), HasSubstr("trigger-1"), Not(HasSubstr("rate"))));
  EXPECT_EQ(find_alarms(status, config)[0].severity, Severity::critical);
}

TEST_F(Alarms, TheBacklogThatAFaultLeavesIsBlamedOnTheRateOnlyIfItLasts) {
  const std::optional<Report> report = std::exchange(report_of("builder-0"), std::nullopt);
  leader().busy = DeadCause::backlog;
  leader().modules[4].busy = true;
  poll_for(5s);
  EXPECT_THAT(alarms(), ElementsAre(alarm("node_silent", "+busy")));
  report_of("builder-0") = report;
  EXPECT_THAT(alarms(), ElementsAre(alarm("recovering", "+busy")));
  EXPECT_EQ(find_alarms(status, config)[0].severity, Severity::critical);
  EXPECT_THAT(advice(), StartsWith("Check that recording"));
  poll_for(Aftermath::length + 1s);
  EXPECT_THAT(alarms(), ElementsAre(StartsWith("busy")));
  leader().busy.reset();
  poll_for(Aftermath::length + 3s);
  EXPECT_THAT(alarms(), ElementsAre(StartsWith("modules_busy")));
}

TEST_F(Alarms, WhatHasStoppedAndComesAgainIsANewFault) {
  const std::optional<Report> report = std::exchange(report_of("builder-0"), std::nullopt);
  set_trend(wait_p99_metric, 2);
  poll_for(2s);
  report_of("builder-0") = report;
  poll_for(1s, wait_p99_metric);
  poll_for(1s);
  poll_for(Aftermath::calm_polls * 1s, wait_p99_metric);
  EXPECT_THAT(alarms(), ElementsAre(alarm("recovering", "+slow_records")));
  poll_for(1s);
  EXPECT_THAT(alarms(), ElementsAre(StartsWith("slow_records")));
}

TEST_F(Alarms, NodesThatTheLeaderHearsAreNotSaidToCauseGaps) {
  for (const std::string_view name : {"readout-7", "storage-1", "storage-2"}) {
    config.nodes[config.find_node(name).value().value].rack = "r3";
    report_of(name).reset();
  }
  status.heard_by_leader = {config.find_node("readout-7").value()};
  EXPECT_THAT(alarms(), ElementsAre(alarm("node_silent", "cut off from readout-7, storage-1, storage-2;")));
  EXPECT_THAT(advice(), StartsWith("Restart none"));
  EXPECT_EQ(find_alarms(status, config)[0].severity, Severity::warning);
  report_of("readout-99").reset();
  EXPECT_THAT(alarms(),
              ElementsAre(alarm("readout_silent", "from readout-99, so records"), StartsWith("node_silent")));
  report_of("trigger-0").reset();
  status.leader.reset();
  status.heard_by_leader.clear();
  EXPECT_THAT(alarms(), testing::Contains(alarm("rack_silent", "unless only the asking host is cut off")));
}

TEST_F(Alarms, ADeadStandbyDoesNotExplainAnOverload) {
  report_of("trigger-1").reset();
  leader().busy = DeadCause::backlog;
  EXPECT_THAT(alarms(), ElementsAre(alarm("busy", "backlog"), alarm("node_silent", "trigger-1")));
}

TEST_F(Alarms, ADeadHostHasOneWhichNamesIt) {
  for (const std::string_view name : {"readout-7", "builder-1", "storage-2"}) {
    config.nodes[config.find_node(name).value().value].host = "daq7";
    report_of(name).reset();
  }
  status.single_copy_blobs = 9;
  set_trend(incomplete_metric, 5);
  EXPECT_THAT(alarms(),
              ElementsAre(alarm("readout_silent", "+records_incomplete +node_silent +single_copies")));
  EXPECT_THAT(advice(),
              AllOf(HasSubstr("host daq7 answers: check its power"), HasSubstr("Stop no storage node")));
}

TEST_F(Alarms, AStartIsExcusedUntilItIsOverOrARunSuffers) {
  report_of("etcd-0") = {
      .clock = status.during.begin, .metrics = {{std::string(age_metric), 2}}, .alarms = {"retire etcd-1"}};
  report_of("etcd-1").reset();
  report_of("readout-1").reset();
  status.leader.reset();
  EXPECT_THAT(alarms(),
              ElementsAre(alarm("no_leader", "+node_silent +node_trouble"), StartsWith("readout_silent")));
  state().phase = RunPhase::stopped;
  EXPECT_THAT(alarms(), IsEmpty());
  EXPECT_EQ(recording(), "starting");
  report_of("storage-0")->alarms = {"its folder is refused"};
  EXPECT_THAT(alarms(), ElementsAre(StartsWith("storage_trouble")));
  set_trend(starting_metric, 0);
  EXPECT_EQ(alarms().size(), 3);
  set_trend(since_start_metric, 0.5);  // The other answers may be older than that.
  EXPECT_EQ(alarms().size(), 1);
  set_trend(since_start_metric, 1.5);
  EXPECT_EQ(alarms().size(), 3);
  set_trend(starting_metric, 1);
  set_trend(age_metric, 200);
  EXPECT_EQ(alarms().size(), 3);
}

TEST_F(Alarms, RefusalsAreToldByReasonAndThoseOfAPauseAreNoFault) {
  EXPECT_EQ(recording(), "unknown");
  set_trend(unsaved_metric, 0);
  set_trend(saved_rate_metric, 1);
  set_trend(accepted_metric, 10);
  refuse(RefusalReason::paused, 5000);
  EXPECT_EQ(recording(), "recording");
  EXPECT_THAT(alarms(), IsEmpty());
  refuse(RefusalReason::too_late, 90);
  refuse(RefusalReason::invalid, 900);
  EXPECT_EQ(recording(), "partly");
  EXPECT_THAT(alarms(),
              ElementsAre(AllOf(alarm("triggers_refused", "99%"), HasSubstr("900 invalid, 90 too_late"))));
  EXPECT_THAT(advice(), HasSubstr("the detail"));
  set_trend(unsaved_metric, 3);
  EXPECT_EQ(recording(), "nothing");
}

RC_GTEST_PROP(Causes, NoAlarmIsLostOrMadeMilder, (const std::vector<std::array<uint8_t, 3>>& draws)) {
  std::vector<Alarm> all;
  for (const auto [kind, is, explains] : draws) {
    all.push_back({&alarm_kinds()[kind % alarm_kinds().size()], fmt::to_string(all.size())});
    all.back().is({static_cast<Symptom>(is % 12)}).explains({static_cast<Symptom>(explains % 12)});
  }
  const std::vector<Alarm> causes = one_for_each_cause(all);
  std::set<std::string> texts;
  for (const Alarm& cause : causes) {
    for (const Alarm* one : with_related({&cause, 1})) {
      RC_ASSERT(texts.insert(one->text).second && cause.severity <= one->kind->severity);
    }
  }
  RC_ASSERT(texts.size() == all.size() && !texts.contains(""));
}

TEST_F(Alarms, CriticalOnesComeFirst) {
  report_of("builder-1").reset();
  report_of("etcd-0")->ready = false;
  report_of("storage-2")->alarms = {"the disk is full"};
  status.single_copy_blobs = 7;
  status.leader.reset();
  leader().activity = "waiting for etcd";
  EXPECT_THAT(alarms(), ElementsAre(alarm("no_leader", "waiting for etcd) +node_not_ready"),
                                    alarm("storage_trouble", "storage-2: the disk is full"),
                                    alarm("node_silent", "builder-1"), alarm("single_copies", "7")));
}

TEST_F(Alarms, ADumpsSingleCopiesAreLeftOut) {
  report_of("storage-1")->metrics.push_back({"draining_blobs", 500});
  status.single_copy_blobs = 500;
  EXPECT_THAT(alarms(), ElementsAre());
  status.single_copy_blobs = 507;
  EXPECT_THAT(alarms(), ElementsAre(alarm("single_copies", "(7 blobs")));
}

TEST_F(Alarms, AHostThatStaysSlowIsNamed) {
  leader().slowest = {12ms, {{"daq017", 200ms, 10s}, {"daq003", 150ms, 8s}, {"daq090", 20ms, 0s}}};
  EXPECT_THAT(alarms(), ElementsAre(alarm("slow_host", "daq017")));
}

TEST_F(Alarms, ANodeOfAnotherVersionIsNotOnlySilent) {
  report_of("builder-1").reset();
  status.refusal = Error{.message = "cannot talk to builder-1: it speaks version 1"};
  EXPECT_THAT(alarms(), ElementsAre(alarm("node_trouble", "version 1 +node_silent")));
}

TEST_F(Alarms, AWholeDetectorInTroubleMakesAFewLines) {
  for (const Node& node : config.nodes_of(Role::readout)) {
    status.reports[node.id.value]->alarms = {fmt::format("no data from link {}", node.index)};
  }
  EXPECT_THAT(alarms(), ElementsAre(alarm("readout_trouble", "readout-8 and 1491 more")));
  for (const Node& node : config.nodes_of(Role::readout)) {
    status.reports[node.id.value]->alarms = {std::string(1 + node.index, 'x')};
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

TEST_F(Alarms, ARetiredStorageNodeIsMissedOnlyUntilItHasDrained) {
  report_of("storage-1").reset();
  status.retired = {config.find_node("storage-1").value()};
  EXPECT_THAT(alarms(), ElementsAre(alarm("single_copies", "repeating `pluck retire`")));
  state().drained = {StorageId{1}};
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Alarms, TheLeaderTellsOfModulesAndLinks) {
  leader().busy = DeadCause::storage;
  leader().modules[4].busy = true;
  leader().modules[9].margin = -1ms;
  state().excluded.add({LinkId{30}, LinkId{40}});
  EXPECT_THAT(alarms(), ElementsAre(alarm("busy", "storage is full +modules_busy +buffer_margin"),
                                    alarm("links_excluded", "30-39")));
  leader().busy.reset();
  EXPECT_THAT(alarms().front(), alarm("modules_busy", "module 4 +buffer_margin"));
  leader().modules[4].busy = false;
  EXPECT_THAT(alarms().front(), alarm("buffer_margin", "module 9"));
}

TEST_F(Alarms, AnExclusionHidesNoOtherGaps) {
  state().excluded.add({LinkId{30}, LinkId{40}});
  set_trend(incomplete_metric, 7);
  EXPECT_THAT(alarms(), ElementsAre(alarm("links_excluded", "+records_incomplete")));
  set_trend(unexcused_metric, 2);
  EXPECT_THAT(alarms(), testing::Contains(alarm("records_incomplete", "7")));
}

TEST_F(Alarms, ExcludingEveryLinkIsCritical) {
  state().excluded.add({LinkId{1}, LinkId{1500}});
  EXPECT_EQ(find_alarms(status, config).at(0).severity, Severity::warning);
  state().excluded.add({LinkId{0}, LinkId{1}});
  EXPECT_EQ(find_alarms(status, config).at(0).severity, Severity::critical);
  EXPECT_EQ(recording(), "nothing");
}

TEST_F(Alarms, AStepOfALinksClockHasOneWhichHidesNoOtherLinksLosses) {
  const std::string step = "the clock of link 3 is 5.0 s ahead of the host's after a step";
  const std::string dropped = "70 samples dropped for a wrong timestamp, on link 3";
  report_of("readout-3")->alarms = {step, dropped};
  poll_for(2s);
  EXPECT_THAT(alarms(), ElementsAre(alarm("readout_trouble", "after a step +readout_trouble")));
  report_of("readout-3")->alarms = {"900 samples lost on link 3", dropped};
  poll_for(9s);
  EXPECT_THAT(alarms(), ElementsAre(StartsWith("recovering")));

  report_of("readout-3")->alarms = {step};
  report_of("readout-5")->alarms = {"8 samples lost on link 5"};
  poll_for(2s);
  EXPECT_THAT(alarms(), testing::UnorderedElementsAre(alarm("readout_trouble", "link 3"),
                                                      alarm("readout_trouble", "link 5")));
  report_of("readout-3")->alarms = {};
  poll_for(1s);
  EXPECT_THAT(alarms(), ElementsAre(alarm("readout_trouble", "link 5")));
}

TEST_F(Alarms, APulserDoesNotHideADeadSource) {
  set_trend(unaccepted_metric, 0);
  set_trend(unsaved_metric, 0);
  set_trend(saved_rate_metric, 1);
  EXPECT_EQ(recording(), "recording");
  set_trend(fallen_rate_metric, 200);
  EXPECT_THAT(alarms(), ElementsAre(alarm("nothing_recorded", "usual 200 Hz")));
  EXPECT_EQ(recording(), "partly");
}

TEST_F(Alarms, ModulesThatCloseAfterTheRunRaiseNone) {
  leader().modules[4].busy = true;
  state().phase = RunPhase::stopped;
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Alarms, ASlowAnswerIsNotAWrongClock) {
  report_of("readout-3")->clock = status.during.end;
  EXPECT_THAT(alarms(), IsEmpty());
  report_of("readout-3")->clock = status.during.begin - 600ms;
  EXPECT_THAT(alarms(), ElementsAre(alarm("clock_skew", "readout-3")));
}

TEST_F(Alarms, ALullIsAWarningSoonerIfAllIsRefused) {
  set_trend(usual_lull_metric, 60);
  set_trend(unaccepted_metric, 30);
  EXPECT_THAT(alarms(), IsEmpty());
  refuse(RefusalReason::too_late, 1);
  EXPECT_THAT(alarms(), ElementsAre(alarm("nothing_recorded", "all decisions are refused")));
  refuse(RefusalReason::too_late, 0);
  set_trend(unaccepted_metric, 60);
  EXPECT_THAT(alarms(), ElementsAre(alarm("nothing_recorded", "no valid decision")));
  state().phase = RunPhase::paused;
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Alarms, TrendsRaiseThemOnlyBeyondTheirLimits) {
  for (const auto& [metric, harmless, harmful, kind] :
       {std::tuple(busy_ratio_metric, 0.005, 0.2, "busy"),
        {incomplete_metric, 0, 1, "records_incomplete"},
        {wait_p99_metric, wait_limit_seconds(18), wait_limit_seconds(19), "slow_records"},
        {until_full_metric, 3600, 600, "disk_filling"}}) {
    set_trend(metric, harmless);
    EXPECT_THAT(alarms(), IsEmpty());
    set_trend(metric, harmful);
    EXPECT_THAT(alarms(), ElementsAre(StartsWith(kind)));
    set_trend(metric, harmless);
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

TEST_F(Alarms, ASilentReadoutNodeIsCriticalOnlyWhileSomeLinkOfItIsWanted) {
  const auto severity = [this] { return find_alarms(status, config).at(0).severity; };
  report_of("readout-3").reset();
  report_of("readout-4").reset();
  for (const uint32_t readout : {3U, 4U}) {
    EXPECT_EQ(severity(), Severity::critical);
    for (const LinkId link : config.links_of_readout(readout)) {
      state().excluded.add({link, link + 1});
    }
  }
  EXPECT_EQ(severity(), Severity::warning);
  EXPECT_THAT(alarms(), testing::Contains(alarm("readout_silent", "all excluded")));
}

TEST_F(Alarms, InvalidDecisionsAloneAreNotCritical) {
  refuse(RefusalReason::invalid, 900);
  EXPECT_THAT(alarms(), ElementsAre(alarm("triggers_refused", "900 invalid")));
  EXPECT_EQ(find_alarms(status, config).at(0).severity, Severity::warning);
  refuse(RefusalReason::too_late, 90);
  EXPECT_EQ(find_alarms(status, config).at(0).severity, Severity::critical);
}

TEST_F(Alarms, RunsThatWaitWithoutAVolumeCountForTheArchivesLag) {
  add_archiver();
  state().run = RunNumber{5};
  set_trend(waiting_runs_age_metric, 600);
  set_trend(waiting_runs_bytes_metric, 3e6);
  EXPECT_THAT(alarms(), ElementsAre(alarm("archive_behind", "4 volumes behind: 3.0 MB of the last 600 s")));
}

}  // namespace
}  // namespace pluck
