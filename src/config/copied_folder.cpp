#include "config/copied_folder.h"

#include <algorithm>
#include <set>

#include "config/in_force.h"
#include "net/address_book.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// What this user may not look at may well be there.
bool is_another(const fs::path& theirs, const fs::path& own) {
  std::error_code ignored;
  return theirs != own && fs::status(theirs, ignored).type() != fs::file_type::not_found &&
         !fs::equivalent(theirs, own, ignored);
}

/// After a move, another cluster may have begun in the old place.
bool is_original_there(const CopyOrigin& origin, const fs::path& dir) {
  const uint64_t there = folder_number(origin.dir);
  return is_another(copies_dir(origin.dir), copies_dir(dir)) &&
         (there == origin.folder_number || there == 0 || origin.folder_number == 0);
}

bool has_been_carried(const CopyOrigin& origin, const fs::path& dir) {
  return origin.folder_number != 0 ? origin.folder_number != folder_number(dir) : origin.dir != dir;
}

bool listens_elsewhere(const Config& in_force, const fs::path& file) {
  if (std::error_code ignored; fs::is_other(file, ignored)) {
    return false;  // A pipe cannot be read again.
  }
  const auto is_moved = [](const Node& one, const Node& other) {
    return one.address != other.address || one.port != other.port;
  };
  const Result<Proposal> proposal = read_proposal(in_force, file);
  return proposal && std::ranges::equal(in_force.nodes_of(Role::trigger),
                                        proposal->config.nodes_of(Role::trigger), is_moved);
}

bool has_a_hosts_address(const Config& config) {
  asio::io_context io;
  std::set<std::string_view> tried;
  return std::ranges::any_of(config.nodes, [&](const Node& node) {
    return tried.insert(node.address).second &&
           listening_address(config, node).and_then([&](const auto& address) {
             return listen_at(io, {address, 0});
           });
  });
}

std::string ways_out(const Config& config) {
  const auto is_outside = [&](const Node& node) { return node.dir.parent_path() != config.dir; };
  const bool names_disks = std::ranges::any_of(config.nodes_of(Role::storage), is_outside);
  return fmt::format(
      "To make it a cluster of its own, give it other ports{0}, and delete both {1} and {2}. To use it as a "
      "client of the original, delete only {1}.",
      names_disks ? " and storage folders of its own" : "", copies_dir(config.dir).native(),
      (config.dir / "credentials").native());
}

}  // namespace

Result<> check_not_a_duplicate(const HostCopy& copy, const fs::path& file) {
  // Under the same file, it is a move that has left the old folder as a backup.
  if (copy.origin.file == full_path_of(file) || !is_original_there(copy.origin, copy.config.dir)) {
    return {};
  }
  return bad_input(
      "{} is a copy of {}, and commands in it would act on that cluster.\n{} If it replaces the original, "
      "rename or delete that.",
      copy.config.dir.native(), copy.origin.dir.native(), ways_out(copy.config));
}

Result<> check_not_taken_away(const CopyOrigin& origin, const Config& config) {
  if (!has_been_carried(origin, config.dir) || origin.machine == machine_identity() ||
      has_a_hosts_address(config)) {
    return {};
  }
  return bad_input(
      "{} is a copy from another machine, and this one has none of the hosts' addresses, so commands would "
      "act on the original.\n{} If this machine replaces a host, give it that host's address first.",
      config.dir.native(), ways_out(config));
}

Result<> check_is_same_cluster(const HostCopy& in_force, const fs::path& file) {
  const auto& [config, settled, origin] = in_force;
  const bool is_carried = has_been_carried(origin, config.dir);
  if ((!is_carried && !is_another(origin.file, full_path_of(file))) || !listens_elsewhere(config, file)) {
    return {};
  }
  if (is_carried) {
    return bad_input(
        "{} is a copy from a cluster that was up, and {} has other ports or addresses, so commands would act "
        "on the original.\n{} If it replaces the original, undo the edit until after a `pluck down`.",
        config.dir.native(), file.native(), ways_out(config));
  }
  return bad_input(
      "{} is in use by the cluster of {}, and {} has other ports or addresses; give it a cluster.dir of its "
      "own",
      config.dir.native(), origin.file.native(), file.native());
}

}  // namespace pluck
