#include "trigger/sequencer/records/record_stage.h"

#include <spdlog/spdlog.h>

#include <set>

#include "core/limit.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 10ms;
/// So that the drafts which wait for a lost rack take little of the thread from all others.
constexpr Duration interval_per_draft = 20us;
constexpr Duration longest_round_interval = 250ms;
/// To compare more holds up the leader, so such a record is fetched again only as a last resort.
constexpr size_t most_compared_gaps = 4096;
/// Records that are appended together go into one page.
constexpr Limit most_appended_items{"packs and gaps of records that are appended together", 16384};

/// For the links that were excluded after their job, which ends the wait for their node.
void name_excluded(std::vector<Gap>& missing, const RangeSet<LinkId>& excluded) {
  for (Gap& gap : excluded.empty() ? std::span<Gap>() : missing) {
    if (gap.reason == GapReason::readout_unreachable && excluded.contains(gap.link)) {
      gap.reason = GapReason::excluded;
    }
  }
}

/// Whether samples are missing that a claim in good time would have saved.
bool has_unkept(const std::vector<Gap>& missing) {
  return std::ranges::any_of(missing, [](const Gap& gap) {
    return gap.reason == GapReason::overwritten || gap.reason == GapReason::readout_unreachable;
  });
}

RowSet rows_whose_gaps(const Findings& found, auto holds) {
  RowSet rows;
  for (const auto& [place, missing] : found.gaps) {
    rows.add_if(holds(missing), place);
  }
  return rows;
}

RowSet with_more_gaps_than(size_t most, const Findings& found) {
  return rows_whose_gaps(found, [most](const std::vector<Gap>& missing) { return missing.size() > most; });
}

/// Splits the draft until each part is small enough for one page, or is one row.
void for_each_appendable(Draft&& draft, absl::FunctionRef<void(Draft&&)> visit) {
  size_t items = draft.found.gap_count();
  for (const PackUse& use : draft.found.uses) {
    items += use.listed + use.rows.size();
  }
  if (const RowSet rows = draft.rows.set(); rows.size() > 1 && items > most_appended_items()) {
    for_each_appendable(draft.take(RowSet::below((rows.front() + rows.back() + 1) / 2)), visit);
    for_each_appendable(std::move(draft), visit);
  } else if (!rows.empty()) {
    visit(std::move(draft));
  }
}

SharedUses share(std::vector<PackUse>& uses) {
  return std::make_shared<const std::vector<PackUse>>(std::move(uses));
}

}  // namespace

RecordStage::RecordStage(const TriggerContext& context, Sources sources, LogWriter& log, RunControl& runs,
                         UnsavedTriggers& unsaved, Budget& budget, InterimRecords inherited)
    : context_(context),
      sources_(sources),
      log_(log),
      runs_(runs),
      unsaved_(unsaved),
      budget_(budget),
      inherited_(runs.detector_has_changed() ? InterimRecords() : std::move(inherited)),
      recorded_(context.config, log.state()) {
  // The jobs for the awaited links then wait for their nodes' word, and take no room at the builders.
  std::set<SharedLinks> awaited;
  for (const auto& [id, interim] : inherited_) {
    if (awaited.insert(interim.awaited).second) {
      sources_.shards.note_behind(*interim.awaited);
    }
  }
}

SharedLinks RecordStage::inherited_links(const TriggerRow& row) const {
  const auto found = inherited_.find(row.id);
  return found == inherited_.end() ? nullptr : found->second.awaited;
}

void RecordStage::inherit_interim(UnsavedBatch& batch) {
  for (const auto& [awaited, set] :
       batch.rows.grouped_by(std::bind_front(&RecordStage::inherited_links, this))) {
    if (awaited == nullptr) {
      continue;
    }
    const Rows rows = batch.rows & set;
    sources_.shards.narrow(batch, set, awaited);
    sources_.needs.narrow(rows, awaited);
    for (const TriggerRow& row : rows) {
      const std::vector<Gap>& missing = inherited_.at(row.id).missing;
      batch.unkept.add_if(has_unkept(missing), rows.place_of(row));
      if (missing.empty() && !row.samples.empty()) {
        recorded_.add_interim(row, *awaited);
      }
    }
  }
}

/// The packs are younger than the window, by any readout node's clock.
Instant RecordStage::inherited_packs_since(DetectorTime begin) const {
  const Instant now = context_.world.now();
  return now - std::max(0ns, sources_.readouts.detector_now() - begin) - context_.config.buffer;
}

void RecordStage::inherit(PageNumber page, TriggerId id, Instant packs_since, std::vector<PackUse> packs) {
  TriggerBatchMaker maker;
  maker.add({.id = id});
  for (PackUse& use : packs) {
    use.rows = RowSet::only(0);
  }
  waiting_.push_back({.rows = maker.finish({}, true),
                      .awaits = Awaits::copies,
                      .packs_since = packs_since,
                      .page = page,
                      .logged = share(packs)});
  ++left_in_page_[page];
}

void RecordStage::give_up(const Rows& row, std::vector<Gap> missing) {
  Draft draft{row};
  draft.found.add_gaps(row.set().front(), std::move(missing));
  log(std::move(draft));
}

/// Only the links that an inherited interim record awaits are fetched.
void RecordStage::on_ripe(const Rows& rows) {
  if (!rows.batch().is_inherited || inherited_.empty()) {
    fetch({rows});
    return;
  }
  for (const auto& [awaited, set] : rows.grouped_by(std::bind_front(&RecordStage::inherited_links, this))) {
    Draft draft{.rows = rows & set, .links = awaited};
    for (const uint32_t place : awaited == nullptr ? RowSet() : set) {
      InterimRecord interim = std::move(inherited_.extract(rows[place].id).mapped());
      for (PackUse& use : interim.packs) {
        draft.found.uses.emplace_back(std::move(use)).rows = RowSet::only(place);
      }
      draft.found.add_gaps(place, std::move(interim.missing));
    }
    fetch(std::move(draft));
  }
  if (inherited_.empty()) {
    inherited_.rehash(0);
  }
}

void RecordStage::fetch(Draft&& draft) {
  const UnsavedBatch& batch = unsaved_.batch_of(draft.rows);
  const Instant since = sources_.shards.plan(
      {draft.rows, fetches_.next_number(), draft.links, context_.world.now()}, batch.parts);
  draft.packs_since = std::min(draft.packs_since, since);
  fetches_.add(std::move(draft), batch.parts, context_.world.now());
}

void RecordStage::pass_on_fetched() {
  fetches_.pass_on(context_.world.now(), std::bind_front(&RecordStage::on_fetched, this),
                   std::bind_front(&RecordStage::on_interim, this));
}

/// An interim record ends claims. They must last if anything may yet be fetched again, or if the record would
/// have gaps that an earlier fetch lacks.
void RecordStage::on_interim(const Draft& draft, RowSet rows, Findings&& found, const SharedLinks& awaited) {
  if (draft.awaits != Awaits::samples || draft.links != nullptr) {
    return;
  }
  for (const Blame& blame : blames_.of(draft.rows, found)) {
    rows -= blame.back.empty() && blame.owing.empty() ? RowSet() : blame.rows;
  }
  rows -= mender_.in_doubt(found.uses, rows, draft.packs_since);
  if (!rows.empty()) {
    log_interim(draft.rows & rows, found.take(rows), awaited);
  }
}

void RecordStage::on_fetched(Draft&& draft, Findings&& found) {
  if (draft.awaits == Awaits::samples && draft.links != nullptr) {
    for (const TriggerRow& row : draft.rows) {
      draft.packs_since = std::min(draft.packs_since, inherited_packs_since(row.window.begin));
    }
  }
  draft.rows.prefetch();
  draft.join(std::move(found));
  advance(std::move(draft));
}

void RecordStage::advance(Draft&& draft) {
  const bool was_mending = draft.awaits == Awaits::mending;
  if (was_mending) {
    const auto [pending, lost] = judge(draft);
    fetch_again(draft, mender_.is_hopeless(draft.mending_since) ? pending | lost : lost);
    wait(draft, pending, Awaits::mending);
    budget_.spend(draft.found.gap_count());
  }
  // A builder gives samples up on the leader's word, which is as old as its job. Since then the node may have
  // acknowledged the claim, so that the client has heard `accepted`.
  std::vector<Blame> blames = blames_.of(draft.rows, draft.found);
  for (const Blame& blame : blames) {
    if (!blame.back.empty()) {
      fetch_returned(draft, blame);
    } else if (draft.awaits == Awaits::absent_node && !blame.owing.empty()) {
      park(draft, blame);
    }
  }
  if (draft.first) {
    draft.end_second_fetch();
    blames = blames.empty() ? blames : blames_.of(draft.rows, draft.found);
  }
  // A pack may be seconds old by now. To fetch its samples again is quickest, but takes room.
  if (!was_mending && !draft.is_second) {
    if (const RowSet doubted = mender_.in_doubt(draft.uses(), draft.rows.set(), draft.packs_since);
        !doubted.empty()) {
      draft.mending_since = context_.world.now();
      const RowSet dear =
          sources_.shards.is_room_short() ? doubted : with_more_gaps_than(most_compared_gaps, draft.found);
      wait(draft, doubted & dear, Awaits::mending);
      fetch_again(draft, doubted);
    }
  }
  // This comes last, since it ends the claims on the other nodes as a record does.
  for (const Blame& blame : blames) {
    if (!blame.owing.empty()) {
      park(draft, blame);
    }
  }
  if (!draft.rows.empty()) {
    for (RowGaps& row : draft.found.gaps) {
      name_excluded(row.missing, log_.state().excluded);
    }
    log(std::move(draft));
  }
}

void RecordStage::pass(Draft&& draft, OnSaved on_saved) {
  draft.rows.prefetch();
  auto [unsettled, lost] = judge(draft);
  // The record's gaps do not show a lost pack. So it waits until the log's state does, and no later leader
  // calls it complete.
  for (const uint32_t place : lost) {
    const TriggerId id = draft.rows[place].id;
    if (!log_.state().damaged.may_have(id)) {
      log_.change_state().damaged.add(id);
    }
    unsettled.add_if(!damaged().may_have(id), place);
  }
  wait(draft, unsettled, Awaits::copies);
  const Rows& rows = draft.rows;
  if (rows.empty()) {
    return;
  }
  if (lost.overlaps(rows.set()) && context_.world.now() >= next_warning_) {
    next_warning_ = context_.world.now() + 1s;
    spdlog::warn("a record of run {} has a pack of which no node has a copy", run_of(rows.front().id));
  }
  left_in_page_.at(draft.page) -= rows.size();
  if (left_in_page_.at(draft.page) == 0) {
    left_in_page_.erase(draft.page);
  }
  const RangeSet<TriggerId>& known = damaged().exact;
  const auto is_known = [&](const TriggerRow& row) { return known.contains(row.id); };
  on_saved(rows, (lost & rows.set()) | (known.empty() ? RowSet() : rows.where(is_known)));
}

PackMender::Verdicts RecordStage::judge(const Draft& draft) {
  budget_.spend(1);
  return mender_.judge(draft.uses(), draft.rows, draft.packs_since);
}

void RecordStage::wait(Draft& draft, RowSet rows, Awaits what) {
  if (rows.overlaps(draft.rows.set())) {
    waiting_.emplace_back(draft.take(rows)).awaits = what;
  }
}

void RecordStage::fetch_again(Draft& draft, RowSet rows) {
  if (!rows.overlaps(draft.rows.set())) {
    return;
  }
  Draft part = draft.take(rows);
  part.awaits = Awaits::second_fetch;
  part.begin_again();
  sources_.shards.forget_doubted();
  sources_.needs.set_parked(part.rows, false);
  fetch(std::move(part));
}

void RecordStage::fetch_returned(Draft& draft, const Blame& blame) {
  Draft returned = draft.take(blame.rows);
  returned.awaits = Awaits::returned_links;
  returned.links = blames_.links_of(blame.back);
  sources_.needs.set_parked(returned.rows, false);
  fetch(std::move(returned));
}

void RecordStage::park(Draft& draft, const Blame& blame) {
  if (!blame.rows.overlaps(draft.rows.set())) {
    return;
  }
  Draft part = draft.take(blame.rows);
  budget_.spend_on_rows(part.rows.size(), part.found.gap_count());
  if (std::exchange(part.awaits, Awaits::absent_node) != Awaits::absent_node) {
    part.links = blames_.links_of(blame.blamed);
    Findings others{part.found.uses};
    for (const auto& [place, missing] : part.found.gaps) {
      std::vector<Gap> own;
      std::ranges::copy_if(missing, std::back_inserter(own), [&](const Gap& gap) {
        return !gap.range.empty() && !part.links->contains(gap.link);
      });
      others.add_gaps(place, std::move(own));
    }
    log_interim(part.rows, std::move(others), part.links);
  }
  part.found.uses.shrink_to_fit();
  parked_.add(std::move(part), {blame.blamed, blame.owing});
}

/// The next leader may finish it without a word from the nodes that it has samples of (R2).
void RecordStage::log_interim(const Rows& rows, Findings found, const SharedLinks& awaited) {
  const ModuleWatch& modules = sources_.readouts.modules();
  for (const uint32_t place : rows.set() - found.lacking()) {
    const TriggerRow& row = rows[place];
    found.add_gaps(place, modules.gaps_for_repeats(row.modules, row.samples, *awaited));
    recorded_.add_passed(row, modules.readouts());
  }
  UnsavedBatch& batch = unsaved_.batch_of(rows);
  batch.unkept = (batch.unkept - rows.set()) | rows_whose_gaps(found, has_unkept);
  Draft draft{.rows = rows, .found = std::move(found)};
  // Those keep all of their claims.
  draft.take(with_more_gaps_than(max_entry_gaps, draft.found));
  for_each_appendable(std::move(draft), [&](Draft&& part) {
    const PageNumber page =
        log_.append_interim(part.rows, share(part.found.uses), std::move(part.found.gaps), awaited);
    to_narrow_.push_back({page, std::move(part.rows), awaited});
  });
}

void RecordStage::log(Draft&& draft) {
  const Rows& rows = draft.rows;
  Findings& found = draft.found;
  // Only a window without samples has empty gaps, and one for each link at most.
  for (RowGaps& row : found.gaps) {
    if (row.missing.size() <= max_entry_gaps) {
      std::erase_if(row.missing, [](const Gap& gap) { return gap.range.empty(); });
    }
  }
  found.drop_empty_entries();
  if (const ModuleWatch& modules = sources_.readouts.modules(); modules.knows_of_repeats()) {
    for (const uint32_t place : rows.set() - found.lacking()) {
      found.add_gaps(place, modules.gaps_for_repeats(rows[place].modules, rows[place].samples));
    }
  }
  if (!found.gaps.empty() || unsaved_.batch_of(rows).unkept.overlaps(rows.set())) {
    UnsavedBatch& batch = unsaved_.batch_of(rows);
    batch.incomplete |= found.lacking();
    batch.unkept = (batch.unkept - rows.set()) | rows_whose_gaps(found, has_unkept);
  }
  recorded_.add(rows, rows.set() - found.lacking());
  for (const uint32_t place : with_more_gaps_than(max_entry_gaps, found)) {
    long_.push_back(draft.take(RowSet::only(place)));
    next_gap_page_at_ = log_.after_confirmation();
  }
  for_each_appendable(std::move(draft), [this](Draft&& part) {
    part.logged = share(part.found.uses);
    part.page = log_.append(part.rows, part.logged, std::move(part.found.gaps));
    await_commit(std::move(part));
  });
}

void RecordStage::await_commit(Draft&& draft) {
  draft.awaits = Awaits::commit;
  mends_uncommitted_ = mends_uncommitted_ || context_.blobs.last_doubt() >= draft.packs_since;
  runs_.on_saved(draft.rows.batch().cohort.run, draft.rows.size());
  appended_.push_back(std::move(draft));
}

/// A page for each write to etcd, since millions of gaps take longer to encode than a standby waits. Other
/// entries may come between a record's pages, but not the parts of another such record, which a GapCollector
/// could not tell apart from a broken series.
bool RecordStage::append_page_of_gaps() {
  if (long_.empty() || !log_.has_reached(next_gap_page_at_)) {
    return false;
  }
  next_gap_page_at_ = log_.after_confirmation();
  Draft& draft = long_.front();
  std::vector<Gap>& missing = draft.found.gaps.front().missing;
  if (missing.size() > 2 * max_entry_gaps) {
    log_.append_gap_part(draft.rows.front().id, gap_parts_++, missing);
    return true;
  }
  draft.logged = share(draft.found.uses);
  draft.page = log_.append_with_last_part(draft.rows, std::exchange(gap_parts_, 0), draft.logged, missing);
  // The vector still has the memory of all the gaps, which takes long to give back.
  context_.world.offload(Worker::any, [spent = std::make_shared<std::vector<Gap>>(std::move(missing))] {
    *spent = std::vector<Gap>();
  });
  draft.found = {};
  await_commit(std::move(draft));
  long_.pop_front();
  return !long_.empty();
}

bool RecordStage::on_commit(PageNumber page) {
  committed_page_ = page;
  const size_t before = committed_;
  for (; committed_ < appended_.size() && appended_[committed_].page <= page; ++committed_) {
    left_in_page_[appended_[committed_].page] += appended_[committed_].rows.size();
  }
  return committed_ > before;
}

void RecordStage::pass_on_saved(OnSaved on_saved) {
  for (; committed_ > 0 && !budget_.is_spent(); --committed_) {
    pass(std::move(appended_.front()), on_saved);
    appended_.pop_front();
    next_uncommitted_ -= next_uncommitted_ > 0 ? 1 : 0;
  }
  for (; left_in_round_ > 0 && !budget_.is_spent(); --left_in_round_) {
    if (Draft& draft = waiting_.front(); draft.awaits == Awaits::copies) {
      pass(std::move(draft), on_saved);
    } else {
      advance(std::move(draft));
    }
    waiting_.pop_front();
  }
  for (std::optional<Draft> due; !budget_.is_spent() && (due = parked_.take_due());) {
    budget_.spend_on_rows(due->rows.size(), due->found.gap_count());
    advance(std::move(*due));
  }
}

void RecordStage::narrow_claims() {
  for (; !to_narrow_.empty() && to_narrow_.front().page <= committed_page_ && !budget_.is_spent();
       to_narrow_.pop_front()) {
    const auto& [page, logged, links] = to_narrow_.front();
    const UnsavedBatch* const batch = unsaved_.batch_named(logged.batch().name());
    if (batch == nullptr) {
      continue;
    }
    const RowSet parked = parked_.rows_awaiting(logged.batch(), *links);
    const auto narrowed_to = [this](const TriggerRow& row) { return sources_.needs.narrowed_to(row.id); };
    for (const auto& [before, set] : (logged & batch->rows.set()).grouped_by(narrowed_to)) {
      // No claim that has ended begins again.
      const SharedLinks awaited = before != nullptr && !(*links - *before).empty()
                                      ? std::make_shared<const RangeSet<LinkId>>(*links & *before)
                                      : links;
      const Rows rows = logged & set;
      sources_.shards.narrow(*batch, set, awaited);
      sources_.needs.narrow(rows, awaited);
      if (set.overlaps(parked)) {
        sources_.needs.set_parked(rows & parked, true);
      }
      budget_.spend(Budget::per_trigger * rows.size() + rows.windows());
    }
  }
}

Instant RecordStage::end_step() {
  const bool are_parked_due = parked_.review();
  const bool has_more = append_page_of_gaps() || are_parked_due;
  const Instant now = context_.world.now();
  for (; next_uncommitted_ < appended_.size(); ++next_uncommitted_) {
    if (budget_.is_spent()) {
      return now;
    }
    mends_uncommitted_ = !judge(appended_[next_uncommitted_]).pending.empty() || mends_uncommitted_;
  }
  next_uncommitted_ = SIZE_MAX;
  if (!mends_uncommitted_ && waiting_.empty() && context_.blobs.last_doubt() < round_began_) {
    return has_more ? now : never;
  }
  const Instant next_round = round_began_ + std::clamp(interval_per_draft * std::ssize(waiting_),
                                                       round_interval, longest_round_interval);
  if (left_in_round_ == 0 && now >= next_round) {
    round_began_ = now;
    left_in_round_ = waiting_.size();
    next_uncommitted_ = 0;
    mends_uncommitted_ = false;
    return now;
  }
  return has_more ? now : next_round;
}

Instant RecordStage::complete_page() {
  if (fetches_.held_rows_due() == never) {
    held_until_ = never;
    return never;
  }
  held_until_ = std::min(held_until_, log_.next_page_at());
  const Instant now = context_.world.now();
  if (const Instant due = std::max(held_until_, fetches_.held_rows_due()); now < due) {
    return due;
  }
  held_until_ = never;
  fetches_.pass_on_held(now, std::bind_front(&RecordStage::on_fetched, this));
  return now;
}

RangeSet<PageNumber> RecordStage::ungated_pages() const {
  RangeSet<PageNumber> pages;
  for (const auto& [page, left] : left_in_page_) {
    pages.add({page, page + 1});
  }
  return pages;
}

}  // namespace pluck
