// A page that outgrew max_blob_bytes would end the leader, and then each successor that inherits its
// triggers.
#include "format/builder_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// Makes each builder report every other sample of its job as missing.
class Shredder {
 public:
  Shredder(Geometry detector, std::vector<Gap>& reported) : detector_(detector), reported_(&reported) {}

  void operator()(NodeId /*from*/, NodeId /*to*/, std::vector<Message>& messages) {
    const Message message = messages.front();
    dispatch<Job>(message, [&](const Job& job) { jobs_[job.number] = job; });
    dispatch<JobDone>(message, [&](JobDone done) {
      for (Part& part : done.parts) {
        for (const ModuleRanges& wanted : jobs_.at(done.number).wanted) {
          if (const LinkId link = detector_.links_of(wanted.module).begin; part.links.contains(link)) {
            shred(link, wanted.ranges, part.gaps);
          }
        }
        reported_->insert(reported_->end(), part.gaps.begin(), part.gaps.end());
      }
      messages.front().body = encode(done, newest_version);
    });
  }

 private:
  static void shred(LinkId link, const std::vector<SampleRange>& ranges, std::vector<Gap>& gaps) {
    for (const SampleRange range : ranges) {
      for (SampleIndex sample = range.begin; sample < range.end; sample = sample + 2) {
        gaps.push_back({link, {sample, sample + 1}});
      }
    }
  }

  Geometry detector_;
  std::vector<Gap>* reported_;
  std::map<JobNumber, Job> jobs_;
};

TEST(PageSize, ARecordWithMillionsOfGapsListsThemExactly) {
  spdlog::set_level(spdlog::level::off);
  Config config = small_config();
  config.detector = {.modules = 4, .links_per_module = 1, .channels = 1, .sample_period = 250ns};
  Trial trial(1, config);
  trial.begin();
  trial.run_for(config.buffer);
  std::vector<Gap> reported;
  trial.cluster.network.tap = [tap = trial.cluster.network.tap, shred = Shredder(config.detector, reported)](
                                  NodeId from, NodeId to, std::vector<Message>& messages) mutable {
    tap(from, to, messages);
    shred(from, to, messages);
  };
  const Attempt& attempt =
      trial.submit({.key = "torn", .t = trial.loop.clock(), .before = 1100ms, .selector = AllModules{}});
  ASSERT_TRUE(trial.await("its record", [&] { return attempt.complete.has_value(); }))
      << testing::PrintToString(trial.findings.all());

  const std::vector<Gap>& missing = trial.ledger.find(*attempt.trigger)->missing;
  EXPECT_GT(reported.size(), 8'000'000);
  merge_gaps(reported);
  EXPECT_TRUE(missing == reported);
  EXPECT_THAT(trial.findings.all(), testing::IsEmpty());
}

}  // namespace
}  // namespace pluck::sim
