// pluck node
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "archiver/archive_witness.h"
#include "archiver/run.h"
#include "builder/run.h"
#include "cli/command_line.h"
#include "cli/version.h"
#include "config/host_copy.h"
#include "core/heap.h"
#include "etcd/run.h"
#include "hits/run.h"
#include "launch/badge.h"
#include "launch/copy_keeping.h"
#include "launch/host.h"
#include "launch/limits.h"
#include "launch/own_state.h"
#include "launch/own_upkeep.h"
#include "launch/ports.h"
#include "launch/process_lock.h"
#include "launch/up.h"
#include "link/run.h"
#include "monitor/run.h"
#include "net/credentials.h"
#include "readout/run.h"
#include "self_trigger/run.h"
#include "storage/mount_guard.h"
#include "storage/run.h"
#include "trigger/run.h"

namespace pluck {
namespace {

/// Nodes are crash-only, so being asked to stop needs no more than this.
void exit_on_request() {
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int /*signal*/) { _exit(0); });
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

Result<> run_role(const Config& config, const Node& node, const std::filesystem::path& config_file) {
  switch (node.role) {
    case Role::link:
      return run_link(config, node);
    case Role::readout:
      return run_readout(config, node);
    case Role::trigger:
      return run_trigger(config, node);
    case Role::etcd:
      return run_etcd(config, node);
    case Role::builder:
      return run_builder(config, node);
    case Role::storage:
      return run_storage(config, node);
    case Role::monitor:
      return run_monitor(config, node);
    case Role::archiver:
      return run_archiver(config, node, config_file);
    case Role::finder:
      return run_finder(config, node);
    case Role::self_trigger:
      return run_self_trigger(config, node);
  }
  return {};
}

Result<> prepare_and_run(const Host& host, const Node& node, const std::filesystem::path& config_file,
                         LaunchLock* lock) {
  const Config& config = host.config();
  std::error_code error;
  std::filesystem::remove(error_file(config, node), error);
  PLUCK_TRY(check_limits(config, std::array{&node}));
  PLUCK_TRY(node.role == Role::storage ? claim_storage_folder(node) : Result<>());
  // A storage node whose disk is not mounted starts all the same, raises an alarm and waits for it.
  if (check_mount(config, node) && !std::filesystem::create_directories(node.dir, error) && error) {
    return failure("cannot create {}: {}", node.dir.native(), error.message());
  }
  PLUCK_TRY(ensure_credentials(config));
  PLUCK_TRY(check_ports(config, node));
  if (lock != nullptr) {
    PLUCK_TRY(put_in_force(host, config_file));
    lock->release();
  }
  std::jthread follower;
  if (!lock_holder(lock_file(config, host.supervisor()))) {
    // Whatever restarts this node, such as systemd, starts it from the new copy.
    follower = follow_leader(host, config_file, [&node](Misstarted nodes) {
      if (nodes == Misstarted::all || node.role != Role::link) {
        _exit(1);
      }
    });
  }
  offer_upkeep(config, node, config_file, release_and_commit());
  take_note_from_archive(config, node);
  return run_role(config, node, config_file);
}

Result<> run_node(const Config& config, const std::filesystem::path& config_file, const std::string& name,
                  LaunchLock* lock) {
  const std::optional<NodeId> id = config.find_node(name);
  if (!id) {
    return bad_input("there is no node \"{}\"; `pluck nodes` lists them", name);
  }
  const Node& node = config.node(*id);
  const Host host = Host::find(config, node.host).value();
  PLUCK_TRY(take_charge(config, config_file, std::array{&node}));
  if (lock != nullptr) {
    PLUCK_TRY(check_before_start(host, config_file));
  }
  exit_on_request();
  set_up_heap(node.role);
  PLUCK_TRY(hold_lock_of(config, node.name));
  wear_badge(node.name, config_file, config);
  return prepare_and_run(host, node, config_file, lock).map_error([&](Error error) {
    std::ofstream(error_file(config, node)) << error.message;
    return error;
  });
}

/// A node that is started by hand after `pluck down` puts the file in force, as `pluck up` would.
Result<> start_node(const Config& config, const std::filesystem::path& config_file, const std::string& name) {
  if (const std::optional<HostCopy> copy = copy_in_force(config.dir, config_file)) {
    return run_node(copy->config, config_file, name, nullptr);
  }
  Result<Start> start = begin_start(config.dir, config_file, default_start_limit);
  PLUCK_TRY(start);
  return run_node(start->config, config_file, name, &start->lock);
}

void describe(CommandLine& line) {
  auto name = std::make_shared<std::string>();
  line.add("node", "Run one node in the foreground",
           [=, &line](const Config& config) { return start_node(config, line.config_file(), *name); })
      .add_option("name", *name, "Such as storage-2")
      ->required();
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
