#include "client/trigger_account.h"

namespace pluck {
namespace {

bool selects_by_number_alone(const RecordQuery& query) {
  return !query.time && query.modules.empty() && !query.type && !query.key && !query.incomplete &&
         query.excerpt.is_all() && !query.dump;
}

}  // namespace

RecordQuery without(const RecordQuery& query, const RangeSet<uint64_t>& numbers) {
  RecordQuery rest = query.from(1);
  rest.numbers = rest.numbers - numbers;
  rest.numbers.add({0, 1});  // No trigger has it, and it keeps an empty set from meaning all.
  return rest;
}

Result<TriggerAccount> account_for_the_rest(Reader& reader, const RunWatch& watch, RecordQuery query,
                                            const RangeSet<uint64_t>& settled,
                                            const std::function<bool(const Record&)>& visit) {
  const RunInfo& run = watch.run();
  query = without(query, settled);
  query.unsaved = RecordQuery::Unsaved::include;
  query.with_packs = false;
  query.as_saved = true;
  TriggerAccount account;
  RangeSet<uint64_t> seen;
  RangeSet<uint64_t> lost;
  const auto sort = [&](const Record& record) {
    const uint64_t number = record.number();
    const bool may_come = run.open_dumps.contains(number) || (run.open && !record.lost);
    seen.add({number, number + 1});
    (!visit(record) ? account.rejected
     : record.saved ? account.saved
     : may_come     ? account.awaited
                    : lost)
        .add({number, number + 1});
    return Result<>();
  };
  PLUCK_TRY(reader.read_records(run, query, sort, &account.losses));
  // The catalog may take a hole for wider than it is.
  account.losses.records = account.losses.records - seen;
  account.losses.records.add(lost);

  RangeSet<uint64_t> known;
  known.add({1, std::max(watch.least_triggers() + 1, seen.empty() ? 0 : seen.ranges.back().end)});
  const RangeSet<uint64_t> due = known & query.numbers;
  (selects_by_number_alone(query) ? account.unexplained : account.rejected)
      .add(due - seen - account.losses.records);
  PLUCK_CHECK(length_of(account.saved) + length_of(account.awaited) + length_of(account.rejected) +
                  length_of(account.losses.records & due) + length_of(account.unexplained) ==
              length_of(due));
  return account;
}

}  // namespace pluck
