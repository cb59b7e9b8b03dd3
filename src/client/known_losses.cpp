#include "client/known_losses.h"

#include "client/client.h"

namespace pluck {
namespace {

/// They keep what the monitor has last told them.
Result<std::optional<std::string>> ask_trigger_nodes(Client& client) {
  const Result<ClusterStatus> status =
      client.poll(StatusDetail::brief, [](const Node& node) { return node.role == Role::trigger; });
  PLUCK_TRY(status);
  for (const std::optional<Report>& report : status->reports) {
    if (report && find_metric(*report, "has_heard_of_loss")) {
      return "the monitor does not answer, and has last told of saved data that is lost";
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<std::string>> find_known_losses(Reader& reader) {
  auto* const client = dynamic_cast<Client*>(&reader);
  if (client == nullptr) {
    return std::nullopt;
  }
  const Result<Head> head = client->head();
  PLUCK_TRY(head);
  const Result<ClusterStatus> monitors =
      client->poll(StatusDetail::brief, [](const Node& node) { return node.role == Role::monitor; });
  PLUCK_TRY(monitors);
  for (const std::optional<Report>& report : monitors->reports) {
    for (const std::string& alarm : report ? report->alarms : std::span<const std::string>()) {
      if (tells_of_loss(alarm)) {
        return alarm;
      }
    }
  }
  for (const TriggerRange damaged : head->state.damaged.exact.ranges) {
    if (!head->state.released.contains(run_of(damaged.begin))) {
      return fmt::format("records of run {} lost samples as they were being saved", run_of(damaged.begin));
    }
  }
  const bool is_monitor_silent =
      std::ranges::none_of(monitors->reports, [](const auto& report) { return report.has_value(); });
  return is_monitor_silent ? ask_trigger_nodes(*client) : std::nullopt;
}

}  // namespace pluck
