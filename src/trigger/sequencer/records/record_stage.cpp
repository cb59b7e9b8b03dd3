#include "trigger/sequencer/records/record_stage.h"

#include <spdlog/spdlog.h>

#include "trigger/model/prefetch.h"

namespace pluck {
namespace {

using Verdict = PackMender::Verdict;

constexpr Duration round_interval = 10ms;
/// So that the drafts which wait for a lost rack take little of the thread from all others.
constexpr Duration interval_per_draft = 20us;
constexpr Duration longest_round_interval = 250ms;
/// To compare more holds up the leader, so such a record is fetched again only as a last resort.
constexpr size_t most_compared_gaps = 4096;
constexpr size_t most_remembered_sets = 256;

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

}  // namespace

RecordStage::RecordStage(const TriggerContext& context, Sources sources, LogWriter& log, RunControl& runs,
                         TriggerTable& unsaved, Budget& budget, InterimRecords inherited)
    : context_(context),
      sources_(sources),
      log_(log),
      runs_(runs),
      unsaved_(unsaved),
      budget_(budget),
      recorded_(context.config, log.state()) {
  if (runs.detector_has_changed()) {
    return;
  }
  // The jobs for the awaited links then wait for their nodes' word, and take no room at the builders.
  std::set<SharedLinks> awaited;
  fetching_.reserve(inherited.size());
  for (auto& [id, interim] : inherited) {
    if (awaited.insert(interim.awaited).second) {
      sources_.shards.note_behind(*interim.awaited);
    }
    fetching_[id] = {.id = id,
                     .packs = {interim.lists.begin(), interim.lists.end()},
                     .missing = std::move(interim.missing),
                     .links = std::move(interim.awaited)};
  }
}

SharedLinks RecordStage::awaited_links(TriggerId id) const {
  const auto found = fetching_.empty() ? fetching_.end() : fetching_.find(id);
  return found == fetching_.end() ? nullptr : found->second.links;
}

/// The packs are younger than the window, by any readout node's clock.
Instant RecordStage::inherited_packs_since(DetectorTime begin) const {
  const Instant now = context_.world.now();
  return now - std::max(0ns, sources_.readouts.detector_now() - begin) - context_.config.buffer;
}

void RecordStage::inherit(PageNumber page, TriggerId id, Instant packs_since, RecordPacks packs) {
  waiting_.push_back({.id = id, .awaits = Awaits::copies, .packs_since = packs_since, .page = page});
  waiting_.back().packs.assign(packs.begin(), packs.end());
  ++left_in_page_[page];
}

void RecordStage::on_piece(Trigger& trigger, RecordPiece&& piece) {
  auto& [id, packs, missing, awaited] = piece;
  const auto earlier = fetching_.empty() ? fetching_.end() : fetching_.find(id);
  if (awaited != nullptr) {
    // An interim record ends claims. They must last if anything may yet be fetched again, or if the record
    // would have gaps that an earlier fetch lacks.
    if (earlier == fetching_.end() && nodes_back(missing).empty() && nodes_that_owe(id, missing).empty() &&
        !mender_.is_in_doubt(packs, trigger.packs_since)) {
      log_interim(trigger, packs, std::move(missing), awaited);
    }
    return;
  }
  Draft draft{.id = id};
  if (earlier != fetching_.end()) {
    draft = std::move(fetching_.extract(earlier).mapped());
    if (draft.awaits == Awaits::samples) {
      trigger.packs_since = std::min(trigger.packs_since, inherited_packs_since(trigger.window.begin));
    }
  }
  draft.packs_since = trigger.packs_since;
  draft.join(std::move(packs), std::move(missing));
  advance(draft);
}

Draft::Awaits RecordStage::awaits(Draft& draft) {
  if (draft.awaits >= Awaits::commit) {
    const Verdict verdict = judge(draft);
    // The record's gaps do not show a lost pack. So it waits until the log's state does, and no later leader
    // calls it complete.
    draft.has_lost_pack = verdict == Verdict::lost;
    if (draft.has_lost_pack && !log_.state().damaged.may_have(draft.id)) {
      log_.change_state().damaged.add(draft.id);
    }
    const bool is_settled = draft.has_lost_pack ? damaged().may_have(draft.id) : verdict != Verdict::pending;
    return is_settled ? Awaits::nothing : Awaits::copies;
  }
  const bool was_mending = draft.awaits == Awaits::mending;
  if (const Verdict verdict = was_mending ? judge(draft) : Verdict::two_copies;
      verdict != Verdict::two_copies) {
    const bool has_failed = verdict == Verdict::lost || mender_.is_hopeless(draft.mending_since);
    return has_failed ? Awaits::second_fetch : Awaits::mending;
  }
  // A builder gives samples up on the leader's word, which is as old as its job. Since then the node may have
  // acknowledged the claim, so that the client has heard `accepted`.
  budget_.spend(was_mending ? draft.missing.size() : 0);
  // There may be millions of gaps, so they are searched only once. The end of a second fetch blames no more.
  const bool blames_any = std::ranges::count(draft.missing, GapReason::readout_unreachable, &Gap::reason) > 0;
  if (blames_any && !nodes_back(draft.missing).empty()) {
    return Awaits::returned_links;
  }
  const auto is_owed = [&] { return blames_any && !nodes_that_owe(draft.id, draft.missing).empty(); };
  if (draft.awaits == Awaits::absent_node && is_owed()) {
    return Awaits::absent_node;
  }
  if (draft.first != nullptr) {
    draft.end_second_fetch();
  }
  // A pack may be seconds old by now. To fetch its samples again is quickest, but takes room.
  if (!was_mending && !draft.is_second && mender_.is_in_doubt(draft.packs, draft.packs_since)) {
    draft.mending_since = context_.world.now();
    const bool is_dear = draft.missing.size() > most_compared_gaps || sources_.shards.is_room_short();
    return is_dear ? Awaits::mending : Awaits::second_fetch;
  }
  // This comes last, since it ends the claims on the other nodes as a record does.
  return is_owed() ? Awaits::absent_node : Awaits::entry;
}

std::optional<RecordStage::Passed> RecordStage::advance(Draft& draft) {
  const Awaits before = std::exchange(draft.awaits, awaits(draft));
  switch (draft.awaits) {
    case Awaits::returned_links:
      draft.links = links_of(nodes_back(draft.missing));
      fetch(std::move(draft));
      return std::nullopt;
    case Awaits::second_fetch:
      draft.begin_again();
      sources_.shards.forget_doubted();
      fetch(std::move(draft));
      return std::nullopt;
    case Awaits::absent_node:
      park(std::move(draft), before != Awaits::absent_node);
      return std::nullopt;
    case Awaits::entry:
      name_excluded(draft.missing, log_.state().excluded);
      log(std::move(draft));
      return std::nullopt;
    case Awaits::nothing:
      break;
    default:
      waiting_.push_back(std::move(draft));
      return std::nullopt;
  }
  if (draft.has_lost_pack && context_.world.now() >= next_warning_) {
    next_warning_ = context_.world.now() + 1s;
    spdlog::warn("a record of run {} has a pack of which no node has a copy", run_of(draft.id));
  }
  if (--left_in_page_.at(draft.page) == 0) {
    left_in_page_.erase(draft.page);
  }
  return Passed{draft.id, !draft.has_lost_pack && !damaged().exact.contains(draft.id)};
}

Verdict RecordStage::judge(const Draft& draft) {
  budget_.spend(1);
  return mender_.judge(draft.packs, draft.id, draft.packs_since);
}

std::set<uint32_t> RecordStage::nodes_blamed(const std::vector<Gap>& missing,
                                             absl::FunctionRef<bool(uint32_t, LinkId)> is_wanted) const {
  const Config& config = context_.config;
  const size_t readouts = sources_.readouts.modules().readouts().size();
  std::set<uint32_t> nodes;
  for (const Gap& gap : missing) {
    if (gap.reason == GapReason::readout_unreachable && !gap.range.empty()) {
      if (const uint32_t node = deal(gap.link, config.detector, config.layout, readouts);
          is_wanted(node, gap.link)) {
        nodes.insert(node);
      }
    }
  }
  return nodes;
}

/// Those that the gaps blame, but that are no longer given up.
std::set<uint32_t> RecordStage::nodes_back(const std::vector<Gap>& missing) const {
  return nodes_blamed(
      missing, [this](uint32_t node, LinkId /*link*/) { return !sources_.readouts.is_unreachable(node); });
}

/// Those that the gaps blame, and that may still hold the samples for this trigger.
std::set<uint32_t> RecordStage::nodes_that_owe(TriggerId id, const std::vector<Gap>& missing) const {
  return nodes_blamed(missing, [&](uint32_t node, LinkId link) {
    return sources_.promises.is_promised(node, id) && !log_.state().excluded.contains(link);
  });
}

SharedLinks RecordStage::links_of(const std::set<uint32_t>& nodes) {
  if (links_by_nodes_.size() > most_remembered_sets) {
    links_by_nodes_.clear();
  }
  SharedLinks& links = links_by_nodes_[nodes];
  if (links == nullptr) {
    links = std::make_shared<const RangeSet<LinkId>>(
        sources_.readouts.links_of([&](uint32_t node) { return nodes.contains(node); }));
  }
  return links;
}

void RecordStage::fetch(Draft&& draft) {
  Trigger& trigger = *unsaved_.find(draft.id);
  const auto [entry, is_new] = fetching_.emplace(trigger.id, std::move(draft));
  PLUCK_CHECK(is_new);
  sources_.needs.set_parked(trigger, false);
  sources_.shards.plan(trigger, entry->second.links, context_.world.now());
}

void RecordStage::park(Draft&& draft, bool is_new) {
  ParkedDrafts::Nodes nodes{
      nodes_blamed(draft.missing, [](uint32_t /*node*/, LinkId /*link*/) { return true; }),
      nodes_that_owe(draft.id, draft.missing)};
  budget_.spend_on_trigger(draft.missing.size());
  if (is_new) {
    draft.links = links_of(nodes.blamed);
    std::vector<Gap> others;
    std::ranges::copy_if(draft.missing, std::back_inserter(others), [&](const Gap& gap) {
      return !gap.range.empty() && !draft.links->contains(gap.link);
    });
    log_interim(*unsaved_.find(draft.id), draft.packs, std::move(others), draft.links);
  }
  parked_.add(std::move(draft), std::move(nodes));
}

/// The next leader may finish it without a word from the nodes that it has samples of (R2).
void RecordStage::log_interim(const Trigger& trigger, const KeptPacks& packs, std::vector<Gap> missing,
                              const SharedLinks& awaited) {
  const ModuleWatch& modules = sources_.readouts.modules();
  if (missing.empty()) {
    missing = modules.gaps_for_repeats(trigger.modules, trigger.samples, *awaited);
    recorded_.add_passed(trigger, modules.readouts());
  }
  unsaved_.find(trigger.id)->is_unkept = has_unkept(missing);
  log_.append_interim(trigger.id, packs, std::move(missing), awaited);
}

void RecordStage::note_inherited_interim(const Trigger& trigger) {
  const Draft& draft = fetching_.at(trigger.id);
  unsaved_.find(trigger.id)->is_unkept = has_unkept(draft.missing);
  if (draft.missing.empty() && !trigger.samples.empty()) {
    recorded_.add_interim(trigger, *draft.links);
  }
}

void RecordStage::log(Draft&& draft) {
  // Only a window without samples has empty gaps, and one for each link at most.
  if (draft.missing.size() <= max_entry_gaps) {
    std::erase_if(draft.missing, [](const Gap& gap) { return gap.range.empty(); });
  }
  Trigger& trigger = *unsaved_.find(draft.id);
  if (draft.missing.empty()) {
    draft.missing = sources_.readouts.modules().gaps_for_repeats(trigger.modules, trigger.samples);
  }
  trigger.complete = draft.missing.empty();
  trigger.is_unkept = has_unkept(draft.missing);
  if (trigger.complete && !trigger.samples.empty()) {
    note_recorded(trigger);
  }
  if (draft.missing.size() > max_entry_gaps) {
    long_.push_back(std::move(draft));
    next_gap_page_at_ = log_.after_confirmation();
  } else {
    log_.append(draft.id, draft.packs, std::move(draft.missing));
    await_commit(std::move(draft));
  }
}

void RecordStage::await_commit(Draft&& draft) {
  draft.awaits = Awaits::commit;
  mends_uncommitted_ = mends_uncommitted_ || context_.blobs.last_doubt() >= draft.packs_since;
  runs_.on_saved(run_of(draft.id));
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
  if (draft.missing.size() > 2 * max_entry_gaps) {
    log_.append_gap_part(draft.id, gap_parts_++, draft.missing);
    return true;
  }
  log_.append_with_last_part(draft.id, std::exchange(gap_parts_, 0), draft.packs, draft.missing);
  // The vector still has the memory of all the gaps, which takes long to give back.
  context_.world.offload(Worker::any, [spent = std::make_shared<std::vector<Gap>>(std::move(draft.missing))] {
    *spent = std::vector<Gap>();
  });
  await_commit(std::move(draft));
  long_.pop_front();
  return !long_.empty();
}

void RecordStage::note_recorded(const Trigger& trigger) {
  recorded_.add(trigger);
}

void RecordStage::on_commit(const LogWriter::Commit& commit) {
  for (const TriggerId id : commit.saved) {
    PLUCK_CHECK(appended_.at(committed_).id == id);
    prefetch(&appended_[std::min(committed_ + prefetch_distance, appended_.size() - 1)]);
    appended_[committed_++].page = commit.page;
  }
  if (!commit.saved.empty()) {
    left_in_page_[commit.page] = commit.saved.size();
  }
  to_narrow_.insert(to_narrow_.end(), commit.interim.begin(), commit.interim.end());
}

std::optional<RecordStage::Passed> RecordStage::take_saved() {
  std::optional<Passed> passed;
  for (; !passed && committed_ > 0 && !budget_.is_spent(); --committed_) {
    passed = advance(appended_.front());
    appended_.pop_front();
    next_uncommitted_ -= next_uncommitted_ > 0 ? 1 : 0;
  }
  for (; !passed && left_in_round_ > 0 && !budget_.is_spent(); --left_in_round_) {
    passed = advance(waiting_.front());
    waiting_.pop_front();
  }
  for (std::optional<Draft> due; !passed && !budget_.is_spent() && (due = parked_.take_due());) {
    budget_.spend_on_trigger(due->missing.size());
    advance(*due);
  }
  return passed;
}

void RecordStage::narrow_claims() {
  for (; !to_narrow_.empty() && !budget_.is_spent(); to_narrow_.pop_front()) {
    auto& [id, awaited] = to_narrow_.front();
    Trigger* trigger = unsaved_.find(id);
    if (trigger == nullptr) {
      continue;
    }
    const Draft* parked = parked_.find(id);
    const bool is_parked = parked != nullptr && *parked->links == *awaited;
    // No claim that has ended begins again.
    if (const SharedLinks before = sources_.needs.narrowed_to(id); before && !(*awaited - *before).empty()) {
      awaited = std::make_shared<const RangeSet<LinkId>>(*awaited & *before);
    }
    sources_.shards.narrow(*trigger, awaited);
    sources_.needs.narrow(*trigger, awaited);
    sources_.needs.set_parked(*trigger, is_parked);
    budget_.spend_on_trigger(trigger->modules.size());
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
    mends_uncommitted_ = judge(appended_[next_uncommitted_]) == Verdict::pending || mends_uncommitted_;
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

RangeSet<PageNumber> RecordStage::ungated_pages() const {
  RangeSet<PageNumber> pages;
  for (const auto& [page, left] : left_in_page_) {
    pages.add({page, page + 1});
  }
  return pages;
}

}  // namespace pluck
