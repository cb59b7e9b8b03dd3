#pragma once

#include "cli/command_line.h"

namespace pluck {

/// --links and --modules, for commands that look at the buffers.
class LinkOptions {
 public:
  void add_to(CLI::App& command);
  /// All links if neither was given.
  Result<RangeSet<LinkId>> chosen(const Config& config) const;

 private:
  RangeSet<uint64_t> links_;
  RangeSet<uint64_t> modules_;
};

}  // namespace pluck
