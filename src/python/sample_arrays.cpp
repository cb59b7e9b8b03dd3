#include "python/sample_arrays.h"

#include <cstring>

#include "python/waiting.h"

namespace pluck {
namespace {

class ArrayFiller final : public SampleSink {
 public:
  explicit ArrayFiller(const Geometry& detector) : detector_(detector) {}

  std::vector<Record> prepare(Record record) override {
    StreamedRecord& streamed = batch_.emplace_back(StreamedRecord{record});
    // One byte more, since calloc may answer a request for none with null.
    streamed.samples.reset(static_cast<std::byte*>(std::calloc(record.sample_bytes(detector_) + 1, 1)));
    if (!streamed.samples) {
      throw std::bad_alloc();
    }
    return slices_of(std::move(record), detector_);
  }

  void begin_record(const Record& slice) override {
    while (batch_.at(filling_).record.number() != slice.number() ||
           batch_[filling_].record.stretch().end < slice.stretch().end) {
      ++filling_;
    }
    whole_ = detector_.samples_in(batch_[filling_].record.stretch());
    bytes_ = batch_[filling_].record.sample_bytes(detector_);
    fragment_ = 0;
  }

  void on_samples(const Record& /*slice*/, LinkId /*link*/, SampleRange range, ByteView samples) override {
    const uint64_t offset =
        (fragment_ * whole_.size() + (range.begin - whole_.begin)) * detector_.sample_bytes();
    PLUCK_CHECK(offset + samples.size() <= bytes_);
    std::memcpy(batch_[filling_].samples.get() + offset, samples.data(), samples.size());
  }

  void end_fragment(const Record& /*slice*/, LinkId /*link*/) override { ++fragment_; }

  std::vector<StreamedRecord> take() { return std::move(batch_); }

 private:
  Geometry detector_;
  std::vector<StreamedRecord> batch_;
  size_t filling_ = 0;  ///< The record that samples come for.
  SampleRange whole_;
  uint64_t bytes_ = 0;
  uint64_t fragment_ = 0;
};

}  // namespace

std::vector<StreamedRecord> as_streamed(std::vector<Record> records, const Geometry& detector,
                                        const ReadSamples& read) {
  if (read && !records.empty()) {
    return or_raise(again_after_loss([&] {
      ArrayFiller filler(detector);
      return read(records, filler).map([&] { return filler.take(); });
    }));
  }
  std::vector<StreamedRecord> batch;
  batch.reserve(records.size());
  for (Record& record : records) {
    batch.push_back({std::move(record)});
  }
  return batch;
}

}  // namespace pluck
