#include "check/archive_checks.h"

#include <cmath>

#include "archiver/archive_tasks.h"
#include "archiver/work_apart.h"
#include "client/client.h"
#include "monitor/alarms.h"
#include "monitor/archive_lag.h"

namespace pluck {
namespace {

constexpr std::string_view topic = "archive";

Result<Bytes> look_at_folders(const Config& config, const std::vector<ArchiveFolder>& marks) {
  const auto look = [&](const WorkApart::Tell& /*tell*/) {
    TaskHelp help;
    return do_task(config, {marks, CheckFolders{}}, help).map([](const TaskResult& /*seen*/) {
      return Bytes();
    });
  };
  return WorkApart{look, archive_patience}.run();
}

}  // namespace

Findings check_archive(const Config& config, const Host* host) {
  if (!config.archive.is_on()) {
    return {};
  }
  const Result<ClusterStatus> status = Client::connect(config).and_then(&Client::status);
  const std::optional<ArchiveLag> lag = status ? archive_lag(*status, config) : std::nullopt;
  Findings findings;
  const auto is_silent_archiver = [&](const Node* node) {
    return node->role == Role::archiver && (!lag || !status->reports.at(node->id.value));
  };
  if (host != nullptr && std::ranges::any_of(host->nodes(), is_silent_archiver)) {
    const auto look =
        look_at_folders(config, lag ? log_state(*status)->volumes.folders : std::vector<ArchiveFolder>());
    findings.push_back({topic, look ? Verdict::ok : Verdict::fault,
                        look ? "this host can use both folders" : look.error().message});
  }
  if (!lag) {
    return findings;
  }
  const std::vector<Alarm> alarms = find_alarms(*status, config);
  for (const Alarm* alarm : with_related(alarms)) {
    if (const std::string_view kind = alarm->kind->name; kind.starts_with(topic)) {
      findings.push_back({topic, kind == "archive_filling" ? Verdict::note : Verdict::fault, alarm->text});
    }
  }
  const std::optional<double> left = seconds_until_full(*status, config);
  findings.push_back(
      {topic, Verdict::note,
       lag->in_words() + (left ? fmt::format("; if it stopped, a disk would be full within {:.0f} min",
                                             std::ceil(*left / 60))
                               : "")});
  return findings;
}

}  // namespace pluck
