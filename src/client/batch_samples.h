#pragma once

#include "client/reader.h"

namespace pluck {

/// Reads the samples of records that the caller holds. Successive batches of one run share a cache.
class BatchSamples {
 public:
  explicit BatchSamples(Reader& reader) : reader_(reader) {}

  Result<> read(const RunInfo& run, std::span<const Record> records, SampleSink& sink, Losses& losses);

 private:
  Reader& reader_;
  RunNumber run_;
  std::unique_ptr<SampleReader> samples_;
};

}  // namespace pluck
