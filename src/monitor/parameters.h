#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>

#include "core/result.h"
#include "core/units.h"

namespace pluck {

/// The target of an HTTP request. A reader gives nothing for a parameter that is absent or malformed, and
/// check() then tells of the first that was malformed, so a handler reads them all and checks once.
class Parameters {
 public:
  static Result<Parameters> parse(std::string_view target, Duration clock_offset);

  const std::string& path() const { return path_; }

  std::optional<std::string> text(const std::string& name) const;
  std::optional<int64_t> integer(const std::string& name, int64_t least,
                                 int64_t most = std::numeric_limits<int64_t>::max());
  /// Like integer(), but its absence is a fault too.
  int64_t required(const std::string& name, int64_t least, int64_t most);
  /// Nanoseconds, or a date and time as in RFC 3339.
  Duration clock_offset() const { return clock_offset_; }
  std::optional<DetectorTime> time(const std::string& name);

  const Result<>& check() const { return verdict_; }

 private:
  void object(const std::string& name, std::string_view wanted);

  std::string path_;
  std::map<std::string, std::string> values_;
  Duration clock_offset_{};
  Result<> verdict_;
};

}  // namespace pluck
