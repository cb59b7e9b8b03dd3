#include "monitor/picture.h"

#include <cstring>

namespace pluck {

Picture::Picture(const Geometry& detector, const Record& record, const View& wanted)
    : detector_(detector), view_(wanted), part_(record) {
  narrow_part();
  view_.rows = std::min({wanted.rows, max_picture_rows, view_.wires.size()});
  view_.columns = std::min({wanted.columns, max_picture_columns, view_.samples.size()});
  peaks_.resize(view_.rows * view_.columns);
  gaps_.resize(peaks_.size());
  for (const Gap& gap : part_.missing) {
    mark(gap);
  }
}

/// Samples are read by the module, so the part may have more wires than the view.
void Picture::narrow_part() {
  ModuleList& modules = part_.accepted.modules;
  const SampleRange window = detector_.samples_in(part_.window());
  const int64_t module_wires = int64_t{detector_.links_per_module} * detector_.channels;
  view_.wires = view_.wires & Range<int64_t>{0, module_wires * std::ssize(modules)};
  view_.samples = view_.samples & Range<int64_t>{0, window.size()};
  if (view_.wires.empty() || view_.samples.empty()) {
    view_.wires = view_.samples = {};
    modules.clear();
    part_.missing.clear();
    return;
  }

  modules.resize((view_.wires.end + module_wires - 1) / module_wires);
  modules.erase(modules.begin(), modules.begin() + view_.wires.begin / module_wires);
  first_wire_ = view_.wires.begin / module_wires * module_wires;

  const uint64_t column_bytes = modules.size() * detector_.links_per_module * detector_.sample_bytes();
  const auto affordable = static_cast<int64_t>(std::max<uint64_t>(1, max_picture_bytes / column_bytes));
  view_.samples.end = std::min(view_.samples.end, view_.samples.begin + affordable);
  samples_ = {window.begin + view_.samples.begin, window.begin + view_.samples.end};
  Decision& decision = part_.accepted.decision;
  decision.t = detector_.time_of(samples_.begin);
  decision.before = 0ns;
  decision.after = detector_.sample_period * samples_.size();

  for (Gap& gap : part_.missing) {
    gap.range = gap.range & samples_;
  }
  std::erase_if(part_.missing, [&](const Gap& gap) {
    return gap.range.empty() || !std::ranges::binary_search(modules, detector_.module_of(gap.link));
  });
}

void Picture::mark(const Gap& gap) {
  const Range<int64_t> wires = visible_wires_of(gap.link);
  if (wires.empty()) {
    return;
  }
  const size_t first = column_of(gap.range.begin);
  const size_t count = column_of(gap.range.end - 1) + 1 - first;
  for (size_t row = row_start(wires.begin); row <= row_start(wires.end - 1); row += view_.columns) {
    std::fill_n(&gaps_[row + first], count, 1 + static_cast<uint8_t>(gap.reason));
  }
}

std::vector<Record> Picture::prepare(Record record) {
  part_.missing = record.missing;
  for (const Gap& gap : part_.missing) {
    if (gap.reason == GapReason::lost) {
      mark(gap);
    }
  }
  return SampleSink::prepare(std::move(record));
}

void Picture::on_samples(const Record& /*record*/, LinkId link, SampleRange range, ByteView samples) {
  const Range<int64_t> wires = visible_wires_of(link);
  if (wires.empty()) {
    return;
  }
  absl::InlinedVector<size_t, 64> rows;
  for (int64_t wire = wires.begin; wire < wires.end; ++wire) {
    rows.push_back(row_start(wire));
  }
  size_t offset = (wires.begin - first_wire_of(link)) * sizeof(uint16_t);
  for (SampleIndex sample = range.begin; sample < range.end; ++sample, offset += detector_.sample_bytes()) {
    const size_t column = column_of(sample);
    for (size_t i = 0; i < rows.size(); ++i) {
      uint16_t value = 0;
      std::memcpy(&value, &samples[offset + i * sizeof value], sizeof value);
      uint16_t& peak = peaks_[rows[i] + column];
      peak = std::max(peak, value);
    }
  }
}

int64_t Picture::first_wire_of(LinkId link) const {
  const ModuleList& modules = part_.accepted.modules;
  const int64_t place = std::ranges::lower_bound(modules, detector_.module_of(link)) - modules.begin();
  const int64_t links_before = place * detector_.links_per_module + link.value % detector_.links_per_module;
  return first_wire_ + links_before * detector_.channels;
}

Range<int64_t> Picture::visible_wires_of(LinkId link) const {
  const int64_t first = first_wire_of(link);
  return view_.wires & Range<int64_t>{first, first + detector_.channels};
}

size_t Picture::row_start(int64_t wire) const {
  return (wire - view_.wires.begin) * view_.rows / view_.wires.size() * view_.columns;
}

size_t Picture::column_of(SampleIndex sample) const {
  return (sample - samples_.begin) * view_.columns / samples_.size();
}

}  // namespace pluck
