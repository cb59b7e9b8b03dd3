#include "client/paced_retries.h"

#include <algorithm>

#include "core/limit.h"

namespace pluck {
namespace {

/// So many take a leader a few milliseconds.
constexpr Limit most_at_once{"decisions that are sent again at once", 4096, 16};
constexpr Duration longest_spread = 4s;
/// The usual wait for a record. Those that were under way go at once.
constexpr Duration head_start = 250ms;

}  // namespace

bool PacedRetries::is_worthwhile(size_t decisions) {
  return decisions > most_at_once();
}

PacedRetries::PacedRetries(std::vector<Entry> entries, Instant now)
    : entries_(std::move(entries)), began_(now - head_start) {
  std::ranges::stable_sort(entries_, {}, &Entry::distance);
  if (!entries_.empty()) {
    length_ = std::min(longest_spread, (entries_.back().distance - entries_.front().distance) / 5 * 4);
  }
}

void PacedRetries::take_due(Instant now, std::deque<uint64_t>& tickets) {
  const size_t due = now >= began_ + length_ ? entries_.size()
                                             : static_cast<size_t>(seconds(now - began_) / seconds(length_) *
                                                                   static_cast<double>(entries_.size()));
  for (; taken_ < due; ++taken_) {
    tickets.push_back(entries_[taken_].ticket);
  }
  if (empty()) {
    *this = {};
  }
}

}  // namespace pluck
