#include "launch/running.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include "launch/process.h"

namespace pluck {
namespace {

TEST(Running, AProgramThatHasGotTheIdOfAnEndedNodeIsLeftAlone) {
  const pid_t pid = spawn({"/bin/sleep", "60"}, std::nullopt).value();
  Running running{.all = {pid}, .births = {{pid, birth_of(pid).value() - 1}}};
  EXPECT_TRUE(end_all(running, running.all));
  EXPECT_FALSE(has_ended(pid));

  running.births[pid] = birth_of(pid);
  EXPECT_TRUE(end_all(running, running.all));
  EXPECT_EQ(waitpid(pid, nullptr, WNOHANG), pid);
}

}  // namespace
}  // namespace pluck
