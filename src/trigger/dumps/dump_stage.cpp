#include "trigger/dumps/dump_stage.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

bool lacks_all(const OpenDump& dump, std::span<const Gap> gaps) {
  uint64_t samples = 0;
  for (const Gap& gap : gaps) {
    samples += gap.range.size();
  }
  const Geometry& detector = detector_of(dump);
  return !gaps.empty() && samples * detector.sample_bytes() ==
                              detector.module_bytes(samples_of(dump)) * dump.accepted.modules.size();
}

/// Whether their end would surely let it in. Admission names the slots only if nothing else is lacking.
bool is_kept_out_by_open_dumps(const OpenDump& dump, const Refusal& refusal, size_t open,
                               const ShareBook& book) {
  if (open >= max_open_dumps) {
    return refusal.detail.ends_with("dumps are open already");
  }
  uint64_t taken = 0;
  for (const auto& [id, volume] : book.volumes()) {
    for (const ShareBook::Share& share : volume.shares) {
      taken += share.plan.room;
    }
  }
  return taken >= detector_of(dump).module_bytes(samples_of(dump)) * dump.accepted.modules.size();
}

void note_size(LogState& state, VolumeId id, std::span<const ShareContents* const> shares) {
  std::vector<LoggedVolume>& listed = state.volumes.dumps;
  if (const auto volume = std::ranges::find(listed, id, &LoggedVolume::id); volume != listed.end()) {
    uint64_t bytes = 0;
    for (const ShareContents* share : shares) {
      bytes += share->stored_bytes;
    }
    volume->bytes = std::max(volume->bytes, bytes);
  }
}

}  // namespace

DumpStage::DumpStage(const TriggerContext& context, Parts parts)
    : parts_(std::move(parts)),
      log_(parts_.log),
      modules_(context.config.detector.modules),
      book_(context, log_, parts_.readouts, parts_.promises),
      admission_(context, log_, parts_.readouts, book_, parts_.disks) {
  for (const OpenDump& dump : log_.state().dumps.open) {
    track(dump);
  }
  admission_.review();
}

DumpStage::Unanswered& DumpStage::track(const OpenDump& dump) {
  const DecisionId id = DecisionId::of(dump.accepted.decision);
  if (dump.fingerprint) {
    spdlog::error("the hits of the dump that is trigger {} of run {} were in a lost page",
                  number_of(dump.accepted.trigger), run_of(dump.accepted.trigger));
  }
  parts_.keys.add(id, dump.accepted.trigger,
                  dump.fingerprint.value_or(fingerprint_of(dump.accepted.decision)));
  return unanswered_[dump.accepted.trigger] = {id, volume_of(dump), dump.accepted_in};
}

OpenDump DumpStage::as_next(const Candidate& candidate) const {
  const LogState& state = log_.state();
  const RunEvent& start = parts_.runs.restatement().value();
  return {.accepted = {trigger_id(state.run, state.counts.accepted + 1),
                       decode<Decision>(candidate.encoded).value(), state.cursor, candidate.modules},
          .run = std::get<RunRestated>(start.what),
          .run_started_at = start.at,
          .run_id = state.lineage.id_of(state.run),
          .readout = state.readout,
          .excluded = state.excluded,
          .accepted_at = parts_.readouts.detector_now()};
}

std::optional<Refusal> DumpStage::check(const Candidate& candidate, DetectorTime now) {
  if (candidate.encoded.size() > max_dump_decision_bytes) {
    return Refusal{
        RefusalReason::too_large,
        fmt::format("a dump's decision has at most {} KiB, with its hits", max_dump_decision_bytes >> 10)};
  }
  std::optional<Refusal> refusal = admission_.check(as_next(candidate), now);
  if (const size_t open = log_.state().dumps.open.size();
      refusal && refusal->reason == RefusalReason::busy && open > 0 && book_.only_waits() &&
      is_kept_out_by_open_dumps(as_next(candidate), *refusal, open, book_)) {
    was_crowded_out_ = true;
  }
  return refusal;
}

DumpStage::Waiting DumpStage::waiting() const {
  Waiting waiting;
  for (const OpenDump& dump : log_.state().dumps.open) {
    const std::vector<ShareBook::Share>& shares = book_.volumes().at(volume_of(dump)).shares;
    for (const ShareBook::Share& share : shares | std::views::filter(&ShareBook::Share::is_awaited)) {
      waiting.readouts.insert(share.plan.order.share.readout);
    }
    waiting.dumps += std::ranges::any_of(shares, &ShareBook::Share::is_awaited) ? 1 : 0;
  }
  return waiting;
}

/// The orders do not wait for the commit, since the oldest samples are about to go.
void DumpStage::accept(Waiter waiter, const Candidate& candidate) {
  OpenDump next = as_next(candidate);
  const TriggerId trigger = next.accepted.trigger;
  next.accepted_in = log_.append(trigger, candidate);
  open_dump(log_.change_state(), std::move(next));
  const OpenDump& dump = log_.state().dumps.open.back();
  spdlog::info("trigger {} of run {} is a dump of {:g} s on {} modules", number_of(trigger), run_of(trigger),
               seconds(candidate.window.size()), candidate.modules.size());
  track(dump).waiters.push_back(waiter);
  book_.plan(volume_of(dump));
  admission_.review();
  due_ = {};
}

void DumpStage::follow_inclusions() {
  const DetectorTime now = parts_.readouts.detector_now();
  for (OpenDump& dump : log_.change_state().dumps.open) {
    Inclusion more{links_to_include(dump, log_.state().excluded), detector_of(dump).sample_from(now)};
    if (more.links.empty() || dump.written_at || more.from >= samples_of(dump).end ||
        !book_.volumes().at(volume_of(dump)).has_rings) {
      continue;
    }
    if (const std::optional<std::string> lack = admission_.lack_for(dump, more, now)) {
      spdlog::warn("the dump that is trigger {} of run {} goes on without the included links: {}",
                   number_of(dump.accepted.trigger), run_of(dump.accepted.trigger), *lack);
      continue;
    }
    dump.included.push_back(std::move(more));
    book_.plan(volume_of(dump));
    admission_.review();
    due_ = {};
  }
}

bool DumpStage::answer_retry(Waiter waiter, TriggerId trigger) {
  const auto found = unanswered_.find(trigger);
  if (found == unanswered_.end()) {
    return false;
  }
  std::vector<Waiter>& waiters = found->second.waiters;
  if (waiters.size() == waiters.capacity()) {
    std::erase_if(waiters, [this](Waiter earlier) { return !parts_.sessions.is_open(earlier.session); });
  }
  waiters.push_back(waiter);
  if (found->second.is_announced) {
    parts_.sessions.tell_accepted(waiter, trigger);
  }
  return true;
}

void DumpStage::on_open(uint32_t writer) {
  book_.lines().on_open(writer);
  due_ = {};
}

Instant DumpStage::review() {
  due_ = book_.step();
  note_progress();
  // Another page would undo a clean end.
  if (log_.state().ending == LogEnding::none && log_.can_commit()) {
    log_a_record();
  }
  for (auto next = unanswered_.begin(); next != unanswered_.end();) {
    next = answer(next->first, next->second) ? unanswered_.erase(next) : std::next(next);
  }
  admission_.review();
  return due_;
}

void DumpStage::note_progress() {
  const std::vector<OpenDump>& open = log_.state().dumps.open;
  for (size_t place = 0; place < open.size(); ++place) {
    const ShareBook::Volume& volume = book_.volumes().at(volume_of(open[place]));
    if (!(volume.ordered - open[place].ordered).empty()) {
      log_.change_state().dumps.open[place].ordered.add(volume.ordered);
      unanswered_.at(open[place].accepted.trigger).accepted_in = log_.draft_page();
    }
    if (!open[place].written_at && volume.is_written()) {
      log_.change_state().dumps.open[place].written_at = parts_.readouts.detector_now();
    }
  }
}

/// One at a time, since it may have very many gaps. Those of a volume go in the order of their numbers.
void DumpStage::log_a_record() {
  for (const OpenDump& dump : log_.state().dumps.open) {
    const auto contents = dump.written_at ? book_.volumes().at(volume_of(dump)).contents() : std::nullopt;
    if (!contents) {
      continue;
    }
    const TriggerId trigger = dump.accepted.trigger;
    auto [saved, missing] = record_of(dump, *contents);
    Unanswered& answers = unanswered_.at(trigger);
    if (log_.state().damaged.exact.contains(trigger) && lacks_all(dump, missing)) {
      spdlog::error("nothing is left of the dump that is trigger {} of run {}", number_of(trigger),
                    run_of(trigger));
      drop_dump(log_.change_state(), trigger);
      answers.saved_in = log_.draft_page();
      answers.has_record = false;
      return;
    }
    answers.is_complete = missing.empty();
    if (answers.is_complete) {
      log_.change_state().damaged.exact.remove({trigger, trigger + 1});
    }
    if (answers.is_complete && !samples_of(dump).empty()) {
      // It may have been accepted with a larger detector.
      const ModuleList& modules = dump.accepted.modules;
      parts_.on_recorded(dump.accepted.decision.window(),
                         {modules.begin(), std::ranges::lower_bound(modules, ModuleId{modules_})});
    }
    answers.saved_in = log_.append(std::move(saved), std::move(missing));
    close_dump(log_.change_state(), trigger, *answers.saved_in);
    note_size(log_.change_state(), answers.volume, *contents);
    return;
  }
}

void DumpStage::tell_the_end(TriggerId trigger, const Unanswered& dump) {
  if (!dump.has_record) {
    for (const Waiter waiter : dump.waiters) {
      parts_.sessions.tell_unknown(waiter);
    }
    parts_.keys.give_up(dump.decision);
    return;
  }
  spdlog::info("the dump that is trigger {} of run {} is saved", number_of(trigger), run_of(trigger));
  for (const Waiter waiter : dump.waiters) {
    parts_.sessions.tell_saved(waiter, trigger, dump.is_complete);
  }
  parts_.keys.mark_saved(dump.decision, dump.is_complete);
}

bool DumpStage::answer(TriggerId trigger, Unanswered& dump) {
  if (dump.saved_in && log_.has_reached({.page = *dump.saved_in})) {
    tell_the_end(trigger, dump);
    if (!has_open_dump(log_.committed_state(), dump.volume)) {
      book_.plan(dump.volume);
    }
    return true;
  }
  if (!dump.saved_in && !dump.is_announced && log_.has_reached({.page = dump.accepted_in}) &&
      book_.volumes().at(dump.volume).is_secured() && parts_.disks.is_allocated_for_dumps() &&
      !log_.state().damaged.exact.contains(trigger)) {
    dump.is_announced = true;
    for (const Waiter waiter : dump.waiters) {
      parts_.sessions.tell_accepted(waiter, trigger);
    }
  }
  return false;
}

void DumpStage::describe(TriggerStatus& status) const {
  for (const OpenDump& dump : log_.committed_state().dumps.open) {
    status.dumps.push_back(book_.progress_of(dump));
  }
  status.dump_room = admission_.room();
}

}  // namespace pluck
