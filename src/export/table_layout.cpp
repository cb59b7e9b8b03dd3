#include "export/table_layout.h"

#include <cstring>

#include "export/object_tree.h"

namespace pluck {
namespace {

constexpr int64_t records_per_index_row = 4096;
constexpr int64_t rows_per_checkpoint = 256;
/// With it, the upper byte of nearly every difference is 0. See journal/samples-as-tables.md.
constexpr uint16_t difference_offset = 128;
/// Of the cells in all tables, before they are compressed.
constexpr uint64_t record_bytes = 256;
constexpr uint64_t place_bytes = 64;
constexpr uint64_t gap_bytes = 56;

/// Writes each sample as its difference from the row before.
class DifferenceWriter final : public SampleSink {
 public:
  DifferenceWriter(TableFile& file, const Geometry& detector, SharedProgress& progress)
      : detector_(detector),
        progress_(progress),
        differences_(file.grid("samples/differences", detector.channels)),
        checkpoints_(file.grid("checkpoints/values", detector.channels)),
        values_((rows_per_checkpoint + 1) * detector.channels),
        steps_(rows_per_checkpoint * detector.channels) {
    file.attribute("difference_offset", difference_offset);
    file.attribute("rows_per_checkpoint", rows_per_checkpoint);
  }

  uint64_t rows() const { return rows_; }

  /// The strips list what was lost when the tables were made.
  uint64_t largest_survey() const override { return 0; }
  void begin_fragment(const Record& strip, LinkId /*link*/) override {
    rest_ = detector_.samples_in(strip.window());
  }
  void on_samples(const Record& /*strip*/, LinkId /*link*/, SampleRange range, ByteView samples) override {
    add_until(range.begin, {});
    add_until(range.end, samples);
    progress_.sample_bytes += samples.size();
  }
  void end_fragment(const Record& /*strip*/, LinkId /*link*/) override { add_until(rest_.end, {}); }

 private:
  /// Without `samples` they are missing.
  void add_until(SampleIndex end, ByteView samples) {
    const size_t channels = detector_.channels;
    while (rest_.begin < end) {
      if (rows_ % rows_per_checkpoint == 0) {
        checkpoints_.add_rows(std::span(values_).first(channels));
      }
      const int64_t rows = std::min(end - rest_.begin, rows_per_checkpoint - rows_ % rows_per_checkpoint);
      const std::span fresh = std::span(values_).subspan(channels, rows * channels);
      if (samples.empty()) {
        std::ranges::fill(fresh, missing_value);
      } else {
        std::memcpy(fresh.data(), samples.data(), fresh.size_bytes());
        samples = samples.subspan(fresh.size_bytes());
      }
      std::transform(fresh.begin(), fresh.end(), values_.begin(), steps_.begin(),
                     [](uint16_t value, uint16_t before) { return value - before + difference_offset; });
      differences_.add_rows(std::span(steps_).first(fresh.size()));
      std::ranges::copy(fresh.last(channels), values_.begin());
      rest_.begin = rest_.begin + rows;
      rows_ += rows;
    }
  }

  Geometry detector_;
  SharedProgress& progress_;
  TableFile::Column& differences_;
  TableFile::Column& checkpoints_;
  std::vector<uint16_t> values_;  ///< The last row so far, and then room for more.
  std::vector<uint16_t> steps_;
  SampleRange rest_;  ///< Of the fragment.
  int64_t rows_ = 0;
};

}  // namespace

uint64_t TableLayout::bytes_of(const Record& record, const Geometry& detector, uint64_t new_sample_bytes) {
  return record_bytes + 2 * footprint(record.accepted.decision) +
         record.links(detector).size() * place_bytes + record.missing.size() * gap_bytes + new_sample_bytes +
         2 * new_sample_bytes / rows_per_checkpoint;
}

void TableLayout::add(const Record& record) {
  tables_.add(record);
  plan_.add(record);
  const TimeRange window = record.window();
  TimeRange& all =
      records_++ % records_per_index_row == 0 ? time_index_.emplace_back(window) : time_index_.back();
  all = {std::min(all.begin, window.begin), std::max(all.end, window.end)};
}

void TableLayout::write_time_index() {
  TableFile::Column& firsts = file_.numbers<int64_t>("time_index/first_row");
  TableFile::Column& counts = file_.numbers<int64_t>("time_index/rows");
  TableFile::Column& begins = file_.numbers<int64_t>("time_index/begin");
  TableFile::Column& ends = file_.numbers<int64_t>("time_index/end");
  int64_t first = 0;
  for (const TimeRange windows : time_index_) {
    firsts.add(first);
    counts.add(std::min(records_per_index_row, static_cast<int64_t>(records_) - first));
    begins.add(nanoseconds(windows.begin));
    ends.add(nanoseconds(windows.end));
    first += records_per_index_row;
  }
}

uint64_t TableLayout::write_places() {
  constexpr std::array names{"trigger", "first_link", "links", "first_sample", "samples", "row", "stride"};
  std::array<TableFile::Column*, names.size()> columns{};
  std::ranges::transform(names, columns.begin(), [&](const char* name) {
    return &file_.numbers<int64_t>(fmt::format("places/{}", name));
  });
  uint64_t rows = 0;
  plan_.lay_out([&](const SamplePlan::Place& place) {
    const std::array<int64_t, names.size()> cells{
        static_cast<int64_t>(place.trigger), place.links.begin.value, place.links.size(),
        place.samples.begin.value,           place.samples.size(),    static_cast<int64_t>(place.row),
        static_cast<int64_t>(place.stride)};
    for (size_t column = 0; column < cells.size(); ++column) {
      columns.at(column)->add(cells.at(column));
    }
    rows = std::max(rows, place.row + (place.links.size() - 1) * place.stride + place.samples.size());
  });
  return rows;
}

Result<> TableLayout::finish(Reader& reader, uint64_t cache_bytes) {
  write_time_index();
  const uint64_t rows = write_places();
  const Geometry& detector = run_.settings.detector;
  DifferenceWriter writer(file_, detector, progress_);
  const auto samples = SampleReader::create(reader.blobs_of(run_), detector, cache_bytes);
  size_t added = 0;
  PLUCK_TRY(reader.deliver_all(*samples, writer, [&] {
    for (; added < plan_.strips() && samples->has_room(); ++added) {
      samples->add(plan_.strip(added));
    }
    return file_.status().map([&] { return added == plan_.strips(); });
  }));
  if (!samples->losses().empty()) {
    return loss("run {} lost samples while it was read", run_.number);
  }
  PLUCK_CHECK(writer.rows() == rows);
  progress_.records += records_;
  return file_.status();
}

}  // namespace pluck
