// Each folder `cluster.N` is all that is left of a cluster of an earlier version: one storage node's disk,
// and the list of its records. This version must come back from it, and find the same records, samples and
// draws.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "core/simulated_samples.h"
#include "golden/golden.h"
#include "output/record_json.h"
#include "sim/clients.h"
#include "sim/cluster.h"
#include "sim/configs.h"
#include "verify/replay.h"

namespace pluck::sim {
namespace {

namespace fs = std::filesystem;

class StoredCluster : public testing::Test, ReadObserver {
 protected:
  StoredCluster() { spdlog::set_level(spdlog::level::off); }

  void load(const fs::path& folder) {
    for (const fs::path& file : fs::directory_iterator(folder / "disk")) {
      const Bytes bytes = read_golden(file);
      disk().files[file.filename()] = {{bytes.view().begin(), bytes.view().end()}, bytes.size()};
    }
    loop_.run_for(1h);
    cluster_.start_all();
  }

  /// A released run, and then two more with every selector, a gap and an excluded link.
  void create(const fs::path& folder) {
    cluster_.start_all();
    command(StartRun{RunNumber{1}});
    loop_.run_for(1s);
    save({AllModules{}});
    command(RollRun{RunNumber{2}});
    save({ListedModules{{ModuleId{3}, ModuleId{0}}}, RandomModules{2}, SequentialModules{3},
          SequentialModules{3}, ActiveModules{{{LinkId{3}, loop_.clock(), 9}}, 1}});
    std::optional<Lineage> lineage;
    sender_.ask_head([&](const Head& head) { lineage = head.state.lineage; });
    PLUCK_CHECK(loop_.run_until([&] { return lineage.has_value(); }));
    command(ReleaseRun{RunNumber{1}, lineage->position({})});
    command(SetExcluded{{LinkId{2}, LinkId{3}}, true});
    command(RollRun{RunNumber{3}});
    save({AllModules{}, RandomModules{1}});
    command(SetPhase{RunNumber{3}, RunPhase::stopped});
    loop_.run_for(2s);
    fs::create_directories(folder / "disk");
    for (const auto& [name, contents] : disk().files) {
      expect_golden(folder / "disk" / name, Bytes::copy_of(contents.bytes));
    }
  }

  void command(Action action) {
    std::optional<Result<>> result;
    sender_.command(action, [&](Result<> given) { result = std::move(given); });
    PLUCK_CHECK(loop_.run_until([&] { return result.has_value(); }));
    EXPECT_TRUE(*result) << result->error().message;
  }

  void save(const std::vector<Selector>& selectors) {
    for (const Selector& selector : selectors) {
      sender_.submit({.key = fmt::format("k{}", sender_.attempts().size()),
                      .t = loop_.clock(),
                      .before = 20ms,
                      .after = 1ms,
                      .type = "beam",
                      .selector = selector});
    }
    EXPECT_TRUE(loop_.run_until([&] { return sender_.idle(); }));
    EXPECT_TRUE(sender_.attempts().back().complete.has_value());
  }

  /// Checks each sample and each selection on the way.
  Bytes list_records() {
    reader_.read(RunNumber{1}, {}, *this);
    EXPECT_TRUE(loop_.run_until([&] { return reader_.idle(); }));
    EXPECT_FALSE(reader_.error()) << reader_.error()->message;
    EXPECT_GT(sample_bytes_, 0);
    return Bytes::copy_of(fmt::to_string(listing_));
  }

 private:
  static Config configure() {
    Config config = small_config({.readouts = 1, .builders = 1, .storage = 2});
    config.detector = {.modules = 4, .links_per_module = 2, .channels = 2, .sample_period = 100us};
    config.selection = {.weights = {1, 2, 3, 4}, .seed = 5};
    config.simulation = {.seed = 6, .tracks_hz = 200, .faults = {{.link = LinkId{1}, .length = 10s}}};
    return config;
  }

  SimDisk& disk() { return cluster_.disk(StorageId{0}); }

  void on_head(const Head& /*head*/) override {}
  void on_samples(const Record& /*record*/, LinkId link, SampleRange range, ByteView samples) override {
    std::vector<std::byte> expected(samples.size());
    simulate_samples({config_.simulation.seed, config_.simulation.tracks_hz}, config_.detector, link, range,
                     expected);
    EXPECT_THAT(expected, testing::ElementsAreArray(samples));
    sample_bytes_ += samples.size();
  }
  void end_record(const Record& record) override {
    append_record_line(listing_, record);
    accepted_.push_back(record.accepted);
  }
  void end_run(const RunInfo& run, const RecordQuery& /*query*/) override {
    Replay replay(run.settings);
    for (const Accepted& accepted : std::exchange(accepted_, {})) {
      replay.next(accepted);
    }
    EXPECT_THAT(replay.faults().described, testing::IsEmpty());
  }

  const Config config_ = configure();
  SimLoop loop_;
  Cluster cluster_{loop_, config_};
  Sender sender_{cluster_.network, config_, "client", [](const Attempt& /*attempt*/) {}};
  Reader reader_{cluster_.network, config_, *cluster_.archive};
  Text listing_;
  std::vector<Accepted> accepted_;
  uint64_t sample_bytes_ = 0;
};

TEST_F(StoredCluster, OfTheFirstFormatsComesBackAndGoesOn) {
  const fs::path folder = "cluster.1";
  fs::exists(folder) ? load(folder) : create(folder);
  expect_golden(folder / "records.jsonl", list_records());
  command(StartRun{RunNumber{4}});
  save({AllModules{}});
}

}  // namespace
}  // namespace pluck::sim
