// The commands that read through the cluster, or with --archive from one folder and with no configuration.
#pragma once

#include "cli/terminal.h"
#include "client/source.h"

namespace pluck {

using ReadAction = std::function<Result<>(const Source&)>;

CLI::App& add_reading(CommandLine& line, const std::string& name, const std::string& purpose,
                      ReadAction action);

/// For a command about one run, which is the latest unless --run is given. It adds `options`, and `action`
/// finds them filled in.
CLI::App& add_run_reading(CommandLine& line, const std::string& name, const std::string& purpose,
                          const std::shared_ptr<RunOptions>& options, ReadAction action);

}  // namespace pluck
