#include "sim/archiving.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using FullThirdDisk = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, FullThirdDisk, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(FullThirdDisk, IsFreedEachTimeThoughItHasNoRoomForAPage) {
  Trial& trial = begin(with_archive(small_config(), 10min));
  SimDisk& disk = trial.cluster.disk(StorageId{2});
  const auto has_packs = [&] {
    return std::ranges::any_of(trial.deletions.pack_files(),
                               [](const std::string& file) { return file.starts_with("storage-2"); });
  };
  for (RunNumber next{2}; next < RunNumber{5} && trial.findings.all().empty(); ++next) {
    for (int sent = 0; sent < 100 && !has_packs(); ++sent) {
      answered(trial.submit(decision(AllModules{}, 0s, 200ms)));
      trial.run_for(200ms);
    }
    ASSERT_TRUE(has_packs());
    trial.faults.trouble_disk(StorageId{2}, Faults::DiskTrouble::full, 1h);
    disk.keep(0);
    disk.conditions.capacity = disk.used_bytes();
    carry_out(RollRun{next});
    trial.await("the full node to delete", [&] { return !has_packs(); }, 30s);
    trial.faults.heal();
  }
  require_all_archived(trial);
}

}  // namespace
}  // namespace pluck::sim
