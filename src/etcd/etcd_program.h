// The `etcd` that PATH leads to, and the options that its version needs.
#pragma once

#include <string>
#include <vector>

#include "core/result.h"

namespace pluck {

struct EtcdProgram {
  std::string version;
  std::vector<std::string> options;  ///< Those that are the same for every member.
};

/// Asks the program for its version. The error names it, if it is too old.
Result<EtcdProgram> installed_etcd();
/// The same, and it fails too if the program does not take the options.
Result<EtcdProgram> usable_etcd();

}  // namespace pluck
