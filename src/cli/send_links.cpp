// pluck send-links
#include <future>

#include "cli/command_line.h"
#include "link/udp_sender.h"

namespace pluck {
namespace {

struct SendOptions {
  std::vector<std::string> names;
  SenderOptions sender;
  double seconds = 1e9;
};

Result<std::vector<uint32_t>> find_readouts(const Config& config, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (const std::optional<NodeId> id = config.find_node(name); !id || config.node(*id).role != Role::link) {
      return bad_input("there is no link node {:?}; `pluck nodes` lists them", name);
    }
  }
  std::vector<uint32_t> readouts;
  for (const Node& node : config.nodes_of(Role::link)) {
    if (names.empty() || std::ranges::count(names, node.name) > 0) {
      readouts.push_back(node.index);
    }
  }
  return readouts;
}

Result<> send(const Config& config, const SendOptions& options) {
  if (config.links.source != LinkSettings::Source::udp) {
    return bad_input("the link nodes take no packets; set source = \"udp\" in [links]");
  }
  const Result<std::vector<uint32_t>> readouts = find_readouts(config, options.names);
  PLUCK_TRY(readouts);
  const DetectorTime end = std::chrono::system_clock::now() + from_seconds(options.seconds);
  std::vector<std::future<bool>> senders;
  for (const uint32_t readout : *readouts) {
    senders.push_back(std::async(std::launch::async, [&, readout] {
      const Result<> sent = send_links(config, readout, options.sender, end);
      if (!sent) {
        fmt::print(stderr, "link-{}: {}\n", readout, sent.error().message);
      }
      return sent.has_value();
    }));
  }
  const auto failed = std::ranges::count(senders, false, &std::future<bool>::get);
  return failed == 0 ? Result<>() : failure("sending to {} link nodes failed", failed);
}

void describe(CommandLine& line) {
  auto options = std::make_shared<SendOptions>();
  CLI::App& command =
      line.add("send-links", "Send simulated samples to the link nodes over UDP, as hardware would",
               [options](const Config& config) { return send(config, *options); });
  command.add_option("names", options->names, "Such as link-2 (default: all link nodes)");
  command.add_option("--seconds", options->seconds, "How long to go on (default: until interrupted)")
      ->check(within(0, 1e9));
  command
      .add_option("--mtu", options->sender.mtu, "The largest IP packet (default: the route's, up to 9000)")
      ->check(within(576, 65535));
  command.add_flag_callback(
      "--one-by-one", [options] { options->sender.batched = false; },
      "Give the kernel one packet at a time, like a network card without GRO");
  Mistreatment& chances = options->sender.mistreatment;
  command.add_option("--loss", chances.loss, "The chance that a packet is left out")->check(within(0, 1));
  command.add_option("--duplicate", chances.duplicate, "The chance that it is sent twice")
      ->check(within(0, 1));
  command.add_option("--reorder", chances.reorder, "The chance that it follows the next one")
      ->check(within(0, 1));
  command.add_option("--damage", chances.damage, "The chance that a bit of it is flipped")
      ->check(within(0, 1));
  command.add_option("--misstamp", chances.misstamp, "The chance that it is stamped 90 ms ahead")
      ->check(within(0, 1));
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
