#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "config/load.h"

namespace pluck {
namespace {

using testing::HasSubstr;

const std::string detector =
    "[detector]\nmodules = 150\nlinks_per_module = 10\nchannels = 1\nsample_period_ns = 640\nbuffer_s = 1\n";
/// All but the storage nodes.
const std::string hosts = R"(
  [[host]]
  name = "control{1..3}"
  address = ["10.0.0.1", "10.0.0.{8..9}"]
  triggers = 1
  etcd = 1
  builders = 2
  [[host]]
  name = "ro{001..075}"
  readouts = 2
  dir = "/data"
  [[host]]
  name = "desk"
  monitor = 1
)";

Result<Config> parse(const std::string& rest) {
  return parse_config(detector + rest, "/etc/p.toml");
}

std::string refusal(const std::string& rest) {
  const Result<Config> config = parse(rest);
  return config ? "not refused" : config.error().message;
}

const Node& node(const Config& config, std::string_view name) {
  return config.node(config.find_node(name).value());
}

TEST(Placement, ATableNamesOneRackOrOneForEachHost) {
  const auto with = [](const std::string& rack) {
    return hosts + "[[host]]\nname = \"s{1..3}\"\nstorage = 1\nrack = " + rack;
  };
  const auto racks = [&](const std::string& rack) {
    const Config config = parse(with(rack)).value();
    return fmt::format("{}|{}|{}", node(config, "storage-0").rack, node(config, "storage-2").rack,
                       node(config, "etcd-0").rack);
  };
  EXPECT_EQ(racks("'a'"), "a|a|");
  EXPECT_EQ(racks("'r{1..3}'"), "r1|r3|");
  EXPECT_EQ(racks("['a', 'a', 'b']"), "a|b|");
  EXPECT_THAT(refusal(with("['a', 'b']")), HasSubstr("has 2 names for 3 hosts"));
  EXPECT_THAT(refusal(with("['r0', 'r1', 'R0']")), HasSubstr("differ only in case"));
  for (const std::string bad : {"[]", "''", "7", "'row 1'", "'r{1..999999}'"}) {
    EXPECT_THAT(refusal(with(bad)), HasSubstr("host.rack")) << bad;
  }
}

TEST(Placement, PortsAreCompactAndNodesAreInOrder) {
  const Config config = parse("[cluster]\nreadouts = 1500\nbase_port = 9000").value();
  std::multiset<uint32_t> ports;
  for (const Node& each : config.nodes) {
    EXPECT_EQ(&config.node(each.id), &each);
    EXPECT_EQ(&config.nodes_of(each.role)[each.index], &each);
    EXPECT_EQ(each.dir, config.dir / each.name);
    for (uint32_t i = 0; i < ports_of(each.role); ++i) {
      ports.insert(each.port + i);
    }
  }
  uint32_t next = 9000;
  for (const uint32_t port : ports) {
    ASSERT_EQ(port, next++);
  }
  EXPECT_EQ(ports.size(), 14 + 1500 + 4 + 3);
}

TEST(Placement, RangesStandForManyHosts) {
  const Config config =
      parse(hosts + "[[host]]\nname = \"s{9..10}\"\nstorage_dirs = [\"/a\", \"/b\"]").value();
  EXPECT_EQ(node(config, "etcd-2").address, "10.0.0.9");
  EXPECT_EQ(node(config, "builder-3").host, "control2");
  EXPECT_EQ(node(config, "readout-149").address, "ro075");
  EXPECT_EQ(node(config, "link-3").host, "ro002");
  EXPECT_EQ(node(config, "link-3").dir, "/data/link-3");
  EXPECT_EQ(node(config, "storage-3").host, "s10");
  EXPECT_EQ(node(config, "storage-3").dir, "/b/storage-3");
}

TEST(Placement, CountedNodesTakeTheNumbersThatListsLeave) {
  const Config config =
      parse(hosts + "[[host]]\nname = \"a\"\nstorage = 2\n[[host]]\nname = \"b\"\nstorage = [3, 0]").value();
  std::string placed;
  for (const Node& each : config.nodes_of(Role::storage)) {
    placed += each.host;
  }
  EXPECT_EQ(placed, "baab");
}

TEST(Placement, RefusesWhatDoesNotAddUp) {
  const auto with_host = [](const std::string& keys) { return refusal(hosts + "[[host]]\n" + keys); };
  EXPECT_THAT(refusal(hosts), HasSubstr("storage add up to 0"));
  EXPECT_THAT(with_host("name = \"a\"\nstorage = 2\netcd = 1"), HasSubstr("etcd add up to 4, and must be 3"));
  EXPECT_THAT(with_host("name = \"a\"\nstorage = [0, 2]"), HasSubstr("storage-1 is placed nowhere"));
  EXPECT_THAT(with_host("name = \"a{1..2}\"\nstorage = [0]"), HasSubstr("storage-0 is placed twice"));
  EXPECT_THAT(with_host("name = \"desk\"\nstorage = 2"), HasSubstr("already a host \"desk\""));
  EXPECT_THAT(with_host("name = \"a{1..2}\"\naddress = \"x\""), HasSubstr("2 names but 1 addresses"));
  EXPECT_THAT(with_host("name = \"a{2..1}\""), HasSubstr("rising range"));
  EXPECT_THAT(with_host("name = \"a{1..999999}\""), HasSubstr("limit is 4096 hosts"));
  EXPECT_THAT(with_host("name = \"a\"\nstorage = 3\nstorage_dirs = [\"/a\"]"), HasSubstr("1 folders for 3"));
  EXPECT_THAT(with_host("name = \"a\"\nstorage = 2\n[cluster]\nbuilders = 5"), HasSubstr("hosts run 6"));
}

}  // namespace
}  // namespace pluck
