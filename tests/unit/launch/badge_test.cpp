#include "launch/badge.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "support/temporary_folder.h"

namespace pluck {
namespace {

/// As any `pluck down` has it open while it reads it. Another would take that one for the node, and end it.
TEST(Badge, IsNotWornByAnotherProcessThatHasItOpen) {
  const TemporaryFolder folder;
  wear_badge("storage-0", folder.path() / "pluck.toml", Config{.dir = folder.path()});
  const pid_t other = fork();
  ASSERT_GE(other, 0);
  if (other == 0) {
    pause();
    _exit(0);
  }
  const std::map<pid_t, Badge> badges = read_badges();
  kill(other, SIGKILL);
  waitpid(other, nullptr, 0);
  EXPECT_EQ(badges.at(getpid()).name, "storage-0");
  EXPECT_FALSE(badges.contains(other));
}

}  // namespace
}  // namespace pluck
