#include "launch/host.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/load.h"
#include "config/profiles.h"
#include "core/free_memory.h"
#include "launch/memory.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

using testing::HasSubstr;

/// Nothing is ever sent to these addresses.
Config two_hosts(std::string_view first_address, std::string_view second_address) {
  const std::string text = fmt::format(R"(
    detector = {{ modules = 1, links_per_module = 1, channels = 1, sample_period_ns = 640, buffer_s = 1 }}
    host = [{{ name = "first", address = "{}", triggers = 3, etcd = 3, monitor = 1 }},
            {{ name = "second", address = "{}", readouts = 1, builders = 1, storage = 2 }}])",
                                       first_address, second_address);
  return parse_config(text, "p.toml").value();
}

TEST(Host, IsFoundByItsAddressOrByTheUsersWord) {
  const Config config = two_hosts("127.9.9.1", "127.0.0.1");
  EXPECT_EQ(Host::find(config)->name(), "second");
  EXPECT_EQ(Host::find(config)->nodes().size(), 5);
  EXPECT_EQ(Host::find(config, "first")->nodes().size(), 7);
  EXPECT_THAT(Host::find(config, "third").error().message, HasSubstr("\"third\""));
}

TEST(Host, IsNotGuessed) {
  const Config neither = two_hosts("127.9.9.1", "127.9.9.2");
  EXPECT_THAT(Host::find(neither).error().message, HasSubstr("--host"));
  const Config both = two_hosts("127.0.0.1", "127.0.0.1");
  EXPECT_THAT(Host::find(both).error().message, HasSubstr("first or second"));
}

TEST(Memory, IsTheLeastThatTheMachineAndEachCgroupHaveLeft) {
  const TemporaryFolder root;
  root.write("proc/meminfo", "MemTotal: 99 kB\nMemAvailable: 10 kB\n");
  root.write("proc/self/cgroup", "4:memory:/old\n0::/outer/inner\n");
  root.write("sys/fs/cgroup/outer/inner/memory.max", "max\n");
  EXPECT_EQ(available_memory(root.path()), 10240);

  root.write("sys/fs/cgroup/outer/memory.max", "9000\n");
  root.write("sys/fs/cgroup/outer/memory.current", "5000\n");
  root.write("sys/fs/cgroup/outer/memory.stat", "anon 1\nshmem 2000\ninactive_file 300\nactive_file 200\n");
  EXPECT_EQ(available_memory(root.path()), 4500);

  root.write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "1000\n");
  root.write("sys/fs/cgroup/memory/old/memory.usage_in_bytes", "1200\n");
  EXPECT_EQ(available_memory(root.path()), 0);
}

TEST(Memory, ADetectorThatCannotFitIsRefusedWithTheAmount) {
  Profile profile = find_profile("full").value();
  profile.has_hosts = false;
  profile.buffer = 1h;
  const Config config = parse_config(config_text(profile), "p.toml").value();
  const Result<> checked = check_memory(Host::find(config).value());
  EXPECT_EQ(checked.error().kind, Error::Kind::bad_input);
  EXPECT_THAT(checked.error().message, testing::ContainsRegex("need 1[0-9]{6}\\.[0-9]+ GB"));
}

}  // namespace
}  // namespace pluck
