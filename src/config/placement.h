// Which nodes there are, and the host, folder and port of each.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "config/section.h"
#include "core/config.h"

namespace pluck {

/// Replaces a range such as {8..11} or {08..11} by each of its numbers, as a shell does.
std::vector<std::string> expand_names(const std::string& pattern);

/// Read in two steps, so that the checks across keys see only values that are right by themselves.
class Placement {
 public:
  /// Reads the counts in [cluster], and the [[host]] tables.
  Placement(Section& root, Section& cluster, const Config& config);

  /// Nodes keep their `earlier` numbers and ports where they can. Notes in the document what does not add up.
  std::vector<NodePlace> places(std::span<const NodePlace> earlier) const;
  std::vector<Node> nodes(std::span<const NodePlace> places) const;

  /// Replaces the values of the [[host]] tables, whose order and grouping do not matter, by each node's
  /// place.
  void describe(const Config& config, KeyValues& values) const;

 private:
  /// The nodes of one role that each host of a table runs: the next `count` free numbers, or `numbers`.
  struct Share {
    uint32_t count = 0;
    std::vector<int64_t> numbers;
  };
  struct Machine {
    std::string name;
    std::string address;
    std::string rack;
  };
  /// A [[host]] table, which may stand for many machines.
  struct Group {
    Section* section = nullptr;
    std::vector<Machine> machines;
    std::string dir;  ///< As written, like the next, and empty for cluster.dir.
    std::vector<std::string> storage_dirs;
    std::vector<Share> shares;  ///< In the order of `kinds_`.
  };
  /// A role that the configuration counts.
  struct Kind {
    Role role;
    std::string_view key;
    Bounds<int64_t> total;
    /// How many there must be, or 0 to take it from the hosts.
    uint32_t wanted = 0;
  };

  static std::vector<Machine> read_machines(Section& host);
  std::string read_folder(Section& host, std::string_view key, std::string written);
  Group read_group(Section& host);
  bool check_total(size_t kind) const;
  void check_names() const;
  std::vector<NodePlace> places_of(size_t kind, std::span<const NodePlace> earlier) const;

  Section& root_;
  Section& cluster_;
  uint32_t base_port_;
  bool has_archivers_;
  std::vector<Kind> kinds_;
  std::vector<Group> groups_;
  std::map<std::string, std::filesystem::path> folders_;  ///< By how they are written.
};

}  // namespace pluck
