// Checks what a reader gets against the ledger and the sample generator: promises 1 and 2, from the outside.
#pragma once

#include "sim/clients.h"
#include "sim/clock_passes.h"
#include "sim/ledger.h"

namespace pluck::sim {

class RecordChecker final : public ReadObserver {
 public:
  RecordChecker(SimLoop& loop, const Config& config, const Ledger& ledger, const ClockPasses& passes,
                Findings& findings)
      : loop_(loop), config_(config), ledger_(ledger), passes_(passes), findings_(findings) {}

  /// A pass begins now, so it must see everything that has been committed, opening pages aside.
  void begin_pass();

  void on_head(const Head& head) override;
  std::vector<Record> prepare(Record record) override;
  void begin_record(const Record& record) override;
  /// The same for a record that may list lost samples beside its own gaps.
  void begin_damaged_record(const Record& record);
  void on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) override;
  void end_record(const Record& record) override;
  void end_run(const RunInfo& run, const RecordQuery& query) override;

 private:
  void check_pass(const Record& record, LinkId link, SampleRange range, const ClockPasses::Set& passes);

  SimLoop& loop_;
  const Config& config_;
  const Ledger& ledger_;
  const ClockPasses& passes_;
  Findings& findings_;
  Duration began_at_{};
  PageNumber least_head_;
  std::set<TriggerId> seen_;
  std::map<LinkId, std::vector<SampleRange>> covered_;  ///< In the current record, by samples or by gaps.
  std::map<LinkId, ClockPasses::Set> passes_of_;        ///< Those that all samples of the current record fit.
  /// The samples of all complete records, by the passes that they fit.
  std::map<LinkId, std::map<std::vector<Range<uint32_t>>, SampleSet>> complete_;
};

}  // namespace pluck::sim
