#include <gmock/gmock.h>

#include "support/fake_log.h"
#include "verify/log_audit.h"
#include "verify/replay.h"
#include "verify/sample_check.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class VerifyTest : public testing::Test, public FakeLog {
 protected:
  std::vector<std::string> check(const Record& one) {
    VerifyReport report;
    SampleCheck checker(settings, report);
    EXPECT_TRUE(read({one}, checker));
    return report.faults.described;
  }

  std::vector<std::string> audit() {
    VerifyReport report;
    LogAudit auditor(blobs, info(), {}, report);
    while (!auditor.poll()) {
      EXPECT_TRUE(blobs.serve());
    }
    return report.faults.described;
  }
};

TEST_F(VerifyTest, FindsShiftedSamplesAndBadMissingRanges) {
  EXPECT_THAT(check(record(samples(0, 50), {write_pack({piece(0, {samples(0, 50)})}, 1)})),
              ElementsAre(HasSubstr("wrong value")));
  const PackRef pack = write_pack({piece(0, {samples(0, 50)})});
  EXPECT_THAT(check(record(samples(0, 50), {pack})), IsEmpty());
  EXPECT_THAT(check(record(samples(0, 50), {pack}, {{LinkId{0}, samples(49, 51)}})),
              ElementsAre(HasSubstr("malformed")));
  EXPECT_THAT(check(record(samples(0, 50), {pack}, {{LinkId{3}, samples(1, 2)}})),
              ElementsAre(HasSubstr("malformed")));
}

TEST_F(VerifyTest, FindsLostAndDoubledRecordsAndSingleCopies) {
  const PackRef pack = write_pack({piece(0, {samples(0, 5)})});
  write({.accepted = {accepted(1, samples(0, 5))}, .packs = {pack}, .saved = {{trigger_id(run, 1), {0}}}});
  EXPECT_THAT(audit(), IsEmpty());
  blobs.single_copy = pack.blob.id;
  EXPECT_THAT(audit(), ElementsAre("a pack of log page 2 has only one good copy, on storage-0"));
  blobs.single_copy = head.id;
  write(
      {.accepted = {accepted(2, samples(0, 5)), accepted(4, samples(0, 5))}, .saved = {saved(1), saved(4)}});
  EXPECT_THAT(audit(), testing::UnorderedElementsAre("trigger 4 was accepted where 3 was due",
                                                     "trigger 1 has a second record",
                                                     "log page 2 has only one good copy, on storage-0",
                                                     "triggers 2 to 3 have no record"));
}

TEST_F(VerifyTest, ReplayKeepsItsOwnCursor) {
  Replay replay(settings);
  Accepted entry = accepted(1, samples(0, 5), {ModuleId{0}, ModuleId{1}, ModuleId{2}});
  entry.decision.selector = SequentialModules{3};
  replay.next(entry);
  EXPECT_EQ(replay.faults().count, 0);
  ++entry.trigger;
  EXPECT_THAT(replay.next(entry), ElementsAre(ModuleId{0}, ModuleId{1}, ModuleId{3}));
  EXPECT_THAT(replay.faults().described, ElementsAre(HasSubstr("cursor"), HasSubstr("[0,1,3]")));
}

}  // namespace
}  // namespace pluck
