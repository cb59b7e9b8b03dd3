#pragma once

#include "cli/terminal.h"
#include "client/reader.h"

namespace pluck {

/// A time that parse_time() has passed. What a date means is known only once the clock offset is.
struct GivenTime {
  std::string text;

  DetectorTime with(Duration clock_offset) const;
};

using GivenStretch = std::pair<GivenTime, GivenTime>;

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
    return from_ || to_ || at_ || between_ || !query_.modules.empty() || query_.type || query_.key ||
           query_.incomplete || query_.dump.has_value() || !query_.excerpt.is_all();
  }
  bool has_trigger_file() const { return trigger_file_.has_value(); }
  bool spans_runs() const { return all_runs_ || (at_ && !names_run); }

  /// Visits the one run, or each in which a search finds something. One that fails keeps no other from its
  /// turn.
  Result<> for_each_run(Reader& reader, const RecordQuery& query,
                        const std::function<Result<>(const RunInfo&)>& visit) const;

 private:
  RecordQuery query_;  ///< Without its times and numbers.
  std::optional<GivenTime> from_;
  std::optional<GivenTime> to_;
  std::optional<GivenTime> at_;
  std::optional<GivenStretch> between_;
  std::vector<std::string> numbers_;
  std::optional<std::string> trigger_file_;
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

/// An option that takes what parse_number_list() does, and may be repeated. It gives each range.
CLI::Option* add_ranges(CLI::App& command, const std::string& name, const std::string& purpose, uint32_t most,
                        std::function<void(Range<uint32_t>)> take);
/// An option that takes what parse_time() does.
CLI::Option* add_time(CLI::App& command, const std::string& name, const std::string& purpose,
                      std::function<void(GivenTime)> take);
/// --between, which takes two such times.
CLI::Option* add_between(CLI::App& command, const std::string& purpose, std::optional<GivenStretch>& value);

}  // namespace pluck
