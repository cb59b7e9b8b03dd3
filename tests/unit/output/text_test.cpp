#include "output/text.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pluck {
namespace {

TEST(Text, KeysStayText) {
  const std::string key = "a\"\\\n\x1b[2J\xc3\xa9";
  Text text;
  append_json_string(text, key);
  EXPECT_EQ(nlohmann::json::parse(fmt::to_string(text)), key);
  EXPECT_EQ(printable(key), "\"a\\\"\\\\\\n\\x1b[2J\xc3\xa9\"");
  EXPECT_EQ(printable("a-17"), "a-17");
}

}  // namespace
}  // namespace pluck
