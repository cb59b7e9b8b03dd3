#include "trigger/recovery/end_verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "core/wording.h"
#include "log/unfinished.h"

namespace pluck {
namespace {

constexpr size_t max_named = 6;

/// Version 1 kept no stamps, and a folder without one knows only where its era began.
std::optional<LogPlace> reached_by(const PageSurvey& survey) {
  const LogPosition reached = survey.folder.reached.value_or(LogPosition{});
  return reached.cluster != ClusterId{} && reached.place != LogPlace{} ? std::optional(reached.place)
                                                                       : std::nullopt;
}

/// A page that the history has left out may rank below its newest. It was there, and was passed over, if the
/// folder has gone from the same era to a later epoch.
bool has_acknowledged_more(const std::optional<PageSurvey>& survey, const PageHeader& newest) {
  if (!survey || !survey->bookmark) {
    return false;
  }
  const LogPosition page = survey->bookmark->lineage.position(survey->bookmark->acknowledged);
  const bool was_passed_over =
      survey->highest_epoch > page.place.epoch && survey->lineage.position({}).era == page.era;
  return page.place > LogPlace{newest.epoch, newest.number} ||
         (newest.state.lineage.left_out(page) && !was_passed_over);
}

bool has_pages_left_out(const PageSurvey& survey, const PageHeader& newest) {
  return survey.newest && survey.highest_epoch == survey.newest->label.epoch &&
         newest.state.lineage.left_out(
             survey.lineage.position({survey.highest_epoch, survey.newest->label.page}));
}

/// Whether the newest page names the node as a holder of a later page than that.
bool has_held_more(StorageId node, PageNumber known, const PageHeader& newest) {
  return std::ranges::any_of(newest.catalog, [&](const CatalogEntry& entry) {
    const bool held_it = node == entry.last_page.first_copy || node == entry.last_page.second_copy;
    return held_it && entry.contents.pages.end - 1 > known;
  });
}

PageNumber known_to(const PageSurvey& survey) {
  return std::max(survey.custody.highest_page, reached_by(survey).value_or(LogPlace{}).page);
}

/// A power cut can tear the two copies of the page that is being written. A third copy, or the page after
/// it, is begun only once those are synced.
bool has_damaged_tail(const PageHeader& newest, const Surveys& surveys) {
  std::map<LogPlace, size_t> copies;
  for (const std::optional<PageSurvey>& survey : surveys | std::views::values) {
    const std::optional<LogPlace> damaged = survey ? survey->custody.newest_damaged : std::nullopt;
    if (damaged > LogPlace{newest.epoch, newest.number} &&
        (++copies[*damaged] > 2 || (damaged->epoch == newest.epoch && damaged->page > newest.number + 1))) {
      return true;
    }
  }
  return false;
}

bool has_lost_pages(StorageId node, const PageSurvey& survey, const PageHeader& newest) {
  return has_held_more(node, known_to(survey), newest) || has_acknowledged_more(survey, newest);
}

/// Why the node is not sound.
std::optional<std::string_view> flaw_of(StorageId node, const std::optional<PageSurvey>& survey,
                                        const PageHeader& newest, bool are_any_stamped) {
  if (!survey) {
    return "is gone";
  }
  if (survey->custody.may_hide_pages) {
    return "cannot read all of its pages";
  }
  // Until the first folder is stamped, some may be empty only because the log is short.
  if (!survey->newest && !reached_by(*survey) && are_any_stamped) {
    return "is empty";
  }
  if (has_pages_left_out(*survey, newest)) {
    return "has pages that the history of the newest one has left out";
  }
  return has_lost_pages(node, *survey, newest) ? std::optional("has lost its newest pages") : std::nullopt;
}

bool is_retired(StorageId node, const PageHeader& newest) {
  return std::ranges::count(newest.firmly_retired, node) > 0;
}

/// A bookmark often shares its folder's disk, and goes back with it.
bool has_exact_bookmark(StorageId node, const std::optional<PageSurvey>& survey, const PageHeader& newest) {
  return survey && survey->bookmark && survey->bookmark->is_exact &&
         survey->bookmark->position().era == newest.state.lineage.position({}).era &&
         !has_held_more(node, std::max(survey->bookmark->acknowledged, survey->bookmark->committed).page,
                        newest);
}

/// In a large cluster most nodes hold none of the latest pages, and only their stamps can show it.
bool has_gone_back(StorageId node, const PageSurvey& survey, const PageHeader& newest) {
  const Bookmark bookmark = survey.bookmark.value_or(Bookmark{});
  if (const std::optional<LogPlace> reached = reached_by(survey); reached && *reached < bookmark.stamped) {
    return true;
  }
  // A folder has been where its stamp says, even if no node has that page any more.
  const bool lacks_acknowledged =
      bookmark.acknowledged > reached_by(survey) && has_acknowledged_more(survey, newest);
  return survey.newest && (has_held_more(node, known_to(survey), newest) || lacks_acknowledged ||
                           bookmark.acknowledged.page > known_to(survey));
}

bool is_old(StorageId node, const std::optional<PageSurvey>& survey, const PageHeader& newest,
            std::optional<LogPlace> furthest) {
  return survey && furthest && known_to(*survey) < furthest->page && has_gone_back(node, *survey, newest);
}

/// With nothing unfinished, only a command changes anything. A page beyond the furthest count of them cannot
/// have been committed unless two nodes have acknowledged it.
bool has_idle_tail(const PageHeader& newest, const Witness& furthest, const Surveys& surveys) {
  const LogState& state = newest.state;
  if (state.ending != LogEnding::clean || !Unfinished(state).empty() ||
      furthest.committed.place <= LogPlace{newest.epoch, newest.number} ||
      furthest.commands != state.commands.count || furthest.run != state.run ||
      furthest.committed.era != state.lineage.position({}).era || state.storage_nodes > surveys.size()) {
    return false;
  }
  size_t beyond = 0;
  for (const auto& [node, survey] : surveys) {
    if (!is_retired(node, newest)) {
      if (!has_exact_bookmark(node, survey, newest)) {
        return false;
      }
      beyond += survey->bookmark->acknowledged > furthest.committed.place ? 1 : 0;
    }
  }
  return beyond < 2;
}

}  // namespace

std::optional<LogPlace> furthest_stamp(const Surveys& surveys) {
  std::optional<LogPlace> furthest;
  for (const std::optional<PageSurvey>& survey : surveys | std::views::values) {
    furthest = std::max(furthest, survey ? reached_by(*survey) : std::nullopt);
  }
  return furthest;
}

bool has_old_folder(const PageHeader& newest, const Surveys& surveys) {
  return std::ranges::any_of(surveys, [&, furthest = furthest_stamp(surveys)](const auto& entry) {
    return is_old(entry.first, entry.second, newest, furthest);
  });
}

std::optional<Rift> find_rift(const PageHeader& newest, const Surveys& surveys) {
  const std::optional<LogPlace> furthest = furthest_stamp(surveys);
  Rift rift;
  for (const auto& [node, survey] : surveys) {
    if (survey && reached_by(*survey) == furthest && !has_gone_back(node, *survey, newest)) {
      rift.later = node;
    } else if (is_old(node, survey, newest, furthest)) {
      rift.old.push_back(node);
    }
  }
  return rift.old.size() < 2 ? std::nullopt : std::optional(rift);
}

std::optional<LogPlace> find_restored_place(StorageId node, const PageHeader& newest,
                                            const Surveys& surveys) {
  const auto stamp_of = [&](StorageId each) { return reached_by(surveys.at(each).value()); };
  std::optional<LogPlace> place;
  const Rift rift = find_rift(newest, surveys).value_or(Rift{});
  for (const StorageId old : rift.old) {
    place = std::max(place, stamp_of(old));
  }
  // Only a bookmark could show that it is of the later history, whose releases would delete a backup.
  if (place && !surveys.at(node)->bookmark && stamp_of(node) < furthest_stamp(surveys)) {
    place = std::max(place, stamp_of(node));
  }
  return stamp_of(node) <= place ? place : std::nullopt;
}

std::optional<LogPlace> pass_over_idle_tail(const PageHeader& newest, const Witness& furthest,
                                            Surveys& surveys) {
  if (!has_idle_tail(newest, furthest, surveys)) {
    return std::nullopt;
  }
  LogPlace tail = furthest.committed.place;
  for (std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey && survey->bookmark) {
      LogPlace& acknowledged = survey->bookmark->acknowledged;
      tail = std::max(tail, acknowledged);
      acknowledged = std::min(acknowledged, {newest.epoch, newest.number});
    }
  }
  return tail;
}

bool is_surely_whole(const PageHeader& newest, const Surveys& surveys) {
  // The page may name nodes that the configuration has dropped.
  for (StorageId node{static_cast<uint32_t>(surveys.size())}; node.value < newest.state.storage_nodes;
       ++node) {
    if (!is_retired(node, newest)) {
      return false;
    }
  }
  return std::ranges::all_of(surveys, [&](const auto& entry) {
    const auto& [node, survey] = entry;
    return (is_retired(node, newest) || has_exact_bookmark(node, survey, newest)) &&
           !has_acknowledged_more(survey, newest);
  });
}

std::optional<std::string> doubt_about_end(const PageHeader& newest, const Surveys& surveys) {
  const std::optional<LogPlace> stamped = furthest_stamp(surveys);
  if (stamped > LogPlace{newest.epoch, newest.number}) {
    return fmt::format("it had reached page {}, which no storage node has", stamped->page);
  }
  // A page whose first copies were late is on its way to three nodes at once, and may be torn on all.
  if (has_damaged_tail(newest, surveys) && !is_surely_whole(newest, surveys)) {
    return "every copy of its newest pages is damaged";
  }

  const bool has_successor = std::ranges::any_of(
      surveys, [&](const auto& entry) { return entry.second && entry.second->highest_epoch > newest.epoch; });
  const uint32_t members = newest.state.storage_nodes;
  std::vector<std::string> flaws;
  size_t sound = 0;
  for (const auto& [node, survey] : surveys) {
    // The first page that a new node could have is an opening page, which waits for its third copy.
    const bool is_new = members > 0 && node.value >= members && !has_successor;
    if (is_retired(node, newest) || is_new) {
      continue;
    }
    if (const std::optional<std::string_view> flaw = flaw_of(node, survey, newest, stamped.has_value())) {
      flaws.push_back(fmt::format("storage-{} {}", node, *flaw));
    } else {
      ++sound;
    }
  }
  const bool went_on = std::ranges::any_of(surveys, [&](const auto& entry) {
    return has_acknowledged_more(entry.second, newest) ||
           (entry.second && has_pages_left_out(*entry.second, newest));
  });
  const bool has_ended_cleanly =
      newest.state.ending == LogEnding::clean && !has_successor && !went_on && sound > 0;
  if (flaws.size() > (has_ended_cleanly ? 2U : 1U)) {
    return some_of(flaws, max_named);
  }
  // Two old folders after a clean end should catch up, unless they are half of all.
  const std::optional<Rift> rift = find_rift(newest, surveys);
  const auto is_out = [&](StorageId node) { return std::ranges::count(rift->old, node) == 0; };
  if (!rift || 2 * rift->old.size() + std::ranges::count_if(newest.firmly_retired, is_out) < surveys.size()) {
    return std::nullopt;
  }
  return fmt::format(
      "the folders of storage-{} have gone back to an earlier time, and the rest have not (to restore a "
      "backup, restore every folder)",
      fmt::join(rift->old, ", storage-"));
}

}  // namespace pluck
