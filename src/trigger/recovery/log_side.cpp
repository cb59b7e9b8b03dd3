#include "trigger/recovery/log_side.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "core/wording.h"
#include "trigger/recovery/adoption.h"

namespace pluck {
namespace {

constexpr size_t max_named = 4;

LogSide side_of(Lineage lineage, std::span<const Witness> witnesses) {
  for (const Witness& each : witnesses) {
    lineage.learn(each.lineage);
  }
  return {.lineage = lineage, .has_version_1 = lineage.eras.empty()};
}

/// Most nodes of a large cluster lack the latest pages, so the side reaches as far as any of its folders.
Result<LogSide> side_of_node(StorageId node, const Surveys& surveys, std::span<const Witness> witnesses,
                             std::optional<LogPlace> reach) {
  const auto own = surveys.find(node);
  if (own == surveys.end() || !own->second || !own->second->folder.reached) {
    return failure("storage-{} has no history: it does not answer, or its folder is empty", node);
  }
  LogSide side = side_of(own->second->lineage, witnesses);
  while (reach && std::exchange(side.limit, reach) != reach) {
    for (const std::optional<PageSurvey>& survey : surveys | std::views::values) {
      if (survey && survey->newest && side.has(survey->folder)) {
        reach = std::max(*reach, {survey->newest->label.epoch, survey->newest->label.page});
      }
    }
  }
  return side;
}

/// One clause for each era, with the folder that has got furthest in it first.
std::string describe_histories(std::span<const Witness> folders) {
  std::vector<std::string> clauses;
  std::set<EraId> described;
  for (const Witness& first : folders) {
    if (described.insert(first.committed.era).second) {
      std::vector<std::string_view> names;
      for (const Witness& each : folders) {
        if (each.committed.era == first.committed.era) {
          names.push_back(each.name);
        }
      }
      clauses.push_back(fmt::format("{} (cluster {:016x}, run {}, page {})", some_of(names, max_named),
                                    first.committed.cluster, first.run, first.furthest.place.page));
    }
  }
  return fmt::to_string(fmt::join(clauses, " against "));
}

}  // namespace

bool LogSide::has(const FolderIdentity& folder) const {
  if (folder.fault || !folder.reached) {
    return !folder.fault;
  }
  return (has_version_1 && is_of_version_1(*folder.reached)) ||
         (lineage.includes(*folder.reached) && (!limit || folder.reached->place <= *limit));
}

Surveys LogSide::sift(Surveys surveys) const {
  for (std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey && !has(survey->folder)) {
      survey = PageSurvey{.bookmark = survey->bookmark};
    }
    if (survey && survey->bookmark && !lineage.includes(survey->bookmark->position())) {
      survey->bookmark.reset();
    }
  }
  return surveys;
}

Result<LogSide> choose_side(const Surveys& surveys, std::span<const Witness> witnesses, SalvageChoice choice,
                            std::optional<LogPlace> restored_to) {
  if (choice.kind != SalvageChoice::Kind::newest) {
    return choice.kind == SalvageChoice::Kind::empty
               ? LogSide{}
               : side_of_node(choice.node, surveys, witnesses, restored_to);
  }
  std::vector<Witness> folders;
  std::ranges::copy_if(witnesses, std::back_inserter(folders),
                       [](const Witness& each) { return each.kind == Witness::Kind::folder; });
  std::set<EraId> tried{EraId{}};
  std::optional<LogSide> fitting;
  for (const Witness& folder : folders) {
    if (tried.insert(folder.lineage.position({}).era).second) {
      LogSide side = side_of(folder.lineage, witnesses);
      const auto is_explained = [&](const Witness& each) { return side.lineage.explains(each.committed); };
      // A history that was given up may go through the stamps of the one that gave it up.
      if (std::ranges::all_of(witnesses, is_explained)) {
        return side;
      }
      if (!fitting && std::ranges::all_of(folders, is_explained)) {
        fitting = std::move(side);
      }
    }
  }
  if (fitting || tried.size() == 1) {
    return fitting.value_or(LogSide{.has_version_1 = true});
  }
  return failure("the storage folders do not belong together: {}", describe_histories(folders));
}

}  // namespace pluck
