#pragma once

#include "cli/terminal.h"
#include "client/reader.h"

namespace pluck {

/// Adds the arguments that choose among records.
class ReadOptions : public RunOptions {
 public:
  void add_filters_to(CLI::App& command);
  /// --links and --between
  void add_excerpt_to(CLI::App& command);

  /// It reads the file of --triggers-from, which may be a pipe, so call it once.
  Result<RecordQuery> query() const;
  /// Whether records are chosen by anything but their numbers.
  bool has_filter() const {
    return query_.time || !query_.modules.empty() || query_.type || query_.key || query_.incomplete ||
           query_.dump.has_value() || !query_.excerpt.is_all();
  }
  bool has_trigger_file() const { return trigger_file_.has_value(); }
  bool spans_runs() const { return all_runs_ || (has_moment_ && !names_run); }

  /// Visits the one run, or each in which a search finds something. One that fails keeps no other from its
  /// turn.
  Result<> for_each_run(Reader& reader, const RecordQuery& query,
                        const std::function<Result<>(const RunInfo&)>& visit) const;

 private:
  TimeRange& time() {
    return query_.time ? *query_.time : query_.time.emplace(TimeRange{{}, DetectorTime::max()});
  }

  RecordQuery query_;
  std::vector<std::string> numbers_;
  std::optional<std::string> trigger_file_;
  bool has_moment_ = false;
  bool all_runs_ = false;
};

/// Throws as CLI11's own checks do.
template <class T>
T option_value(const std::string& name, Result<T> parsed) {
  if (!parsed) {
    throw CLI::ValidationError(name, parsed.error().message);
  }
  return std::move(*parsed);
}

/// An option that takes what parse_time() does.
CLI::Option* add_time(CLI::App& command, const std::string& name, const std::string& purpose,
                      std::function<void(DetectorTime)> take);

}  // namespace pluck
