#include "check/format_change.h"

#include "check/survey.h"
#include "client/client.h"
#include "core/wording.h"
#include "format/configuration.h"

namespace pluck {
namespace {

constexpr size_t max_named = 8;
/// Earlier programs refuse a configuration that has the key, whatever its value.
constexpr FormatVersion first_with_the_key = 6;

}  // namespace

Result<> check_format_change(const Config& in_force, FormatVersion asked) {
  if (asked < format_of(in_force)) {
    return failure(
        "nothing was applied, since the cluster has format {0}, and that never falls; set cluster.format to "
        "{0}, or leave it out",
        format_of(in_force));
  }
  const Result<ClusterStatus> status = Client::connect(in_force).and_then(&Client::status);
  PLUCK_TRY(status);
  const Result<std::vector<Sighting>> sightings = survey(in_force);
  PLUCK_TRY(sightings);
  std::vector<std::string_view> outdated;
  std::vector<std::string_view> silent;
  for (const Node& node : in_force.nodes) {
    const std::optional<Setup>& setup = sightings->at(node.id.value).setup;
    if (setup && newest_format_of(*setup) < std::max(asked, first_with_the_key)) {
      outdated.push_back(node.name);
    } else if (!setup && ports_of(node.role) > 0 && std::ranges::count(status->retired, node.id) == 0) {
      silent.push_back(node.name);
    }
  }
  if (!outdated.empty()) {
    return failure(
        "nothing was applied, since an earlier release still runs as {}; upgrade every host and client "
        "before you set cluster.format",
        some_of(outdated, max_named));
  }
  if (!silent.empty()) {
    return failure(
        "nothing was applied, since there is no answer from {}, and a node of an earlier release could not "
        "come back; start every node, or retire it, before you set cluster.format",
        some_of(silent, max_named));
  }
  return {};
}

}  // namespace pluck
