#include "verify/sample_check.h"

#include <algorithm>
#include <cstring>

#include "log/selection.h"

namespace pluck {

std::vector<Record> SampleCheck::prepare(Record record) {
  const Geometry& detector = settings_.detector;
  if (!check_decision(record.accepted.decision) || !has_sound_gaps(record)) {
    report_.faults.add(
        fmt::format("record {} has a malformed window or list of missing ranges", record.number()));
    return {};
  }
  report_.fragments += record.stretch().begin == record.window().begin ? record.fragments(detector) : 0;
  return slices_of(std::move(record), detector);
}

bool SampleCheck::has_sound_gaps(const Record& record) const {
  const SampleRange window = settings_.detector.samples_in(record.window());
  const auto is_inside = [&](const Gap& gap) {
    return !gap.range.empty() && (gap.range & window) == gap.range &&
           std::ranges::binary_search(record.accepted.modules, settings_.detector.module_of(gap.link));
  };
  const auto clash = [](const Gap& a, const Gap& b) {
    if (a.link != b.link) {
      return a.link > b.link;
    }
    return a.range.end > b.range.begin || (a.range.end == b.range.begin && a.reason == b.reason);
  };
  return std::ranges::all_of(record.missing, is_inside) &&
         std::ranges::adjacent_find(record.missing, clash) == record.missing.end();
}

void SampleCheck::on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) {
  report_.sample_bytes += samples.size();
  if (!settings_.simulated || found_wrong_value_) {
    return;
  }
  expected_.resize(std::max(expected_.size(), samples.size()));
  simulate_samples(recipe_, settings_.detector, link, range, std::span(expected_).first(samples.size()));
  if (std::memcmp(samples.data(), expected_.data(), samples.size()) != 0) {
    found_wrong_value_ = true;
    const int64_t place = std::ranges::mismatch(samples, expected_).in1 - samples.begin();
    report_.faults.add(
        fmt::format("record {}: sample {} of link {} has a wrong value", record.number(),
                    range.begin + place / static_cast<int64_t>(settings_.detector.sample_bytes()), link));
  }
}

Result<> SampleCheck::on_unreadable(const Record& /*record*/, Error error) {
  report_.faults.add(std::move(error.message));
  return {};
}

}  // namespace pluck
