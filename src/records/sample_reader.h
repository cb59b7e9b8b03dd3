#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "blob/blob_source.h"
#include "records/losses.h"
#include "records/record.h"

namespace pluck {

/// Whether a reader has listed samples of a lost pack among those that the record lacks.
inline bool has_lost_samples(const Record& record) {
  return std::ranges::count(record.missing, GapReason::lost, &Gap::reason) > 0;
}

/// For SampleSink::largest_survey(): about a thousand indexes.
inline constexpr uint64_t quick_survey_bytes = uint64_t{4} << 30;

/// Receives records with their samples: for each record, a fragment for each of its links(), in order.
class SampleSink {
 public:
  virtual ~SampleSink() = default;

  /// Gets each record some time before its samples, with those of lost packs listed as missing. Returns what
  /// is to be delivered in its place, such as its slices_of().
  virtual std::vector<Record> prepare(Record record);
  /// A dump of which more bytes than this are asked for comes to prepare() with only the gaps that the log
  /// lists, since finding others means reading the index of each of those packs.
  virtual uint64_t largest_survey() const { return UINT64_MAX; }

  virtual void begin_record(const Record& /*record*/) {}
  virtual void begin_fragment(const Record& /*record*/, LinkId /*link*/) {}
  /// The ranges ascend, and together are exactly the record's stretch() without its missing ranges. A span
  /// may come in several parts. The bytes are valid during the call, and need not be aligned.
  virtual void on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) = 0;
  virtual void end_fragment(const Record& /*record*/, LinkId /*link*/) {}
  virtual void end_record(const Record& /*record*/) {}
  /// Ends a record that has begun and cannot be read in full. An error stops the reading; success goes on
  /// with the next record.
  virtual Result<> on_unreadable(const Record& /*record*/, Error error) {
    return tl::unexpected(std::move(error));
  }
};

/// Takes records with their lost samples listed, and has no samples read.
class HeaderSink final : public SampleSink {
 public:
  explicit HeaderSink(std::function<void(Record&&)> visit, uint64_t largest_survey = UINT64_MAX)
      : visit_(std::move(visit)), largest_survey_(largest_survey) {}

  uint64_t largest_survey() const override { return largest_survey_; }
  std::vector<Record> prepare(Record record) override {
    visit_(std::move(record));
    return {};
  }
  void on_samples(const Record& /*record*/, LinkId /*link*/, SampleRange /*range*/,
                  ByteView /*samples*/) override {}

 private:
  std::function<void(Record&&)> visit_;
  uint64_t largest_survey_;
};

/// The one place that cuts records' samples out of packs.
///
/// Each cut is the overlap of a checksummed piece with the record's window, less its missing ranges, so
/// nothing else in a pack can reach a sink. Reads run ahead of the sink within a budget of bytes, so a record
/// of any size streams through bounded memory.
class SampleReader {
 public:
  static constexpr uint64_t default_cache_bytes = 256U << 20;

  static std::unique_ptr<SampleReader> create(BlobSource& blobs, const Geometry& detector,
                                              uint64_t cache_bytes = default_cache_bytes);
  virtual ~SampleReader() = default;

  virtual bool has_room() const = 0;
  /// Queues a saved record.
  virtual void add(Record record) = 0;
  /// Passes on what has arrived, in the order of add(). Call it again after each event, until idle(), and at
  /// once if it returns true, which says that it got further.
  virtual Result<bool> deliver(SampleSink& sink) = 0;
  virtual bool idle() const = 0;
  /// The records so far that lack samples because a pack is lost.
  virtual Losses losses() const { return {}; }
};

}  // namespace pluck
