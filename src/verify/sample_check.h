#pragma once

#include <vector>

#include "core/simulated_samples.h"
#include "records/sample_reader.h"
#include "verify/verify.h"

namespace pluck {

/// The part of `verify` that looks into records: their missing ranges are well formed, all else can be read
/// under its checksums, and simulated links' samples have the right values.
class SampleCheck final : public SampleSink {
 public:
  /// Counts fragments and bytes in the report, and adds to its faults. `waveform` is the run's, if it has
  /// one.
  SampleCheck(RunSettings settings, VerifyReport& report, Bytes waveform = {})
      : settings_(std::move(settings)),
        recipe_{settings_.simulation_seed, settings_.tracks_hz, std::move(waveform)},
        report_(report) {}

  /// Checks the record's header, and returns the slices to give to the SampleReader.
  std::vector<Record> prepare(Record record) override;

  void begin_record(const Record& /*record*/) override { found_wrong_value_ = false; }
  void on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) override;
  Result<> on_unreadable(const Record& record, Error error) override;

 private:
  bool has_sound_gaps(const Record& record) const;

  RunSettings settings_;
  SampleRecipe recipe_;
  VerifyReport& report_;
  std::vector<std::byte> expected_;
  bool found_wrong_value_ = false;
};

}  // namespace pluck
