#include "sim/freed_log.h"

#include "log/hole.h"
#include "log/volumes.h"

namespace pluck::sim {
namespace {

size_t length_of_prefix(const LogState& state) {
  return std::max(state.first_page, PageNumber{1}).value - 1;
}

}  // namespace

bool is_on_three_nodes(const Copies& copies, const LoggedPage& page) {
  const LogState& state = page.header.state;
  return copies.nodes_that_synced(page.ref) >= 3 || state.storage_nodes < state.retired.size() + 3;
}

void FreedLogChecker::on_commit() {
  const std::span pages(ledger_.pages());
  const size_t freed = length_of_prefix(ledger_.state());
  if (const size_t before = std::exchange(checked_, freed); freed > before) {
    for (const LoggedPage& page : pages.first(freed).subspan(before)) {
      check_freed(page);
      ever_freed_.insert(page.ref.id);
    }
    check_kept(pages.subspan(freed));
  }
  vouched_ = std::min(vouched_, freed);
  if (!ledger_.state().deletions_need && std::exchange(vouched_, freed) < freed) {
    check_third_copy(ledger_.state().first_page - 1);
  }
  const RangeSet<PageNumber>& stretches = ledger_.state().freed_stretches;
  if (const auto fresh = stretches - std::exchange(checked_stretches_, stretches); !fresh.empty()) {
    check_stretches(fresh);
    check_kept(pages.subspan(stretches.ranges.back().end.value - 1));
  }
  if (!ledger_.state().deletions_need) {
    for (const Range<PageNumber> range : (stretches - std::exchange(vouched_stretches_, stretches)).ranges) {
      check_third_copy(range.end - 1);
    }
  }
}

/// It goes by the pages' states, where the leader goes by their contents.
void FreedLogChecker::check_stretches(const RangeSet<PageNumber>& fresh) {
  const LogState& now = ledger_.state();
  RangeSet<PageNumber> kept{{{now.first_page, PageNumber{ledger_.pages().size() + 1}}}};
  kept = kept - now.freed_stretches;
  for (const LoggedPage& page : ledger_.pages()) {
    const PageHeader& header = page.header;
    for (const CatalogEntry& entry : header.catalog) {
      findings_.require(!fresh.contains(entry.contents.pages.end - 1) || !kept.overlaps(entry.contents.pages),
                        "freed log", "page {} leads to one that stays", entry.contents.pages.end - 1);
    }
    if (!fresh.contains(header.number)) {
      continue;
    }
    check_freed(page);
    ever_freed_.insert(page.ref.id);
    RangeSet<RunNumber> going = header.state.draining;
    going.add({header.state.run, header.state.run + (is_open(header.state.phase) ? 1 : 0)});
    for (const OpenDump& dump : header.state.dumps.open) {
      going.add({run_of(dump.accepted.trigger), run_of(dump.accepted.trigger) + 1});
    }
    findings_.require((going - whole_runs_in(now.volumes.archived)).empty(), "freed log",
                      "page {} lies within a run that stays", header.number);
    findings_.require(header.number < std::min(now.configured_page, now.archived_runs_page), "freed log",
                      "a takeover may need page {}", header.number);
  }
}

void FreedLogChecker::check_freed(const LoggedPage& page) {
  const PageHeader& header = page.header;
  findings_.require(cluster_.archive->both_have(page.ref.id), "freed log", "page {} is not in both folders",
                    header.number);
  findings_.require(page.committed_at + config_.buffer <= ledger_.pages().back().committed_at, "freed log",
                    "page {} may have decisions that are not too late yet", header.number);
  for (const TriggerRange accepted : header.contents.accepted.ranges) {
    const TriggerId last = accepted.end - 1;
    findings_.require(number_of(last) == 0 || !unarchived_volume_of(ledger_.state(), last), "freed log",
                      "page {} accepts {}, whose volume is not archived", header.number, name_of(last));
  }
  findings_.require(header.state.run == RunNumber{0} ||
                        ledger_.state().volumes.archived.overlaps(volumes_of(header.state.run)),
                    "freed log", "page {} is of run {}, which is not in the archive", header.number,
                    header.state.run);
}

void FreedLogChecker::check_kept(std::span<const LoggedPage> kept) {
  const LogState& state = ledger_.state();
  const auto has_start = [&](const LoggedPage& page) {
    return std::ranges::any_of(page.events, [&](const RunEvent& event) {
      return event.run == state.run && as_restatement(event, {});
    });
  };
  const auto is_restatable = [&](const LoggedPage& page) {
    return has_start(page) && copies_.hosts_with(page.ref) > 0;
  };
  findings_.require(
      std::ranges::any_of(kept, has_start) || std::ranges::none_of(ledger_.pages(), is_restatable),
      "freed log", "no page is left with the settings of run {}", state.run);
  findings_.require(state.configured_page >= state.first_page, "freed log",
                    "no page is left with the configuration");
  findings_.require(state.archived_runs_page == PageNumber{} ||
                        state.archived_runs_page >= state.first_page ||
                        copies_.hosts_with(ledger_.pages().at(state.archived_runs_page.value - 1).ref) == 0,
                    "freed log", "no page is left with the archived runs");
}

void FreedLogChecker::check_third_copy(PageNumber freed) {
  const std::span kept = std::span(ledger_.pages()).subspan(freed.value);
  const auto vouches = [&](const LoggedPage& page) {
    return page.header.state.archived_pages.contains(freed) && is_on_three_nodes(copies_, page);
  };
  findings_.require(std::ranges::any_of(kept, vouches), "freed log",
                    "no page on three nodes calls it archived");
}

void FreedLogChecker::check_removal(StorageId node, const std::string& file, std::set<BlobId> blobs) {
  for (const auto& [other, contents] : cluster_.disk(node).files) {
    if (other != file && other.starts_with("pages") && contents.synced > 0) {
      for (const BlobId& moved : blobs_in(other, contents)) {
        blobs.erase(moved);
      }
    }
  }
  for (const LoggedPage& page : std::span(ledger_.pages()).subspan(length_of_prefix(ledger_.state()))) {
    if (ledger_.state().freed_stretches.contains(page.header.number)) {
      continue;
    }
    // After a salvage the log may have forgotten that it had freed them.
    findings_.require(!blobs.contains(page.ref.id) || !copies_.must_keep(node, page.ref.id) ||
                          copies_.had_doubled(node, page.ref.id) ||
                          (ledger_.state().salvaged_at && ever_freed_.contains(page.ref.id) &&
                           cluster_.archive->both_have(page.ref.id)),
                      "freed log", "storage-{} deletes its only copy of page {}", node, page.header.number);
  }
}

}  // namespace pluck::sim
