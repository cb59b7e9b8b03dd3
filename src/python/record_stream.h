#pragma once

#include <cstdlib>
#include <vector>

#include "client/run_watch.h"
#include "python/waiting.h"

namespace pluck {

struct StreamedRecord {
  struct Free {
    void operator()(void* memory) const { std::free(memory); }
  };

  Record record;
  /// By link, sample and channel, with zeros in the gaps. Null unless samples were asked for.
  std::unique_ptr<std::byte, Free> samples;
};

/// A run's records in batches, for a caller that pulls them. Each batch is read to its end before it is
/// returned, so however long the caller takes over it, no read of samples is left to time out.
class RecordStream final : private SampleSink {
 public:
  struct Options {
    bool with_samples = false;
    bool follow = false;  ///< Whether to go on until the run has stopped.
  };

  RecordStream(std::shared_ptr<ReadTarget> target, RunNumber run, RecordQuery query, Options options);

  const Geometry& detector() const { return run_.settings.detector; }
  /// Waits for at least one record. Empty at the end, where it throws if anything was lost.
  std::vector<StreamedRecord> next_batch();

 private:
  void gather();
  void note_lost_tail();
  Result<> read_samples();
  void await_later_head();
  std::vector<Record> prepare(Record record) override;
  void on_samples(const Record& slice, LinkId link, SampleRange range, ByteView samples) override;
  uint64_t sample_bytes_of(const Record& record) const;

  std::shared_ptr<ReadTarget> target_;
  Options options_;
  std::unique_ptr<Reader> client_;
  std::optional<RunWatch> watch_;
  RunInfo run_;
  RangeSet<uint64_t> numbers_;  ///< Those that were asked for. Empty for all.
  RecordScan scan_;
  std::unique_ptr<SampleReader> reader_;
  std::vector<StreamedRecord> batch_;
  Losses losses_;
  size_t prepared_ = 0;  ///< How many of the batch have had their lost samples listed.
  size_t filling_ = 0;   ///< The record of the batch that samples last came for.
};

}  // namespace pluck
