// pluck handover
#include <nlohmann/json.hpp>

#include "cli/command_line.h"
#include "client/handover_request.h"

namespace pluck {
namespace {

struct Options {
  std::optional<std::string> node;
  bool json = false;
};

Result<> move_lead(const Config& config, const Options& options) {
  std::optional<uint32_t> successor;
  if (options.node) {
    const std::span<const Node> nodes = config.nodes_of(Role::trigger);
    const auto found = std::ranges::find(nodes, *options.node, &Node::name);
    if (found == nodes.end()) {
      return bad_input("{:?} is no trigger node; those are {} to {}", *options.node, nodes.front().name,
                       nodes.back().name);
    }
    successor = found->index;
  }
  const Result<HandoverRequest::Outcome> outcome = hand_over(config, successor);
  PLUCK_TRY(outcome);
  const auto [from, to, epoch, was_handed] = *outcome;
  if (options.json) {
    const nlohmann::ordered_json object{
        {"leader", to->name}, {"epoch", epoch.value}, {"before", from->name}, {"handed_over", was_handed}};
    fmt::print("{}\n", object.dump());
  } else if (from == to) {
    fmt::print("{} leads already. To move the lead away from it, name another node, or none.\n", to->name);
  } else if (!was_handed) {
    fmt::print(
        "{} has taken over, and leads in epoch {}. {} did not hand over to it, and may have failed; see "
        "`pluck status`.\n",
        to->name, epoch, from->name);
  } else {
    fmt::print("{} has handed over to {}, which leads in epoch {}.\n", from->name, to->name, epoch);
  }
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<Options>();
  CLI::App& command = line.add("handover", "Move the lead to another trigger node, as before maintenance",
                               [options](const Config& config) { return move_lead(config, *options); });
  command.add_option("NODE", options->node, "The trigger node that is to lead (default: the best standby)");
  command.add_flag("--json", options->json, "Print one JSON object");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
