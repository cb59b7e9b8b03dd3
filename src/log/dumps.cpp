#include "log/dumps.h"

#include <fmt/ranges.h>

#include <ranges>

#include "log/volumes.h"

namespace pluck {
namespace {

constexpr size_t most_uncut_ranges = 64;

bool share_samples(const OpenDump& one, const OpenDump& other) {
  const auto is_in_other = [&](ModuleId module) {
    return std::ranges::binary_search(other.accepted.modules, module);
  };
  return run_of(one.accepted.trigger) == run_of(other.accepted.trigger) &&
         one.readout.layout == other.readout.layout && one.readout.nodes == other.readout.nodes &&
         samples_of(one).overlaps(samples_of(other)) &&
         std::ranges::any_of(one.accepted.modules, is_in_other);
}

void list_for_the_archive(std::vector<LoggedVolume>& listed, VolumeId id, uint64_t number, PageNumber page,
                          DetectorTime now) {
  auto volume = std::ranges::lower_bound(listed, id, {}, &LoggedVolume::id);
  if (volume == listed.end() || volume->id != id) {
    volume =
        listed.insert(volume, {.id = id, .first_page = page, .triggers = {number, number}, .opened_at = now});
  }
  PLUCK_CHECK(!volume->end && volume->triggers.end <= number);
  volume->triggers.end = number + 1;
  ++volume->dumps;
}

}  // namespace

const OpenDump* find_dump(const LogState& state, TriggerId trigger) {
  const auto found = std::ranges::find(state.dumps.open, trigger,
                                       [](const OpenDump& dump) { return dump.accepted.trigger; });
  return found == state.dumps.open.end() ? nullptr : &*found;
}

bool has_open_dump(const LogState& state, RunNumber run) {
  return std::ranges::any_of(state.dumps.open,
                             [run](const OpenDump& dump) { return run_of(dump.accepted.trigger) == run; });
}

bool has_open_dump(const LogState& state, VolumeId volume) {
  return std::ranges::any_of(state.dumps.open,
                             [=](const OpenDump& dump) { return volume_of(dump) == volume; });
}

bool has_unwritten_dump(const LogState& state, RunNumber through) {
  return std::ranges::any_of(state.dumps.open, [through](const OpenDump& dump) {
    return !dump.written_at && run_of(dump.accepted.trigger) <= through;
  });
}

std::optional<uint32_t> volume_to_join(const LogState& state, const OpenDump& dump) {
  for (const OpenDump& other : std::views::reverse(state.dumps.open)) {
    if (share_samples(dump, other)) {
      return other.volume;
    }
  }
  return std::nullopt;
}

void open_dump(LogState& state, OpenDump dump) {
  PLUCK_CHECK(state.dumps.open.size() < max_open_dumps);
  const std::optional<uint32_t> shared = volume_to_join(state, dump);
  if (state.dumps.volumes == 0) {
    state.dumps.uses_first_number = state.version >= decltype(state.dumps.version_5)::added_in;
  }
  dump.volume = shared.value_or(dump_numbers(state.dumps).end);
  state.dumps.volumes += shared ? 0 : 1;
  // The volume's blobs are named by it, and the lineage forgets it after max_eras.
  for (const OpenDump& other : state.dumps.open) {
    if (volume_of(other) == volume_of(dump)) {
      dump.run_id = other.run_id;
    }
  }
  state.dumps.open.push_back(std::move(dump));
}

void close_dump(LogState& state, TriggerId trigger, PageNumber page) {
  const OpenDump* dump = find_dump(state, trigger);
  PLUCK_CHECK(dump != nullptr);
  if (const RunNumber run = run_of(trigger); is_cut(state, run)) {
    list_for_the_archive(state.volumes.dumps, volume_of(*dump), number_of(trigger), page,
                         state.accounted_until.value_or(dump->accepted_at));
  } else {
    state.dumps.uncut_runs.add({run, run + 1});
    state.dumps.uncut_runs.coarsen(most_uncut_ranges);
  }
  state.dumps.open.erase(state.dumps.open.begin() + (dump - state.dumps.open.data()));
}

void drop_dump(LogState& state, TriggerId trigger) {
  std::erase_if(state.dumps.open, [=](const OpenDump& each) { return each.accepted.trigger == trigger; });
  free_unused_dump_numbers(state, run_of(trigger));
}

std::optional<std::string> describe_draining(const LogState& state) {
  std::vector<std::string> names;
  for (const OpenDump& dump : state.dumps.open) {
    const TriggerId trigger = dump.accepted.trigger;
    names.push_back(fmt::format("trigger {} of run {}", number_of(trigger), run_of(trigger)));
  }
  if (names.empty()) {
    return std::nullopt;
  }
  return fmt::format(
      "{} still draining: {}. Some samples have one copy until that ends, which needs the cluster up",
      names.size() == 1 ? "a dump is" : "dumps are", fmt::join(names, ", "));
}

}  // namespace pluck
