#include "trigger/standby/end_verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "core/wording.h"
#include "trigger/standby/bookmarks.h"

namespace pluck {
namespace {

constexpr size_t max_named = 6;

/// Version 1 kept no stamps, and a folder without one knows only where its era began.
std::optional<LogPlace> reached_by(const PageSurvey& survey) {
  const LogPosition reached = survey.folder.reached.value_or(LogPosition{});
  return reached.cluster != ClusterId{} && reached.place != LogPlace{} ? std::optional(reached.place)
                                                                       : std::nullopt;
}

/// What the nodes that were heard say together.
struct Summary {
  Epoch highest_epoch;
  std::optional<LogPlace> reached;  ///< The furthest place that a leader has reported as committed.
};

Summary summarise(const Surveys& surveys) {
  Summary all;
  for (const std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey) {
      all.highest_epoch = std::max(all.highest_epoch, survey->highest_epoch);
      all.reached = std::max(all.reached, reached_by(*survey));
    }
  }
  return all;
}

bool has_acknowledged_more(const std::optional<PageSurvey>& survey, const PageHeader& newest) {
  return survey && survey->bookmark && survey->bookmark->acknowledged > LogPlace{newest.epoch, newest.number};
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

std::optional<std::string> doubt_from(std::optional<LogPlace> committed, const PageHeader& newest) {
  if (committed > LogPlace{newest.epoch, newest.number}) {
    return fmt::format("it had reached page {}, which no storage node has", committed->page);
  }
  return std::nullopt;
}

bool has_lost_pages(StorageId node, const PageSurvey& survey, const PageHeader& newest) {
  return has_held_more(node, known_to(survey), newest) || has_acknowledged_more(survey, newest);
}

/// Why the node is no witness.
std::optional<std::string_view> flaw_of(StorageId node, const std::optional<PageSurvey>& survey,
                                        const PageHeader& newest, const Summary& all) {
  if (!survey) {
    return "is gone";
  }
  if (survey->custody.may_hide_pages) {
    return "cannot read all of its pages";
  }
  // Until the first folder is stamped, some may be empty only because the log is short.
  if (!survey->newest && !reached_by(*survey) && all.reached) {
    return "is empty";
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

/// Where only two nodes are left and one is down, a retired node takes the pages that reinstate it, and the
/// one that was down never hears of them. So the retired nodes together are a witness like any other, unless
/// the bookmarks of both the others show that there were no such pages.
std::optional<std::string> flaw_of_retired(const Surveys& surveys, const PageHeader& newest,
                                           const Summary& all) {
  const auto serves = [&](const auto& entry) { return !is_retired(entry.first, newest); };
  if (std::ranges::count_if(surveys, serves) != 2 || is_surely_whole(newest, surveys)) {
    return std::nullopt;
  }
  for (const auto& [node, survey] : surveys) {
    if (is_retired(node, newest) && flaw_of(node, survey, newest, all)) {
      return fmt::format(
          "storage-{} is retired, and may have had later pages (start it on its own folder, if that is left)",
          node);
    }
  }
  return std::nullopt;
}

/// In a large cluster most nodes hold none of the latest pages, and only their stamps can show it.
bool has_gone_back(StorageId node, const PageSurvey& survey, const PageHeader& newest) {
  const Bookmark bookmark = survey.bookmark.value_or(Bookmark{});
  if (const std::optional<LogPlace> reached = reached_by(survey); reached && *reached < bookmark.stamped) {
    return true;
  }
  return survey.newest &&
         (has_lost_pages(node, survey, newest) || bookmark.acknowledged.page > known_to(survey));
}

/// With every run stopped, only a command changes anything. A page beyond the furthest bookmark's count of
/// them cannot have been committed unless two nodes have acknowledged it.
bool has_idle_tail(const PageHeader& newest, const Surveys& surveys) {
  const LogState& state = newest.state;
  const Bookmark furthest = furthest_bookmark(surveys).value_or(Bookmark{});
  if (state.ending != LogEnding::clean || state.phase != RunPhase::stopped || !state.draining.empty() ||
      furthest.committed <= LogPlace{newest.epoch, newest.number} || !furthest.saw_down ||
      furthest.commands != state.commands.count || furthest.run != state.run ||
      furthest.position().era != state.lineage.position({}).era || state.storage_nodes > surveys.size()) {
    return false;
  }
  size_t in_service = 0;
  size_t beyond = 0;
  for (const auto& [node, survey] : surveys) {
    if (is_retired(node, newest)) {
      continue;
    }
    if (!has_exact_bookmark(node, survey, newest) || !survey->follows_down) {
      return false;
    }
    ++in_service;
    beyond += survey->bookmark->acknowledged > furthest.committed ? 1 : 0;
  }
  // Beside only two, a retired node may take pages.
  return in_service > 2 && beyond < 2;
}

}  // namespace

bool has_unrestored_folder(const Surveys& surveys) {
  const std::optional<LogPlace> furthest = summarise(surveys).reached;
  return std::ranges::any_of(surveys | std::views::values, [&](const std::optional<PageSurvey>& survey) {
    return survey && survey->bookmark && survey->bookmark->stamped != LogPlace{} &&
           reached_by(*survey) == furthest && furthest >= survey->bookmark->stamped;
  });
}

std::optional<LogPlace> pass_over_idle_tail(const PageHeader& newest, Surveys& surveys) {
  if (!has_idle_tail(newest, surveys)) {
    return std::nullopt;
  }
  const LogPlace end{newest.epoch, newest.number};
  LogPlace furthest = end;
  for (std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey && survey->bookmark) {
      for (LogPlace* place : {&survey->bookmark->committed, &survey->bookmark->acknowledged}) {
        furthest = std::max(furthest, *place);
        *place = std::min(*place, end);
      }
    }
  }
  return furthest;
}

/// Two old folders after a clean end may be disks that were rolled back, and should catch up. But if they are
/// half of all, they may as well be a restore that missed the others, whose releases would delete what it
/// brought back.
std::optional<std::string> doubt_about_restore(const PageHeader& newest, const Surveys& surveys) {
  const Summary all = summarise(surveys);
  std::vector<std::string> old;
  size_t in_service = 0;
  for (const auto& [node, survey] : surveys) {
    if (!is_retired(node, newest)) {
      ++in_service;
      if (survey && reached_by(*survey) < all.reached && has_gone_back(node, *survey, newest)) {
        old.push_back(fmt::format("storage-{}", node));
      }
    }
  }
  if (old.size() < 2 || 2 * old.size() < in_service) {
    return std::nullopt;
  }
  return fmt::format(
      "the folders of {} have gone back to an earlier time, and the rest have not (to restore a backup, "
      "restore every folder; a salvage goes on with the later history)",
      some_of(old, max_named));
}

bool is_surely_whole(const PageHeader& newest, const Surveys& surveys) {
  // The page may name nodes that the configuration has dropped.
  for (StorageId node{static_cast<uint32_t>(surveys.size())}; node.value < newest.state.storage_nodes;
       ++node) {
    if (!is_retired(node, newest)) {
      return false;
    }
  }
  const auto has_no_more = [&](const auto& entry) {
    const auto& [node, survey] = entry;
    return (is_retired(node, newest) || has_exact_bookmark(node, survey, newest)) &&
           !has_acknowledged_more(survey, newest);
  };
  return std::ranges::all_of(surveys, has_no_more) && !doubt_from(summarise(surveys).reached, newest) &&
         !doubt_from(furthest_bookmark(surveys).value_or(Bookmark{}).committed, newest) &&
         !doubt_about_history(&newest, surveys);
}

std::optional<std::string> doubt_about_end(const PageHeader* newest, const Surveys& surveys) {
  const Summary all = summarise(surveys);
  const std::optional<Bookmark> bookmark = furthest_bookmark(surveys);
  if (newest == nullptr) {
    return all.reached || bookmark ? std::optional("no storage node has a page of it") : std::nullopt;
  }
  if (std::optional<std::string> cause = doubt_from(all.reached, *newest)) {
    return cause;
  }
  // A page whose first copies were late is on its way to three nodes at once, and may be torn on all.
  if (has_damaged_tail(*newest, surveys) && !is_surely_whole(*newest, surveys)) {
    return "every copy of its newest pages is damaged";
  }

  const bool has_successor = all.highest_epoch > newest->epoch;
  const uint32_t members = newest->state.storage_nodes;
  std::vector<std::string> flaws;
  size_t witnesses = 0;
  for (const auto& [node, survey] : surveys) {
    // The first page that a new node could have is an opening page, which waits for its third copy.
    const bool is_new = members > 0 && node.value >= members && !has_successor;
    if (is_retired(node, *newest) || is_new) {
      continue;
    }
    if (const std::optional<std::string_view> flaw = flaw_of(node, survey, *newest, all)) {
      flaws.push_back(fmt::format("storage-{} {}", node, *flaw));
    } else {
      ++witnesses;
    }
  }
  const std::optional<std::string> retired_flaw = flaw_of_retired(surveys, *newest, all);
  if (retired_flaw) {
    flaws.push_back(*retired_flaw);
  }
  const bool went_on = std::ranges::any_of(
      surveys, [&](const auto& entry) { return has_acknowledged_more(entry.second, *newest); });
  const bool has_ended_cleanly =
      newest->state.ending == LogEnding::clean && !has_successor && !went_on && witnesses > 0;
  // A retired node that stands in makes only a second copy, even of the pages after a clean end.
  if (flaws.size() <= (has_ended_cleanly && !retired_flaw ? 2U : 1U)) {
    const std::optional<std::string> cause = doubt_from(bookmark.value_or(Bookmark{}).committed, *newest);
    return cause ? cause : doubt_about_restore(*newest, surveys);
  }
  return some_of(flaws, max_named);
}

}  // namespace pluck
