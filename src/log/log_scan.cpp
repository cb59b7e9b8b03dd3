#include "log/log_scan.h"

#include <algorithm>
#include <ranges>

namespace pluck {
namespace {

/// At a low trigger rate a page holds a few records, and only this many reads at once hide the round trips.
constexpr size_t pages_ahead = 512;
constexpr uint64_t bytes_ahead = 2U << 20;

/// What is left of an entry's contents after one of its pages.
PageContents contents_after(const PageHeader& page, PageContents contents) {
  const LogState& state = page.state;
  contents.pages.begin = page.number + 1;
  const bool takes_triggers = state.phase == RunPhase::running || state.phase == RunPhase::paused;
  contents.accepted.remove(
      {{}, takes_triggers ? trigger_id(state.run, state.counts.accepted + 1) : trigger_id(state.run + 1, 0)});
  if (state.draining.empty()) {
    const std::vector<OpenDump>& dumps = state.dumps.open;
    const RunNumber next = takes_triggers ? state.run : state.run + 1;
    const RunNumber first_open = dumps.empty() ? next : run_of(dumps.front().accepted.trigger);
    contents.saved.remove({{}, trigger_id(first_open, 0)});
    contents.events.remove({{}, state.run});
  }
  return contents;
}

/// A folder from another history of this cluster may have pages with the same numbers and epochs.
bool descends_from(const PageHeader& page, const std::optional<BlobId>& ancestor) {
  return !ancestor || std::ranges::any_of(page.catalog, [&](const CatalogEntry& entry) {
    return entry.last_page.id == *ancestor;
  });
}

/// What to ask for to get the newest of the entry's pages before `end`, if they can be told from others.
std::optional<PageSearch> search_before(const CatalogEntry& entry, PageNumber end, Epoch latest_epoch) {
  const Range<PageNumber> pages{entry.contents.pages.begin, end};
  if (pages.empty()) {
    return std::nullopt;
  }
  for (const LogPlace& first : entry.epochs | std::views::reverse) {
    if (first.page < end) {
      return PageSearch{{std::max(first.page, pages.begin), end}, first.epoch, first.epoch};
    }
    latest_epoch = first.epoch;
  }
  return PageSearch{pages, Epoch{}, latest_epoch};  // Their epochs are not listed.
}

/// The last page of the first catalog entry that begins at `first` or later.
std::optional<BlobRef> first_entry_from(const PageHeader& page, PageNumber first) {
  const auto entry = std::ranges::find_if(
      page.catalog, [&](const CatalogEntry& each) { return each.contents.pages.begin >= first; });
  return entry == page.catalog.end() ? std::nullopt : std::optional(entry->last_page);
}

}  // namespace

LogScan::LogScan(BlobSource& blobs, const BlobRef& head, Wanted wanted, OnHole on_hole)
    : blobs_(blobs), wanted_(std::move(wanted)), on_hole_(std::move(on_hole)) {
  pending_.push_back(std::make_shared<Subtree>(Subtree{.entry = {.last_page = head}}));
  read_ahead();
}

LogScan::LogScan(OnePage /*tag*/, BlobSource& blobs, const BlobRef& page)
    : LogScan(blobs, page, [](const PageContents& /*contents*/) { return true; }) {
  pending_.front()->entry.contents.pages.begin = PageNumber{std::numeric_limits<uint64_t>::max()};
}

std::optional<Page> LogScan::next() {
  while (!finished()) {
    // Looking ahead takes time for each page that is on its way, so it is not repeated for each one taken.
    if (!pending_.front()->expanded || ++taken_ > looked_at_ / 8) {
      read_ahead();
    }
    Subtree& first = *pending_.front();
    if (!first.expanded) {
      break;
    }
    std::optional<Page> page = std::exchange(first.page, std::nullopt);
    if (!page && first.hole && wanted_(first.hole->contents)) {
      on_hole_(*first.hole);
    }
    if (!page || !first.hole) {
      pending_.pop_front();
    }
    if (page && wanted_(page->header.contents)) {
      return page;
    }
  }
  return std::nullopt;
}

void LogScan::read_ahead() {
  uint64_t bytes = 0;
  size_t place = 0;
  while (place < std::min(pending_.size(), pages_ahead) && bytes < bytes_ahead) {
    const Held& subtree = pending_[place];
    if (subtree->has_arrived() && !subtree->expanded) {
      expand(place);
      continue;
    }
    if (!std::exchange(subtree->requested, true)) {
      read(subtree, subtree->entry.last_page, subtree->is_head() ? PageNumber{} : subtree->pages().end - 1);
    }
    bytes += subtree->entry.last_page.size;
    ++place;
  }
  looked_at_ = place;
  taken_ = 0;
}

void LogScan::read(const Held& subtree, const BlobRef& ref, PageNumber number) {
  blobs_.get_page(
      ref, number,
      lifetime_.guard([this, subtree, asked = ref.id](const BlobRef& given, const Result<Bytes>& bytes) {
        if (subtree->has_arrived()) {
          return;
        }
        Result<Page> page = bytes.and_then([&](const Bytes& got) { return parse_page(given, got); });
        if (page && given.id != asked) {
          take_instead(*subtree, std::move(*page));
        } else if (page) {
          take(*subtree, std::move(*page));
        } else if (is_lost(page) && on_hole_ && !subtree->is_head()) {
          look_before(subtree, subtree->pages().end - 1);
        } else {
          fail(*subtree, page.error());
        }
      }));
}

void LogScan::take_instead(Subtree& subtree, Page last_of_run) {
  subtree.is_beside = !subtree.is_head() && !subtree.pages().contains(last_of_run.header.number);
  if (!subtree.is_beside) {
    subtree.entry.last_page = last_of_run.ref;
    take(subtree, std::move(last_of_run));
  }
}

void LogScan::take(Subtree& subtree, Page page) {
  if (subtree.is_head()) {
    head_state_ = page.header.state;
  }
  if (page.ref.id == subtree.entry.last_page.id) {
    subtree.page = std::move(page);
  } else if (subtree.pages().contains(page.header.number + 1) &&
             descends_from(page.header, subtree.follows)) {
    subtree.hole = {contents_after(page.header, subtree.entry.contents)};
    subtree.page = std::move(page);
  } else {
    subtree.hole = {subtree.entry.contents};
  }
}

/// Epoch by epoch, from the newest.
void LogScan::look_before(const Held& subtree, PageNumber end) {
  const std::optional<PageSearch> search = search_before(subtree->entry, end, subtree->latest_epoch);
  if (!search) {
    subtree->hole = {subtree->entry.contents};
    return;
  }
  const auto on_found = [this, subtree, searched = search->pages,
                         knows_epoch = search->earliest_epoch == search->latest_epoch](
                            const Result<std::optional<LabelledBlob>>& found) {
    if (subtree->has_arrived()) {
      return;
    }
    if (!found) {
      fail(*subtree, found.error());
    } else if (*found && knows_epoch) {
      read(subtree, (*found)->ref, (*found)->label.page);
    } else if (*found) {
      take_if_same_epoch(subtree, **found, subtree->named_by);
    } else {
      look_before(subtree, searched.begin);
    }
  };
  blobs_.find_page(*search, lifetime_.guard(on_found));
}

/// Where no epoch is listed, a page that is found by its number may be one that a deposed leader never
/// committed. It is part of the log if a later page of its epoch is, so this goes down from `later` to the
/// first such page.
void LogScan::take_if_same_epoch(const Held& subtree, const LabelledBlob& found, const BlobRef& later) {
  blobs_.get(later, lifetime_.guard([this, subtree, found, later](const Result<Bytes>& bytes) {
    if (subtree->has_arrived()) {
      return;
    }
    const Result<Page> page = bytes.and_then([&](const Bytes& got) { return parse_page(later, got); });
    if (!page && !is_lost(page)) {
      fail(*subtree, page.error());
    } else if (page && page->header.epoch == found.label.epoch) {
      read(subtree, found.ref, found.label.page);
    } else if (const auto earlier =
                   page ? first_entry_from(page->header, subtree->pages().end) : std::nullopt) {
      take_if_same_epoch(subtree, found, *earlier);
    } else {
      subtree->hole = {subtree->entry.contents};
    }
  }));
}

void LogScan::fail(Subtree& subtree, const Error& error) {
  if (passes_unreachable_ && !subtree.is_head()) {
    subtree.hole = {subtree.entry.contents, error};
  } else {
    error_ = error;
  }
}

void LogScan::stop_waiting() {
  PLUCK_CHECK(passes_unreachable_);
  for (const Held& subtree : pending_) {
    if (subtree->requested && !subtree->is_head() && !subtree->expanded && !subtree->has_arrived()) {
      fail(*subtree, failure("a log page is slow to arrive").value());
    }
  }
}

void LogScan::expand(size_t place) {
  Subtree& subtree = *pending_[place];
  subtree.expanded = true;
  if (!subtree.page) {
    return;
  }
  std::optional<BlobId> follows;
  for (const CatalogEntry& entry : subtree.page->header.catalog) {
    if (entry.contents.pages.begin >= subtree.pages().begin && !entry.contents.pages.empty() &&
        wanted_(entry.contents)) {
      pending_.insert(
          pending_.begin() + static_cast<ptrdiff_t>(place++),
          std::make_shared<Subtree>(Subtree{entry, follows, subtree.page->header.epoch, subtree.page->ref}));
    }
    follows = entry.last_page.id;
  }
}

}  // namespace pluck
