#include "sim/configs.h"

#include "support/sim_config.h"

namespace pluck::sim {
namespace {

LinkFault random_link_fault(SimRandom& random, const Geometry& detector) {
  using enum LinkFault::Kind;
  if (random.chance(0.2)) {  // A clock that is wrong from the start, and for good.
    return {.kind = clock_jump,
            .link = LinkId{static_cast<uint32_t>(random.below(detector.links()))},
            .length = 24h,
            .offset = random.spread(200ms, 1h) * random.one_of({-1, -1, 1})};
  }
  return {.kind = random.one_of({drop, drop, stall, clock_jump}),
          .link = LinkId{static_cast<uint32_t>(random.below(detector.links()))},
          .start = random.between(1s, 8s),
          .length = random.spread(5ms, 3s),
          .offset = random.spread(10ms, 60s) * random.one_of({-1, 1})};
}

/// Puts some builders beside readout nodes, whose parts they then make.
void share_readout_hosts(Config& config, size_t builders) {
  const std::span<const Node> readouts = config.nodes_of(Role::readout);
  for (const Node& builder : config.nodes_of(Role::builder).first(builders)) {
    config.nodes[builder.id.value].host = readouts[builder.index % readouts.size()].host;
  }
}

/// Puts two storage nodes on one host, which then must not hold both copies of a blob.
void share_a_storage_host(Config& config) {
  const std::span<const Node> storage = config.nodes_of(Role::storage);
  config.nodes[storage.back().id.value].host = storage.front().host;
}

/// Its links are slow, so that a trial takes a second or so.
void grow_to_whole_detector(Config& config) {
  config.detector.modules = 150;
  config.detector.channels = 1;
  config.detector.sample_period = 2ms;
  config.selection.weights.resize(config.detector.modules, 1);
}

}  // namespace

Config small_config(Shape shape) {
  Config config;
  config.detector = {.modules = 4, .links_per_module = 2, .channels = 2, .sample_period = 100us};
  config.buffer = 2s;
  config.hold = 2s;
  config.selection = {.weights = std::vector<uint32_t>(config.detector.modules, 1), .seed = 1};
  config.nodes = sim_nodes({{Role::link, shape.readouts},
                            {Role::readout, shape.readouts},
                            {Role::trigger, 3},
                            {Role::builder, shape.builders},
                            {Role::storage, shape.storage}});
  return config;
}

Config whole_detector_config(LinkLayout layout) {
  Config config = small_config({.readouts = 6, .builders = 3});
  grow_to_whole_detector(config);
  config.detector.links_per_module = 3;
  config.layout = layout;
  return config;
}

Config folded_config() {
  constexpr uint32_t hosts = 6;
  Config config = small_config({.readouts = hosts, .builders = hosts, .storage = hosts});
  config.detector.links_per_module = 3;
  config.layout = LinkLayout::striped;
  for (Node& node : config.nodes) {
    if (node.role == Role::builder || node.role == Role::storage) {
      node.host = config.nodes_of(Role::readout)[node.index].host;
    }
  }
  return config;
}

Config random_config(SimRandom& random) {
  const auto up_to = [&](uint32_t most) { return static_cast<uint32_t>(random.between(1, most)); };
  // Now and then a few wide links, so that triggers outgrow jobs, credits and socket buffers.
  const bool wide = random.chance(0.04);
  const Geometry detector{.modules = up_to(wide ? 3 : 6),
                          .links_per_module = up_to(wide ? 2 : 3),
                          .channels = wide ? 160 : up_to(3),
                          .sample_period = random.one_of<Duration>({100us, 250us, 333'333ns})};
  Config config = small_config({.readouts = up_to(std::min(detector.links(), 4U)),
                                .builders = up_to(3),
                                .storage = random.one_of({2U, 3U, 3U, 3U, 4U})});
  config.detector = detector;
  config.layout = random.one_of({LinkLayout::by_module, LinkLayout::striped});
  config.buffer = random.between(1s, 3s);
  config.hold = random.spread(200ms, 3s);
  config.link_wait = random.between(500ms, 2s);
  config.max_wait = random.between(500ms, 3s);
  config.credit_bytes = random.one_of<uint64_t>({0, 0, 16U << 10, 256U << 10});
  config.selection = {.min_charge = random.one_of({0, 500}), .seed = random.next()};
  for (uint32_t module = 0; module < detector.modules; ++module) {
    config.selection.weights.push_back(up_to(9));
  }
  if (random.chance(0.3)) {
    config.shares = {{"beam", 0.25}};
  }
  config.simulation.seed = static_cast<uint32_t>(random.next());
  for (int faults = random.one_of({0, 0, 0, 1, 3}); faults > 0; --faults) {
    config.simulation.faults.push_back(random_link_fault(random, detector));
  }
  if (config.nodes_of(Role::storage).size() > 2 && random.chance(0.2)) {
    share_a_storage_host(config);
  }
  if (config.simulation.seed % 2 == 0) {
    share_readout_hosts(config, config.simulation.seed % 4 == 0 ? 1 : config.nodes_of(Role::builder).size());
  }
  if (!wide && config.simulation.seed % 50 == 1) {
    grow_to_whole_detector(config);
  }
  return config;
}

}  // namespace pluck::sim
