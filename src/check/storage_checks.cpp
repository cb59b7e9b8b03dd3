#include "check/storage_checks.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <future>
#include <map>
#include <set>
#include <thread>

#include "client/single_copies.h"
#include "core/files.h"
#include "core/mounts.h"
#include "core/wording.h"
#include "storage/block_writes.h"
#include "storage/mount_guard.h"

namespace pluck {
namespace {

constexpr Duration longest_trial = 20s;

/// Returns an errno, or 0.
int try_to_store(const std::filesystem::path& folder) {
  int file = ::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (std::string name = folder / ".pluck-probe-XXXXXX"; file < 0 && errno == EOPNOTSUPP) {
    file = ::mkostemp(name.data(), O_CLOEXEC);
    if (file >= 0) {
      ::unlink(name.c_str());
    }
  }
  if (file < 0) {
    return errno;
  }
  ::fcntl(file, F_SETFL, O_DIRECT);  // If this is refused, a node too uses the page cache.
  int error = write_in_blocks(file, std::array{Bytes::copy_of("trial")}, 0);
  if (error == 0 && ::fdatasync(file) != 0) {
    error = errno;
  }
  ::close(file);
  return error != 0 || sync_path(folder) ? error : errno;
}

/// Of the storage nodes in service that are meant to have disks of their own.
std::map<std::string, std::vector<std::string_view>> users_of_disks(const Host& host) {
  const Config& config = host.config();
  const MountTable mounts;
  std::map<std::string, std::vector<std::string_view>> users;
  for (const Node* node : host.nodes()) {
    if (node->role != Role::storage || is_noted_retired(host, *node) ||
        !is_meant_to_have_own_disk(config, *node)) {
      continue;
    }
    if (const Result<std::filesystem::path> point = checked_mount_point(config, *node)) {
      for (const std::string& disk : mounts.disks_under(*point)) {
        users[disk].push_back(node->name);
      }
    }
  }
  return users;
}

/// Of the nodes on one disk only the first takes blobs.
size_t count_idle_nodes(const Host& host) {
  std::set<std::string_view> idle;
  for (const auto& [disk, names] : users_of_disks(host)) {
    idle.insert(names.begin() + 1, names.end());
  }
  return idle.size();
}

}  // namespace

Result<> check_takes_blobs(const std::filesystem::path& folder) {
  std::filesystem::path existing = folder;
  for (std::error_code ignored; !exists(existing, ignored) && existing.has_relative_path();) {
    existing = existing.parent_path();
  }
  std::packaged_task<int()> trial([existing] { return try_to_store(existing); });
  std::future<int> outcome = trial.get_future();
  std::thread(std::move(trial)).detach();
  if (outcome.wait_for(longest_trial) != std::future_status::ready) {
    return failure("a trial write for {} has not finished in {:g} s", folder.native(),
                   seconds(longest_trial));
  }
  if (const int error = outcome.get(); error != 0 && error != ENOSPC && error != EDQUOT) {
    return failure("{} takes no direct write and sync, so nothing can be stored there: {}", folder.native(),
                   std::generic_category().message(error));
  }
  return {};
}

Findings check_disks(const Host& host) {
  const Config& config = host.config();
  if (const Result<> second = check_second_disk(host); !second) {
    return {{"disks", Verdict::fault, second.error().message}};
  }
  Findings findings;
  bool has_storage = false;
  for (const Node* node : host.nodes()) {
    if (node->role != Role::storage || is_noted_retired(host, *node)) {
      continue;
    }
    has_storage = true;
    const Result<std::filesystem::path> point = checked_mount_point(config, *node);
    if (!point) {
      findings.push_back({"disks", Verdict::fault, fmt::format("{}: {}", node->name, point.error().message)});
    }
  }
  for (const auto& [disk, names] : users_of_disks(host)) {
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

Finding check_spare_storage(const Config& config, const Host* host) {
  std::map<std::string_view, size_t> hosts;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (host == nullptr || !is_noted_retired(*host, node)) {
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
  if (hosts.size() == 1 && host != nullptr && hosts.begin()->second < 3 + count_idle_nodes(*host)) {
    return {"copies", Verdict::note,
            "of the storage nodes on one disk only the first takes copies, so nothing is saved while one of "
            "those "
            "that do is down; give each a disk"};
  }
  return {"copies", Verdict::ok,
          hosts.size() == 1 ? "saving goes on without any one storage node; all copies are on one host"
                            : "saving goes on without any one storage host"};
}

Finding check_stored_copies(const Config& config, const ClusterStatus& status) {
  if (!status.single_copy_blobs) {
    return {
        "stored", Verdict::note,
        "it is not known whether every page and pack has two copies; replace no disk until `pluck status` "
        "shows no single copies"};
  }
  if (count_unplanned_single_copies(config, status) > 0) {
    return {
        "stored", Verdict::fault,
        fmt::format("the storage nodes count {} without a second copy; replace no disk or host until `pluck "
                    "status` shows no single copies",
                    counted(*status.single_copy_blobs, "blob"))};
  }
  if (*status.single_copy_blobs > 0) {
    return {"stored", Verdict::note,
            fmt::format("all that is saved has two copies, but a dump that is not saved yet has {} with one; "
                        "replace no disk or host until `pluck status` shows no single copies",
                        counted(*status.single_copy_blobs, "blob"))};
  }
  return {"stored", Verdict::ok, "every page and pack has two copies"};
}

}  // namespace pluck
