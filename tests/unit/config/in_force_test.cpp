#include "config/in_force.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <string>

#include "config/copy_watch.h"
#include "config/host_copy.h"
#include "config/live_keys.h"
#include "config/load.h"
#include "config/parse.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string detector =
    "[detector]\nmodules = 8\nlinks_per_module = 2\nchannels = 1\nsample_period_ns = 640\nbuffer_s = 1\n";

std::string host(const std::string& name, const std::string& nodes) {
  return fmt::format("[[host]]\nname = '{}'\n{}\n", name, nodes);
}

const std::string control = host("control", "triggers = 3\netcd = 3\nmonitor = 1\nbuilders = 1");

Config after(const Config& earlier, const std::string& text) {
  return parse_source({text, earlier.source.places}, "/etc/p.toml").value();
}

std::map<std::string, std::string> places_of(const Config& config) {
  std::map<std::string, std::string> places;
  for (const Node& node : config.nodes) {
    places[node.name] = fmt::format("{}:{} {}", node.host, node.port, node.dir.native());
  }
  return places;
}

TEST(Numbering, ReorderedTablesAndDisksChangeNothing) {
  const std::string a = host("a", "readouts = 1\nstorage_dirs = ['/x', '/y']");
  const std::string swapped = host("a", "readouts = 1\nstorage_dirs = ['/y', '/x']");
  const std::string b = host("b", "readouts = 2\nstorage = 1");
  const Config first = after({}, detector + control + a + b);
  EXPECT_EQ(places_of(after(first, detector + b + swapped + control)), places_of(first));
}

TEST(Numbering, ANewHostAtTheTopMovesNoOtherNode) {
  const std::string rest = control + host("a", "readouts = 1\nstorage = 2");
  const Config first = after({}, detector + rest);
  const Config second = after(first, detector + host("new", "builders = 1\nstorage = 1") + rest);
  auto expected = places_of(first);
  expected["builder-1"] = "new:7018 /etc/state/builder-1";
  expected["storage-2"] = "new:7019 /etc/state/storage-2";
  EXPECT_EQ(places_of(second), expected);
  EXPECT_EQ(places_of(after(second, second.source.text)), expected);
}

TEST(Numbering, OtherReadoutNodesAreNumberedInTheOrderOfTheFile) {
  const std::string b = host("b", "readouts = 1\nstorage = 2");
  const Config first = after({}, detector + control + host("a", "readouts = 1") + b);
  const Config second = after(first, detector + control + host("a", "readouts = 2") + b);
  EXPECT_EQ(second.nodes_of(Role::readout)[2].host, "b");
  EXPECT_EQ(second.nodes_of(Role::storage)[0].port, first.nodes_of(Role::storage)[0].port);
}

class InForce : public testing::Test {
 protected:
  InForce() {
    write("[cluster]\ndir = 'data'\nbuilders = 2");
    Config config = load_config(file_).value();
    config.standing = Standing::in_force;
    EXPECT_TRUE(store_copy(config, file_));
  }

  void write(const std::string& rest) const { folder_.write("one/pluck.toml", detector + rest); }
  size_t builders() const { return load_config(file_).value().nodes_of(Role::builder).size(); }

  /// Returns the copy's file.
  fs::path copy_folder() const {
    const fs::path other = fs::canonical(folder_.path()) / "two";
    fs::copy(file_.parent_path(), other, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    return other / "pluck.toml";
  }

  std::vector<std::string> differing_keys() const {
    std::vector<std::string> keys;
    const Proposal proposal = read_proposal(load_config(file_).value(), file_).value();
    std::ranges::transform(proposal.differences, std::back_inserter(keys), &Difference::key);
    return keys;
  }

  TemporaryFolder folder_;
  fs::path file_ = folder_.path() / "one/pluck.toml";
};

TEST_F(InForce, AWatchSeesEachCopyOnce) {
  CopyWatch watch(file_.parent_path() / "data", file_);
  EXPECT_TRUE(watch.look());
  EXPECT_FALSE(watch.look());
  write("[cluster]\ndir = 'data'\nbuilders = 2\ncredit_bytes = 7");
  EXPECT_TRUE(store_copy(read_proposal(watch.config().value(), file_).value().config, file_));
  EXPECT_TRUE(watch.look());
  EXPECT_EQ(watch.config().value().credit_bytes, 7);
  EXPECT_TRUE(end_copies(file_.parent_path() / "data"));
  EXPECT_TRUE(watch.look());
  EXPECT_FALSE(watch.config());
}

TEST(LiveKeys, OnlySettingsMayDifferWithinOnePlan) {
  const auto has_one_plan = [](const std::string& rest) {
    return have_one_plan(after({}, detector), after({}, detector + rest), "/etc/p.toml");
  };
  EXPECT_TRUE(has_one_plan("# A comment\n[cluster]\ndir = 'elsewhere'"));
  EXPECT_TRUE(has_one_plan("[cluster]\nformat = 6\ncredit_bytes = 9\n[admission]\nshares = { beam = 0.5 }"));
  for (const std::string rest : {"link_wait_s = 3", "hold_s = 1", "[links]\nlisten = 'any'",
                                 "[cluster]\nbuilders = 1", "[archive]\ndirs = ['/a', '/b']"}) {
    EXPECT_FALSE(has_one_plan(rest)) << rest;
  }
}

TEST(LiveKeys, AQuotaMayOnlyGrow) {
  const auto is_live = [](const char* from, const char* to) {
    return Difference{std::string(quota_key), from, to}.is_live();
  };
  EXPECT_TRUE(is_live("900", "1000"));
  EXPECT_TRUE(is_live("900", "0"));
  EXPECT_FALSE(is_live("1000", "900"));
  EXPECT_FALSE(is_live("0", "900"));
}

TEST(LiveKeys, ANodeIsStaleOnlyInWhatItsRoleReads) {
  const auto settings = [](const std::string& rest) {
    return settings_of(after({}, detector + rest), "/etc/p.toml");
  };
  const std::vector<Setting> first = settings("[cluster]\nformat = 5\n[admission]\nshares = { beam = 0.5 }");
  const std::vector<Setting> second = settings("[selection]\nseed = 3\n[admission]\ndump_s = 9");
  EXPECT_THAT(stale_keys(Role::trigger, first, second), ElementsAre("admission.shares.beam", format_key));
  EXPECT_THAT(stale_keys(Role::monitor, first, second), ElementsAre("admission.dump_s", format_key));
  EXPECT_THAT(stale_keys(Role::readout, first, second), ElementsAre(format_key));
  EXPECT_THAT(stale_keys(Role::link, first, second), IsEmpty());
  EXPECT_THAT(differing_keys(settings(""), settings("[cluster]\nformat = 6\ndir = 'other'")), IsEmpty());
}

TEST_F(InForce, TheCopyCountsUntilItIsEnded) {
  write("[cluster]\ndir = 'data'\nbuilders = 3");
  EXPECT_EQ(builders(), 2);
  EXPECT_TRUE(end_copies(file_.parent_path() / "data"));
  EXPECT_EQ(builders(), 3);
}

TEST_F(InForce, AnUnchangedFileComesBackInForceWhereNothingCanBeWritten) {
  EXPECT_TRUE(end_copies(file_.parent_path() / "data"));
  fs::create_directory(file_.parent_path() / "data/in-force/pluck.toml.copy.partial");
  EXPECT_TRUE(store_copy(load_config(file_).value(), file_));
  write("[cluster]\ndir = 'data'\nbuilders = 3");
  EXPECT_EQ(builders(), 2);
}

TEST_F(InForce, TheCopyIsFoundWithoutTheFile) {
  fs::remove(file_);
  EXPECT_EQ(builders(), 2);
}

TEST_F(InForce, TheCopyIsFoundFromABrokenFileInAFolderThatCouldTakeNoLink) {
  fs::remove(file_.parent_path() / ".pluck.toml.in-force");
  write("[cluster\n  dir = \"data\" # here\nbuilders =");
  EXPECT_EQ(builders(), 2);
}

TEST_F(InForce, ACopiedFolderIsRefusedWhileTheOriginalExists) {
  const fs::path copy = copy_folder();
  EXPECT_THAT(load_config(copy).error().message, HasSubstr("is a copy of"));
  EXPECT_TRUE(end_copies(copy.parent_path() / "data"));
  EXPECT_THAT(load_config(copy).error().message, HasSubstr("is a copy of"));
  EXPECT_EQ(builders(), 2);
}

TEST_F(InForce, ACopyThatReplacesTheOriginalUsesNoFolderOfIt) {
  const fs::path copy = copy_folder();
  fs::remove_all(file_.parent_path());
  EXPECT_EQ(load_config(copy).value().nodes_of(Role::storage)[0].dir, copy.parent_path() / "data/storage-0");
}

TEST_F(InForce, AMovedFolderIsNoCopyOfALaterClusterInItsOldPlace) {
  fs::rename(file_.parent_path(), folder_.path() / "moved");
  write("[cluster]\ndir = 'data'");
  EXPECT_TRUE(store_copy(load_config(file_).value(), file_));
  EXPECT_TRUE(load_config(folder_.path() / "moved/pluck.toml"));
}

TEST_F(InForce, ACopyAtTheSamePathOnAnotherMachineDoesNotLeadToTheOriginalsPorts) {
  const fs::path copy = copy_folder();
  fs::rename(file_.parent_path(), folder_.path() / "out of sight");
  fs::rename(copy.parent_path(), file_.parent_path());
  EXPECT_EQ(builders(), 2);
  write("[cluster]\ndir = 'data'\nbase_port = 7001");
  EXPECT_THAT(load_config(file_).error().message, HasSubstr("is a copy from"));
}

TEST_F(InForce, OtherPortsWaitInTheOwnFileAndAreRefusedInAnother) {
  write("[cluster]\ndir = '../one/data'\nbase_port = 7100");
  EXPECT_EQ(builders(), 2);
  EXPECT_THAT(load_config(copy_folder()).error().message, HasSubstr("is in use by"));
}

TEST_F(InForce, ADamagedCopyIsNotUsed) {
  folder_.write("one/data/in-force/pluck.toml.copy", "rubbish");
  write("[cluster]\ndir = 'data'\nbuilders = 3");
  EXPECT_EQ(builders(), 3);
}

TEST_F(InForce, OnlyValuesDiffer) {
  write("# A comment.\n[cluster]\nbuilders = 2\nstorage = 3\ndir = './data/'\n[admission]\nmax_wait_s = 2.0");
  EXPECT_THAT(differing_keys(), IsEmpty());
  write("[cluster]\ndir = 'data'\nbuilders = 2\n[admission]\nshares = { beam = 0.1 }\n[selection]\nseed = 5");
  EXPECT_THAT(differing_keys(), ElementsAre("admission.shares.beam", "selection.seed"));
}

}  // namespace
}  // namespace pluck
