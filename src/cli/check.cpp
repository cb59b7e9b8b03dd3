// pluck check

#include "check/archive_checks.h"
#include "check/cluster_checks.h"
#include "check/host_checks.h"
#include "check/rack_checks.h"
#include "check/storage_checks.h"
#include "cli/command_line.h"
#include "client/client.h"
#include "client/single_copies.h"
#include "config/host_copy.h"
#include "config/in_force.h"
#include "config/inquiry.h"
#include "config/live_keys.h"
#include "core/wording.h"
#include "launch/process.h"
#include "launch/stranded_data.h"
#include "net/credentials.h"
#include "output/json.h"

namespace pluck {
namespace {

constexpr std::array<std::string_view, 3> verdict_names{"ok", "note", "fault"};
/// A healthy cluster that has just started is still making the third copies of its first pages.
constexpr Duration repair_patience = 10s;

bool has_running_node(const Host& host) {
  return std::ranges::any_of(host.nodes(),
                             [&](const Node* node) { return pid_of(host.config(), *node).has_value(); });
}

/// Nothing if no storage node answers.
std::optional<Finding> check_copies(const Config& config, std::span<const Sighting> sightings) {
  const auto answers = [&](const Node& node) { return sightings[node.id.value].setup.has_value(); };
  if (std::ranges::none_of(config.nodes_of(Role::storage), answers)) {
    return std::nullopt;
  }
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  ClusterStatus status;
  wait_until(
      [&] {
        status = client ? (*client)->status().value_or(ClusterStatus{}) : ClusterStatus{};
        return !status.single_copy_blobs || count_unplanned_single_copies(config, status) == 0;
      },
      repair_patience);
  return check_stored_copies(config, status);
}

ClusterView view_cluster(const Config& config, std::vector<Sighting> sightings,
                         const std::filesystem::path& file) {
  ClusterView view{.sightings = std::move(sightings), .settings = settings_of(config, file)};
  if (std::ranges::none_of(view.sightings, [](const Sighting& one) { return one.setup.has_value(); })) {
    return view;
  }
  if (Result<ClusterStatus> status = Client::connect(config).and_then(&Client::status)) {
    view.residents = residents_of(config, *status, file);
    view.status = std::move(*status);
  }
  const std::optional<KnownConfiguration> logged = logged_configuration(config);
  view.is_applied = logged && logged->is_applied;
  return view;
}

Findings check_others(const Config& config, const Result<Host>& host, const std::filesystem::path& file) {
  const bool is_up = host && has_running_node(*host);
  std::error_code error;
  const bool lacks_credentials = !std::filesystem::exists(credentials_dir(config), error) && !error;
  if (lacks_credentials && host && host->is_whole_cluster() && !is_up) {
    return {{"credentials", Verdict::ok, "there are none yet; `pluck up` will make them"}};
  }
  const Result<std::vector<Sighting>> sightings = survey(config);
  if (!sightings) {
    return {{"credentials", Verdict::fault, sightings.error().message}};
  }
  Findings findings = check_cluster(config, view_cluster(config, *sightings, file), is_up);
  if (const std::optional<Finding> copies = check_copies(config, *sightings)) {
    findings.push_back(*copies);
  }
  return findings;
}

void print(const Finding& finding, bool json) {
  const std::string_view verdict = verdict_names.at(static_cast<size_t>(finding.verdict));
  if (json) {
    const nlohmann::ordered_json line{{"check", finding.topic}, {"verdict", verdict}, {"text", finding.text}};
    fmt::print("{}\n", json_text(line));
  } else {
    fmt::print("{:<6} {:<14} {}\n", verdict, finding.topic, finding.text);
  }
}

Findings check_file(const Config& config, const Result<Host>& host, const std::filesystem::path& file) {
  if (host && !copy_in_force(config.dir, file)) {
    if (const Result<> kept =
            check_for_stranded_data(*host, file).and_then([&] { return check_one_disk_is_meant(*host); });
        !kept) {
      return {{"file", Verdict::fault, kept.error().message}};
    }
  }
  const std::optional<std::string> edits = describe_edits(config, file, true);
  return edits ? Findings{{"file", Verdict::note, *edits}} : Findings{};
}

Result<> check(const Config& config, const std::filesystem::path& file, const std::string& host_name,
               bool json) {
  const Result<Host> host = Host::find(config, host_name);
  if (!host && !host_name.empty()) {
    return tl::unexpected(host.error());
  }
  Findings findings =
      host ? check_host(*host)
           : Findings{{"host", Verdict::note, "checked as a client only, since " + host.error().message}};
  findings.push_back(check_spare_storage(config, host ? &*host : nullptr));
  std::ranges::move(check_racks(config), std::back_inserter(findings));
  std::ranges::move(check_file(config, host, file), std::back_inserter(findings));
  std::ranges::move(check_others(config, host, file), std::back_inserter(findings));
  std::ranges::move(check_archive(config, host ? &*host : nullptr), std::back_inserter(findings));
  for (const Finding& finding : findings) {
    print(finding, json);
  }
  const auto faults = std::ranges::count(findings, Verdict::fault, &Finding::verdict);
  return faults > 0 ? failure("the check found {}", counted(faults, "fault")) : Result<>();
}

void describe(CommandLine& line) {
  auto json = std::make_shared<bool>();
  line.add("check", "Look for wrong ports, memory, credentials, clocks and configurations before a run",
           [json, &line](const Config& config) {
             return check(config, line.config_file(), line.host(), *json);
           })
      .add_flag("--json", *json, "Print one JSON object for each finding");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
