// Finds a cluster's processes after its folder, which has their locks, was moved, deleted or changed in the
// configuration.
//
// Each node and supervisor keeps a nameless file open that says who it is. Others read it through /proc, so
// it lasts exactly as long as the process does.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>

#include "core/config.h"

namespace pluck {

struct Badge {
  std::string name;         ///< A node's, or Host::supervisor().
  std::string config_file;  ///< As full_path_of() gives it.
  std::string dir;          ///< Config::dir when the process started.
};

/// For the rest of this process's life.
void wear_badge(const std::string& name, const std::filesystem::path& config_file, const Config& config);

/// Of the processes that this one may inspect, and that have the same root folder.
std::map<pid_t, Badge> read_badges();

}  // namespace pluck
