// A record as a grid of wire against time, of bounded size whatever the record's.
//
// Wires count from 0 through the channels of the record's links, in order, and samples from 0 at the start of
// its window. A cell shows the highest value in it, so a short pulse survives any reduction, and it is marked
// as a gap if a single sample of it is missing.
#pragma once

#include <vector>

#include "records/sample_reader.h"

namespace pluck {

/// The most sample bytes that are read for one picture.
inline constexpr uint64_t max_picture_bytes = 128U << 20;
inline constexpr int64_t max_picture_rows = 800;
inline constexpr int64_t max_picture_columns = 1600;

struct View {
  Range<int64_t> wires{0, std::numeric_limits<int64_t>::max()};
  Range<int64_t> samples{0, std::numeric_limits<int64_t>::max()};
  int64_t rows = max_picture_rows;
  int64_t columns = max_picture_columns;
};

class Picture final : public SampleSink {
 public:
  /// Shows as much of `wanted` as exists and is within the limits, cutting its later samples first.
  Picture(const Geometry& detector, const Record& record, const View& wanted);

  const View& view() const { return view_; }
  /// The part of the record to pass to a SampleReader, with this as its sink. It then lists lost samples too.
  const Record& part() const { return part_; }

  /// Row by row.
  const std::vector<uint16_t>& peaks() const { return peaks_; }
  /// Likewise: 0, or 1 + the GapReason.
  const std::vector<uint8_t>& gaps() const { return gaps_; }

  std::vector<Record> prepare(Record record) override;
  void on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) override;

 private:
  void narrow_part();
  void mark(const Gap& gap);
  int64_t first_wire_of(LinkId link) const;
  Range<int64_t> visible_wires_of(LinkId link) const;
  size_t row_start(int64_t wire) const;
  size_t column_of(SampleIndex sample) const;

  Geometry detector_;
  View view_;
  Record part_;
  int64_t first_wire_ = 0;  ///< Of part_.
  SampleRange samples_;     ///< Of part_.
  std::vector<uint16_t> peaks_;
  std::vector<uint8_t> gaps_;
};

}  // namespace pluck
