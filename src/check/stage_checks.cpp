#include "check/stage_checks.h"

#include <set>

#include "core/wording.h"
#include "log/installed.h"
#include "log/retirement.h"
#include "log/spares.h"
#include "output/text.h"

namespace pluck {
namespace {

constexpr size_t max_named = 8;

RangeSet<LinkId> links_of(const Config& config, const Node& readout) {
  return as_ranges<LinkId>(config.links_of_readout(readout.index));
}

Result<> check_storage_is_drained(const Node& node, const LogState& state) {
  if (is_drained(state, StorageId{node.index})) {
    return {};
  }
  return std::ranges::count(state.retired, StorageId{node.index}) > 0
             ? failure(
                   "{} is still passing its data on; repeat this once `pluck status` shows no single copies",
                   node.name)
             : failure(
                   "{0} is in service; run `pluck retire {0}`, and repeat this once `pluck status` shows no "
                   "single copies",
                   node.name);
}

}  // namespace

Result<> check_stage(const Config& in_force, const Config& proposed, const ClusterStatus& status) {
  const LogState* const state = log_state(status);
  if (!status.leader || state == nullptr) {
    return failure("no leader answers; see `pluck status`, and repeat this");
  }
  PLUCK_TRY(check_only_grows(proposed.uninstalled, in_force.uninstalled, *state));
  const RangeSet<LinkId> coming = proposed.detector.links_of(state->uninstalled - proposed.uninstalled);
  bool has_builder = false;
  for (const Node& node : proposed.planned_nodes()) {
    const bool is_leaving = node.is_spare && !in_force.node(node.id).is_spare;
    if (node.role == Role::storage && is_leaving) {
      PLUCK_TRY(check_storage_is_drained(node, *state));
    } else if (node.role == Role::readout && node.is_spare) {
      if (const RangeSet<LinkId> links = links_of(proposed, node); links.overlaps(coming)) {
        return failure("module {} needs {} on host {}; take that out of cluster.spare too",
                       proposed.detector.module_of((links & coming).ranges.front().begin), node.name,
                       node.host);
      } else if (const RangeSet<LinkId> read = links - state->excluded; is_leaving && !read.empty()) {
        return failure("the links of {} are being read; run `pluck exclude --link {}` first", node.name,
                       fmt::join(range_names(read), ","));
      }
    } else if (node.role == Role::builder) {
      has_builder = has_builder || (!node.is_spare && status.reports.at(node.id.value));
    }
  }
  const auto leaves = [&](const Node& node) { return node.is_spare && !in_force.node(node.id).is_spare; };
  if (!has_builder && std::ranges::any_of(proposed.nodes_of(Role::builder), leaves)) {
    return failure("no builder would be left that answers; start another first, and then make these spare");
  }
  return {};
}

std::vector<std::string> steps_after(const Config& in_force, const Config& proposed, const LogState& state) {
  std::set<std::string_view> joining;
  std::set<std::string_view> leaving;
  std::vector<std::string_view> retired;
  for (const Node& node : proposed.planned_nodes()) {
    if (node.is_spare != in_force.node(node.id).is_spare) {
      (node.is_spare ? leaving : joining).insert(node.host);
      if (!node.is_spare && node.role == Role::storage &&
          std::ranges::count(state.retired, StorageId{node.index}) > 0) {
        retired.push_back(node.name);
      }
    }
  }
  for (const Node& node : proposed.nodes) {
    if (!node.is_spare) {
      leaving.erase(node.host);
    }
  }
  const auto named = [](const auto& names) {
    return some_of(std::vector(names.begin(), names.end()), max_named);
  };
  std::vector<std::string> steps;
  if (!joining.empty()) {
    steps.push_back(fmt::format("Run `pluck up --detach` on host {}, unless it is up.", named(joining)));
  }
  if (!retired.empty()) {
    steps.push_back(fmt::format("Then run `pluck reinstate` for {}.", named(retired)));
  }
  if (!leaving.empty()) {
    steps.push_back(fmt::format("Host {} may go, with `pluck down --keep-run` there.", named(leaving)));
  }
  if (const ModuleSet coming = state.uninstalled - proposed.uninstalled; !coming.empty()) {
    steps.push_back(fmt::format("Module {} is read from the next `pluck run start` or `pluck run roll`.",
                                list_ranges(coming)));
  }
  return steps;
}

}  // namespace pluck
