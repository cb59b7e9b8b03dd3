#include "sim/archiving.h"

#include "log/hole.h"
#include "log/volumes.h"

namespace pluck::sim {

Config with_archive(Config config, Duration volume_length) {
  config.archive = {.dirs = {"/a", "/b"}, .volume_length = volume_length};
  std::set<std::string> hosts;
  std::ranges::transform(config.nodes_of(Role::storage), std::inserter(hosts, hosts.end()), &Node::host);
  for (uint32_t index = 0; const std::string& host : hosts) {
    config.nodes.push_back({.id = NodeId{static_cast<uint32_t>(config.nodes.size())},
                            .role = Role::archiver,
                            .index = index,
                            .name = fmt::format("archiver-{}", index),
                            .host = host});
    ++index;
  }
  return config;
}

ArchiveHavoc::ArchiveHavoc(Trial& trial) : trial_(trial), random_(trial.loop.random()), every_() {
  if (trial.config.archive.is_on()) {
    every_ = random_.spread(300ms, 10s);
    repeat();
  }
}

void ArchiveHavoc::repeat() {
  trial_.loop.after(random_.between(0s, 2 * every_), lifetime_.guard([this] {
    strike();
    repeat();
  }));
}

void ArchiveHavoc::strike() {
  using enum Faults::ArchiveTrouble;
  const Duration length = random_.spread(10ms, 4s);
  switch (random_.below(3)) {
    case 0:
      return trial_.faults.knock_out(random_.pick(trial_.config.nodes_of(Role::archiver)), length);
    case 1:
      return trial_.faults.trouble_archive(random_.one_of({failing, hung, namesakes, flickering}), length);
    default:
      trial_.faults.ambush(ArchiverState::kind, lifetime_.guard([this, length](NodeId from, NodeId to) {
        trial_.faults.knock_out(trial_.config.node(random_.one_of({from, to})), length);
      }));
  }
}

void require_all_archived(Trial& trial) {
  const auto is_done = [&] {
    const LogState& state = trial.ledger.state();
    if (is_open(state.phase) && trial.answers.open_commands() == 0) {
      trial.command(SetPhase{state.run, RunPhase::stopped});
    }
    return state.phase == RunPhase::stopped && state.volumes.waiting.empty() && state.dumps.open.empty() &&
           state.volumes.dumps.empty() && uncut_runs(state).empty() &&
           state.volumes.freed == state.volumes.freeable && trial.answers.open_commands() == 0;
  };
  const auto is_empty = [&] {
    const LogState& state = trial.ledger.state();
    RangeSet<VolumeId> kept = state.volumes.lacking();
    for (RunNumber run{1}; run <= state.run; ++run) {
      if (has_unlisted_dumps(state, run) && kept.contains(volume_id(run, 1))) {
        kept.add(dump_volumes_of(run));  // They are archived as a part of it.
      }
    }
    return trial.deletions.pack_files(kept).empty();
  };
  if (trial.await("every volume to be archived", is_done, 60s) &&
      trial.await("the disks to be free of packs", is_empty)) {
    trial.deletions.check_orders();
    trial.await(
        "the log to be freed",
        [&] {
          const LogState& state = trial.ledger.state();
          return !state.volumes.lacking().empty() ||
                 (state.first_page > PageNumber{1} &&
                  has_stopped(trial.ledger.pages().at(state.first_page.value - 1).header.state, state.run));
        },
        90s);
  }
  trial.loop.trace("the packs that are left: {}", fmt::join(trial.deletions.pack_files(), ", "));
}

}  // namespace pluck::sim
