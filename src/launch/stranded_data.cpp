#include "launch/stranded_data.h"

#include <algorithm>
#include <set>

#include "config/host_copy.h"
#include "config/in_force.h"
#include "storage/bookmark_file.h"
#include "storage/mount_guard.h"
#include "storage/stamp_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

bool has_data(const fs::path& folder) {
  std::error_code absent;
  return !fs::is_empty(folder, absent) && !absent;
}

/// Several hosts may share a machine and a cluster folder.
bool runs_here(const Host& host, const Node& node) {
  std::error_code ignored;
  return node.host == host.name() || node.address.starts_with("127.") ||
         fs::exists(lock_file(host.config(), supervisor_of(node.host)), ignored);
}

std::set<fs::path> folders_in_service(const Host& host, const Config& earlier) {
  std::set<fs::path> folders;
  for (const Node& node : earlier.nodes_of(Role::storage)) {
    if (runs_here(host, node) && !is_left_out(earlier, node)) {
      folders.insert(node.dir);
    }
  }
  return folders;
}

/// The folders in which storage nodes have worked on this machine. Each is named after its node.
std::set<fs::path> earlier_folders(const Host& host, const fs::path& config_file) {
  if (const std::optional<HostCopy> earlier = latest_copy(host.config().dir, config_file)) {
    return folders_in_service(host, earlier->config);
  }
  std::set<fs::path> folders;
  // With no copy to go by, look beside each folder that would start empty.
  for (const Node* node : host.nodes()) {
    if (node->role != Role::storage || has_data(node->dir)) {
      continue;
    }
    std::error_code absent;
    for (const fs::path& beside : fs::directory_iterator(node->dir.parent_path(), absent)) {
      if (const auto other = host.config().find_node(beside.filename().native());
          other && host.config().node(*other).role == Role::storage) {
        folders.insert(beside);
      }
    }
  }
  return folders;
}

Result<> check_still_used(const Host& host, const fs::path& config_file, const std::set<fs::path>& folders) {
  for (const fs::path& folder : folders) {
    if (!has_data(folder)) {
      continue;
    }
    const std::string name = folder.filename();
    const std::optional<NodeId> id = host.config().find_node(name);
    if (!id) {
      return bad_input(
          "{0} has the data of {1}, which {2} leaves out. Put the node back; it may go once "
          "`pluck retire {1}` has been run and no blob has a single copy.",
          folder.native(), name, config_file.native());
    }
    const Node& node = host.config().node(*id);
    if (!runs_here(host, node) || !has_data(node.dir)) {
      return bad_input(
          "{} has the data of {}, but {} puts that node on host {}, in {}. If it is to stay, give "
          "its [[host]] table the same folder and `storage = [{}]`. If it is to move, move the folder.",
          folder.native(), name, config_file.native(), node.host, node.dir.native(), node.index);
    }
  }
  return {};
}

/// Whether a history that has got to `place` has been at `earlier`, or has given it up.
bool has_passed(const Lineage& lineage, LogPlace place, const LogPosition& earlier) {
  return lineage.explains(earlier) && (lineage.position(place).era != earlier.era || place >= earlier.place);
}

/// By the stamps. Those lag by some seconds, so also by the bookmarks if both folders have one.
bool is_behind(const Config& config, const Node& node, const Config& earlier, const Node& earlier_node) {
  const std::vector<FolderStamp> stamps = read_stamps(blob_folder(node));
  for (const FolderStamp& old : read_stamps(blob_folder(earlier_node))) {
    if (std::ranges::none_of(stamps, [&](const FolderStamp& stamp) {
          return has_passed(stamp.orders.lineage, stamp.orders.as_of, old.orders.position());
        })) {
      return true;
    }
  }
  const std::optional<Bookmark> mark = read_bookmark(bookmark_path(config, node));
  const std::optional<Bookmark> old = read_bookmark(bookmark_path(earlier, earlier_node));
  return mark && old && mark->position().era == old->position().era && mark->acknowledged < old->acknowledged;
}

Result<> check_not_behind(const Host& host, const fs::path& config_file, const LinkedCopy& linked) {
  for (const Node* node : host.nodes()) {
    const std::optional<NodeId> id = linked.config.find_node(node->name);
    if (!id || node->role != Role::storage) {
      continue;
    }
    const Node& old = linked.config.node(*id);
    if (old.dir != node->dir && !is_left_out(linked.config, old) &&
        is_behind(host.config(), *node, linked.config, old)) {
      return bad_input(
          "{} now sets cluster.dir to {}, but that lacks what {} has saved in {}. It is an older copy, or "
          "another cluster's. Change it back, or copy the folder anew. To go on without the data in {}, "
          "delete {}.",
          config_file.native(), host.config().dir.native(), node->name, old.dir.native(),
          linked.config.dir.native(), linked.lead.native());
    }
  }
  return {};
}

/// With the old folder gone, the new one must show that it has been a cluster's.
Result<> check_not_mislaid(const Host& host, const fs::path& config_file) {
  const fs::path& dir = host.config().dir;
  const std::optional<BrokenLink> broken = broken_link(config_file);
  const auto has_records = [](const Node* node) {
    return node->role == Role::storage && has_data(node->dir);
  };
  if (!broken || broken->dir == dir || has_data(copies_dir(dir)) ||
      std::ranges::any_of(host.nodes(), has_records)) {
    return {};
  }
  return bad_input(
      "this cluster's data was in {}, which is gone, and {} now sets cluster.dir to {}, which has none. Set "
      "it "
      "to where that folder is now. To begin another cluster there, delete {}.",
      broken->dir.native(), config_file.native(), dir.native(), broken->link.native());
}

Result<> check_change_of_dir(const Host& host, const fs::path& config_file) {
  const std::optional<LinkedCopy> linked = linked_copy(config_file, host.config().dir);
  if (!linked) {
    return check_not_mislaid(host, config_file);
  }
  if (linked->config.dir == host.config().dir) {
    return {};
  }
  if (check_still_used(host, config_file, folders_in_service(host, linked->config))) {
    return check_not_behind(host, config_file, *linked);
  }
  const bool is_inside = linked->config.dir.parent_path() == host.config().dir;
  return bad_input(
      "{} has this cluster's data, but {} now sets cluster.dir to {}. {} "
      "To begin another cluster there, delete {}.",
      linked->config.dir.native(), config_file.native(), host.config().dir.native(),
      is_inside ? "Set it to that folder, or move what is in it up by one level."
                : "Change it back, or move the folder.",
      linked->lead.native());
}

}  // namespace

Result<> check_for_stranded_data(const Host& host, const fs::path& config_file) {
  PLUCK_TRY(check_change_of_dir(host, config_file));
  return check_still_used(host, config_file, earlier_folders(host, config_file));
}

Result<> check_for_data_moved_ahead(const Host& host, const fs::path& config_file, bool may_be_copied) {
  const Config& own = host.config();
  const Result<Proposal> proposal = read_proposal(own, config_file);
  if (!proposal) {
    return {};
  }
  for (const Node* node : host.nodes()) {
    const std::optional<NodeId> id = proposal->config.find_node(node->name);
    if (!id || node->role != Role::storage || is_left_out(own, *node) ||
        (may_be_copied && has_data(node->dir))) {
      continue;
    }
    // Its folder on another machine cannot be seen from here, but the bookmark shows that this one was used.
    if (const std::string& new_host = proposal->config.node(*id).host;
        new_host != node->host && !has_data(node->dir) && read_bookmark(bookmark_path(own, *node))) {
      return bad_input(
          "{} moves {} to the host {}, but its changes wait, so that node would run in the emptied {}. Run a "
          "plain `pluck down` on every host and then `pluck up`, or move the folder back.",
          config_file.native(), node->name, new_host, node->dir.native());
    }
    const fs::path& ahead = proposal->config.node(*id).dir;
    if (std::error_code absent; has_data(ahead) && !fs::equivalent(ahead, node->dir, absent)) {
      return bad_input(
          "{} has data of {}, but the changes in {} wait, so that node would run in {}. Run a plain "
          "`pluck down` on every host and then `pluck up`, or keep the data in the latter folder alone.",
          ahead.native(), node->name, config_file.native(), node->dir.native());
    }
  }
  return {};
}

}  // namespace pluck
