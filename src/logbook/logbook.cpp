#include "logbook/logbook.h"

#include <random>
#include <ranges>

#include "core/result.h"

namespace pluck {
namespace {

/// A leader answers on the thread that also takes decisions.
constexpr size_t entries_per_message = 200;

void shorten(std::string& text, size_t most) {
  constexpr std::string_view mark = "...";
  if (text.size() > most) {
    text.replace(most - mark.size(), std::string::npos, mark);
  }
}

std::pair<DetectorTime, uint64_t> age_of(const LogbookEntry& entry) {
  return {entry.cleared.value_or(DetectorTime::max()), entry.id};
}

}  // namespace

LogbookEntry new_entry(std::string kind, std::string text, DetectorTime at) {
  std::random_device random;
  return {.id = std::uniform_int_distribution<uint64_t>()(random),
          .kind = std::move(kind),
          .text = std::move(text),
          .raised = at,
          .cleared = at};
}

LogbookEntry first_entry(DetectorTime at) {
  return {
      .id = UINT64_MAX,
      .kind = "begin",
      .text = "the history begins here; if the cluster ran before, every copy of that time's history is lost",
      .raised = at,
      .cleared = at};
}

void Logbook::merge(LogbookEntry entry) {
  shorten(entry.kind, max_entry_label_bytes);
  shorten(entry.severity, max_entry_label_bytes);
  shorten(entry.text, max_entry_text_bytes);
  // A clock may have been set back meanwhile.
  entry.raised = std::clamp(entry.raised, DetectorTime{}, end_of_time);
  if (entry.cleared) {
    entry.cleared = std::clamp(*entry.cleared, entry.raised, end_of_time);
  }
  entry.calm = std::clamp<Duration>(entry.calm, 0ns, entry.cleared.value_or(end_of_time) - entry.raised);
  if (const auto known = change_of_.find(entry.id); known != change_of_.end()) {
    // Of two leaders that tell of one command, the earlier has its time.
    const LogbookEntry& old = by_change_.at(known->second);
    if (entry.revision == old.revision ? entry >= old : entry.revision < old.revision) {
      return;
    }
    erase(entry.id);
  }
  change_of_[entry.id] = ++changes_;
  kinds_[entry.kind].insert(age_of(entry));
  by_change_[changes_] = std::move(entry);
  if (size() > capacity_) {
    const auto& [kind, ages] =
        *std::ranges::max_element(kinds_, {}, [](const auto& one) { return one.second.size(); });
    erase(ages.begin()->second);
  }
  PLUCK_CHECK(size() <= capacity_ && size() == change_of_.size());
}

void Logbook::erase(uint64_t id) {
  const auto node = by_change_.extract(change_of_.extract(id).mapped());
  const auto kind = kinds_.find(node.mapped().kind);
  kind->second.erase(age_of(node.mapped()));
  if (kind->second.empty()) {
    kinds_.erase(kind);
  }
}

std::vector<LogbookEntry> Logbook::entries() const {
  const auto values = std::views::values(by_change_);
  std::vector<LogbookEntry> all(values.begin(), values.end());
  std::ranges::sort(all, {}, [](const LogbookEntry& entry) { return std::pair(entry.raised, entry.id); });
  return all;
}

ChangedEntries Logbook::changed_after(uint64_t change) const {
  ChangedEntries changed{.through = changes_};
  auto next = by_change_.upper_bound(change);
  for (; next != by_change_.end() && changed.entries.size() < entries_per_message; ++next) {
    changed.entries.push_back(next->second);
  }
  if (next != by_change_.end()) {
    changed.through = next->first - 1;
    changed.has_more = true;
  }
  return changed;
}

}  // namespace pluck
