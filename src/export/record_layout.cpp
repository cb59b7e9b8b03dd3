#include "export/record_layout.h"

#include "output/record_json.h"

namespace pluck {
namespace {

/// Upper bounds on HDF5's own bytes for each kind of object.
constexpr uint64_t group_overhead = 1664;
constexpr uint64_t dataset_overhead = 200;
constexpr uint64_t gap_overhead = 400;
/// Records share a heap for their strings, until 64 KiB or more of them have pushed it out of the library's
/// cache.
constexpr uint64_t heap_overhead = 4096;
constexpr uint64_t bytes_per_heap_byte = 16;

constexpr int64_t max_filler_samples = 4096;

std::string decision_json(const Record& record) {
  Text text;
  append_decision(text, record.accepted.decision);
  return fmt::to_string(text);
}

}  // namespace

uint64_t RecordLayout::bytes_of(const Record& record, const Geometry& detector) {
  // A heap of strings grows by doubling.
  const uint64_t bytes = group_overhead + 2 * decision_json(record).size() + record.sample_bytes(detector) +
                         record.fragments(detector) * dataset_overhead + record.missing.size() * gap_overhead;
  return bytes + std::min(heap_overhead, bytes / bytes_per_heap_byte);
}

std::vector<Record> RecordLayout::prepare(Record record) {
  wholes_.push_back(record.stretch());
  return slices_of(std::move(record), detector_);
}

void RecordLayout::begin_record(const Record& slice) {
  if (!is_first(slice)) {
    return;
  }
  const Accepted& accepted = slice.accepted;
  tree_.enter_group(fmt::format("record_{:010}", slice.number()), slice.fragments(detector_));
  tree_.attribute("run", int64_t{run_of(accepted.trigger).value});
  tree_.attribute("trigger", static_cast<int64_t>(slice.number()));
  add_text("key", accepted.decision.key);
  add_text("type", accepted.decision.type);
  tree_.attribute("t", nanoseconds(accepted.decision.t));
  tree_.attribute("begin", nanoseconds(slice.window().begin));
  tree_.attribute("end", nanoseconds(slice.window().end));
  tree_.attribute("modules", std::span<const ModuleId>(accepted.modules));
  tree_.later_attribute("decision", decision_json(slice));
  if (!is_left_open(slice.missing)) {
    tree_.attribute("complete", int64_t{slice.complete() ? 1 : 0});
  }
  tree_.attribute("first_sample", whole_samples().begin.value);
  tree_.attribute("sample_period_ns", detector_.sample_period.count());
}

bool RecordLayout::is_left_open(std::span<const Gap> gaps) const {
  return lost_ == LostData::left_open && std::ranges::count(gaps, GapReason::lost, &Gap::reason) > 0;
}

void RecordLayout::add_text(const std::string& name, const std::string& text) {
  tree_.attribute(name.c_str(), text);
  if (text.find('\0') != std::string::npos) {
    tree_.attribute((name + "_bytes").c_str(), std::as_bytes(std::span(text)));
  }
}

void RecordLayout::begin_fragment(const Record& slice, LinkId link) {
  const std::string name = fmt::format("link_{}", link);
  const Shape shape{static_cast<uint64_t>(whole_samples().size()), detector_.channels};
  gaps_are_open_ = is_left_open(slice.missing_on(link));
  if (is_first(slice)) {
    tree_.enter_dataset(name, shape);
    add_missing(gaps_within(whole_samples(), slice.missing_on(link)));
  } else {
    tree_.reenter_dataset(name, shape);
  }
  next_row_ = detector_.sample_from(slice.stretch().begin);
}

void RecordLayout::add_missing(std::span<const Gap> gaps) {
  std::vector<MissingRow> rows;
  for (const Gap& gap : gaps) {
    MissingRow& row = rows.emplace_back(gap.range.begin.value, gap.range.size());
    name_of(gap.reason).copy(row.reason.data(), row.reason.size() - 1);
  }
  if (!rows.empty() && !gaps_are_open_) {
    tree_.attribute("missing", std::span<const MissingRow>(rows));
  }
}

void RecordLayout::on_samples(const Record& /*slice*/, LinkId /*link*/, SampleRange range, ByteView samples) {
  fill_until(range.begin);
  add_rows(range, samples);
}

void RecordLayout::end_fragment(const Record& slice, LinkId /*link*/) {
  fill_until(detector_.sample_from(slice.stretch().end));
  tree_.leave();
}

void RecordLayout::end_record(const Record& slice) {
  if (slice.stretch().end == wholes_.front().end) {
    tree_.leave();
    wholes_.pop_front();
    ++records_;
    ++progress_.records;
  }
}

void RecordLayout::add_rows(SampleRange range, ByteView samples) {
  tree_.rows(range.begin - whole_samples().begin, samples);
  next_row_ = range.end;
  progress_.sample_bytes += samples.size();
}

void RecordLayout::fill_until(SampleIndex end) {
  while (next_row_ < end && !gaps_are_open_) {
    const SampleRange range{next_row_, std::min(end, next_row_ + max_filler_samples)};
    filler_.assign(range.size() * detector_.channels, missing_value);
    add_rows(range, std::as_bytes(std::span(filler_)));
  }
}

}  // namespace pluck
