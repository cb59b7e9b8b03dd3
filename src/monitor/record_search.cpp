#include "monitor/record_search.h"

#include <deque>
#include <numeric>

namespace pluck {
namespace {

constexpr size_t max_results = 50;
constexpr uint64_t first_block = 64;
constexpr uint64_t largest_block = 1U << 20;
constexpr Duration time_limit = 2s;

/// Only the latest run has its count at hand. Trigger numbers have no holes, so bisection finds the others'.
Result<uint64_t> count_triggers(Client& client, const RunInfo& run) {
  const Result<Head> head = client.head();
  PLUCK_TRY(head);
  if (head->state.run == run.number) {
    return head->state.counts.accepted;
  }
  uint64_t present = 0;
  for (uint64_t absent = max_trigger_number + 1; absent - present > 1;) {
    const uint64_t middle = std::midpoint(present, absent);
    bool is_found = false;
    const RecordQuery query{.numbers = {{{middle, middle + 1}}}, .unsaved = RecordQuery::Unsaved::include};
    Losses losses;
    PLUCK_TRY(client.read_records(
        run, query,
        [&](const Record& /*record*/) {
          is_found = true;
          return Result<>();
        },
        &losses));
    (is_found || (!losses.records.empty() && !losses.has_open_end()) ? present : absent) = middle;
  }
  return present;
}

/// Appends the newest matches among `numbers` for as long as there is room.
Result<> search_block(Client& client, const RunInfo& run, const Search& search, Range<uint64_t> numbers,
                      SearchResult& result) {
  std::vector<Record>& found = result.records;
  RecordQuery query = search.query;
  query.numbers = {{numbers}};
  query.with_packs = false;
  std::deque<Record> newest;
  PLUCK_TRY(client.read_records(
      run, std::move(query),
      [&](Record&& record) {
        if (!search.only_incomplete || !record.complete()) {
          newest.push_front(std::move(record));
          newest.resize(std::min(newest.size(), max_results - found.size()));
        }
        return Result<>();
      },
      &result.losses));
  std::ranges::move(newest, std::back_inserter(found));
  return {};
}

}  // namespace

Result<SearchResult> find_newest(Client& client, const Search& search) {
  const Result<RunInfo> run = client.find_run(search.run);
  PLUCK_TRY(run);
  const Result<uint64_t> count = count_triggers(client, *run);
  PLUCK_TRY(count);
  Range<uint64_t> left = search.numbers & Range<uint64_t>{1, *count + 1};
  const Instant deadline = std::chrono::steady_clock::now() + time_limit;
  SearchResult result;
  for (uint64_t block = first_block;
       !left.empty() && result.records.size() < max_results && std::chrono::steady_clock::now() < deadline;
       block = std::min(4 * block, largest_block)) {
    const uint64_t size = std::min(block, left.size());
    PLUCK_TRY(search_block(client, *run, search, {left.end - size, left.end}, result));
    left.end = result.records.size() < max_results ? left.end - size : result.records.back().number();
  }
  result.before = left.empty() ? std::nullopt : std::optional(left.end);
  return result;
}

}  // namespace pluck
