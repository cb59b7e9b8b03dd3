#pragma once

#include "cli/terminal.h"
#include "records/record.h"

namespace pluck {

/// Adds the arguments that choose among a run's records.
class ReadOptions : public RunOptions {
 public:
  void add_filters_to(CLI::App& command);

  Result<RecordQuery> query() const;
  /// Whether records are chosen by anything but their numbers.
  bool has_filter() const { return query_.time || !query_.modules.empty() || query_.type || query_.key; }

 private:
  TimeRange& time() {
    return query_.time ? *query_.time : query_.time.emplace(TimeRange{{}, DetectorTime::max()});
  }

  RecordQuery query_;
  std::vector<std::string> numbers_;
};

}  // namespace pluck
