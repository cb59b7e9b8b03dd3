#include "core/cgroups.h"

#include <fstream>

namespace pluck {

namespace fs = std::filesystem;

std::vector<fs::path> enclosing_cgroups(std::string_view controller, const fs::path& root) {
  const std::string wanted = "," + std::string(controller) + ",";
  std::vector<fs::path> groups;
  std::ifstream memberships(root / "proc/self/cgroup");
  // Each line is "number:controllers:path", and that of version 2 has no controllers.
  for (std::string number, controllers, path; std::getline(memberships, number, ':') &&
                                              std::getline(memberships, controllers, ':') &&
                                              std::getline(memberships, path);) {
    if (controllers.empty() || ("," + controllers + ",").find(wanted) != std::string::npos) {
      groups.push_back(root / "sys/fs/cgroup" / controllers);
      for (const fs::path& part : fs::path(path).relative_path()) {
        groups.push_back(groups.back() / part);
      }
    }
  }
  return groups;
}

}  // namespace pluck
