// The product's own machines on simulated hosts: what `pluck up` would start, apart from etcd and the
// monitor.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "ring/current_rings.h"
#include "sim/archive_folders.h"
#include "sim/clock_passes.h"
#include "support/sim_bookmark_store.h"
#include "support/sim_disk.h"
#include "support/sim_note_store.h"
#include "support/sim_register.h"

namespace pluck::sim {

class Cluster {
 public:
  /// Starts nothing yet. `config` must outlive the cluster.
  Cluster(SimLoop& loop, const Config& config);

  /// Does nothing for a node that is running.
  void start(const Node& node);
  void start_all();
  /// Its disk and its shared memory stay as they are.
  void crash(const Node& node);
  /// Stops all the host's nodes, empties its shared memory and tears what its disks had not synced.
  void power_off(const std::string& host);

  bool is_running(const Node& node) const { return processes_[node.id.value].machine != nullptr; }
  /// Only for a node that has been started.
  SimWorld& world(const Node& node) const { return network.world(node.id); }
  /// What its latest process started from.
  const Config& config_of(const Node& node) const { return *processes_[node.id.value].config; }
  SimDisk& disk(StorageId node) { return disks_[node.value]; }
  std::optional<Bookmark>& bookmark(StorageId node) { return bookmarks_[node.value].stored; }
  void lose_notes();

  SimNetwork network;
  SimEtcd etcd;
  ClockPasses passes;
  std::map<std::string, std::optional<HostNote>> notes;  ///< By host. Entries must not be erased.
  /// Clusters may share it, if it is replaced before they start.
  std::shared_ptr<ArchiveFolders> archive = std::make_shared<ArchiveFolders>();
  /// By host, what its nodes start from and speak, if that is not the cluster's configuration.
  std::map<std::string, std::shared_ptr<const Config>> copies;
  /// What trigger nodes start from, if that is not the cluster's configuration.
  std::optional<Config> trigger_config;
  /// For the trigger nodes that start from now on. Without it, each draws its own.
  std::optional<uint32_t> shard_threads;
  /// Hears of each node as it starts.
  std::function<void(const Node&)> on_start;
  /// What a trigger node reads of its machine's stolen time.
  std::function<std::optional<Duration>(const Node&)> stolen_time;

 private:
  struct Process {
    const Config* config = nullptr;
    std::unique_ptr<Register> etcd;
    std::unique_ptr<Machine> machine;
    std::unique_ptr<SimNoteStore> note;
    std::unique_ptr<NoteKeeper> keeper;
  };
  struct SharedMemory {
    std::vector<std::byte> rings;
    std::vector<std::byte> holds;
    std::unique_ptr<CurrentHolds> writers_holds;
    std::vector<std::byte> slices;
  };

  const Config& config_for(const Node& node);
  std::unique_ptr<Machine> make_machine(const Node& node, SimWorld& world, Process& process);

  SimLoop& loop_;
  const Config& config_;
  std::vector<std::shared_ptr<const Config>> used_configs_;  ///< A process's work may outlast it.
  std::deque<SimDisk> disks_;
  std::map<uint32_t, SimBookmarkStore> bookmarks_;
  std::vector<SharedMemory> memories_;  ///< By readout node.
  std::vector<Process> processes_;      ///< By NodeId.
};

}  // namespace pluck::sim
