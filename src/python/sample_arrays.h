#pragma once

#include <cstdlib>
#include <vector>

#include "records/sample_reader.h"

namespace pluck {

struct StreamedRecord {
  struct Free {
    void operator()(void* memory) const { std::free(memory); }
  };

  Record record;
  /// By link, sample and channel, with zeros in the gaps. Null unless samples were asked for.
  std::unique_ptr<std::byte, Free> samples;
};

using ReadSamples = std::function<Result<>(std::span<const Record>, SampleSink&)>;

/// With the samples that `read` gives, unless it is null. It throws if that fails.
std::vector<StreamedRecord> as_streamed(std::vector<Record> records, const Geometry& detector,
                                        const ReadSamples& read);

}  // namespace pluck
