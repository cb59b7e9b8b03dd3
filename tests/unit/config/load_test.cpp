#include "config/load.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/limits.h"
#include "config/profiles.h"
#include "format/configuration.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

/// Six lines.
const std::string minimal =
    "[detector]\nmodules = 4\nlinks_per_module = 10\nchannels = 64\nsample_period_ns = 640\nbuffer_s = 10\n";

std::string changed(const std::string& from, const std::string& to) {
  return absl::StrReplaceAll(minimal, {{from, to}});
}

Config parsed(const std::string& text) {
  Result<Config> config = parse_config(text, "/somewhere/pluck.toml");
  EXPECT_TRUE(config) << config.error().message;
  return config.value_or(Config{});
}

std::string refusal(const std::string& text) {
  const Result<Config> config = parse_config(text, "p.toml");
  return config || config.error().kind != Error::Kind::bad_input ? "not refused" : config.error().message;
}

TEST(Load, HitsAddAFinderBesideEachReadoutNodeAndChangeNoPlan) {
  const Config before = parsed(minimal);
  const Config config = parsed(minimal + "[hits]\nthreshold = 60\nmasked = [\"39:63\", \"2:0\"]\n");
  EXPECT_EQ(config.hits.max_rate_hz, 7812);
  EXPECT_THAT(config.hits.masked, ElementsAre(LinkChannel{LinkId{2}, 0}, LinkChannel{LinkId{39}, 63}));
  EXPECT_EQ(shape_of(config), shape_of(before));
  EXPECT_EQ(addresses_of(config), addresses_of(before));
  EXPECT_EQ(config.source.places.size(), before.source.places.size());
  ASSERT_EQ(config.nodes.size(), before.nodes.size() + 4);
  const Node& finder = config.nodes.back();
  EXPECT_EQ(config.find_node("finder-3"), finder.id);
  EXPECT_EQ(finder.port, before.nodes_of(Role::storage).back().port + 4);
  EXPECT_EQ(finder.dir, "/somewhere/state/finder-3");
}

TEST(Load, WrongHitSettingsAreRefused) {
  const std::string on = "[hits]\nthreshold = 60\n";
  for (const auto& [text, cause] : std::initializer_list<std::pair<std::string, std::string>>{
           {minimal + "[hits]\n", "hits.threshold: is missing"},
           {minimal + "[hits]\nthreshold = 0\n", "from 1 to 65534"},
           {minimal + on + "max_rate_hz = 2000000\n", "from 1 to 1562500"},
           {minimal + on + "masked = [\"7\"]\n", "not a link and a channel"},
           {minimal + on + "masked = [\"7:-1\"]\n", "not a link and a channel"},
           {minimal + on + "masked = [\"40:0\"]\n", "the last is 39:63"},
           {minimal + on + "masked = [\"0:64\"]\n", "the last is 39:63"},
           {minimal + on + "treshold = 1\n", "treshold"},
           {changed("640", "5000000") + on, "raise detector.buffer_s to 10.24"},
           {changed("modules = 4", "modules = 400") + on + "[cluster]\nreadouts = 1\n", "more readout nodes"},
           {minimal + on + "[cluster]\nbase_port = 65510\n", "the finders' ports"}}) {
    EXPECT_THAT(refusal(text), HasSubstr(cause));
  }
}

TEST(Load, AnArchiveHasTwoFoldersAndAddsOneNodeAfterAllOthers) {
  const Config config = parsed(minimal + "[archive]\ndirs = [\"a/\", \"/mnt/b\"]\n");
  EXPECT_THAT(config.archive.dirs, ElementsAre("/somewhere/a", "/mnt/b"));
  EXPECT_FALSE(config.archive.same_filesystem);
  ASSERT_EQ(config.nodes.size(), parsed(minimal).nodes.size() + 1);
  EXPECT_EQ(std::ranges::max(config.nodes, {}, &Node::port).name, "archiver-0");
  for (const auto& [keys, cause] : {std::pair("", "must list two folders, not 0"),
                                    {R"(dirs = "a")", "not 1"},
                                    {R"(dirs = ["a", "./a"])", "twice"},
                                    {R"(dirs = ["a", "~/b"])", "not expanded"},
                                    {"same_filesystem = 1", "true or false"}}) {
    EXPECT_THAT(refusal(minimal + "[archive]\n" + keys), HasSubstr(cause));
  }
}

TEST(Load, FillsInDefaults) {
  const Config config = parsed(minimal + "[simulation]\nseed = 9\n");
  EXPECT_EQ(config.detector, (Geometry{4, 10, 64, 640ns}));
  EXPECT_EQ(config.buffer, 10s);
  EXPECT_EQ(config.dir, "/somewhere/state");
  EXPECT_EQ(config.selection.seed, 9);
  EXPECT_THAT(config.selection.weights, ElementsAre(1, 1, 1, 1));
  EXPECT_THAT(config.nodes, Each(testing::Field(&Node::address, "127.0.0.1")));
}

TEST(Load, ReadsEveryKey) {
  const Config config = parsed(minimal + R"(hold_s = 2.5
    link_wait_s = 0.3
    [cluster]
    layout = "striped"
    credit_bytes = 200_000
    storage_quota_bytes = 5_000_000_000
    [selection]
    weights = [0, 1, 2, 3]
    min_charge = -7
    seed = 77
    [admission]
    max_wait_s = 4
    shares = { beam = 0.25 }
    [simulation]
    tracks_hz = 3
    [[simulation.fault]]
    kind = "clock_jump"
    link = 39
    start_s = 1
    length_s = 2
    every_s = 3
    offset_s = -4)");
  EXPECT_EQ(std::tuple(config.hold, config.link_wait, config.max_wait), std::tuple(2500ms, 300ms, 4s));
  EXPECT_EQ(config.layout, LinkLayout::striped);
  EXPECT_EQ(config.credit_bytes, 200'000);
  EXPECT_EQ(config.storage_quota_bytes, 5'000'000'000);
  EXPECT_THAT(config.selection, testing::FieldsAre(ElementsAre(0, 1, 2, 3), -7, 77));
  EXPECT_THAT(config.shares, ElementsAre(testing::FieldsAre("beam", 0.25)));
  EXPECT_EQ(config.simulation.tracks_hz, 3);
  EXPECT_THAT(config.simulation.faults,
              ElementsAre(testing::FieldsAre(LinkFault::Kind::clock_jump, LinkId{39}, 1s, 2s, 3s, -4s)));
}

TEST(Load, DefaultHoldIsWhatFitsWithinBounds) {
  EXPECT_EQ(parsed(minimal).hold, 5s);
  EXPECT_EQ(parsed(changed("= 640", "= 25600")).hold, 10'737ms);  // 2 GiB at 200 MB/s.
  EXPECT_EQ(parsed(changed("= 640", "= 1000000")).hold, 40s);
}

TEST(Load, TakesFilesAsWindowsSavesThem) {
  EXPECT_EQ(parsed("\xEF\xBB\xBF" + changed("\n", "\r\n")).detector, parsed(minimal).detector);
}

TEST(Load, NamesThePlaceAndTheCause) {
  EXPECT_THAT(refusal(changed("buffer_s", "bufer_s")),
              StartsWith("p.toml:6: detector.bufer_s: unknown key; did you mean buffer_s?"));
  EXPECT_EQ(refusal(minimal + "builders = 2"),
            "p.toml:7: detector.builders: unknown key; it belongs under [cluster]");
  EXPECT_EQ(refusal(changed("= 4", "= \"4\"")),
            "p.toml:2: detector.modules: must be a whole number from 1 to 4096, not the text \"4\"");
  EXPECT_EQ(refusal(changed("channels = 64\n", "")), "p.toml:1: detector.channels: is missing");
  EXPECT_THAT(refusal(changed("= 640", "= 640 ns")), StartsWith("p.toml:5: "));
  EXPECT_THAT(refusal(minimal + "[cluster]\ndir = “state”\n"), HasSubstr("in the line \"dir = “state”\""));
  EXPECT_THAT(refusal(std::string("#\0 \0", 4)), HasSubstr("must be TOML in UTF-8"));
  EXPECT_THAT(refusal(changed("= 640", "= 64e1")), HasSubstr("with no point or exponent"));
  EXPECT_THAT(refusal(minimal + "[cluster]\nreadouts = 41\nstorage = 1"),
              AllOf(HasSubstr(":8: cluster.readouts"), HasSubstr(":9: cluster.storage")));
}

TEST(Load, RefusesWhatMakesNoSense) {
  for (const auto& [text, key] : std::vector<std::pair<std::string, std::string>>{
           {"hold_s = nan", "hold_s"},
           {"hold_s = inf", "hold_s"},
           {"hold_s = true", "hold_s"},
           {"[cluster]\nbuilders = 2.5", "builders"},
           {"[cluster]\ndir = \"\"", "dir"},
           {"[cluster]\ndir = \"~/state\"", "dir"},
           {"[cluster]\ndir = \"$HOME/state\"", "dir"},
           {"[[host]]\nname = \"ro{08..10}\"\naddress = \"10.0.0.{08..10}\"", "address"},
           {"[cluster]\nlayout = \"stripes\"", "layout"},
           {"[[cluster]]", "cluster"},
           {"[selection]\nweights = [1, 1]", "weights"},
           {"[selection]\nweights = [0, 0, 0, 0]", "weights"},
           {"[admission]\nshares = {a = 0.5, b = 0.5}", "shares"},
           {"[simulation]\nseed = 4294967296", "seed"},
           {"[[simulation.fault]]\nkind = \"drop\"\nlink = 40\nlength_s = 1", "link"},
           {"[[simulation.fault]]\nkind = \"clock_jump\"\nlink = 0\nlength_s = 1", "offset_s"}}) {
    EXPECT_THAT(refusal(minimal + text), HasSubstr(key + ": ")) << text;
  }
}

TEST(Load, LimitsHoldJustUnderAndJustOver) {
  EXPECT_EQ(parsed(changed("= 4", "= 4096")).detector.modules, max_modules);
  EXPECT_THAT(refusal(changed("= 4", "= 4097")), HasSubstr("modules"));
  EXPECT_EQ(parsed(changed("= 64\n", "= 819\n")).detector.channels, 819);
  EXPECT_THAT(refusal(changed("= 64\n", "= 820\n")), HasSubstr("8200 channels in a module"));
  // The cluster has 14 + 4 + 4 + 3 ports.
  EXPECT_EQ(parsed(minimal + "[cluster]\nbase_port = 65511").nodes_of(Role::storage).back().port, 65535);
  EXPECT_THAT(refusal(minimal + "[cluster]\nbase_port = 65512"), HasSubstr("needs 25 ports"));
}

TEST(Load, SurvivesTheDeepestKey) {
  std::string key = "a";
  for (int dots = 0; dots < max_dots_in_line; ++dots) {
    key += ".a";
  }
  const std::string deepest = fmt::format("[{0}]\n{0} = [\n{{{0} = [\n{{{0} = 1}}]}}]", key);
  EXPECT_THAT(refusal(deepest), HasSubstr("a: unknown key"));
  EXPECT_THAT(refusal(key + ".a = 1"), HasSubstr("1000 dots"));
}

TEST(Load, DirIsTheSameHoweverItIsReachedAndWhetherOrNotItExists) {
  const TemporaryFolder folder;
  const std::filesystem::path real = std::filesystem::canonical(folder.path()) / "real";
  std::filesystem::create_directory(real);
  std::filesystem::create_directory_symlink(real, folder.path() / "alias");
  const auto dir = [&] {
    return parse_config(minimal + "[cluster]\ndir = \"./a/b/\"", folder.path() / "alias/p.toml")
        ->dir.native();
  };
  EXPECT_EQ(dir(), (real / "a/b").native());
  std::filesystem::create_directories(real / "a/b");
  EXPECT_EQ(dir(), (real / "a/b").native());
}

TEST(Load, NamesTheLineOfAnAccentedLetterOutsideQuotes) {
  for (const char* line : {"\u00e9 = 1", "hold_s = \u03a9", "hold_s = 1 \u00b5s"}) {
    EXPECT_THAT(refusal(minimal + line), HasSubstr("p.toml:7"));
  }
}

TEST(Load, RefusesWhatIsNoConfigurationFile) {
  EXPECT_THAT(load_config("/no/such.toml").error().message, HasSubstr("No such file"));
  EXPECT_THAT(load_config("/tmp").error().message, HasSubstr("Is a directory"));
  EXPECT_THAT(load_config("/dev/zero").error().message, HasSubstr("at most"));
}

TEST(Profiles, EachReadsBackAsItself) {
  for (const Profile& profile : profiles()) {
    const Config config = parsed(config_text(profile));
    EXPECT_EQ(config.detector, profile.detector);
    EXPECT_EQ(config.buffer, profile.buffer);
    EXPECT_EQ(config.nodes_of(Role::readout).size(), profile.readouts);
  }
  EXPECT_FALSE(find_profile("narrow"));
}

TEST(Profiles, FullHasABuilderAndAStorageNodeBesideEachStripeAndTheLogOnControlHosts) {
  const Config config = parsed(config_text(find_profile("full").value()));
  EXPECT_EQ(config.layout, LinkLayout::striped);
  EXPECT_EQ(config.hold, 3s);
  EXPECT_EQ(config.nodes_of(Role::builder).size(), 150);
  EXPECT_EQ(config.nodes_of(Role::storage).size(), 153);
  const auto count_beside = [&](const Node& node, Role role) {
    return std::ranges::count(config.nodes_of(role), node.host, &Node::host);
  };
  for (const Node& node : config.nodes_of(Role::readout)) {
    EXPECT_EQ(count_beside(node, Role::builder), 1);
    EXPECT_EQ(count_beside(node, Role::storage), 1);
  }
  for (const Node& node : config.nodes_of(Role::trigger)) {
    EXPECT_EQ(count_beside(node, Role::readout), 0);
    EXPECT_EQ(count_beside(node, Role::etcd), 1);
    EXPECT_EQ(count_beside(node, Role::storage), 1);
  }
}

TEST(Profiles, ArrayStripesThirtyLinksOnEachOf200HostsAndEachModuleWithinOneRack) {
  const Config config = parsed(config_text(find_profile("array").value()));
  ASSERT_EQ(config.nodes_of(Role::readout).size(), 200);
  EXPECT_EQ(config.nodes_of(Role::readout).back().host, "daq200");
  EXPECT_EQ(config.nodes_of(Role::storage).size(), 203);
  EXPECT_EQ(config.links_of_readout(199).size(), 30);
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    ASSERT_EQ(runs.size(), 10);
    EXPECT_EQ(runs.front().readout / 20, runs.back().readout / 20);
  }
}

TEST(Profiles, AWaveformReadsBackWithItsChecksumAndIsRefusedWithoutOne) {
  const WaveformFile waveform{"/no such/\"wires'.u16", Checksum{0xab}};
  std::string text = config_text(profiles().front(), waveform);
  const WaveformFile read = parsed(text).simulation.waveform.value();
  EXPECT_EQ(read.path, waveform.path);
  EXPECT_EQ(read.checksum, waveform.checksum);
  text.insert(text.find("waveform_checksum"), "# ");
  EXPECT_THAT(parse_config(text, "p.toml").error().message, HasSubstr("pluck init --waveform"));
}

}  // namespace
}  // namespace pluck
