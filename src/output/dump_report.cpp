#include "output/dump_report.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "core/wording.h"
#include "output/text.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t most_named = 5;

/// Rounded down, so that 100 means all.
uint64_t percent(uint64_t part, uint64_t all) {
  return part >= all ? 100 : part * 100 / all;
}

Json readout_names(const RangeSet<uint32_t>& nodes) {
  Json names = Json::array();
  for (const Range<uint32_t> range : nodes.ranges) {
    for (uint32_t node = range.begin; node < range.end; ++node) {
      names.push_back(fmt::format("readout-{}", node));
    }
  }
  return names;
}

std::string_view name_of(DumpReport::Phase phase) {
  return phase == DumpReport::Phase::writing ? "writing" : "draining";
}

}  // namespace

std::string DumpReport::name() const {
  return fmt::format("dump {} of run {}", number_of(accepted.trigger), run_of(accepted.trigger));
}

std::string DumpReport::in_words() const {
  std::string text(name_of(phase));
  if (progress) {
    text += fmt::format(", {}% of {:.1f} MB written and {}% with two copies",
                        percent(progress->written_bytes, progress->bytes), megabytes(progress->bytes),
                        percent(progress->copied_bytes, progress->bytes));
  }
  text += fmt::format("; one copy for {}",
                      absl::FormatDuration(absl::Seconds(std::max<int64_t>(1, one_copy_for / 1s))));
  if (progress && !progress->silent.empty()) {
    text +=
        fmt::format("; no answer from readout nodes {}", some_of(range_names(progress->silent), most_named));
  }
  return progress && !progress->trouble.empty() ? text + "; " + progress->trouble : text;
}

Json DumpReport::json() const {
  return {{"run", run_of(accepted.trigger).value},
          {"trigger", number_of(accepted.trigger)},
          {"key", accepted.decision.key},
          {"begin", nanoseconds(accepted.decision.window().begin)},
          {"end", nanoseconds(accepted.decision.window().end)},
          {"phase", name_of(phase)},
          {"one_copy_s", seconds(one_copy_for)},
          {"bytes", progress ? Json(progress->bytes) : Json()},
          {"written_bytes", progress ? Json(progress->written_bytes) : Json()},
          {"copied_bytes", progress ? Json(progress->copied_bytes) : Json()},
          {"awaited", progress ? readout_names(progress->awaited) : Json()},
          {"silent", progress ? readout_names(progress->silent) : Json()},
          {"text", in_words()}};
}

std::vector<DumpReport> report_dumps(const std::optional<TriggerStatus>& status, DetectorTime now) {
  std::vector<DumpReport> reports;
  for (const OpenDump& dump :
       status && status->state ? status->state->dumps.open : std::span<const OpenDump>()) {
    const auto progress = std::ranges::find(status->dumps, dump.accepted.trigger, &DumpProgress::trigger);
    const bool is_written = progress != status->dumps.end() ? progress->written_bytes >= progress->bytes
                                                            : dump.written_at.has_value();
    reports.push_back(
        {dump.accepted, is_written ? DumpReport::Phase::draining : DumpReport::Phase::writing,
         progress != status->dumps.end() ? std::optional(*progress) : std::nullopt,
         TimeRange{std::max(dump.accepted_at, dump.accepted.decision.window().begin), now}.size()});
  }
  return reports;
}

Json dumps_json(const std::optional<TriggerStatus>& status, DetectorTime now) {
  Json dumps = Json::array();
  std::ranges::transform(report_dumps(status, now), std::back_inserter(dumps), &DumpReport::json);
  return dumps;
}

std::string in_words(const DumpRoom& room) {
  return fmt::format(
      "the disks would take {:g} s of the whole detector{}{}", seconds(room.now),
      room.limit.empty() ? "" : fmt::format(" ({:g} s if they were empty); for more, ", seconds(room.ever)),
      room.limit);
}

Json dump_room_json(const std::optional<TriggerStatus>& status) {
  if (!status || !status->dump_room) {
    return {};
  }
  const DumpRoom& room = *status->dump_room;
  return {{"now_s", seconds(room.now)},
          {"ever_s", seconds(room.ever)},
          {"limit", room.limit},
          {"reserved_bytes", room.reserved_bytes}};
}

}  // namespace pluck
