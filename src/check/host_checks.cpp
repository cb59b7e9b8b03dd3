#include "check/host_checks.h"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include "check/link_checks.h"
#include "check/storage_checks.h"
#include "etcd/etcd_program.h"
#include "launch/limits.h"
#include "launch/memory.h"
#include "launch/own_state.h"
#include "launch/ports.h"
#include "launch/process_lock.h"
#include "launch/up.h"
#include "link/link_port.h"
#include "storage/mount_guard.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Each takes a second to find, and a wrong address would fail every node.
constexpr size_t max_port_faults = 4;

Finding finding_of(std::string_view topic, const Result<>& result, std::string all_well) {
  return result ? Finding{topic, Verdict::ok, std::move(all_well)}
                : Finding{topic, Verdict::fault, result.error().message};
}

Result<> check_all_ports(const Config& config, const Node& node) {
  if (node.role == Role::link && config.links.source == LinkSettings::Source::udp) {
    if (const auto socket = LinkPort::listen(config, node.index); !socket) {
      return failure("{} {}", node.name, socket.error().message);
    }
  }
  return check_ports(config, node);
}

Findings check_free_ports(const Host& host) {
  Findings faults;
  for (const Node* node : host.nodes()) {
    if (faults.size() == max_port_faults || lock_holder(lock_file(host.config(), node->name))) {
      continue;
    }
    if (const Result<> free = check_all_ports(host.config(), *node); !free) {
      faults.push_back({"ports", Verdict::fault, free.error().message});
    }
  }
  return faults.empty() ? Findings{{"ports", Verdict::ok, "each is free, or its node is running"}} : faults;
}

std::optional<Finding> check_port_range(const Host& host) {
  uint32_t first = 0;
  uint32_t last = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first >> last;
  for (const Node* node : host.nodes()) {
    if (ports_of(node->role) > 0 && node->port + ports_of(node->role) > first && node->port <= last) {
      return Finding{
          "ports", Verdict::note,
          fmt::format(
              "the kernel uses {} to {} for outgoing connections, one of which may take the "
              "port of {}; change cluster.base_port, unless ip_local_reserved_ports lists the nodes' ports",
              first, last, node->name)};
    }
  }
  return std::nullopt;
}

Result<> check_writable(const fs::path& folder) {
  fs::path existing = folder;
  std::error_code ignored;
  // A link that leads nowhere, as to a disk that is not mounted, is in the way and cannot be made a folder.
  while (!fs::exists(fs::symlink_status(existing, ignored)) && existing.has_relative_path()) {
    existing = existing.parent_path();
  }
  if (access((existing / ".").c_str(), W_OK | X_OK) != 0) {
    return failure("{} cannot be written in {}: {}", folder.native(), existing.native(),
                   std::strerror(errno));
  }
  return {};
}

/// Files that root has copied back may be closed to the service.
Result<> check_readable(const fs::path& folder) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error); entry != fs::recursive_directory_iterator();
       entry.increment(error)) {
    std::error_code gone;
    const int needed = entry->is_directory(gone) ? R_OK | W_OK | X_OK : R_OK;
    if (access(entry->path().c_str(), needed) != 0 && errno != ENOENT) {
      return failure("{} cannot be used: {}; give it to the user who runs Pluck", entry->path().native(),
                     std::strerror(errno));
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return failure("{} cannot be read: {}", folder.native(), error.message());
  }
  return {};
}

Result<> check_folders(const Host& host) {
  PLUCK_TRY(check_owner(host.config(), host.nodes()));
  PLUCK_TRY(check_writable(host.config().dir));
  for (const Node* node : host.nodes()) {
    PLUCK_TRY(check_writable(node->dir));
    if (node->role == Role::storage) {
      PLUCK_TRY(check_writable(blob_folder(*node)));
      PLUCK_TRY(check_readable(blob_folder(*node)));
      PLUCK_TRY(is_noted_retired(host, *node) ? Result<>() : check_takes_blobs(blob_folder(*node)));
    }
  }
  return {};
}

}  // namespace

Findings check_host(const Host& host) {
  Findings findings = check_free_ports(host);
  if (std::optional<Finding> range = check_port_range(host)) {
    findings.push_back(std::move(*range));
  }
  findings.push_back(finding_of("memory", check_memory(host), "the nodes fit, and their rings fit /dev/shm"));
  if (const Result<> limits = check_limits(host.config(), host.nodes()); !limits) {
    findings.push_back({"limits", Verdict::fault, limits.error().message});
  }
  if (std::optional<std::string> limit = describe_time_limit()) {
    findings.push_back({"limits", Verdict::note, std::move(*limit)});
  }
  findings.push_back(finding_of("folders", check_folders(host), "each node's can be written"));
  if (const Result<> claims = check_left_claims(host); !claims) {
    findings.push_back({"memory", Verdict::fault, claims.error().message});
  }
  std::ranges::move(check_disks(host), std::back_inserter(findings));
  std::ranges::move(check_links(host), std::back_inserter(findings));
  if (std::ranges::any_of(host.nodes(), [](const Node* node) { return node->role == Role::etcd; })) {
    const Result<EtcdProgram> etcd = usable_etcd();
    findings.push_back(
        etcd ? Finding{"etcd", Verdict::ok, fmt::format("version {} is installed", etcd->version)}
             : Finding{"etcd", Verdict::fault, etcd.error().message});
  }
  return findings;
}

}  // namespace pluck
