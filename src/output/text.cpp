#include "output/text.h"

#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace pluck {
namespace {

bool is_plain_word(std::string_view value) {
  return std::ranges::all_of(value, [](char c) { return c > ' ' && c <= '~' && c != '"' && c != '\\'; });
}

}  // namespace

void append_json_string(Text& text, std::string_view value) {
  if (is_plain_word(value)) {
    append_all(text, "\"", value, "\"");
  } else {
    append(text, nlohmann::json(value).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  }
}

void append_base64(Text& text, ByteView bytes) {
  if (bytes.empty()) {
    return;
  }
  const size_t start = text.size();
  text.resize(start + (bytes.size() + 2) / 3 * 4 + 1);
  const int written =
      EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data() + start),
                      reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  text.resize(start + written);
}

std::string length_in_words(Duration length) {
  if (length < 2min) {
    return fmt::format("{:.{}f} s", seconds(length), length < 10s ? 1 : 0);
  }
  return length < 2h ? fmt::format("{} min", length / 1min) : fmt::format("{:.1f} h", seconds(length) / 3600);
}

std::string printable(std::string_view value) {
  return !value.empty() && is_plain_word(value) ? std::string(value) : fmt::format("{:?}", value);
}

}  // namespace pluck
