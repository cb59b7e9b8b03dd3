#include "launch/own_state.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "config/copied_folder.h"
#include "core/bytes.h"
#include "launch/process.h"
#include "launch/process_lock.h"
#include "net/credentials.h"
#include "storage/mount_guard.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr uid_t root = 0;

std::string user_name(uid_t user) {
  const passwd* const entry = getpwuid(user);
  return entry != nullptr ? entry->pw_name : fmt::format("#{}", user);
}

/// A network or foreign file system may show one owner for all files, whoever makes them.
bool are_new_files_of(uid_t owner, const fs::path& folder) {
  std::string probe = folder / ".pluck-probe-XXXXXX";
  const int file = mkostemp(probe.data(), O_CLOEXEC);
  if (file < 0) {
    return false;
  }
  struct stat facts{};
  const bool is_so = fstat(file, &facts) == 0 && facts.st_uid == owner;
  close(file);
  unlink(probe.c_str());
  return is_so;
}

/// Folders that only Pluck makes. Root may have prepared those above them for any user.
std::vector<fs::path> folders_made_by_pluck(const Config& config, std::span<const Node* const> nodes) {
  std::vector<fs::path> folders{lock_dir(config), copies_dir(config.dir)};
  if (geteuid() == root) {
    // Nothing but this check keeps root out of a folder that was prepared for a user.
    folders.insert(folders.end(), {config.dir, credentials_dir(config)});
    std::ranges::transform(nodes, std::back_inserter(folders), &Node::dir);
  }
  for (const Node* node : nodes) {
    if (node->role == Role::storage) {
      folders.push_back(blob_folder(*node));
    }
  }
  return folders;
}

}  // namespace

Result<> check_owner(const Config& config, std::span<const Node* const> nodes) {
  for (const fs::path& folder : folders_made_by_pluck(config, nodes)) {
    struct stat facts{};
    if (stat(folder.c_str(), &facts) == 0 && facts.st_uid != geteuid() &&
        !are_new_files_of(facts.st_uid, folder)) {
      return failure(
          "{0} belongs to another user, {1}, and a cluster has only one. Run this as its owner, as with "
          "`sudo -u '{1}' pluck ...`. To hand the cluster to {2} instead, take it down and `chown -R` {3} "
          "and its "
          "storage folders.",
          folder.native(), user_name(facts.st_uid), user_name(geteuid()), config.dir.native());
    }
  }
  return {};
}

Result<> take_charge(const Config& config, const fs::path& file, std::span<const Node* const> nodes) {
  PLUCK_TRY(check_owner(config, nodes));
  for (const HostCopy& copy : copies_in_force(config.dir)) {
    PLUCK_TRY(check_is_same_cluster(copy, file));
  }
  constexpr mode_t others_writes = S_IWGRP | S_IWOTH;
  umask(umask(others_writes) | others_writes);
  return {};
}

Result<> claim_storage_folder(const Node& node) {
  std::error_code ignored;
  const std::string path = fs::weakly_canonical(node.dir, ignored);
  // A name that begins with a NUL is in no file system, and goes with its socket.
  sockaddr_un name{.sun_family = AF_UNIX};
  // Two nodes of one cluster find each other by the folder's stamp.
  fmt::format_to(&name.sun_path[1], "pluck-{}-{:016x}", node.name,
                 static_cast<uint64_t>(checksum(std::as_bytes(std::span(path)))));
  const int claim = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const auto is_free = [&] {
    return bind(claim, reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 || errno != EADDRINUSE;
  };
  if (!path.empty() && !wait_until(is_free, exit_grace)) {
    return bad_input("a node of another cluster runs in {}; give each cluster storage folders of its own",
                     path);
  }
  return {};
}

}  // namespace pluck
