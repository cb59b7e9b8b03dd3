#include "monitor/alarm_recorder.h"

#include <fmt/format.h>

#include <ranges>

namespace pluck {
namespace {

constexpr Duration return_memory = 5min;
constexpr int most_separate_returns = 2;
constexpr Duration least_update_pause = 2s;

void keep_worse(std::string& kept, const std::string& text) {
  if (kept.empty() || Gist(text).figures > Gist(kept).figures) {
    kept = text;
  }
}

}  // namespace

void AlarmRecorder::add(DetectorTime time, Range<Instant> poll, std::span<const Alarm> alarms) {
  if (watched_until_ && (!looked_at_ || poll.begin - *looked_at_ > longest_gap_)) {
    end_unseen(*watched_until_, poll.end);
    note_gap(time);
  }
  for (const Alarm& alarm : alarms) {
    observe(time, poll.end, alarm);
  }
  end_unseen(time, poll.end);
  end_orphans();
  watched_until_ = time + poll.size();
  looked_at_ = poll.end;
}

void AlarmRecorder::note_gap(DetectorTime time) {
  LogbookEntry entry =
      new_entry("unwatched", "the monitor node was not running, so nothing is known of faults in this time",
                watched_until_.value());
  entry.cleared = time;
  book_.merge(std::move(entry));
}

void AlarmRecorder::observe(DetectorTime time, Instant now, const Alarm& alarm) {
  const auto [place, is_new] =
      spells_.try_emplace(fmt::format("{} {}", alarm.kind->name, Gist(alarm.text).words));
  Spell& spell = place->second;
  const bool begins = is_new || spell.entry.cleared;
  if (is_new || (begins && ++spell.returns <= most_separate_returns)) {
    spell.entry = new_entry(std::string(alarm.kind->name), "", time);
    spell.entry.severity = name_of(alarm.severity);
    spell.texts = {{nullptr, ""}};
    spell.seen.begin = now;
  } else if (begins) {
    ++spell.entry.times;
    spell.entry.calm += time - spell.entry.cleared.value_or(time);
  }
  spell.entry.cleared.reset();
  spell.seen.end = now;
  if (alarm.severity == Severity::critical) {
    spell.entry.severity = name_of(alarm.severity);
  }
  keep_worse(spell.texts.front().second, alarm.text);
  for (const Alarm& related : alarm.related) {
    const auto same = std::ranges::find(spell.texts, related.kind, [](const auto& one) { return one.first; });
    keep_worse((same != spell.texts.end() ? *same : spell.texts.emplace_back(related.kind, "")).second,
               related.text);
  }
  // Ever more rarely, since a figure may rise all night.
  if (begins || now - spell.entered_at > std::max(least_update_pause, spell.seen.size() / 4)) {
    enter(spell);
  }
}

void AlarmRecorder::end_unseen(DetectorTime time, Instant now) {
  for (Spell& spell : std::views::values(spells_)) {
    if (spell.seen.end != now && !spell.entry.cleared) {
      spell.entry.cleared = time;
      enter(spell);
    }
  }
  std::erase_if(spells_, [now](const auto& one) { return now - one.second.seen.end > return_memory; });
}

/// An earlier monitor's open entries, which may also come from other copies at any time.
void AlarmRecorder::end_orphans() {
  while (checked_ < book_.changes()) {
    ChangedEntries changed = book_.changed_after(checked_);
    checked_ = changed.through;
    for (LogbookEntry& entry : changed.entries) {
      const auto is_its = [&](const auto& one) { return one.second.entry.id == entry.id; };
      if (!entry.cleared && std::ranges::none_of(spells_, is_its)) {
        entry.cleared = inherited_until_;
        ++entry.revision;
        book_.merge(std::move(entry));
      }
    }
  }
}

void AlarmRecorder::enter(Spell& spell) {
  spell.entry.text = fmt::to_string(fmt::join(std::views::values(spell.texts), "; also: "));
  spell.entered_at = spell.seen.end;
  ++spell.entry.revision;
  book_.merge(spell.entry);
}

}  // namespace pluck
