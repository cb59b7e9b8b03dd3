#include "trigger/standby/head_search.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "log/reserve.h"
#include "trigger/standby/bookmarks.h"

namespace pluck {
namespace {

constexpr Duration doubt_lifetime = 1s;
/// For the runs that started too late to be in any bookmark.
constexpr uint32_t unbookmarked_runs = reserved_runs / 2;
constexpr size_t max_named_nodes = 1U << 16;

}  // namespace

bool HeadSearch::WholeEnd::is_behind(Epoch leader, const std::optional<BlobRef>& head) const {
  return head && head->id == last_page && leader < epoch + reserved_epochs / 2;
}

HeadSearch::HeadSearch(const TriggerContext& context, std::optional<Epoch> lost_head)
    : world_(context.world), blobs_(context.blobs), lost_head_(lost_head) {
  for (const Node& node : context.config.nodes_of(Role::storage)) {
    const StorageId id{node.index};
    heard_[id];
    surveys_[id];
    blobs_.survey(id, lifetime_.guard([this, id](const PageSurvey& survey) { heard_[id] = survey; }));
  }
}

std::optional<LabelledBlob> HeadSearch::newest() const {
  const auto rank = [](const LabelledBlob& page) { return std::pair(page.label.epoch, page.label.page); };
  std::optional<LabelledBlob> newest;
  for (const std::optional<PageSurvey>& survey : surveys_ | std::views::values) {
    if (survey && survey->newest && (!newest || rank(*survey->newest) > rank(*newest))) {
      newest = survey->newest;
    }
  }
  return newest;
}

Epoch HeadSearch::highest_epoch() const {
  Epoch highest = std::max(lost_head_.value_or(Epoch{}), census_.reached.epoch);
  for (const std::optional<PageSurvey>& survey : surveys_ | std::views::values) {
    highest = std::max(highest, survey ? survey->highest_epoch : Epoch{});
  }
  return highest;
}

Epoch HeadSearch::salvage_epoch() const {
  const Epoch bookmarked = furthest_bookmark(surveys_).value_or(Bookmark{}).committed.epoch;
  return std::max(highest_epoch(), bookmarked) + reserved_epochs + 1;
}

std::vector<StorageId> HeadSearch::awaited(const std::set<StorageId>& gone) const {
  std::vector<StorageId> nodes;
  // The newest page may name nodes that the configuration has dropped, and they may have newer ones.
  const size_t named = std::max<size_t>(surveys_.size(), page_ ? page_->header.state.storage_nodes : 0);
  for (StorageId node; node.value < std::min<size_t>(named, max_named_nodes); ++node) {
    const bool is_heard = surveys_.contains(node) && surveys_.at(node);
    const bool is_retired = page_ && std::ranges::count(page_->header.firmly_retired, node) > 0;
    if (!is_heard && !gone.contains(node) && !is_retired) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool HeadSearch::follows_down() const {
  return std::ranges::all_of(heard_ | std::views::values, [](const std::optional<PageSurvey>& survey) {
    return !survey || survey->follows_down;
  });
}

bool HeadSearch::is_spent() const {
  return has_failed_ || ((doubt_ || refusal_) && !found_ && world_.now() > *concluded_at_ + doubt_lifetime);
}

std::optional<HeadSearch::Found> HeadSearch::advance(const Consent& consent) {
  if (!concluded_at_ && !adoption_) {
    count_folders(consent.gone);
    if (const std::optional<LabelledBlob> head = newest();
        head && (!page_ || page_->ref.id != head->ref.id)) {
      read(head->ref);
    } else if (awaited(consent.gone).empty()) {
      page_ = head ? page_ : std::nullopt;
      adoption_.emplace(blobs_, census_, page_);
    }
  }
  if (!concluded_at_ && adoption_) {
    adopt();
  }
  if (doubt_ && consent.salvage == doubt_->last_page() && !found_) {
    found_ = salvage(*doubt_);
  }
  return found_;
}

/// The last page gets no second copy here, which would make an empty folder look like a witness.
HeadSearch::Found HeadSearch::salvage(const UnknownEnd& end) {
  const Bookmark bookmark = furthest_bookmark(surveys_).value_or(Bookmark{});
  // The cluster keeps its identity, so that lost disks which turn up again cannot outvote the salvage.
  if (!end.last && lineage_.eras.empty()) {
    lineage_ = bookmark.lineage;
  }
  return go_on(end.last ? std::optional(end.last->ref) : std::nullopt, salvage_epoch(), end.next_run - 1);
}

void HeadSearch::count_folders(const std::set<StorageId>& gone) {
  census_ = take_census(heard_, gone);
  surveys_ = heard_;
  for (const StorageId stranger : census_.strangers | std::views::keys) {
    count_as_empty(stranger);
  }
}

void HeadSearch::count_as_empty(StorageId stranger) {
  surveys_[stranger] = PageSurvey{.bookmark = heard_.at(stranger)->bookmark};
  surveys_[stranger]->follows_down = heard_.at(stranger)->follows_down;
}

void HeadSearch::adopt() {
  const std::optional<Result<Lineage>> lineage =
      census_.refusal ? failure("{}", *census_.refusal) : adoption_->poll();
  if (lineage && *lineage) {
    lineage_ = **lineage;
    for (const auto& [node, stamp] : census_.stamps) {
      if (!lineage_.includes(stamp)) {
        count_as_empty(node);
      }
    }
    conclude();
  } else if (lineage) {
    concluded_at_ = world_.now();
    refusal_ = lineage->error().message;
  }
}

/// After a salvage, the surviving folders may have heard of pages beyond the head.
HeadSearch::Found HeadSearch::go_on(const std::optional<BlobRef>& head, Epoch epoch, RunNumber last_run) {
  const PageHeader header = page_ ? page_->header : PageHeader{};
  Found found{head, epoch, lineage_, emptied_after_};
  found.lineage.begin({.id = EraId{world_.random()},
                       .after = std::max(census_.reached, {header.epoch, header.number}),
                       .first_run = std::max(last_run, header.state.run) + 1});
  return found;
}

void HeadSearch::read(const BlobRef& ref) {
  if (std::exchange(reading_, true)) {
    return;
  }
  blobs_.get(ref, lifetime_.guard([this, ref](const Result<Bytes>& bytes) {
    reading_ = false;
    const Result<Page> page = bytes.and_then([&](const Bytes& got) { return parse_page(ref, got); });
    if (page) {
      page_ = *page;
      page_bytes_ = *bytes;
    }
    has_failed_ = !page;
  }));
}

void HeadSearch::review_bookmarks(const PageHeader* newest) {
  drop_foreign_bookmarks(newest, surveys_);
  if (lost_head_ || !is_replaced_on_purpose(newest, surveys_)) {
    return;
  }
  const Bookmark bookmark = furthest_bookmark(surveys_).value();
  const bool is_beyond = newest != nullptr && bookmark.committed > LogPlace{newest->epoch, newest->number};
  if (newest == nullptr) {
    emptied_after_ = bookmark.run;
  } else if ((!is_beyond || has_unrestored_folder(surveys_)) && doubt_about_restore(*newest, surveys_)) {
    // Some folders have gone back and others have not, which only the bookmarks may show. They may be beyond
    // an unrestored folder too, if its host went down first.
    return;
  } else if (is_beyond) {
    spdlog::warn(
        "every folder was restored after `pluck down`: the log had reached run {}, and is now at run {}",
        bookmark.run, newest->state.run);
  }
  drop_bookmarks(surveys_);
}

void HeadSearch::conclude() {
  concluded_at_ = world_.now();
  blobs_.follow(
      {.lineage = lineage_, .retired = page_ ? page_->header.firmly_retired : std::vector<StorageId>{}});
  const PageHeader* const header = page_ ? &page_->header : nullptr;
  review_bookmarks(header);
  if (const auto tail =
          header != nullptr && !lost_head_ ? pass_over_idle_tail(*header, surveys_) : std::nullopt) {
    // The next era begins beyond it, so folders that turn up with those pages are still of this history.
    census_.reached = std::max(census_.reached, *tail);
  }
  std::optional<std::string> cause =
      lost_head_ ? "no storage node has the newest page" : doubt_about_history(header, surveys_);
  cause = cause ? cause : doubt_about_end(header, surveys_);
  if (cause) {
    const RunNumber bookmarked = furthest_bookmark(surveys_).value_or(Bookmark{}).run;
    const RunNumber reserved = reserve_of(page_ ? page_->header.state : LogState{});
    doubt_ = {.cause = *cause, .next_run = std::max(reserved, bookmarked + unbookmarked_runs) + 1};
    if (page_) {
      doubt_->last = {page_->ref, page_->header.number, page_->header.written_at, page_->header.state};
    }
    if (page_ && !lost_head_ && is_surely_whole(page_->header, surveys_)) {
      whole_end_ = {page_->ref.id, salvage_epoch()};
    }
  } else if (const std::optional<LabelledBlob> head = newest()) {
    blobs_.put_again(head->ref, head->label, page_bytes_, lifetime_.guard([this](const BlobRef& ref) {
      found_ = go_on(ref, highest_epoch() + 1, {});
    }));
  } else {
    found_ = go_on(std::nullopt, highest_epoch() + 1, {});
  }
}

}  // namespace pluck
