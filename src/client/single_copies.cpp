#include "client/single_copies.h"

#include <algorithm>

#include "log/retirement.h"

namespace pluck {
namespace {

/// Only a leader tells a node of a retirement. Until then it counts the retired node's copies as good.
bool covers_the_retired(const Config& config, const ClusterStatus& status, const Node& node,
                        const Report& report) {
  return std::ranges::all_of(config.nodes_of(Role::storage), [&](const Node& other) {
    return other.id == node.id || !status.is_retired(other.id) ||
           report.covered.contains(StorageId{other.index});
  });
}

std::vector<const Node*> present_draining_nodes(const Config& config, const ClusterStatus& status,
                                                const LogState& state) {
  std::vector<const Node*> draining;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (status.is_retired(node.id) && !is_absent(status, node) && !is_drained(state, StorageId{node.index})) {
      draining.push_back(&node);
    }
  }
  return draining;
}

}  // namespace

/// With a node silent, a zero counts only once all the others have missed it and can answer for its blobs.
/// Nobody can answer for the blobs that two silent nodes share, unless one of them is retired and the other
/// had moved those before it fell silent. A node that has not heard of the retirement cannot tell.
std::optional<uint64_t> count_single_copies(const Config& config, const ClusterStatus& status) {
  std::optional<uint64_t> sum;
  size_t silent = 0;
  bool all_have_heard = true;
  RangeSet<StorageId> absent;
  std::vector<const Report*> witnesses;
  for (const Node& node : config.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports[node.id.value];
    if (is_absent(status, node)) {
      silent += status.is_retired(node.id) ? 0 : 1;
      absent.add({StorageId{node.index}, StorageId{node.index + 1}});
      continue;
    }
    const std::optional<double> count = find_metric(*report, "single_copy_blobs");
    if (!count) {
      return std::nullopt;
    }
    sum = sum.value_or(0) + static_cast<uint64_t>(*count);
    all_have_heard = all_have_heard && covers_the_retired(config, status, node, *report);
    if (!status.is_retired(node.id)) {
      witnesses.push_back(&*report);
    }
  }
  const auto covers = [&](const Report* report) { return (absent - report->covered).empty(); };
  const bool is_sure = silent == 0 || (silent == 1 && std::ranges::all_of(witnesses, covers));
  return sum != 0 || (is_sure && all_have_heard) ? sum : std::nullopt;
}

uint64_t count_unplanned_single_copies(const Config& config, const ClusterStatus& status) {
  uint64_t count = status.single_copy_blobs.value_or(0);
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (const std::optional<Report>& report = status.reports[node.id.value]) {
      count -= std::min(count, static_cast<uint64_t>(find_metric(*report, "draining_blobs").value_or(0)));
    }
  }
  return count;
}

std::optional<uint64_t> count_single_rack_blobs(const Config& config, const ClusterStatus& status) {
  std::optional<uint64_t> sum;
  bool is_complete = true;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (!is_absent(status, node) && !status.is_retired(node.id)) {
      const std::optional<double> count = find_metric(*status.reports[node.id.value], "single_rack_blobs");
      sum = sum.value_or(0) + static_cast<uint64_t>(count.value_or(0));
      is_complete = is_complete && count;
    }
  }
  return sum != 0 || is_complete ? sum : std::nullopt;
}

std::vector<StorageId> newly_drained(const Config& config, const ClusterStatus& status,
                                     const LogState& state) {
  std::vector<StorageId> drained;
  if (count_single_copies(config, status) == 0) {
    for (const Node* node : present_draining_nodes(config, status, state)) {
      if (find_metric(*status.reports[node->id.value], "repairing") == 0) {
        drained.emplace_back(node->index);
      }
    }
  }
  return drained;
}

bool is_drained(const ClusterStatus& status, const Node& node) {
  const LogState* state = log_state(status);
  return node.role == Role::storage && state != nullptr && is_drained(*state, StorageId{node.index});
}

bool is_any_draining(const Config& config, const ClusterStatus& status, const LogState& state) {
  return !present_draining_nodes(config, status, state).empty();
}

std::vector<const Node*> absent_draining_nodes(const Config& config, const ClusterStatus& status) {
  std::vector<const Node*> absent;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (status.is_retired(node.id) && is_absent(status, node) && !is_drained(status, node)) {
      absent.push_back(&node);
    }
  }
  return absent;
}

}  // namespace pluck
