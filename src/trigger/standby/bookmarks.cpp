#include "trigger/standby/bookmarks.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace pluck {
namespace {

LogPosition position_of(const PageHeader& page) {
  return page.state.lineage.position({page.epoch, page.number});
}

/// Whether neither history leads to the other.
bool is_foreign(const Bookmark& bookmark, const PageHeader& newest) {
  const Lineage& logged = newest.state.lineage;
  const bool is_within = logged.may_include(bookmark.position()) &&
                         !logged.left_out(bookmark.position().era, bookmark.acknowledged);
  return !is_within && !bookmark.lineage.may_include(position_of(newest));
}

bool lists_as_retired(const Bookmark& bookmark, StorageId node) {
  return std::ranges::count(bookmark.retired, node) > 0;
}

bool has_fitting_bookmark(const std::optional<PageSurvey>& survey, const PageHeader& newest) {
  return survey && survey->bookmark && !is_foreign(*survey->bookmark, newest);
}

/// Whether every node that the newest page has in service has a bookmark that fits it.
bool is_borne_out_by_all(const PageHeader& newest, const Surveys& surveys) {
  const auto bears_it_out = [&](const auto& entry) {
    const auto& [node, survey] = entry;
    return node.value >= newest.state.storage_nodes || std::ranges::count(newest.firmly_retired, node) > 0 ||
           has_fitting_bookmark(survey, newest);
  };
  return newest.state.storage_nodes > 0 && std::ranges::all_of(surveys, bears_it_out);
}

/// The foreign bookmarks that speak against `witness`. A node that it has retired, or that the newest page
/// does not have yet, may have served in a later history. So it counts unless all the page's own nodes agree.
size_t count_objections(const Bookmark& witness, const PageHeader& newest, const Surveys& surveys) {
  const bool is_borne_out = is_borne_out_by_all(newest, surveys);
  return std::ranges::count_if(surveys, [&](const auto& entry) {
    const auto& [node, survey] = entry;
    const bool is_outsider = lists_as_retired(witness, node) || node.value >= newest.state.storage_nodes;
    return survey && survey->bookmark && is_foreign(*survey->bookmark, newest) &&
           !(is_borne_out && is_outsider);
  });
}

/// Whether a foreign bookmark is of a history that the cluster has left while its node was away or refused.
/// Otherwise it is the folders that have been exchanged.
bool is_outdated(const PageSurvey& own, const PageHeader& newest, const Surveys& surveys) {
  const Bookmark& bookmark = own.bookmark.value();
  // A node stamps its folder and moves its bookmark together.
  const std::optional<LogPosition>& stamp = own.folder.reached;
  if (stamp && stamp->cluster == bookmark.lineage.cluster && !bookmark.lineage.may_include(*stamp)) {
    return false;
  }
  if (newest.state.lineage.may_include(bookmark.position())) {
    return true;  // Only pages that were never committed lie outside, as a deposed leader's do.
  }
  std::vector<const Bookmark*> witnesses;
  for (const auto& [node, other] : surveys) {
    // A node that this bookmark has retired may be the one that was left behind.
    if (has_fitting_bookmark(other, newest) && !bookmark.lineage.may_include(other->bookmark->position()) &&
        !lists_as_retired(bookmark, node)) {
      witnesses.push_back(&*other->bookmark);
    }
  }
  // A witness may itself be stale, beside a folder that was refused. So a tie shows nothing.
  return std::ranges::any_of(witnesses, [&](const Bookmark* witness) {
    return count_objections(*witness, newest, surveys) < witnesses.size();
  });
}

}  // namespace

void drop_foreign_bookmarks(const PageHeader* newest, Surveys& surveys) {
  const Surveys heard = surveys;  // So that each is judged among the same others.
  for (std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (newest != nullptr && survey && survey->bookmark && is_foreign(*survey->bookmark, *newest) &&
        is_outdated(*survey, *newest, heard)) {
      survey->bookmark.reset();
    }
  }
}

std::optional<std::string> doubt_about_history(const PageHeader* newest, const Surveys& surveys) {
  for (const auto& [node, survey] : surveys) {
    if (newest != nullptr && survey && survey->bookmark && is_foreign(*survey->bookmark, *newest)) {
      return fmt::format(
          "the folders are not those that the cluster last ran on, as the bookmark of storage-{} is of "
          "another "
          "history, which had reached run {}",
          node, survey->bookmark->run);
    }
  }
  return std::nullopt;
}

std::optional<Bookmark> furthest_bookmark(const Surveys& surveys) {
  std::optional<Bookmark> furthest;
  for (const std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey && survey->bookmark && (!furthest || survey->bookmark->committed > furthest->committed)) {
      furthest = survey->bookmark;
    }
  }
  return furthest;
}

bool is_replaced_on_purpose(const PageHeader* newest, const Surveys& surveys) {
  const std::optional<Bookmark> furthest = furthest_bookmark(surveys);
  // One host's `down` ends the log too. So the word counts only where the log was last heard of, and only if
  // every host in service was itself stopped by `down`.
  const auto saw_last_down = [&](const std::optional<PageSurvey>& survey) {
    return survey && survey->bookmark && survey->bookmark->saw_down && survey->follows_down &&
           survey->bookmark->position() == furthest->position();
  };
  const auto went_down = [&](const auto& entry) {
    const auto& [node, survey] = entry;
    return !survey || survey->follows_down || std::ranges::count(furthest->retired, node) > 0;
  };
  const auto is_restored = [&](const auto& entry) {
    const auto& [node, survey] = entry;
    const bool was_in_service =
        node.value < newest->state.storage_nodes && std::ranges::count(newest->firmly_retired, node) == 0;
    return !was_in_service || (survey && survey->folder.reached);
  };
  return std::ranges::any_of(surveys | std::views::values, saw_last_down) &&
         std::ranges::all_of(surveys, went_down) &&
         (newest == nullptr || std::ranges::all_of(surveys, is_restored));
}

void drop_bookmarks(Surveys& surveys) {
  for (std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey) {
      survey->bookmark.reset();
    }
  }
}

}  // namespace pluck
