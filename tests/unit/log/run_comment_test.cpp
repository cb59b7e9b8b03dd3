#include "log/run_comment.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

TEST(RunComment, OnlyTextThatEveryReaderGetsBackIsTaken) {
  EXPECT_TRUE(check_comment(""));
  EXPECT_TRUE(check_comment("90 µA\n\U0001F600"));
  EXPECT_TRUE(check_comment(std::string(1024, 'x')));
  EXPECT_FALSE(check_comment(std::string(1025, 'x')));
  for (const char* text : {"90 \xb5 A", "cut \xc2", "\xed\xa0\x80", "\xc0\x80"}) {
    EXPECT_FALSE(check_comment(text));
  }
}

}  // namespace
}  // namespace pluck
