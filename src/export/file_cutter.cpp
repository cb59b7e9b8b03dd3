#include "export/file_cutter.h"

#include "export/record_layout.h"
#include "export/table_layout.h"

namespace pluck {
namespace {

/// So the files together repeat at most one part in this many.
constexpr uint64_t bytes_per_repeated_byte = 25;

}  // namespace

FileLimits FileCutter::cost_of(const Record& record) const {
  if (layout_ == ExportLayout::groups) {
    return {RecordLayout::bytes_of(record, detector_), record.fragments(detector_)};
  }
  const SampleSet samples{{detector_.samples_in(record.stretch())}};
  uint64_t new_samples = 0;
  for (const ModuleId module : record.accepted.modules) {
    const auto held = held_.find(module);
    new_samples += length_of(held == held_.end() ? samples : samples - held->second) *
                   count_links(record.excerpt.links_of(module, detector_));
  }
  return {TableLayout::bytes_of(record, detector_, new_samples * detector_.sample_bytes()),
          record.accepted.modules.size()};
}

bool FileCutter::is_too_large(const Record& record, uint64_t bytes) const {
  if (used_.bytes + bytes <= limits_.bytes) {
    return false;
  }
  if (layout_ == ExportLayout::groups || !limits_.is_elastic) {
    return true;
  }
  const uint64_t repeated = TableLayout::bytes_of(record, detector_, record.sample_bytes(detector_)) - bytes;
  return repeated * bytes_per_repeated_byte <= used_.bytes;
}

std::optional<ExportFile> FileCutter::add(const Record& record, const RangeSet<uint64_t>& apart) {
  const bool meets_dump = std::exchange(has_dump_, record.is_dump()) || record.is_dump() ||
                          apart.overlaps(Range<uint64_t>{open_.last_trigger, record.number()});
  FileLimits cost = cost_of(record);
  std::optional<ExportFile> full;
  if (open_.records > 0 && (meets_dump || is_too_large(record, cost.bytes) ||
                            used_.fragments + cost.fragments > limits_.fragments)) {
    full = cut();
    cost = cost_of(record);
  }
  if (layout_ == ExportLayout::tables) {
    for (const ModuleId module : record.accepted.modules) {
      held_[module].add(detector_.samples_in(record.stretch()));
    }
  }
  if (open_.records++ == 0) {
    open_.first_trigger = record.number();
  }
  open_.last_trigger = record.number();
  used_.bytes += cost.bytes;
  used_.fragments += cost.fragments;
  return full;
}

ExportFile FileCutter::cut() {
  used_ = {0, 0};
  held_.clear();
  return std::exchange(open_, {.index = open_.index + 1});
}

}  // namespace pluck
