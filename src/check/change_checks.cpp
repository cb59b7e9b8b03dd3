#include "check/change_checks.h"

#include "check/stage_checks.h"
#include "client/client.h"
#include "config/live_keys.h"
#include "config/parse.h"
#include "config/spares.h"
#include "core/wording.h"
#include "launch/census.h"
#include "output/text.h"

namespace pluck {
namespace {

constexpr size_t max_named = 8;

std::map<std::pair<std::string, std::string>, RangeSet<LinkId>> moves_of(const Config& from,
                                                                         const Config& to) {
  const auto host_of = [](const Config& config, LinkId link) {
    return config.nodes_of(Role::readout)[config.readout_of(link)].host;
  };
  std::map<std::pair<std::string, std::string>, RangeSet<LinkId>> moves;
  for (LinkId link; link.value < std::min(from.detector.links(), to.detector.links()); ++link) {
    if (host_of(from, link) != host_of(to, link)) {
      moves[{host_of(from, link), host_of(to, link)}].add({link, link + 1});
    }
  }
  return moves;
}

Result<> check_all_live(const Config& in_force, const Proposal& proposal) {
  std::vector<std::string_view> keys;
  for (const Difference& difference : proposal.differences) {
    if (!difference.is_live()) {
      keys.push_back(difference.key);
    }
  }
  if (keys.empty()) {
    return {};
  }
  uint64_t moved = 0;
  for (const auto& [hosts, links] : moves_of(in_force, proposal.config)) {
    moved += length_of(links);
  }
  return failure(
      "nothing was applied, since a change of {} needs a restart of the whole cluster: `pluck down` and then "
      "`pluck up`, on every host. That ends the run, and no decision is taken until all hosts are up again. "
      "It also empties the rings, so the {} s before it can no longer be read. {}{}",
      some_of(keys, max_named), seconds(in_force.buffer),
      moved == 0 ? "No link would move to another host."
                 : fmt::format("{} would move to another host, as listed, and must be sent there.",
                               counted(moved, "link")),
      std::ranges::any_of(proposal.differences, &Difference::is_live)
          ? " The other differences can be applied within the run, once you have put those keys back."
          : "");
}

/// A node of the last release takes no setting in a run, and cannot read a copy that has a later key.
/// `format` is 0 unless the file sets it anew.
Result<> check_nodes(const Config& in_force, FormatVersion format, const std::filesystem::path& file) {
  const Result<ClusterStatus> status = Client::connect(in_force).and_then(&Client::status);
  PLUCK_TRY(status);
  const Result<std::unique_ptr<Census>> census = Census::create(in_force, std::nullopt, file);
  PLUCK_TRY(census);
  const Residents residents = (*census)->take(*status);
  std::vector<std::string_view> outdated;
  std::vector<std::string_view> silent;
  for (const Node& node : in_force.planned_nodes()) {
    if (const auto found = residents.find(node.id); found == residents.end()) {
      if (ports_of(node.role) > 0 && !status->is_retired(node.id)) {
        silent.push_back(node.name);
      }
    } else if (found->second.is_of_last_release || found->second.newest_format < format) {
      outdated.push_back(node.name);
    }
  }
  if (!outdated.empty()) {
    return failure(
        "nothing was applied, since an earlier release still runs as {}; upgrade every host {}",
        some_of(outdated, max_named),
        format != 0 ? "and client before you set cluster.format" : "first, and run `pluck restart`");
  }
  if (format != 0 && !silent.empty()) {
    return failure(
        "nothing was applied, since there is no answer from {}, and a node of an earlier release could not "
        "come back; start every node, or retire it, before you set cluster.format",
        some_of(silent, max_named));
  }
  return {};
}

}  // namespace

std::vector<Difference> moved_links(const Config& in_force, const Config& proposed) {
  std::vector<Difference> differences;
  for (const auto& [hosts, links] : moves_of(in_force, proposed)) {
    differences.push_back(
        {fmt::format("host of link{} {}", length_of(links) == 1 ? "" : "s", list_ranges(links)), hosts.first,
         hosts.second});
  }
  return differences;
}

bool is_of_stage(const Difference& difference) {
  return difference.key == spare_key || difference.key == installed_key;
}

Result<> check_change(const Config& in_force, const Proposal& proposal, const std::filesystem::path& file) {
  PLUCK_TRY(check_all_live(in_force, proposal));
  const bool changes_format = std::ranges::count(proposal.differences, format_key, &Difference::key) > 0;
  const FormatVersion format = changes_format ? format_in(proposal.config.source.text).value_or(0) : 0;
  if (format != 0 && format < format_of(in_force)) {
    return failure(
        "nothing was applied, since the cluster has format {0}, and that never falls; set cluster.format to "
        "{0}, or leave it out",
        format_of(in_force));
  }
  if (std::ranges::any_of(proposal.differences, is_of_stage)) {
    PLUCK_TRY(check_format_suffices(proposal.config)
                  .and_then([&] { return Client::connect(in_force).and_then(&Client::status); })
                  .and_then([&](const ClusterStatus& status) {
                    return check_stage(in_force, proposal.config, status);
                  })
                  .map_error([](const Error& error) {
                    return Error{.message = "nothing was applied, since " + error.message};
                  }));
  }
  const auto is_new = [](const Difference& one) { return !one.is_selection() && one.key != format_key; };
  return format != 0 || std::ranges::any_of(proposal.differences, is_new)
             ? check_nodes(in_force, format, file)
             : Result<>();
}

}  // namespace pluck
