#pragma once

#include <deque>

#include "export/object_tree.h"
#include "export/progress.h"
#include "records/sample_reader.h"

namespace pluck {

/// What a tree is told of the data that the cluster has lost.
enum class LostData : uint8_t {
  told_as_missing,
  left_open,   ///< For a comparison with a file that may have been written before the loss.
  may_be_back  ///< As `told_as_missing`, for a comparison with a file that may lack more than the cluster now
               ///< does.
};

/// How records lie in an HDF5 file: a group for each, and in it a dataset for each link.
class RecordLayout final : public SampleSink {
 public:
  RecordLayout(ObjectTree& tree, const Geometry& detector, LostData lost, SharedProgress& progress)
      : tree_(tree), detector_(detector), lost_(lost), progress_(progress) {}

  /// At least the room that a record takes in a file.
  static uint64_t bytes_of(const Record& record, const Geometry& detector);

  /// Returns the slices to give to the SampleReader, in order.
  std::vector<Record> prepare(Record record) override;
  uint64_t records() const { return records_; }

  void begin_record(const Record& slice) override;
  void begin_fragment(const Record& slice, LinkId link) override;
  void on_samples(const Record& slice, LinkId link, SampleRange range, ByteView samples) override;
  void end_fragment(const Record& slice, LinkId link) override;
  void end_record(const Record& slice) override;

 private:
  bool is_first(const Record& slice) const { return slice.stretch().begin == wholes_.front().begin; }
  SampleRange whole_samples() const { return detector_.samples_in(wholes_.front()); }
  bool is_left_open(std::span<const Gap> gaps) const;
  void add_text(const std::string& name, const std::string& text);
  void add_missing(std::span<const Gap> gaps);
  void add_rows(SampleRange range, ByteView samples);
  void fill_until(SampleIndex end);

  ObjectTree& tree_;
  Geometry detector_;
  LostData lost_;
  SharedProgress& progress_;
  std::deque<TimeRange> wholes_;  ///< The records' stretches, which their slices do not tell.
  uint64_t records_ = 0;
  SampleIndex next_row_;        ///< The current dataset has all its rows before this sample.
  bool gaps_are_open_ = false;  ///< Of the current dataset.
  std::vector<uint16_t> filler_;
};

}  // namespace pluck
