// JSON with a format number and a checksum of its own, so that a changed digit is damage and no wrong answer.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "core/result.h"
#include "output/json.h"

namespace pluck {

std::string sealed_text(uint32_t format, const nlohmann::ordered_json& members);

/// Gives the object to `read`, which may throw as nlohmann's accessors do. The error is of the kind `lost` if
/// the text is damaged. It is the end of a sentence about the file.
Result<> read_sealed(std::string_view text, uint32_t newest_format,
                     absl::FunctionRef<Result<>(const nlohmann::ordered_json&)> read);

/// Identities and checksums are 16 hexadecimal digits, since many readers of JSON have no 64-bit integers.
std::string hex_text(uint64_t value);
/// Throws if it is anything else.
uint64_t from_hex_text(const nlohmann::ordered_json& text);

}  // namespace pluck
