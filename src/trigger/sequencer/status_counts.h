#pragma once

#include <bit>

#include "format/trigger_messages.h"
#include "trigger/model/rows.h"

namespace pluck {

/// The parts of a leader's status that count up.
class StatusCounts {
 public:
  explicit StatusCounts(const Geometry& detector)
      : detector_(detector),
        status_{.waits = std::vector<uint64_t>(wait_buckets),
                .modules = std::vector<ModuleStatus>(detector.modules)} {}

  void count_accepted(const Rows& rows) {
    rows.for_each_window([this](const TriggerRow& row) { return detector_.module_bytes(row.samples); },
                         [this](ModuleId module, uint64_t bytes) {
                           ++status_.modules[module.value].triggers;
                           status_.modules[module.value].bytes += bytes;
                         });
  }

  void count_saved(const Rows& rows, RowSet incomplete, Instant now) {
    for (const TriggerRow& row : rows) {
      const auto microseconds = static_cast<uint64_t>(std::max(0ns, now - row.ripe_at) / 1us);
      ++status_.waits[std::min<size_t>(std::bit_width(microseconds), wait_buckets - 1)];
    }
    status_.incomplete += incomplete.size();
  }

  void count_dead_time(Duration length) { status_.dead_time += length; }

  const TriggerStatus& status() const { return status_; }

 private:
  static constexpr size_t wait_buckets = 32;

  Geometry detector_;
  TriggerStatus status_;
};

}  // namespace pluck
