#include "launch/host.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <set>

#include "etcd/run.h"
#include "launch/old_markers.h"
#include "launch/process.h"
#include "launch/process_lock.h"
#include "log/spares.h"
#include "note/note_file.h"
#include "storage/mount_guard.h"
#include "storage/shared_disk.h"

namespace pluck {
namespace {

std::string machine_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::set<std::string> machine_addresses() {
  std::set<std::string> addresses;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    return addresses;
  }
  for (const ifaddrs* each = interfaces; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == AF_INET) {
      addresses.emplace(inet_ntoa(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr));
    }
  }
  freeifaddrs(interfaces);
  return addresses;
}

/// "daq1" and "daq1.example.org" are one machine.
bool is_same_name(const std::string& left, const std::string& right) {
  return absl::StartsWithIgnoreCase(left + ".", right + ".") ||
         absl::StartsWithIgnoreCase(right + ".", left + ".");
}

std::set<std::string> hosts_where(const Config& config, const std::function<bool(const Node&)>& matches) {
  std::set<std::string> hosts;
  for (const Node& node : config.nodes) {
    if (matches(node)) {
      hosts.insert(node.host);
    }
  }
  return hosts;
}

Result<std::string> guess_host(const Config& config) {
  const std::string name = machine_name();
  const std::set<std::string> addresses = machine_addresses();
  std::set<std::string> hosts = hosts_where(config, [&](const Node& node) {
    return is_same_name(node.host, name) || is_same_name(node.address, name);
  });
  if (hosts.empty()) {
    hosts = hosts_where(config, [&](const Node& node) { return addresses.contains(node.address); });
  }
  if (hosts.empty()) {
    return bad_input(
        "no [[host]] with nodes has this machine's name ({}) or addresses ({}); give --host NAME", name,
        fmt::join(addresses, ", "));
  }
  if (hosts.size() > 1) {
    return bad_input("this machine could be the host {} or {}; give --host NAME", *hosts.begin(),
                     *hosts.rbegin());
  }
  return *hosts.begin();
}

/// Without one that can be read, no node counts as retired.
bool is_listed(const Config& config, const std::string& host, std::vector<StorageId> HostNote::* list,
               const Node& node) {
  const std::optional<HostNote> note =
      node.role == Role::storage ? read_note(note_path(config, host)).value_or(std::nullopt) : std::nullopt;
  return note && std::ranges::count((*note).*list, StorageId{node.index}) > 0;
}

/// Those in service, or none if another host has any.
std::vector<const Node*> storage_if_all_here(const Host& host) {
  std::vector<const Node*> in_service;
  for (const Node& node : host.config().nodes_of(Role::storage)) {
    if (is_noted_retired(host, node)) {
      continue;
    }
    if (node.host != host.name()) {
      return {};
    }
    in_service.push_back(&node);
  }
  return in_service;
}

}  // namespace

Host::Host(const Config& config, std::string name) : config_(&config), name_(std::move(name)) {
  for (const Node& node : config.nodes) {
    if (node.host == name_) {
      nodes_.push_back(&node);
    }
  }
}

Result<Host> Host::find(const Config& config, const std::string& name) {
  Host host(config, name.empty() ? config.nodes.front().host : name);
  if (host.nodes().empty()) {
    return bad_input("the configuration has no nodes on a host \"{}\"", name);
  }
  if (!name.empty() || host.is_whole_cluster()) {
    return host;
  }
  return guess_host(config).map([&](std::string guess) { return Host(config, std::move(guess)); });
}

std::filesystem::path lock_dir(const std::filesystem::path& dir) {
  return dir / "locks";
}

std::filesystem::path lock_dir(const Config& config) {
  return lock_dir(config.dir);
}

Result<> hold_lock_of(const Config& config, const std::string& process) {
  std::error_code ignored;
  std::filesystem::create_directories(config.dir, ignored);
  // Some filesystems have no modes, and 2f0afab left the folder open.
  mkdir(lock_dir(config).c_str(), S_IRWXU);
  chmod(lock_dir(config).c_str(), S_IRWXU);
  return hold_lock(lock_file(config, process));
}

std::filesystem::path log_dir(const Config& config) {
  return config.dir / "logs";
}

std::filesystem::path lock_file(const Config& config, const std::string& process) {
  return lock_dir(config) / (process + ".lock");
}

std::filesystem::path log_file(const Config& config, const std::string& process) {
  return log_dir(config) / (process + ".log");
}

std::filesystem::path error_file(const Config& config, const Node& node) {
  return log_dir(config) / (node.name + ".error");
}

bool is_noted_retired(const Host& host, const Node& node) {
  return is_listed(host.config(), host.name(), &HostNote::retired, node) ||
         has_old_marker(host.config(), node);
}

bool is_left_out(const Config& config, const Node& node) {
  if (node.role == Role::link && config.links.source == LinkSettings::Source::external) {
    return true;
  }
  if (node.is_spare) {
    const std::optional<HostNote> note = read_note(note_path(config, node.host)).value_or(std::nullopt);
    return !note || is_idle_spare(config, node, note->excluded, note->drained);
  }
  return is_listed(config, node.host, &HostNote::drained, node) || was_left_out_by_old_marker(config, node);
}

std::string last_error_of(const Config& config, const Node& node) {
  std::string error;
  std::getline(std::ifstream(error_file(config, node)), error, '\0');
  return error;
}

std::optional<pid_t> member_of(const Config& config, const Node& node, pid_t pid) {
  pid_t etcd = 0;
  std::ifstream(etcd_pid_file(config, node)) >> etcd;
  return parent_of(etcd) == pid && is_alive(etcd) ? std::optional(etcd) : std::nullopt;
}

std::optional<pid_t> pid_of(const Config& config, const Node& node) {
  const std::optional<pid_t> holder = living_lock_holder(lock_file(config, node.name));
  return holder && node.role == Role::etcd ? member_of(config, node, *holder) : holder;
}

Result<> check_second_disk(const Host& host) {
  const std::vector<const Node*> nodes = storage_if_all_here(host);
  const std::optional<std::string> disk = only_disk_of(host.config(), nodes);
  if (disk && is_meant_to_have_own_disk(host.config(), *nodes.front())) {
    return failure(
        "all of storage_dirs lie on the disk {}, so nothing could be saved twice; mount a disk for each. "
        "To try Pluck on one disk, list the same folder for every node, and move the nodes' folders into it.",
        *disk);
  }
  return {};
}

Result<> check_one_disk_is_meant(const Host& host) {
  const Config& config = host.config();
  if (config.links.are_simulated() || config.same_disk) {
    return {};
  }
  if (const std::optional<std::string> disk = only_disk_of(config, storage_if_all_here(host))) {
    return bad_input(
        "the links are real, and all storage nodes lie on the disk {}, whose loss would take every record. "
        "Give storage_dirs folders on separate disks, or use several hosts. If one disk is meant, as on a "
        "test stand, set `same_disk = true` in [cluster].",
        *disk);
  }
  return {};
}

}  // namespace pluck
