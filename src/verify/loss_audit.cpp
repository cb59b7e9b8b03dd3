#include "verify/loss_audit.h"

#include "log/freed_pages.h"
#include "log/volumes.h"
#include "records/entry_checks.h"

namespace pluck {
namespace {

constexpr size_t max_checks = 32;
constexpr uint64_t request_cost = 4096;
/// A pack that is forgotten is only checked, and perhaps counted, twice.
constexpr size_t remembered_packs = 1U << 16;
constexpr uint64_t manifest_cache_bytes = 64U << 20;

bool has_entries(const PageContents& pages) {
  return !pages.accepted.empty() || !pages.saved.empty() || !pages.events.empty();
}

bool is_meant_to_be_gone(const LogState& state, VolumeId volume) {
  return state.released.contains(run_of(volume)) || state.volumes.archived.contains(volume);
}

}  // namespace

RangeSet<RunNumber> LossAudit::Findings::runs() const {
  RangeSet<RunNumber> all = runs_of_pages;
  for (const auto& [volume, count] : packs) {
    all.add({run_of(volume), run_of(volume) + 1});
  }
  return all;
}

void LossAudit::Findings::excuse(const LogState& state) {
  pages = pages - state.archived_pages;
  runs_of_pages = pages.empty() ? RangeSet<RunNumber>() : runs_of_pages - state.released;
  const auto is_excused = [&](const auto& entry) { return is_meant_to_be_gone(state, entry.first); };
  std::erase_if(packs, is_excused);
  std::erase_if(records, is_excused);
}

LossAudit::LossAudit(BlobSource& blobs, const Head& head)
    : blobs_(blobs),
      state_(head.state),
      unreleased_(RangeSet<RunNumber>{{{RunNumber{1}, head.state.run + 1}}} - head.state.released),
      scan_(blobs, head.page, std::bind_front(&LossAudit::is_wanted, this),
            std::bind_front(&LossAudit::note_hole, this)) {
  scan_.pass_over_unreachable();
}

void LossAudit::catch_up(const LogState& state) {
  state_ = state;
  findings_.excuse(state);
  std::erase_if(unchecked_, [&](const auto& pack) { return is_meant_to_be_gone(state, pack.second); });
  std::erase_if(dumps_, [&](const auto& dump) { return is_meant_to_be_gone(state, dump.first); });
}

bool LossAudit::is_wanted(const PageContents& pages) const {
  return !(RangeSet<PageNumber>{{pages.pages}} - freed_pages(state_)).empty() &&
         (!has_entries(pages) || !unreleased_runs_in(pages).empty());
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
    } else if (!dumps_.empty()) {
      if (!check_more_of_dump()) {
        break;
      }
    } else if (!unjudged_.empty()) {
      if (checking_ > 0 || !judge_more_of_dump()) {
        break;
      }
    } else if (const std::optional<Page> page = scan_.next()) {
      take(*page);
    } else {
      break;
    }
  }
  return scan_.finished() && unchecked_.empty() && dumps_.empty() && unjudged_.empty() && checking_ == 0;
}

bool LossAudit::check_more_of_dump() {
  auto& [volume, blobs] = *dumps_.begin();
  if (const std::optional<BlobRef> blob = blobs.next()) {
    check(*blob, volume);
  } else if (blobs.idle()) {
    is_conclusive_ = is_conclusive_ && !blobs.error();
    dumps_.erase(dumps_.begin());
  } else {
    return false;
  }
  return true;
}

bool LossAudit::judge_more_of_dump() {
  const auto& [volume, record] = unjudged_.front();
  if (findings_.packs.contains(volume)) {
    if (!cells_) {
      cells_.emplace(blobs_, record.dump->run.start.settings.detector, manifest_cache_bytes).add(record);
    }
    if (const std::optional<DumpCells::Cell> cell = cells_->next()) {
      cost_ += request_cost;
      is_conclusive_ = is_conclusive_ && !cell->out_of_reach;
      const auto is_gone = [this](const PackRef& pack) { return lost_.contains(pack.blob.id); };
      if (std::ranges::none_of(cell->record.packs, is_gone)) {
        return true;
      }
      findings_.records[volume].add({record.accepted.trigger, record.accepted.trigger + 1});
    } else if (!cells_->idle()) {
      return false;
    }
  }
  cells_.reset();
  unjudged_.pop_front();
  return true;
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
    findings_.runs_of_pages.add(runs);
  }
}

void LossAudit::take(const Page& page) {
  cost_ += request_cost + page.ref.size;
  latest_run_ = page.header.state.run;
  Result<PageBody> body = page.body();
  if (!body) {
    note_hole({page.header.contents});
    return;
  }
  if (seen_.size() >= remembered_packs) {
    seen_earlier_ = std::exchange(seen_, {});
  }
  for (const RunEvent& event : body->events) {
    const auto* dump = std::get_if<DumpSaved>(&event.what);
    if (dump != nullptr && !is_meant_to_be_gone(state_, volume_id(event.run, dump->volume))) {
      dumps_.try_emplace(volume_id(event.run, dump->volume), blobs_).first->second.add(dump->manifests);
      if (const Geometry& detector = dump->run.start.settings.detector;
          is_possible(dump->run.start.settings) && is_possible(dump->accepted, detector)) {
        unjudged_.push_back({volume_id(event.run, dump->volume),
                             {.accepted = dump->accepted,
                              .saved = true,
                              .dump = std::make_shared<DumpEntry>(DumpEntry{*dump, page.header.number})}});
      }
    }
  }
  std::map<VolumeId, std::vector<Saved>> by_volume;
  for (Saved& saved : body->saved) {
    const std::optional<VolumeId> volume = unarchived_volume_of(state_, saved.trigger);
    if (volume && !is_meant_to_be_gone(state_, *volume)) {
      by_volume[*volume].push_back(std::move(saved));
    }
  }
  for (auto& [volume, records] : by_volume) {
    const auto entries = std::make_shared<const Entries>(
        Entries{volume, {.packs = body->packs, .saved = std::move(records), .pack_lists = body->pack_lists}});
    for (const uint32_t place : entries->body.packs_of(run_of(volume))) {
      const BlobRef& pack = body->packs[place].blob;
      const bool is_new = seen_.insert(pack.id).second && !seen_earlier_.contains(pack.id);
      if (is_new) {
        unchecked_.emplace_back(pack, volume);
      }
      if (is_new || naming_.contains(pack.id)) {
        naming_[pack.id].push_back(entries);
      } else if (lost_.contains(pack.id)) {
        note_records_of(pack.id, *entries);
      }
    }
  }
}

void LossAudit::check(const BlobRef& pack, VolumeId volume) {
  ++checking_;
  cost_ += request_cost;
  blobs_.get(pack, {{0, 0}, [](const Bytes& /*nothing*/) { return true; }},
             lifetime_.guard([this, pack, volume](const Result<Bytes>& found) {
               --checking_;
               if (found || is_lost(found)) {
                 end_check(pack.id, volume, !found);
               } else {
                 is_conclusive_ = false;
                 check_nodes_alone(pack, volume);
               }
             }));
}

/// An archive folder that cannot be read must not hide that no storage node has the pack.
void LossAudit::check_nodes_alone(const BlobRef& pack, VolumeId volume) {
  ++checking_;
  blobs_.check_copies(pack, 1s, lifetime_.guard([this, pack, volume](const BlobSource::Copies& copies) {
    --checking_;
    end_check(pack.id, volume, copies.good.empty() && copies.unheard.empty());
  }));
}

void LossAudit::end_check(BlobId pack, VolumeId volume, bool is_gone) {
  const auto naming = naming_.extract(pack);
  if (!is_gone) {
    return;
  }
  ++findings_.packs[volume];
  lost_.insert(pack);
  if (naming) {
    for (const std::shared_ptr<const Entries>& entries : naming.mapped()) {
      note_records_of(pack, *entries);
    }
  }
}

void LossAudit::note_records_of(BlobId pack, const Entries& entries) {
  const PageBody& body = entries.body;
  const auto is_it = [&](uint32_t place) { return body.packs[place].blob.id == pack; };
  std::vector<size_t> places_in_lists;
  places_in_lists.reserve(body.pack_lists.size());
  for (const std::vector<uint32_t>& list : body.pack_lists) {
    places_in_lists.push_back(std::ranges::find_if(list, is_it) - list.begin());
  }
  const auto reaches_it = [&](ListPrefix prefix) { return places_in_lists[prefix.list] < prefix.packs; };
  for (const Saved& saved : body.saved) {
    if (std::ranges::any_of(saved.packs, is_it) || std::ranges::any_of(saved.lists, reaches_it)) {
      findings_.records[entries.volume].add({saved.trigger, saved.trigger + 1});
    }
  }
}

}  // namespace pluck
