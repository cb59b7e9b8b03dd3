#include "archive/sealed_json.h"

#include <absl/strings/numbers.h>

#include "archive/volume_file.h"
#include "output/shallow_json.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

std::string seal_of(const Json& object) {
  const std::string text = json_text(object);
  return hex_text(static_cast<uint64_t>(checksum(std::as_bytes(std::span(text)))));
}

}  // namespace

std::string sealed_text(uint32_t format, const Json& members) {
  Json object{{"format_version", format}};
  object.update(members);
  object["crc64"] = seal_of(object);
  return object.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Result<> read_sealed(std::string_view text, uint32_t newest_format,
                     absl::FunctionRef<Result<>(const Json&)> read) {
  try {
    Json object = parse_shallow_json(text);
    const std::string seal = object.at("crc64");
    object.erase("crc64");
    if (seal != seal_of(object)) {
      return loss("is damaged: it does not match its checksum");
    }
    if (const Json& format = object.at("format_version");
        !format.is_number_unsigned() || format < first_archive_format || format > newest_format) {
      return failure("has format {}, and this version reads up to format {}", json_text(format),
                     newest_format);
    }
    return read(object);
  } catch (const Json::exception& error) {
    return loss("is damaged: {}", error.what());
  } catch (const std::invalid_argument& error) {
    return loss("is damaged: {}", error.what());
  }
}

std::string hex_text(uint64_t value) {
  return fmt::format("{:016x}", value);
}

uint64_t from_hex_text(const Json& text) {
  uint64_t value = 0;
  if (!absl::SimpleHexAtoi(text.get<std::string>(), &value)) {
    throw std::invalid_argument(json_text(text) + " is not a hexadecimal number");
  }
  return value;
}

}  // namespace pluck
