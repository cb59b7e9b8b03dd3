#include "trigger/control/write_offs.h"

#include <spdlog/spdlog.h>

#include "core/limit.h"
#include "core/wording.h"
#include "log/volumes.h"

namespace pluck {
namespace {

constexpr Duration review_interval = 50ms;
/// A volume is cut, closed and freed within this time, unless it is with an archiver.
constexpr Duration longest_shortage = 5s;
/// As the disks fill, volumes get as short as a second. Each keeps the archive at work for a moment, and then
/// lets a few more triggers in. A shortage goes on through such pauses.
constexpr Duration longest_pause = longest_shortage / 2;
/// To count the log takes a page, so that is done in steps.
constexpr uint64_t counting_step = 1U << 20;
constexpr size_t most_named = 8;
/// Only named scenarios shrink it, since it costs samples.
constexpr Limit max_waited_bytes{"log of a wait", size_t{4} << 30, size_t{4} << 30};

bool is_log_bounded(const LogState& state) {
  return state.version < decltype(state.version_6)::added_in;
}

/// Without an archive the disks fill in any case, and only an operator frees them.
bool has_archive_freed_all_it_can(const Config& config, const VolumeLog& volumes) {
  const auto is_closed = [](const LoggedVolume& volume) { return volume.end.has_value(); };
  return config.archive.is_on() && volumes.freed == volumes.freeable &&
         std::ranges::none_of(volumes.waiting, is_closed) && std::ranges::none_of(volumes.dumps, is_closed);
}

}  // namespace

std::set<uint32_t> WriteOffs::awaited() const {
  std::set<uint32_t> readouts = parts_.parked.awaited();
  readouts.merge(parts_.dumps.waiting().readouts);
  return readouts;
}

/// In a shortage the nodes that have been awaited much less long than others get another chance.
void WriteOffs::step(Instant now) {
  // Another page would undo a clean end.
  if (now < next_review_ || parts_.log.state().ending != LogEnding::none) {
    return;
  }
  next_review_ = now + review_interval;
  const bool was_dump_refused = parts_.dumps.take_was_crowded_out() && parts_.dumps.waiting().dumps > 0;
  const uint64_t new_bytes = (parts_.log.sealed_bytes() - counted_bytes_) / counting_step * counting_step;
  counted_bytes_ += new_bytes;
  std::multimap<uint64_t, uint32_t> by_wait;
  for (const uint32_t readout : awaited()) {
    by_wait.emplace(parts_.promises.count_wait(readout, new_bytes), readout);
  }
  watch_volumes(now);
  watch_room();
  if (by_wait.empty() || !parts_.log.can_commit()) {
    short_since_ = never;
    return;
  }
  const auto awaited_for = [&](uint64_t least_bytes) {
    const auto some =
        std::ranges::subrange(by_wait.lower_bound(least_bytes), by_wait.end()) | std::views::values;
    return std::vector(some.begin(), some.end());
  };
  if (const uint64_t longest = by_wait.rbegin()->first;
      longest >= max_waited_bytes() && is_log_bounded(parts_.log.state())) {
    write_off(awaited_for(max_waited_bytes()), "the wait had kept too much of the log");
  } else if (const std::optional<std::string_view> reason = shortage(now)) {
    write_off(awaited_for(longest / 2), *reason);
  } else if (const LogState& state = parts_.log.state();
             was_dump_refused && (has_archive_freed_all_it_can(context_.config, state.volumes) ||
                                  state.dumps.open.size() >= max_open_dumps)) {
    const std::set<uint32_t> readouts = parts_.dumps.waiting().readouts;
    write_off(std::vector(readouts.begin(), readouts.end()), "the waiting dumps left no room for a new one",
              Scope::dumps);
  }
}

void WriteOffs::watch_volumes(Instant now) {
  const LogState& state = parts_.log.state();
  std::erase_if(closed_at_, [&](const auto& entry) {
    return find_volume(state, entry.first) == nullptr &&
           (state.volumes.freed.volumes.contains(entry.first) ||
            !state.volumes.freeable.volumes.contains(entry.first));
  });
  for (const auto* volumes : {&state.volumes.waiting, &state.volumes.dumps}) {
    for (const LoggedVolume& volume : *volumes) {
      if (!volume.end || !closed_at_.emplace(volume.id, now).second) {
        continue;
      }
      // One that was held up, or a dump, may make much room.
      if (volume.id < last_closed_ || is_dump_volume(number_of(volume.id))) {
        short_since_ = never;
      } else {
        last_closed_ = volume.id;
      }
    }
  }
}

void WriteOffs::watch_room() {
  if (const std::optional<Instant> refused_at = parts_.disks.out_of_room_at()) {
    out_of_room_ = {*refused_at > out_of_room_.end + longest_pause ? *refused_at : out_of_room_.begin,
                    *refused_at};
  }
}

std::optional<std::string_view> WriteOffs::shortage(Instant now) {
  const LogState& state = parts_.log.state();
  const bool archive_keeps_up =
      context_.config.archive.is_on() && std::ranges::all_of(closed_at_, [now](const auto& entry) {
        return entry.second > now - longest_pause;
      });
  // If less is stored than is free, other unsaved triggers take the room by turns. No write-off ends that.
  const bool is_mostly_stored =
      context_.blobs.free_bytes_if_emptied() > context_.blobs.free_bytes() + parts_.disks.common_bytes();
  const bool keeps_refusing =
      parts_.disks.keeps_refusing(longest_shortage) ||
      (is_mostly_stored && out_of_room_.end > now - longest_pause && out_of_room_.size() >= longest_shortage);
  // No write-off would free what a dump has set aside for the nodes that answer.
  const bool is_only_set_aside =
      !state.dumps.open.empty() &&
      parts_.disks.free_if_set_aside(parts_.dumps.bytes_for_awaited(), now - longest_pause) >
          least_free_bytes + 2 * state.last_record_bytes;
  // Nor what other programs have taken, or what is on the disks of nodes that are away.
  const bool lacks_room = !is_only_set_aside && archive_keeps_up && keeps_refusing &&
                          context_.blobs.free_bytes_if_emptied() > least_free_bytes;
  const bool is_short =
      state.phase == RunPhase::running && (lacks_room || parts_.admission.is_crowded_by_parked());
  short_since_ = is_short ? std::min(short_since_, now) : never;
  if (short_since_ > now - longest_shortage) {
    return std::nullopt;
  }
  return lacks_room ? "the disks had no room for new ones"
                    : "the waiting triggers left no places for new ones";
}

void WriteOffs::write_off(std::span<const uint32_t> readouts, std::string_view reason, Scope scope) {
  std::vector<std::string_view> names;
  for (const uint32_t readout : readouts) {
    scope == Scope::all ? parts_.promises.write_off(readout) : parts_.promises.write_off_dumps(readout);
    names.push_back(context_.config.nodes_of(Role::readout)[readout].name);
  }
  short_since_ = never;
  std::string text =
      fmt::format("the samples that accepted {} awaited from {} were given up, since {}",
                  scope == Scope::all ? "triggers" : "dumps", some_of(names, most_named), reason);
  spdlog::error(text);
  context_.tell({"write_off", std::move(text)});
}

AwaitedReadouts WriteOffs::status() const {
  const std::set<uint32_t> readouts = awaited();
  AwaitedReadouts status{
      {readouts.begin(), readouts.end()}, parts_.parked.size(), parts_.dumps.waiting().dumps};
  for (const AbsentReadout& absent : parts_.log.state().absent_readouts) {
    if (readouts.contains(absent.readout) && is_log_bounded(parts_.log.state())) {
      status.log_used = std::max(status.log_used, static_cast<double>(absent.waited_bytes) /
                                                      static_cast<double>(max_waited_bytes()));
    }
  }
  return status;
}

}  // namespace pluck
