#include "client/reader.h"

#include <gmock/gmock.h>

#include "support/fake_log.h"

namespace pluck {
namespace {

class FakeReader final : public Reader {
 public:
  explicit FakeReader(FakeLog& log) : log_(log) {}
  ~FakeReader() override { leave_folders(); }

  Result<std::vector<RunSummary>> runs() override { return std::vector<RunSummary>(); }
  Result<RunNumber> latest_run() override { return FakeLog::run; }
  Result<RunInfo> find_run(RunNumber /*run*/) override { return log_.info(); }
  Result<Head> head_for(const RunInfo& /*run*/) override { return log_.head_message(); }
  void work_until(const std::function<bool()>& done) override {
    while (!done()) {
      log_.blobs.serve();
    }
  }
  void work_again() override {}

 private:
  BlobSource* storage_nodes() override { return &log_.blobs; }

  FakeLog& log_;
};

TEST(Reader, GivesAllRecordsAndThenFailsIfADumpsListOfGapsIsShort) {
  FakeLog log;
  Accepted dump = FakeLog::accepted(1, samples(0, 100));
  dump.decision.dump = true;
  Saved shortened = FakeLog::saved(1);
  shortened.missing = {{LinkId{0}, samples(5, 8)}};
  log.write({.accepted = {dump, FakeLog::accepted(2, samples(0, 10))}});
  const DumpSaved entry{.accepted = dump, .run = {{log.settings}, PageNumber{1}}, .has_more_gaps = true};
  log.write({.events = {{FakeLog::run, {}, entry}}, .saved = {shortened, FakeLog::saved(2)}});

  RunInfo released = log.info();
  released.released = true;
  std::vector<uint64_t> numbers;
  const Result<> read = FakeReader(log).read_records(released, {}, [&](const Record& record) {
    numbers.push_back(record.number());
    return Result<>();
  });
  EXPECT_THAT(numbers, testing::ElementsAre(1, 2));
  ASSERT_TRUE(is_lost(read));
  EXPECT_THAT(read.error().message, testing::HasSubstr("record 1 of run 1 has more gaps"));
}

}  // namespace
}  // namespace pluck
