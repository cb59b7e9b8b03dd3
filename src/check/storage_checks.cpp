#include "check/storage_checks.h"

#include <fmt/ranges.h>

#include <map>

#include "core/mounts.h"
#include "core/wording.h"
#include "storage/mount_guard.h"

namespace pluck {

Findings check_disks(const Host& host) {
  const Config& config = host.config();
  if (const Result<> second = check_second_disk(host); !second) {
    return {{"disks", Verdict::fault, second.error().message}};
  }
  const MountTable mounts;
  Findings findings;
  std::map<std::string, std::vector<std::string_view>> users;
  bool has_storage = false;
  for (const Node* node : host.nodes()) {
    if (node->role != Role::storage || is_marked_retired(config, *node)) {
      continue;
    }
    has_storage = true;
    const Result<std::filesystem::path> point = checked_mount_point(config, *node);
    if (!point) {
      findings.push_back({"disks", Verdict::fault, fmt::format("{}: {}", node->name, point.error().message)});
    } else if (is_meant_to_have_own_disk(config, *node)) {
      for (const std::string& disk : mounts.disks_under(*point)) {
        users[disk].push_back(node->name);
      }
    }
  }
  for (const auto& [disk, names] : users) {
    if (names.size() > 1) {
      findings.push_back({"disks", Verdict::note,
                          fmt::format("{} share the disk {}, and would be lost together; are the disks of "
                                      "storage_dirs all mounted?",
                                      fmt::join(names, ", "), disk)});
    }
  }
  if (findings.empty() && has_storage) {
    findings.push_back({"disks", Verdict::ok, "each storage folder's is mounted"});
  }
  return findings;
}

Finding check_spare_storage(const Config& config) {
  std::map<std::string_view, size_t> hosts;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (!is_marked_retired(config, node)) {
      ++hosts[node.host];
    }
  }
  if (hosts.size() == 2) {
    return {
        "copies", Verdict::note,
        fmt::format("each record needs both storage hosts, so nothing is saved while either {} or {} has no "
                    "storage node at work; put a storage node on a third host",
                    hosts.begin()->first, hosts.rbegin()->first)};
  }
  if (hosts.size() == 1 && hosts.begin()->second < 3) {
    return {"copies", Verdict::note,
            "each record needs both storage nodes, so nothing is saved while either is down; add a third"};
  }
  return {"copies", Verdict::ok,
          hosts.size() == 1 ? "saving goes on without any one storage node; all copies are on one host"
                            : "saving goes on without any one storage host"};
}

Finding check_stored_copies(const ClusterStatus& status) {
  if (!status.single_copy_blobs) {
    return {
        "stored", Verdict::note,
        "it is not known whether every page and pack has two copies; replace no disk until `pluck status` "
        "shows no single copies"};
  }
  if (*status.single_copy_blobs > 0) {
    return {
        "stored", Verdict::fault,
        fmt::format("the storage nodes count {} without a second copy; replace no disk or host until `pluck "
                    "status` shows no single copies",
                    counted(*status.single_copy_blobs, "blob"))};
  }
  return {"stored", Verdict::ok, "every page and pack has two copies"};
}

}  // namespace pluck
