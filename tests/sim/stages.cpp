#include "sim/stages.h"

#include "config/parse.h"
#include "sim/configs.h"
#include "sim/havoc.h"
#include "sim/workload.h"

namespace pluck::sim {
namespace {

void check_pages(Trial& trial) {
  const LogState* before = nullptr;
  for (const LoggedPage& page : trial.ledger.pages()) {
    const LogState& state = page.header.state;
    trial.findings.require((trial.config.detector.links_of(state.uninstalled) - state.excluded).empty(),
                           "configuration", "page {} reads a link that is not installed", page.header.number);
    trial.findings.require(before == nullptr || before->phase == RunPhase::stopped ||
                               (state.uninstalled - before->uninstalled).empty(),
                           "configuration", "page {} takes a module away from a run", page.header.number);
    before = &state;
  }
}

}  // namespace

Config with_installed(Config config, std::string_view modules) {
  config.source.text = fmt::format("[detector]\ninstalled = \"{}\"\n", modules);
  config.uninstalled = uninstalled_in(config.source.text, config.detector).value();
  return config;
}

Config staged_config() {
  Config config = with_installed(folded_config(), "0,2");
  for (Node& node : config.nodes) {
    node.is_spare = std::ranges::count(config.nodes_of(Role::readout).subspan(3), node.host, &Node::host) > 0;
  }
  return config;
}

Reconfigure applying(const Config& in_force, const Config& next) {
  return {checksum_of(in_force.source), configured_by(next)};
}

void run_stages(Trial& trial) {
  SimRandom& random = trial.loop.random();
  std::vector<Config> files{trial.config};
  for (const std::string_view modules : {"0-2", "0,2-3", "0-3", "2"}) {
    files.push_back(with_installed(trial.config, modules));
  }
  trial.begin();
  {
    const Workload workload(trial, random_traffic(random, trial.config.detector));
    const Havoc havoc(trial);
    for (int steps = random.one_of({2, 5, 8}); steps > 0; --steps) {
      // The operators do not know what is in force, so most of these fail.
      const Config& next = random.pick(files);
      for (const Config& file : files) {
        trial.command(applying(file, next));
      }
      trial.cluster.trigger_config = random.pick(files);
      trial.command(SetRetired{StorageId{random.one_of({3U, 4U, 5U})}, random.chance(0.3)});
      trial.run_for(random.spread(10ms, 1s));
      trial.command(RollRun{trial.ledger.state().run + 1});
      trial.run_for(random.spread(10ms, 2s));
    }
  }
  trial.settle();
  check_pages(trial);
}

}  // namespace pluck::sim
