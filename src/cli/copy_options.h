// What the commands that copy a run to folders have in common.
#pragma once

#include <unistd.h>

#include "cli/terminal.h"

namespace pluck {

/// A positional argument. The folder need not exist.
void add_folder(CLI::App& command, const std::string& name, std::filesystem::path& folder,
                const std::string& purpose);
/// Throws as CLI11's own checks do.
uint64_t parse_file_size(const std::string& text);

/// Rewrites one line of a terminal. Elsewhere it prints a line now and then.
class ProgressReport {
 public:
  void show(std::string_view verb, uint64_t records, uint64_t bytes, std::string_view of_what = "");
  void clear() { line_.clear(); }

 private:
  bool is_terminal_ = isatty(STDERR_FILENO) == 1;
  Instant began_ = std::chrono::steady_clock::now();
  Instant shown_at_ = began_;
  ProgressLine line_;
};

/// As add_folder(), for one that may hang. The caller checks it with the next.
CLI::Option* add_unvisited_folder(CLI::App& command, const std::string& name, std::filesystem::path& folder,
                                  const std::string& purpose);
Result<> check_is_no_file(const std::string& name, const std::filesystem::path& folder);

}  // namespace pluck
