#include "export/last_look.h"

#include "client/single_copies.h"

namespace pluck {
namespace {

constexpr int most_looks = 3;

/// Nothing if a node is absent that has not drained: it could come, hand data over and go without changing
/// any.
Result<std::optional<ClusterSigns>> signs_of_returns(const Config& config, Client& client) {
  return client.status().map([&](const ClusterStatus& status) -> std::optional<ClusterSigns> {
    ClusterSigns signs;
    for (const Node& node : config.nodes_of(Role::storage)) {
      const auto metric = [&](std::string_view name) {
        return find_metric(status.reports.at(node.id.value).value(), name).value_or(0);
      };
      if (!is_absent(status, node)) {
        signs.emplace_back(
            ReturnSigns{metric("start_time_seconds"), static_cast<uint64_t>(metric("found_blobs_total"))});
      } else if (is_drained(status, node)) {
        signs.emplace_back();
      } else {
        return std::nullopt;
      }
    }
    return signs;
  });
}

}  // namespace

Result<ClusterSigns> take_last_look(const Config& config, Client& client,
                                    const std::function<Result<>()>& look) {
  auto before = signs_of_returns(config, client);
  PLUCK_TRY(before);
  for (int looks = 0; looks < most_looks; ++looks) {
    PLUCK_TRY(look());
    auto after = signs_of_returns(config, client);
    PLUCK_TRY(after);
    if (after->has_value() && *after == *before) {
      return after->value();
    }
    before = std::move(after);
  }
  return failure(
      "storage nodes are away, or keep coming, going or finding data; repeat this once all are steady or "
      "retired");
}

}  // namespace pluck
