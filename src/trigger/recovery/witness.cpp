#include "trigger/recovery/witness.h"

#include <algorithm>

#include "core/wording.h"
#include "trigger/recovery/adoption.h"

namespace pluck {
namespace {

constexpr size_t max_named_files = 12;

void add_witnesses(StorageId node, const PageSurvey& survey, std::vector<Witness>& all) {
  if (const std::optional<LogPosition>& reached = survey.folder.reached;
      reached && !has_only_packs(*reached)) {
    LogPosition furthest = *reached;
    if (survey.newest) {
      furthest.place = std::max(furthest.place, {survey.newest->label.epoch, survey.newest->label.page});
    }
    all.push_back({Witness::Kind::folder, fmt::format("the folder of storage-{}", node), survey.lineage,
                   *reached, furthest, survey.latest_run});
  }
  if (const std::optional<Bookmark>& mark = survey.bookmark) {
    all.push_back({Witness::Kind::bookmark, fmt::format("the bookmark of storage-{}", node), mark->lineage,
                   mark->position(), mark->lineage.position(std::max(mark->committed, mark->acknowledged)),
                   mark->run, mark->commands, mark->retired});
  }
}

}  // namespace

std::string Witness::objection_to(const Lineage& history) const {
  const std::string reach = run == RunNumber{0} ? "" : fmt::format("run {} and ", run);
  if (history.eras.empty() || committed.era == history.beginning().era) {
    return fmt::format("had reached {}page {}", reach, furthest.place.page);
  }
  return fmt::format("is of another {}, which had reached {}page {}",
                     committed.cluster == history.cluster ? "history" : "cluster", reach,
                     furthest.place.page);
}

std::vector<Witness> list_witnesses(const Surveys& surveys, const NoteWatch& notes) {
  std::vector<Witness> all;
  for (const auto& [host, answer] : notes.answers()) {
    if (const std::optional<HostNote>& note = answer->note) {
      all.push_back({Witness::Kind::note, fmt::format("the note of host {}", host), note->lineage,
                     note->position(), note->position(), note->run, note->commands, note->retired,
                     note->excluded});
    }
  }
  for (const auto& [node, survey] : surveys) {
    if (survey) {
      add_witnesses(node, *survey, all);
    }
  }
  std::ranges::stable_sort(all, std::greater(), [](const Witness& each) { return each.committed.place; });
  return all;
}

std::vector<Witness> give_up_unexplained(Lineage& lineage, std::span<const Witness> witnesses) {
  std::vector<Witness> given_up;
  std::ranges::copy_if(witnesses, std::back_inserter(given_up), [&](const Witness& each) {
    return !lineage.explains(each.committed) || lineage.left_out(each.furthest);
  });
  for (const Witness& each : given_up) {
    lineage.give_up(each.furthest, each.lineage);
    lineage.highest_run_given_up =
        std::max({lineage.highest_run_given_up, each.lineage.highest_run_given_up, each.run});
  }
  // A page lists only the latest words, and these matter more than the ways to them.
  for (const Witness& each : given_up) {
    lineage.give_up(each.furthest, {});
  }
  return given_up;
}

std::vector<std::string> unreadable_files(const Surveys& surveys, const NoteWatch& notes) {
  std::vector<std::string> files;
  for (const auto& [node, survey] : surveys) {
    for (const std::string& file : survey ? survey->unreadable : std::vector<std::string>{}) {
      files.push_back(fmt::format("{} of storage-{}", file, node));
    }
  }
  for (const auto& [host, answer] : notes.answers()) {
    if (answer->unreadable) {
      files.push_back(fmt::format("the note of host {} ({})", host, *answer->unreadable));
    }
  }
  return files;
}

SalvagePlan plan_to_give_up(std::span<const Witness> given_up, const Lineage& history, const BlobId& last,
                            std::span<const std::string> unreadable) {
  SalvagePlan plan;
  Encoder shown{stored_version};
  shown.put(last);
  for (const Witness& each : given_up) {
    plan.given_up.push_back(fmt::format("{} {}", each.name, each.objection_to(history)));
    shown.put(each.committed);
  }
  plan.digest = checksum(shown.view());
  if (!unreadable.empty()) {
    plan.obstacle = fmt::format(
        "these files cannot be read, and may hold what seems lost: {}. Mend their owner, their permissions "
        "or the "
        "disk. If one is damaged for good, move it out of its folder",
        some_of(unreadable, max_named_files));
  }
  return plan;
}

}  // namespace pluck
