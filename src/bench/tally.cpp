#include "bench/tally.h"

#include <algorithm>
#include <numeric>

namespace pluck {

Second& Tally::second_of(DetectorTime time) {
  const auto index = static_cast<size_t>(std::max(time - origin, 0ns) / 1s);
  if (index >= series.size()) {
    series.resize(index + 1);
  }
  return series[index];
}

void ApartTally::count_saved(TriggerKind kind, size_t second, Duration wait, bool is_touched, bool complete) {
  (is_touched ? touched : untouched).at(static_cast<size_t>(kind)).add(wait);
  if (is_touched) {
    touched_incomplete += complete ? 0 : 1;
  } else {
    untouched_series.resize(std::max(untouched_series.size(), second + 1));
    untouched_series[second].add(wait);
  }
}

void ApartTally::add(const ApartTally& other) {
  for (size_t kind = 0; kind < untouched.size(); ++kind) {
    untouched[kind].add(other.untouched[kind]);
    touched[kind].add(other.touched[kind]);
  }
  untouched_series.resize(std::max(untouched_series.size(), other.untouched_series.size()));
  for (size_t second = 0; second < other.untouched_series.size(); ++second) {
    untouched_series[second].add(other.untouched_series[second]);
  }
  unexplained_refusals += other.unexplained_refusals;
  touched_incomplete += other.touched_incomplete;
}

void Tally::count_offered(DetectorTime send) {
  ++second_of(send).offered;
}

Duration Tally::count_saved(TriggerKind kind, DetectorTime send, TimeRange window, DetectorTime at,
                            bool complete) {
  const Duration wait = at - std::max(send, window.end);
  waits.at(static_cast<size_t>(kind)).add(wait);
  second_of(send).waits.add(wait);
  peak_saved = send <= peak_end ? std::max(peak_saved, at) : peak_saved;
  ++second_of(at).saved;
  incomplete += complete ? 0 : 1;
  last_saved = std::max(last_saved, at);
  return wait;
}

void Tally::count_refused(TriggerKind kind, DetectorTime at, RefusalReason reason, std::string_view detail) {
  if (refusals.empty()) {
    first_refusal = detail;
  }
  ++refusals[reason];
  ++refused_by_kind.at(static_cast<size_t>(kind));
  ++second_of(at).refused;
}

void Tally::add(const Tally& other) {
  series.resize(std::max(series.size(), other.series.size()));
  for (size_t i = 0; i < other.series.size(); ++i) {
    series[i].offered += other.series[i].offered;
    series[i].waits.add(other.series[i].waits);
    series[i].saved += other.series[i].saved;
    series[i].refused += other.series[i].refused;
  }
  for (size_t kind = 0; kind < waits.size(); ++kind) {
    waits[kind].add(other.waits[kind]);
    refused_by_kind[kind] += other.refused_by_kind[kind];
  }
  apart.add(other.apart);
  sent_twice.insert(sent_twice.end(), other.sent_twice.begin(), other.sent_twice.end());
  if (refusals.empty()) {
    first_refusal = other.first_refusal;
  }
  for (const auto& [reason, count] : other.refusals) {
    refusals[reason] += count;
  }
  incomplete += other.incomplete;
  last_saved = std::max(last_saved, other.last_saved);
  peak_saved = std::max(peak_saved, other.peak_saved);
  send_lag.add(other.send_lag);
  held_back = std::max(held_back, other.held_back);
}

void Tally::match_replays() {
  std::ranges::sort(sent_twice);
  for (size_t i = 1; i < sent_twice.size(); ++i) {
    if (sent_twice[i].first == sent_twice[i - 1].first) {
      ++(sent_twice[i].second == sent_twice[i - 1].second ? saved_again : doubled);
    }
  }
  sent_twice = {};
}

uint64_t Tally::total(uint64_t Second::* field) const {
  return std::transform_reduce(series.begin(), series.end(), uint64_t{0}, std::plus{}, std::mem_fn(field));
}

std::vector<uint64_t> Tally::backlog() const {
  std::vector<uint64_t> backlogs;
  uint64_t offered = 0;
  uint64_t answered = 0;
  for (const Second& second : series) {
    offered += second.offered;
    answered += second.saved + second.refused;
    backlogs.push_back(offered - std::min(offered, answered));
  }
  return backlogs;
}

}  // namespace pluck
