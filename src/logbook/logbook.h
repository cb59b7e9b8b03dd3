#pragma once

#include <map>
#include <set>

#include "format/logbook_messages.h"

namespace pluck {

inline constexpr size_t max_logbook_entries = 10'000;
inline constexpr size_t max_entry_text_bytes = 1200;
inline constexpr size_t max_entry_label_bytes = 32;

/// An entry for something that takes no time.
LogbookEntry new_entry(std::string kind, std::string text, DetectorTime at);
/// What an empty copy begins with. All have one id, so merged copies keep only the earliest.
LogbookEntry first_entry(DetectorTime at);

/// One copy of the logbook. Copies that are given the same entries agree, in whatever order and however often
/// they came.
///
/// When it is full, the kind with the most entries loses its oldest. So an alarm that comes and goes all
/// night pushes out no command.
class Logbook {
 public:
  explicit Logbook(size_t capacity = max_logbook_entries) : capacity_(capacity) {}

  /// Keeps the later of two revisions, and shortens what is too long.
  void merge(LogbookEntry entry);

  /// Oldest first.
  std::vector<LogbookEntry> entries() const;
  size_t size() const { return by_change_.size(); }

  /// How many changes this copy has had.
  uint64_t changes() const { return changes_; }
  /// The entries that were last changed after that many changes, or as many as suit one message.
  ChangedEntries changed_after(uint64_t change) const;

 private:
  void erase(uint64_t id);

  size_t capacity_;
  uint64_t changes_ = 0;
  std::map<uint64_t, LogbookEntry> by_change_;
  std::map<uint64_t, uint64_t> change_of_;  ///< By id.
  /// The ends and ids of each kind's entries.
  std::map<std::string, std::set<std::pair<DetectorTime, uint64_t>>> kinds_;
};

}  // namespace pluck
