#include "verify/loss_audit.h"

#include <set>

namespace pluck {
namespace {

constexpr size_t max_checks = 32;
constexpr uint64_t request_cost = 4096;
/// A pack that is forgotten is only checked, and perhaps counted, twice.
constexpr size_t remembered_packs = 1U << 16;

bool has_entries(const PageContents& pages) {
  return !pages.accepted.empty() || !pages.saved.empty() || !pages.events.empty();
}

}  // namespace

LossAudit::LossAudit(BlobSource& blobs, const Head& head)
    : blobs_(blobs),
      unreleased_(RangeSet<RunNumber>{{{RunNumber{1}, head.state.run + 1}}} - head.state.released),
      scan_(
          blobs, head.page,
          [this](const PageContents& pages) {
            return !has_entries(pages) || !unreleased_runs_in(pages).empty();
          },
          std::bind_front(&LossAudit::note_hole, this)) {
  scan_.pass_over_unreachable();
}

RangeSet<RunNumber> LossAudit::unreleased_runs_in(const PageContents& pages) const {
  RangeSet<RunNumber> runs = pages.events;
  for (const RangeSet<TriggerId>* set : {&pages.accepted, &pages.saved}) {
    for (const TriggerRange triggers : set->ranges) {
      runs.add({run_of(triggers.begin), run_of(triggers.end - 1) + 1});
    }
  }
  return runs & unreleased_;
}

bool LossAudit::poll(uint64_t allowance) {
  while (cost_ < allowance && checking_ < max_checks) {
    if (!unchecked_.empty()) {
      check(unchecked_.front().first, unchecked_.front().second);
      unchecked_.pop_front();
    } else if (const std::optional<Page> page = scan_.next()) {
      take(*page);
    } else {
      break;
    }
  }
  return scan_.finished() && unchecked_.empty() && checking_ == 0;
}

void LossAudit::note_hole(const Hole& hole) {
  if (hole.unreachable) {
    is_conclusive_ = false;
    return;
  }
  // A page without entries counts for the run in whose time it was written, and is forgotten with that.
  const RangeSet<RunNumber> runs = has_entries(hole.contents)
                                       ? unreleased_runs_in(hole.contents)
                                       : RangeSet<RunNumber>{{{latest_run_, latest_run_ + 1}}} & unreleased_;
  if (!runs.empty()) {
    findings_.pages.add(hole.contents.pages);
    findings_.runs.add(runs);
  }
}

void LossAudit::take(const Page& page) {
  cost_ += request_cost + page.ref.size;
  latest_run_ = page.header.state.run;
  const Result<PageBody> body = page.body();
  if (!body) {
    note_hole({page.header.contents});
    return;
  }
  if (seen_.size() >= remembered_packs) {
    seen_earlier_ = std::exchange(seen_, {});
  }
  std::set<RunNumber> runs;
  for (const Saved& saved : body->saved) {
    runs.insert(run_of(saved.trigger));
  }
  for (const RunNumber run : runs) {
    for (const uint32_t place : body->packs_of(run)) {
      const BlobRef& pack = body->packs[place].blob;
      if (unreleased_.contains(run) && seen_.insert(pack.id).second && !seen_earlier_.contains(pack.id)) {
        unchecked_.emplace_back(pack, run);
      }
    }
  }
}

void LossAudit::check(const BlobRef& pack, RunNumber run) {
  ++checking_;
  cost_ += request_cost;
  blobs_.get(pack, {{0, 0}, [](const Bytes& /*nothing*/) { return true; }},
             lifetime_.guard([this, run](const Result<Bytes>& found) {
               --checking_;
               if (is_lost(found)) {
                 ++findings_.packs[run];
                 findings_.runs.add({run, run + 1});
               } else if (!found) {
                 is_conclusive_ = false;
               }
             }));
}

}  // namespace pluck
