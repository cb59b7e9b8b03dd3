#include "trigger/standby/census.h"

#include <fmt/ranges.h>

#include <ranges>

#include "log/reserve.h"
#include "trigger/standby/old_stamps.h"

namespace pluck {
namespace {

/// A folder's newest page may be one that a deposed leader never committed. Its last committed one is then
/// looked for among this many before it.
constexpr uint64_t most_uncommitted_pages = 512;

using Voters = std::map<StorageId, PageSurvey>;

/// A stamp lags behind the pages, so it may be from before the two histories parted. Such pages may also be a
/// deposed leader's, so they cost a folder only its vote, and not even that if it has the next opening page.
bool went_on_without(const PageSurvey& survey, const Lineage& lineage) {
  return survey.folder.reached && survey.newest && survey.highest_epoch == survey.newest->label.epoch &&
         lineage.left_out(survey.folder.reached->era,
                          {survey.newest->label.epoch, survey.newest->label.page});
}

bool supports(const PageSurvey& survey, const Lineage& lineage) {
  return !survey.folder.fault && survey.folder.reached && lineage.may_include(*survey.folder.reached) &&
         !went_on_without(survey, lineage);
}

/// Whether it stands for a folder of version 1 that has packs and no page.
bool names_a_pack(const LogPosition& position) {
  return position.place.epoch == Epoch{};
}

bool can_be_proposed(const PageSurvey& survey) {
  return !survey.folder.fault && !survey.lineage.eras.empty();
}

size_t votes_for(const Lineage& lineage, const Voters& voters) {
  return std::ranges::count_if(voters, [&](const auto& voter) { return supports(voter.second, lineage); });
}

Lineage elect(const Voters& voters) {
  Lineage best;
  size_t most_votes = 0;
  for (const PageSurvey& survey : voters | std::views::values | std::views::filter(can_be_proposed)) {
    // Many folders have one lineage, and a vote is not cheap.
    if (const size_t votes = survey.lineage == best ? 0 : votes_for(survey.lineage, voters);
        votes > most_votes) {
      best = survey.lineage;
      most_votes = votes;
    }
  }
  return best;
}

void classify(StorageId node, const FolderIdentity& folder, Census& census) {
  if (folder.fault) {
    census.strangers[node] = *folder.fault;
  } else if (!folder.reached) {
    return;
  } else if (census.lineage.eras.empty() && folder.reached->cluster == ClusterId{} &&
             folder.reached->era != EraId{}) {
    census.unproven[node] = *folder.reached;
  } else if (!census.lineage.may_include(*folder.reached)) {
    census.strangers[node] = census.lineage.objection_to(*folder.reached).value();
  } else if (folder.reached->cluster != ClusterId{}) {
    census.reached = std::max(census.reached, folder.reached->place);
    census.stamps[node] = *folder.reached;
  }
}

/// Whether the folder has gone on after a salvage that the elected history knows nothing of. Only a salvage
/// skips so many epochs.
bool is_past_salvage(const FolderIdentity& folder, const Census& census) {
  return !folder.fault && folder.reached && folder.reached->cluster == census.lineage.cluster &&
         folder.reached->place.epoch > census.reached.epoch + reserved_epochs / 2;
}

std::optional<std::string> find_refusal(const Census& census, const Voters& voters) {
  const size_t votes = votes_for(census.lineage, voters) + census.unproven.size();
  const auto is_level = [&](const PageSurvey& rival) {
    return can_be_proposed(rival) && votes_for(rival.lineage, voters) >= votes;
  };
  std::vector<std::string> causes;
  bool is_tied = false;
  for (const auto& [node, cause] : census.strangers) {
    if (const auto voter = voters.find(node); voter != voters.end()) {
      // Lost disks that turn up again must not outvote the runs that were taken since.
      if (is_past_salvage(voter->second.folder, census)) {
        return fmt::format(
            "the storage folders do not belong together: the log on storage-{} went on after a `pluck "
            "salvage`, "
            "which gave up the one that most of the others have; put back the folders that they had since",
            node);
      }
      causes.push_back(fmt::format("the folder of storage-{} {}", node, cause));
      is_tied = is_tied || is_level(voter->second);
    }
  }
  for (const auto& [node, survey] : voters) {
    if (!census.strangers.contains(node) && went_on_without(survey, census.lineage) && is_level(survey)) {
      causes.push_back(
          fmt::format("the folder of storage-{} has log pages that their history has left out", node));
      is_tied = true;
    }
  }
  const bool has_rival = votes <= 1 || is_tied;
  if (causes.empty() || (causes.size() == 1 && !has_rival)) {
    return std::nullopt;
  }
  // The election then took either side, and an operator must not empty the right folder on its word.
  if (is_tied) {
    const auto is_elected = [&](const auto& voter) { return supports(voter.second, census.lineage); };
    return fmt::format(
        "the storage folders do not belong together, and Pluck cannot tell which are the right ones: "
        "seen from storage-{}, {}",
        fmt::join(voters | std::views::filter(is_elected) | std::views::keys, " and storage-"),
        fmt::join(causes, "; "));
  }
  return fmt::format("the storage folders do not belong together: {}", fmt::join(causes, "; "));
}

}  // namespace

Census take_census(const std::map<StorageId, std::optional<PageSurvey>>& surveys,
                   const std::set<StorageId>& gone) {
  Voters voters;
  for (const auto& [node, survey] : surveys) {
    if (survey && !gone.contains(node)) {
      voters.emplace(node, *survey);
    }
  }
  Census census{.lineage = elect(voters)};
  for (const auto& [node, survey] : surveys) {
    if (survey) {
      classify(node, survey->folder, census);
    }
  }
  for (const StorageId node : gone) {
    if (census.unproven.erase(node) > 0) {
      census.strangers[node] = "is of format version 1, and its node is retired";
    }
  }
  census.refusal = find_refusal(census, voters);
  return census;
}

Adoption::Adoption(BlobStore& blobs, const Census& census, const std::optional<Page>& head)
    : lineage_(census.lineage), unproven_(census.unproven) {
  if (!head) {
    return;
  }
  // An era is in its first pages before it is in any stamp.
  if (const Lineage& logged = head->header.state.lineage;
      lineage_.eras.empty() || logged.includes(lineage_.position(lineage_.eras.back().after))) {
    lineage_ = logged;
  }
  sort_out_old_stamps(census);
  head_holder_ = fmt::format("storage-{}", head->ref.first_copy);
  prove(*head);
  RangeSet<PageNumber> wanted;
  RangeSet<TriggerId> records;
  for (const LogPosition& newest : unproven_ | std::views::values) {
    const PageNumber page = newest.place.page;
    if (names_a_pack(newest)) {
      const RunNumber run{static_cast<uint32_t>(page.value)};
      records.add({trigger_id(run, 0), trigger_id(run + 1, 0)});
    } else {
      wanted.add({page - std::min(page.value, most_uncommitted_pages), page + 1});
    }
  }
  for (const LogPosition& stamp : old_stamps_) {
    wanted.add(pages_that_may_prove(stamp));
  }
  if (!wanted.empty() || !records.empty()) {
    scan_ = std::make_unique<LogScan>(blobs, head->ref, [wanted, records](const PageContents& each) {
      return wanted.overlaps(each.pages) || !(records & each.saved).empty();
    });
  }
}

/// Finds the stamps whose era will not be listed once the next has begun. No others stay adopted.
void Adoption::sort_out_old_stamps(const Census& census) {
  const Lineage known = lineage_;
  std::erase_if(lineage_.adopted, [](const LogPosition& proven) { return proven.cluster != ClusterId{}; });
  Lineage next = lineage_;
  next.begin({.after = census.reached});
  for (const LogPosition& stamp : census.stamps | std::views::values) {
    if (!next.includes(stamp)) {
      (known.includes(stamp) ? lineage_.adopted : old_stamps_).push_back(stamp);
    }
  }
}

void Adoption::prove(const Page& page) {
  prove_old_stamps(page.header);
  prove_version_1(page);
  prove_packs(page);
}

void Adoption::prove_old_stamps(const PageHeader& page) {
  std::erase_if(old_stamps_, [&](const LogPosition& stamp) {
    if (!proves(page, stamp)) {
      return false;
    }
    lineage_.adopted.push_back(stamp);
    return true;
  });
}

/// Each leader's process draws a random writer for the names of its pages.
void Adoption::prove_version_1(const Page& page) {
  std::erase_if(unproven_, [&](const auto& folder) {
    const LogPosition& newest = folder.second;
    if (lineage_.includes(newest)) {
      return true;
    }
    if (newest.era != EraId{page.ref.id.writer} || newest.place.epoch != page.header.epoch) {
      return false;
    }
    std::erase_if(lineage_.adopted, [&](const LogPosition& other) { return other.era == newest.era; });
    lineage_.adopted.push_back(newest);
    return true;
  });
}

/// So does each builder's process, for its packs.
void Adoption::prove_packs(const Page& page) {
  if (std::ranges::none_of(unproven_ | std::views::values, names_a_pack)) {
    return;
  }
  const std::vector<PackRef> packs = page.body().value_or(PageBody{}).packs;
  std::erase_if(unproven_, [&](const auto& folder) {
    const LogPosition& position = folder.second;
    const auto is_its = [&](const PackRef& pack) { return EraId{pack.blob.id.writer} == position.era; };
    if (!names_a_pack(position) || std::ranges::none_of(packs, is_its)) {
      return false;
    }
    lineage_.adopted.push_back(position);
    return true;
  });
}

std::optional<Result<Lineage>> Adoption::poll() {
  const auto has_questions = [this] { return scan_ && (!unproven_.empty() || !old_stamps_.empty()); };
  for (std::optional<Page> page; has_questions() && (page = scan_->next());) {
    prove(*page);
  }
  if (has_questions() && !scan_->finished()) {
    return std::nullopt;
  }
  // One folder without pages counts as an empty disk, and its node refuses it.
  if (unproven_.empty() || (scan_ && unproven_.size() == 1 && names_a_pack(unproven_.begin()->second))) {
    return lineage_;
  }
  return failure(
      "the storage folders do not belong together: the log on storage-{} is not part of that on {}",
      fmt::join(unproven_ | std::views::keys, " and storage-"), head_holder_);
}

}  // namespace pluck
