#include "trigger/recovery/adoption.h"

#include <fmt/ranges.h>

#include <ranges>

namespace pluck {
namespace {

/// A folder's newest page may be one that a deposed leader never committed. Its last committed one is then
/// looked for among this many before it.
constexpr uint64_t most_uncommitted_pages = 512;

}  // namespace

bool is_of_version_1(const LogPosition& folder) {
  return folder.cluster == ClusterId{} && folder.era != EraId{};
}

bool has_only_packs(const LogPosition& folder) {
  return folder.cluster == ClusterId{} && folder.place.epoch == Epoch{};
}

Adoption::Adoption(BlobStore& blobs, LogSide side, const Surveys& surveys, const std::optional<Page>& head)
    : side_(std::move(side)) {
  RangeSet<PageNumber> wanted;
  RangeSet<TriggerId> records;
  for (const auto& [node, survey] : surveys) {
    if (side_.has_version_1 && survey && survey->folder.reached && side_.has(survey->folder)) {
      const LogPosition& newest = unproven_[node] = *survey->folder.reached;
      const PageNumber page = newest.place.page;
      if (has_only_packs(newest)) {
        const RunNumber run{static_cast<uint32_t>(page.value)};
        records.add({trigger_id(run, 0), trigger_id(run + 1, 0)});
      } else {
        wanted.add({page - std::min(page.value, most_uncommitted_pages), page + 1});
      }
    }
  }
  side_.has_version_1 = false;
  if (head && !unproven_.empty()) {
    side_.limit.reset();
    head_holder_ = head->ref.first_copy;
    prove(*head);
    scan_ = std::make_unique<LogScan>(blobs, head->ref, [wanted, records](const PageContents& each) {
      return wanted.overlaps(each.pages) || !(records & each.saved).empty();
    });
  }
}

/// Each leader's process draws a random writer for the names of its pages, and each builder's for its packs.
void Adoption::prove(const Page& page) {
  const bool needs_packs = std::ranges::any_of(unproven_ | std::views::values, has_only_packs);
  const std::vector<PackRef> packs =
      needs_packs ? page.body().value_or(PageBody{}).packs : std::vector<PackRef>{};
  Lineage& lineage = side_.lineage;
  std::erase_if(unproven_, [&](const auto& entry) {
    const LogPosition& folder = entry.second;
    const auto is_its = [&](const PackRef& pack) { return EraId{pack.blob.id.writer} == folder.era; };
    const bool is_proven = has_only_packs(folder) ? std::ranges::any_of(packs, is_its)
                                                  : folder.era == EraId{page.ref.id.writer} &&
                                                        folder.place.epoch == page.header.epoch;
    if (is_proven && !lineage.includes(folder)) {
      std::erase_if(lineage.adopted, [&](const LogPosition& other) { return other.era == folder.era; });
      lineage.adopted.push_back(folder);
    }
    return is_proven;
  });
}

std::optional<Result<LogSide>> Adoption::poll() {
  const auto has_questions = [this] { return scan_ && !unproven_.empty(); };
  for (std::optional<Page> page; has_questions() && (page = scan_->next());) {
    prove(*page);
  }
  if (has_questions() && !scan_->finished()) {
    return std::nullopt;
  }
  // One folder without pages counts as an empty disk.
  if (unproven_.empty() || (scan_ && unproven_.size() == 1 && has_only_packs(unproven_.begin()->second))) {
    return side_;
  }
  return failure(
      "the storage folders do not belong together: the log on storage-{} is not part of that on storage-{}",
      fmt::join(unproven_ | std::views::keys, " and storage-"), head_holder_);
}

}  // namespace pluck
