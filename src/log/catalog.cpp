#include "log/catalog.h"

namespace pluck {
namespace {

constexpr size_t fan_out = 8;
/// A few late or slow triggers must not make a page match every search over the seconds in between.
constexpr size_t ranges_for_a_page = 8;
constexpr size_t ranges_for_many_pages = 3;
/// A hole hides earlier pages only if it has all pages of this many leaders. It bounds what a loop of
/// takeovers can add to every later page. Versions 2 and 3 listed eight.
constexpr size_t max_entry_epochs = 256;

void coarsen(PageContents& contents, size_t limit) {
  contents.accepted.coarsen(limit);
  contents.saved.coarsen(limit);
  contents.windows.coarsen(limit);
  contents.events.coarsen(limit);
  if (!contents.undecided.empty()) {
    RangeSet<DetectorTime> times = contents.decision_times();
    times.coarsen(limit);
    contents.undecided = contents.windows - times;
  }
}

/// To about a millisecond, so that neighbours merge as they are added. That also takes in the decision's own
/// time, which may be the window's end.
TimeRange widened(TimeRange window) {
  constexpr int64_t low_bits = (1 << 20) - 1;
  return {detector_time(nanoseconds(window.begin) & ~low_bits),
          detector_time(nanoseconds(window.end) | low_bits) + 1ns};
}

CatalogEntry fold(std::span<const CatalogEntry> entries) {
  CatalogEntry folded{.last_page = entries.back().last_page};
  PageContents& all = folded.contents;
  all.pages = {entries.front().contents.pages.begin, entries.back().contents.pages.end};
  RangeSet<DetectorTime> times;
  for (const CatalogEntry& entry : entries) {
    times.add(entry.contents.decision_times());
    all.accepted.add(entry.contents.accepted);
    all.saved.add(entry.contents.saved);
    all.windows.add(entry.contents.windows);
    all.events.add(entry.contents.events);
    // Each listed epoch is taken to last until the next, so none may stand before those that were left out.
    if (entry.epochs.empty() || entry.epochs.front().page != entry.contents.pages.begin) {
      folded.epochs.clear();
    }
    for (const LogPlace& first : entry.epochs) {
      if (folded.epochs.empty() || folded.epochs.back().epoch != first.epoch) {
        folded.epochs.push_back(first);
      }
    }
  }
  if (folded.epochs.size() > max_entry_epochs) {
    folded.epochs.erase(folded.epochs.begin(), folded.epochs.end() - max_entry_epochs);
  }
  all.undecided = all.windows - times;
  coarsen(all, ranges_for_many_pages);
  return folded;
}

}  // namespace

void note_accepted(PageContents& contents, TriggerId trigger, TimeRange window) {
  contents.accepted.add({trigger, trigger + 1});
  contents.windows.add(widened(window));
  contents.undecided.remove(widened(window));
}

void note_accepted_dump(PageContents& contents, TriggerId trigger, TimeRange window, DetectorTime t) {
  contents.undecided.add(RangeSet<DetectorTime>{{widened(window)}} - contents.windows);
  contents.windows.add(widened(window));
  note_accepted(contents, trigger, {t, t});
}

PageContents summarise(PageNumber number, const PageBody& body, PageContents contents) {
  contents.pages = {number, number + 1};
  for (const RunEvent& event : body.events) {
    if (const auto* part = std::get_if<GapPart>(&event.what)) {
      contents.saved.add({part->trigger, part->trigger + 1});
      continue;
    }
    if (std::holds_alternative<DumpSaved>(event.what)) {
      contents.saved.add({trigger_id(event.run, 0), trigger_id(event.run, 1)});
      continue;
    }
    const bool is_restated = std::holds_alternative<RunRestated>(event.what);
    if (!is_restated) {
      contents.events.add({event.run, event.run + 1});
    }
    if (is_restated || std::holds_alternative<RunStarted>(event.what)) {
      contents.accepted.add({trigger_id(event.run, 0), trigger_id(event.run, 1)});
    }
  }
  for (const Accepted& accepted : body.accepted) {
    if (const Decision& decision = accepted.decision; decision.dump) {
      note_accepted_dump(contents, accepted.trigger, decision.window(), decision.t);
    } else {
      note_accepted(contents, accepted.trigger, decision.window());
    }
  }
  for (const Saved& saved : body.saved) {
    contents.saved.add({saved.trigger, saved.trigger + 1});
  }
  coarsen(contents, ranges_for_a_page);
  return contents;
}

std::vector<CatalogEntry> catalog_after(const BlobRef& page, const PageHeader& header) {
  std::vector<CatalogEntry> catalog = header.catalog;
  catalog.push_back(
      {.last_page = page, .contents = header.contents, .epochs = {{header.epoch, header.number}}});
  while (catalog.size() >= fan_out) {
    const std::span<const CatalogEntry> last = std::span(catalog).last(fan_out);
    if (last.front().contents.pages.size() != last.back().contents.pages.size()) {
      break;
    }
    CatalogEntry folded = fold(last);
    catalog.resize(catalog.size() - fan_out);
    catalog.push_back(std::move(folded));
  }
  return catalog;
}

/// Pages count from 1, so an entry ends at a multiple of its length.
RangeSet<PageNumber> pages_that_lead_to(PageNumber page, PageNumber end) {
  RangeSet<PageNumber> pages;
  for (uint64_t length = fan_out; length < end.value; length *= fan_out) {
    const PageNumber last{(page.value + length - 1) / length * length};
    if (last > page && last < end) {
      pages.add({last, last + 1});
    }
  }
  return pages;
}

}  // namespace pluck
