#include "sim/cluster.h"

#include "builder/builder.h"
#include "format/configuration.h"
#include "hits/finder_node.h"
#include "hits/slice_store.h"
#include "link/simulated_links.h"
#include "readout/readout_node.h"
#include "self_trigger/self_trigger_node.h"
#include "sim/archiver.h"
#include "sim/boards.h"
#include "storage/storage_node.h"
#include "trigger/trigger_node.h"

namespace pluck::sim {
namespace {

/// Every cut is a firewall that rejects, so standbys meet false refusals as well as true ones.
Knock knock_from(SimWorld& world, const SimNetwork& network) {
  return [&world, &network](const Node& node, const std::function<void(bool)>& done) {
    const bool is_up = network.reaches(node.id, node.id);
    const bool listens = network.reaches(world.self(), node.id) && network.reaches(node.id, world.self()) &&
                         network.world(node.id).alive();
    world.post_after(is_up ? 2 * network.conditions.delay : 500ms, [=] { done(is_up && !listens); });
  };
}

/// What run_link() does, without threads.
class LinkProcess final : public Machine {
 public:
  LinkProcess(World& world, const SimLoop& loop, const Config& config, const RingLayout& layout,
              Memory memory, const CurrentHolds& holds, std::function<uint32_t(DetectorTime)> seed_at)
      : world_(world),
        loop_(loop),
        seed_at_(std::move(seed_at)),
        links_(config, layout, memory, {0, layout.links.size()}, world.clock(), {}, &holds) {
    PLUCK_CHECK(attach_block(memory, layout.size, layout.identity).has_value());
    layout.pace.in(memory).front() = pace.count();
  }

  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return false; }
  Instant step() override {
    links_.set_seed(seed_at_(world_.clock()));
    // The rings keep a reading of the steady clock for the next writer, so it must not begin anew with each.
    links_.write_until({world_.clock(), Instant{loop_.elapsed()}});
    return world_.now() + pace;
  }

 private:
  static constexpr Duration pace = 5ms;

  World& world_;
  const SimLoop& loop_;
  std::function<uint32_t(DetectorTime)> seed_at_;
  SimulatedLinks links_;
};

}  // namespace

Cluster::Cluster(SimLoop& loop, const Config& config)
    : network(loop, config),
      etcd(loop),
      passes(config),
      loop_(loop),
      config_(config),
      processes_(config.nodes.size()) {
  while (disks_.size() < config.nodes_of(Role::storage).size()) {
    disks_.emplace_back(loop);
  }
  for (const Node& node : config.nodes_of(Role::readout)) {
    const RingLayout rings(config, node.index);
    auto holds = std::make_unique<CurrentHolds>(HoldLayout(config, rings));
    SharedMemory& memory = memories_.emplace_back(
        std::vector<std::byte>(rings.size), std::vector<std::byte>(holds->layout().size), std::move(holds));
    memory.writers_holds->replace({memory.holds});
    memory.slices.resize(config.hits.is_on() ? SliceLayout(config, node.index).size : 0);
  }
}

void Cluster::start(const Node& node) {
  if (is_running(node)) {
    return;
  }
  loop_.trace("{} starts", node.name);
  Process& process = processes_[node.id.value];
  process.config = &config_for(node);
  if (copies.contains(node.host)) {
    network.set_spoken(node.id, format_of(*process.config));
  }
  SimWorld& world = network.start(node.id);
  process.machine = make_machine(node, world, process);
  process.note = std::make_unique<SimNoteStore>(world, notes[node.host]);
  process.keeper = std::make_unique<NoteKeeper>(world, *process.note, *process.machine);
  world.run(*process.keeper);
  if (on_start) {
    on_start(node);
  }
}

void Cluster::start_all() {
  for (const Node& node : config_.nodes) {
    start(node);
  }
}

const Config& Cluster::config_for(const Node& node) {
  if (node.role == Role::trigger && trigger_config) {
    return *used_configs_.emplace_back(std::make_shared<Config>(*trigger_config));
  }
  return copies.contains(node.host) ? *used_configs_.emplace_back(copies.at(node.host)) : config_;
}

std::unique_ptr<Machine> Cluster::make_machine(const Node& node, SimWorld& world, Process& process) {
  const Config& config = *process.config;
  switch (node.role) {
    case Role::link:
      if (!config_.links.are_simulated()) {
        return make_boards(world, config, node, memories_[node.index].rings,
                           *memories_[node.index].writers_holds, loop_.random());
      }
      return std::make_unique<LinkProcess>(world, loop_, config, RingLayout(config, node.index),
                                           memories_[node.index].rings, *memories_[node.index].writers_holds,
                                           std::bind_front(&ClockPasses::seed_at, &passes, node.index));
    case Role::readout:
      return make_readout_node(world, config, node, memories_[node.index].rings, memories_[node.index].holds)
          .value();
    case Role::trigger:
      process.etcd = std::make_unique<SimRegister>(etcd, world);
      return make_trigger_node(
          world, *process.etcd, config, node,
          shard_threads ? *shard_threads : loop_.random().one_of({0U, 2U, 8U}),
          [&world] { return world.processor_time(); }, std::make_unique<FolderPagesModel>(*archive), nullptr,
          {.knock = knock_from(world, network),
           .stolen_time = [this, &node] { return stolen_time ? stolen_time(node) : std::nullopt; }});
    case Role::builder:
      // In a third of the trials the builders go without rings, as they do until they have mapped them.
      return make_builder(world, config, node, [this](uint32_t readout) {
        return config_.simulation.seed % 3 == 0
                   ? nullptr
                   : std::make_shared<LocalRings>(RingLayout(config_, readout), memories_[readout].rings);
      });
    case Role::archiver:
      return make_archiver(world, *archive, config, node);
    case Role::finder:
      return make_finder(world, config, node, memories_[node.index].slices,
                         {.rings = [this, &node] { return CurrentRings::Lease{memories_[node.index].rings}; },
                          .excluded = [] { return RangeSet<LinkId>{}; }});
    case Role::self_trigger:
      return make_self_trigger(world, config);
    default:
      PLUCK_CHECK(node.role == Role::storage);
      disks_[node.index].mount(world);
      bookmarks_[node.index].mount(world);
      return make_storage_node(world, disks_[node.index], bookmarks_[node.index], config, node);
  }
}

void Cluster::crash(const Node& node) {
  if (is_running(node)) {
    world(node).crash();
    processes_[node.id.value].machine.reset();
  }
}

void Cluster::lose_notes() {
  for (auto& [host, note] : notes) {
    note.reset();
  }
}

void Cluster::power_off(const std::string& host) {
  for (const Node& node : config_.nodes) {
    if (node.host != host) {
      continue;
    }
    world(node).power_off();
    crash(node);
    if (node.role == Role::storage) {
      disks_[node.index].lose_power();
    } else if (node.role == Role::readout) {
      std::ranges::fill(memories_[node.index].rings, std::byte{0});
      std::ranges::fill(memories_[node.index].holds, std::byte{0});
      std::ranges::fill(memories_[node.index].slices, std::byte{0});
    }
  }
}

}  // namespace pluck::sim
