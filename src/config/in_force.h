// Which configuration a program works from. The log has the one in force, and each host a copy of it. The
// file is only a proposal, until `pluck apply` or a start after `pluck down` takes it up.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/config.h"
#include "core/result.h"
#include "format/configuration.h"

namespace pluck {

struct LoadedConfig {
  Config config;
  bool is_from_copy = false;
};

/// What load_config() does.
Result<LoadedConfig> find_config(const std::filesystem::path& file);

/// The cluster's answer, with the folders of the machine whose configuration is `own`.
Result<Config> config_from(const KnownConfiguration& known, const Config& own,
                           const std::filesystem::path& file);

/// The cluster's format, once a host has had this answer. Its own counts only if a leader has worked with it,
/// since a host that knows of no past takes the cluster for new, and a file may not have been taken up (C4).
FormatVersion format_after(const KnownConfiguration& known, const Config& own);

/// Whether a host must give up its own configuration for the answer. It cannot work with a cluster of another
/// shape, and a host that knows nothing of the cluster's past may have numbered the nodes wrongly.
bool must_follow(const Config& own, const KnownConfiguration& known);

struct Difference {
  std::string key;  ///< Such as "cluster.builders", or "host of storage-2".
  std::string in_force;
  std::string proposed;

  /// Whether `pluck apply` can take it into use while the cluster runs.
  bool is_live() const;
  bool is_selection() const { return key.starts_with("selection."); }
};

/// Whether nodes of the two work together, so that a host can go from one to the other in a run (C3).
bool have_one_plan(const Config& left, const Config& right, const std::filesystem::path& file);

/// The file as it is now, beside a configuration in force.
struct Proposal {
  Config config;  ///< Its nodes keep the numbers and ports that they have.
  std::vector<Difference> differences;
};

/// Fails if the file has a mistake.
Result<Proposal> read_proposal(const Config& in_force, const std::filesystem::path& file);

/// A sentence on how the file differs from the configuration in force, if it does. That is the log's if
/// `ask_leader` and the leader answers, and otherwise `own`.
std::optional<std::string> describe_edits(const Config& own, const std::filesystem::path& file,
                                          bool ask_leader);

}  // namespace pluck
