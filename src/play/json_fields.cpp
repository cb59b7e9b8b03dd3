#include "play/json_fields.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "output/text.h"

namespace pluck {
namespace {

constexpr size_t max_quoted_bytes = 40;

std::string_view trim(std::string_view token) {
  return token.substr(0, token.find_last_not_of(" \t\r") + 1);
}

bool is_number(std::string_view token) {
  return token.starts_with('-') || (!token.empty() && absl::ascii_isdigit(token.front()));
}

std::string quote(std::string_view token) {
  return printable(token.substr(0, max_quoted_bytes)) + (token.size() > max_quoted_bytes ? "..." : "");
}

}  // namespace

tl::unexpected<Error> malformed_json(simdjson::error_code code) {
  if (code == simdjson::UTF8_ERROR) {
    return bad_input("the line is not valid UTF-8");
  }
  if (code == simdjson::INCOMPLETE_ARRAY_OR_OBJECT) {
    return bad_input(
        "the line does not end with its object's brace; write one whole object a line, with no comma");
  }
  if (code == simdjson::TAPE_ERROR) {
    return bad_input(
        R"(the line is not valid JSON: check its commas and brackets, and that names have straight "quotes")");
  }
  return bad_input("the line is not valid JSON: {}", simdjson::error_message(code));
}

tl::unexpected<Error> wrong_type(JsonValue& value, std::string_view path, std::string_view wanted) {
  const std::string_view token = trim(value.raw_json_token());
  if (token.starts_with('"') || token.starts_with('[') || token.starts_with('{')) {
    const char* const found = token[0] == '"' ? "a string" : (token[0] == '[' ? "a list" : "an object");
    return bad_input("{}: must be {}, not {}", path, wanted, found);
  }
  if (is_number(token) || token == "true" || token == "false" || token == "null") {
    return bad_input("{}: must be {}, not {}", path, wanted, quote(token));
  }
  return bad_input("{}: must be {}, and {} is not a JSON value", path, wanted, quote(token));
}

tl::unexpected<Error> unknown_field(std::string_view prefix, std::string_view name,
                                    std::span<const std::string_view> names) {
  return bad_input("{}{}: is an unknown field; the known ones are {}", prefix, quote(name),
                   fmt::join(names, ", "));
}

Result<> read_value(JsonValue& value, std::string_view path, std::string& out) {
  std::string_view text;
  const simdjson::error_code error = value.get_string().get(text);
  if (error == simdjson::INCORRECT_TYPE) {
    return wrong_type(value, path, "a string");
  }
  if (error != simdjson::SUCCESS) {
    return bad_input("{}: has an escape that is not valid JSON", path);
  }
  out = text;
  return {};
}

Result<> read_value(JsonValue& value, std::string_view path, int64_t& out) {
  if (value.get_int64().get(out) == simdjson::SUCCESS) {
    return {};
  }
  const std::string_view token = trim(value.raw_json_token());
  if (std::from_chars(token.begin(), token.end(), out).ec == std::errc::result_out_of_range) {
    return bad_input("{}: {} overflows a 64-bit integer", path, quote(token));
  }
  return wrong_type(
      value, path, is_number(token) ? "an integer with no fraction, exponent or leading zero" : "an integer");
}

Result<> read_value(JsonValue& value, std::string_view path, uint32_t& out) {
  int64_t wide = 0;
  PLUCK_TRY(read_value(value, path, wide));
  if (!std::in_range<uint32_t>(wide)) {
    return bad_input("{}: {} is {}", path, wide, wide < 0 ? "negative" : "too large");
  }
  out = static_cast<uint32_t>(wide);
  return {};
}

}  // namespace pluck
