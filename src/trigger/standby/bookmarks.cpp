#include "trigger/standby/bookmarks.h"

#include <algorithm>
#include <ranges>

namespace pluck {

void drop_foreign_bookmarks(const PageHeader* newest, Surveys& surveys) {
  for (std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (newest != nullptr && survey && survey->bookmark &&
        !survey->bookmark->lineage.admits(newest->state.lineage.position({newest->epoch, newest->number}))) {
      survey->bookmark.reset();
    }
  }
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
  // Hosts go down one after another, and the last ones may hear of no end.
  const auto saw_last_down = [&](const std::optional<PageSurvey>& survey) {
    return survey && survey->bookmark && survey->bookmark->saw_down &&
           survey->bookmark->run == furthest->run && survey->bookmark->lineage == furthest->lineage;
  };
  const auto is_restored = [&](const auto& entry) {
    const auto& [node, survey] = entry;
    const bool was_in_service =
        node.value < newest->state.storage_nodes && std::ranges::count(newest->firmly_retired, node) == 0;
    return !was_in_service || (survey && survey->folder.reached);
  };
  return std::ranges::any_of(surveys | std::views::values, saw_last_down) &&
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
