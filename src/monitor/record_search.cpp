#include "monitor/record_search.h"

#include <deque>
#include <numeric>
#include <ranges>

#include "client/run_search.h"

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
    const RecordQuery query{
        .numbers = {{{middle, middle + 1}}}, .unsaved = RecordQuery::Unsaved::include, .as_saved = true};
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
                      std::vector<Record>& found, Losses& losses) {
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
      &losses));
  std::ranges::move(newest, std::back_inserter(found));
  return {};
}

bool is_done(const SearchResult& result, Instant deadline) {
  return result.records.size() == max_results || std::chrono::steady_clock::now() >= deadline;
}

/// It reads one block at least, so that a search always gets further.
Result<> search_run(Client& client, RunNumber number, const Search& search, Instant deadline,
                    SearchResult& result) {
  result.before = trigger_id(number, 1);
  const Result<RunInfo> run = client.find_run(number);
  PLUCK_TRY(run);
  const uint32_t modules = run->settings.detector.modules;
  if (std::ranges::any_of(search.query.modules, [=](ModuleId module) { return module.value >= modules; })) {
    return bad_input("run {} has modules 0 to {}", number, modules - 1);
  }
  const Result<uint64_t> count = count_triggers(client, *run);
  PLUCK_TRY(count);
  Range<uint64_t> left = search.numbers & Range<uint64_t>{1, *count + 1};
  if (search.before && run_of(*search.before) == number) {
    left.end = std::min(left.end, number_of(*search.before));
  }
  Losses losses;
  for (uint64_t block = first_block; !left.empty(); block = std::min(4 * block, largest_block)) {
    const uint64_t size = std::min(block, left.size());
    PLUCK_TRY(search_block(client, *run, search, {left.end - size, left.end}, result.records, losses));
    left.end = result.records.size() < max_results ? left.end - size : result.records.back().number();
    if (!left.empty() && is_done(result, deadline)) {
      result.before = trigger_id(number, left.end);
      break;
    }
  }
  if (const Result<> whole = check_whole(*run, losses); !whole) {
    result.lacks.push_back(whole.error().message);
  }
  return {};
}

/// Ascending.
Result<std::vector<RunNumber>> runs_for(Client& client, const Search& search) {
  if (search.run) {
    return std::vector{*search.run};
  }
  if (search.query.time) {
    return runs_to_search(client, {.time = search.query.time, .dates = search.query.dates});
  }
  return client.head().map([](const Head& head) {
    std::vector<RunNumber> runs;
    for (RunNumber run{1}; run <= head.state.run; ++run) {
      if (!head.state.skipped.contains(run)) {
        runs.push_back(run);
      }
    }
    return runs;
  });
}

}  // namespace

Result<SearchResult> find_newest(Client& client, const Search& search) {
  Result<std::vector<RunNumber>> runs = runs_for(client, search);
  PLUCK_TRY(runs);
  std::erase_if(*runs, [&](RunNumber run) { return search.before && trigger_id(run, 1) >= *search.before; });
  const Instant deadline = std::chrono::steady_clock::now() + time_limit;
  SearchResult result;
  for (const RunNumber run : *runs | std::views::reverse) {
    const Result<> searched = search_run(client, run, search, deadline, result);
    if (search.run) {
      PLUCK_TRY(searched);
    } else if (!searched) {
      result.lacks.push_back(fmt::format("run {} was not searched: {}", run, searched.error().message));
    }
    if (is_done(result, deadline)) {
      break;
    }
  }
  if (!runs->empty() && result.before == trigger_id(runs->front(), 1)) {
    result.before.reset();
  }
  return result;
}

}  // namespace pluck
