#include "monitor/parameters.h"

#include <absl/strings/numbers.h>

#include <boost/url/parse.hpp>

#include "records/query_text.h"

namespace pluck {

Result<Parameters> Parameters::parse(std::string_view target, Duration clock_offset) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) {
    return bad_input("the address is malformed");
  }
  Parameters parameters;
  parameters.clock_offset_ = clock_offset;
  parameters.path_ = url->path();
  for (const boost::urls::param& parameter : url->params()) {
    parameters.values_[parameter.key] = parameter.value;
  }
  return parameters;
}

std::optional<std::string> Parameters::text(const std::string& name) const {
  const auto found = values_.find(name);
  return found != values_.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<int64_t> Parameters::integer(const std::string& name, int64_t least, int64_t most) {
  const std::optional<std::string> given = text(name);
  if (int64_t value = 0; given && absl::SimpleAtoi(*given, &value) && least <= value && value <= most) {
    return value;
  }
  if (given) {
    object(name, fmt::format("a whole number from {} to {}", least, most));
  }
  return std::nullopt;
}

int64_t Parameters::required(const std::string& name, int64_t least, int64_t most) {
  if (!text(name)) {
    object(name, "given");
  }
  return integer(name, least, most).value_or(least);
}

std::optional<DetectorTime> Parameters::time(const std::string& name) {
  const std::optional<std::string> given = text(name);
  if (!given) {
    return std::nullopt;
  }
  if (const Result<DetectorTime> time = parse_time(*given, clock_offset_)) {
    return *time;
  }
  object(name, "nanoseconds since 1970, or a time such as 2027-01-05T12:30:00.25Z");
  return std::nullopt;
}

void Parameters::object(const std::string& name, std::string_view wanted) {
  if (verdict_) {
    verdict_ = bad_input("\"{}\" must be {}", name, wanted);
  }
}

}  // namespace pluck
