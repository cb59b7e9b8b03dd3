#include "trigger/recorded_times.h"

namespace pluck {
namespace {

/// Each window counts from this long before its beginning, so that those of a steady run make one range. Its
/// end is exact: with right clocks no recorded time lies ahead.
constexpr Duration run_up = 1s;

}  // namespace

RecordedTimes::RecordedTimes(LogWriter& log, ReadoutWatch& readouts, bool is_cold_start, PassOn pass_on)
    : log_(log), readouts_(readouts), pass_on_(std::move(pass_on)) {
  for (const TimeRange range : log.state().recorded.ranges) {
    inherited_.add(range & TimeRange{{}, end_of_time});
  }
  inherited_.coarsen(max_recorded_ranges);
  recorded_ = {inherited_, is_cold_start};
  readouts_.note_recorded(recorded_);
}

void RecordedTimes::on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing) {
  std::vector<uint32_t> awaited;
  if (missing.empty() && inherited_.overlaps(trigger.window)) {
    awaited = readouts_.modules().unheard_nodes_of(trigger.modules);
  }
  if (awaited.empty()) {
    pass_on_(trigger.id, packs, std::move(missing));
  } else {
    pass_on_or_wait({trigger.id, KeptPacks(packs), std::move(awaited)});
  }
}

void RecordedTimes::pass_on_or_wait(Waiting record) {
  if (record.readouts.empty()) {
    pass_on_(record.id, {pointers_to(record.packs.own), record.packs.lists}, {});
    return;
  }
  const uint32_t next = record.readouts.back();
  record.readouts.pop_back();
  waiting_[next].push_back(std::move(record));
}

void RecordedTimes::add(TimeRange window) {
  recorded_.times.add({window.begin - run_up, window.end});
  recorded_.times.coarsen(max_recorded_ranges);
  recorded_.is_from_before_cold_start = false;
  log_.change_state().recorded = recorded_.times;
}

void RecordedTimes::step(Budget& budget) {
  readouts_.note_recorded(recorded_);
  // Each record goes on to nodes with lower numbers, so one round in this order frees all that can go.
  for (auto& [readout, records] : waiting_) {
    while (!records.empty() && !readouts_.modules().readouts()[readout].is_unheard() && !budget.is_spent()) {
      Waiting record = std::move(records.front());
      records.pop_front();
      budget.spend_on_trigger(record.packs.own.size());
      pass_on_or_wait(std::move(record));
    }
  }
}

}  // namespace pluck
