#include "trigger/shard/claims/claim_book.h"

namespace pluck {
namespace {

/// The Keeps between two reviews share this many ranges, which is a few milliseconds of work. Each may have a
/// few in any case.
constexpr size_t ranges_per_review = 1U << 17;
constexpr size_t least_ranges = 256;
/// With fewer, exact claims cost little, and spare the nodes the copying of a cover if no leader follows.
constexpr int64_t least_covered_windows = 2048;
constexpr size_t most_unanswered = 8;
constexpr size_t most_spans = 256;

void widen(SampleSet& spans, const SampleSet& more) {
  spans.add(more);
  if (spans.ranges.size() > most_spans) {
    spans.coarsen(most_spans / 4);
  }
}

}  // namespace

ClaimBook::ClaimBook(const Config& config, std::span<const uint32_t> own, Epoch epoch)
    : config_(config),
      epoch_(epoch),
      hold_samples_(config.detector.frames_in(config.hold) * frame_samples),
      readouts_(config.nodes_of(Role::readout).size()),
      own_(own),
      readouts_of_(config.detector.modules),
      demand_(config.detector.modules),
      narrowed_demand_(config.detector.modules),
      listings_(config.detector.modules) {
  for (ModuleId module; const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    for (const LinkRun& run : runs) {
      readouts_[run.readout].links.push_back(run.links);
      std::vector<ModuleId>& served = readouts_[run.readout].modules;
      if (served.empty() || served.back() != module) {
        served.push_back(module);
        readouts_of_[module.value].push_back(run.readout);
      }
    }
    ++module;
  }
  std::ranges::for_each(readouts_, start_afresh);
}

void ClaimBook::start_afresh(Readout& readout) {
  readout.base = 0;
  readout.behind.assign(readout.modules.size(), {{all_time}});
  readout.unanswered.clear();
  readout.is_urgent = true;
}

int64_t ClaimBook::claim(const TriggerPart& trigger) {
  claimed_ = trigger.id;
  const SampleRange frames = whole_frames(trigger.samples);
  windows_ += std::ssize(trigger.modules);
  if (frames.begin < endangered_) {
    for (const ModuleId module : trigger.modules) {
      for (const uint32_t readout : readouts_of_[module.value]) {
        readouts_[readout].is_urgent = true;
      }
    }
  }
  return demand_.add(frames, trigger.modules, trigger.id);
}

void ClaimBook::release(const TriggerPart& trigger) {
  windows_ -= std::ssize(trigger.modules);
  const SampleRange frames = whole_frames(trigger.samples);
  const auto found = narrowed_.empty() ? narrowed_.end() : narrowed_.find(trigger.id);
  if (found == narrowed_.end()) {
    demand_.remove(frames, trigger.modules, trigger.id);
    return;
  }
  narrowed_demand_.remove(frames, modules_with(*found->second, trigger.modules, config_.detector));
  count_awaiting(found->second, -1);
  narrowed_.erase(found);
  if (narrowed_.empty()) {
    narrowed_ = {};
  }
}

/// The node must serve the module.
ModuleId ClaimBook::place_of(ModuleId module, const Readout& readout) {
  return ModuleId{
      static_cast<uint32_t>(std::ranges::lower_bound(readout.modules, module) - readout.modules.begin())};
}

/// A node's claims change throughout when it begins or ceases to be awaited.
void ClaimBook::count_awaiting(const SharedLinks& awaited, int64_t sign) {
  const int64_t triggers = awaiting_[awaited] += sign;
  if (triggers != (sign > 0 ? 1 : 0)) {
    return;
  }
  for (const uint32_t index : own_) {
    Readout& readout = readouts_[index];
    if (std::ranges::any_of(readout.links, [&](LinkRange links) { return awaited->overlaps(links); })) {
      const bool was_awaited = std::exchange(readout.awaited_by, readout.awaited_by + sign) > 0;
      for (size_t place = 0; was_awaited != (readout.awaited_by > 0) && place < readout.modules.size();
           ++place) {
        note_changes(readout, place, {{all_time}});
      }
      review_cover(readout);
    }
  }
  if (triggers == 0) {
    awaiting_.erase(awaited);
  }
}

void ClaimBook::narrow(const TriggerPart& trigger, const SharedLinks& awaited) {
  count_awaiting(awaited, 1);
  const SampleRange frames = whole_frames(trigger.samples);
  narrowed_demand_.add(frames, modules_with(*awaited, trigger.modules, config_.detector));
  windows_ += std::ssize(trigger.modules);
  release(trigger);
  narrowed_.emplace(trigger.id, awaited);
}

/// The exact size costs a microsecond for each module, so a bound stands in for it until that has doubled.
int64_t ClaimBook::size() {
  const int64_t bound = demand_.most_total_size();
  least_size_ = bound > 2 * least_size_ ? demand_.total_size() : std::min(least_size_, bound);
  return demand_.most_total_size() + narrowed_demand_.most_total_size();
}

std::vector<ModuleId> ClaimBook::overfull_modules(
    absl::FunctionRef<bool(uint32_t readout)> is_waited_for) const {
  std::vector<ModuleId> modules;
  for (const uint32_t index : own_) {
    if (const Readout& readout = readouts_[index]; readout.is_overfull && is_waited_for(index)) {
      modules.insert(modules.end(), readout.modules.begin(), readout.modules.end());
    }
  }
  return modules;
}

/// Samples that both kinds of trigger need count once.
bool ClaimBook::is_overfull(const Readout& readout) const {
  for (ModuleId place; readout.awaited_by > 0 && place.value < readout.modules.size(); ++place) {
    const ModuleId module = readout.modules[place.value];
    int64_t size = narrowed_demand_.size(module);
    if (size == 0 || demand_.fits(module, {}, hold_samples_ - size)) {
      continue;
    }
    if (size <= hold_samples_) {
      for (const SampleRange range : demand_.ranges(module, all_time, SIZE_MAX)) {
        size += narrowed_demand_.growth(module, range);
      }
    }
    if (size > hold_samples_) {
      return true;
    }
  }
  return false;
}

void ClaimBook::spread_changes(ModuleId module) {
  const SampleSet changed = demand_.take_changed(module);
  const SampleSet narrowed = narrowed_demand_.take_changed(module);
  if (changed.empty() && narrowed.empty()) {
    return;
  }
  listings_[module.value] = {};
  for (const uint32_t index : readouts_of_[module.value]) {
    Readout& readout = readouts_[index];
    note_changes(readout, place_of(module, readout).value, changed);
    if (readout.awaited_by > 0) {
      note_changes(readout, place_of(module, readout).value, narrowed);
    }
  }
}

void ClaimBook::note_changes(Readout& readout, size_t place, const SampleSet& changed) {
  widen(readout.behind[place], changed);
  for (Unanswered& keep : readout.unanswered) {
    widen(keep.behind[place], changed);
  }
}

/// For as much of the spans as there is room.
ClaimBook::Listing ClaimBook::list_claims(const Demand& demand, ModuleId module, const SampleSet& spans,
                                          size_t room) {
  Listing listing;
  for (auto span = spans.ranges.begin(); span != spans.ranges.end() && room > 0; ++span) {
    const std::vector<SampleRange> needed = demand.claims(module, *span, room);
    listing.claims.insert(listing.claims.end(), needed.begin(), needed.end());
    room -= needed.size();
    listing.spans.add({span->begin, room > 0 ? span->end : needed.back().end});
  }
  return listing;
}

/// Adds a module's claims where the node is behind, as far as there is room. Returns the spans that are left.
SampleSet ClaimBook::put_claims(const Readout& readout, uint32_t place, size_t& room, Keep& keep) {
  const SampleSet& spans = readout.behind[place];
  if (spans.empty() || readout.is_overfull) {
    return spans;
  }
  const ModuleId module = readout.modules[place];
  Listing& common = listings_[module.value];
  if (common.spans != spans || common.claims.size() >= room) {
    common = list_claims(demand_, module, spans, room);
  }
  Listing listing =
      readout.awaited_by > 0 ? list_claims(narrowed_demand_, module, common.spans, room) : common;
  if (readout.awaited_by > 0) {
    std::vector<SampleRange> both;
    std::ranges::merge(listing.claims, common.claims, std::back_inserter(both));
    SampleSet claims;
    for (const SampleRange range : both) {
      claims.add(range);
    }
    listing.claims = (claims & listing.spans).ranges;
  }
  room -= std::min(room, listing.claims.size());
  SampleSet left = spans - listing.spans;
  if (!listing.spans.empty()) {
    keep.changes->spans.push_back({module, std::move(listing.spans.ranges)});
  }
  if (!listing.claims.empty()) {
    keep.claims.push_back({module, std::move(listing.claims)});
  }
  return left;
}

Keep ClaimBook::next_keep(uint32_t index) {
  Readout& readout = readouts_[index];
  Keep keep{.epoch = epoch_, .serial = ++serial_, .through = claimed_, .changes = KeepChanges{readout.base}};
  keep.next_windows = next_windows_;
  // A silent node falls ever further behind, and what it is sent is most likely lost.
  const size_t allowed = readout.is_passed_over ? 0 : ranges_left_;
  size_t room = allowed + least_ranges;
  Unanswered sent{keep.serial};
  sent.behind.reserve(readout.modules.size());
  keep.claims.reserve(readout.modules.size());
  keep.changes->spans.reserve(readout.modules.size());
  readout.is_overfull = is_overfull(readout);
  for (uint32_t place = 0; place < readout.modules.size(); ++place) {
    spread_changes(readout.modules[place]);
    sent.behind.push_back(put_claims(readout, place, room, keep));
  }
  ranges_left_ -= allowed - std::min(allowed, room - std::min(room, least_ranges));
  keep.changes->is_last = !readout.is_overfull && std::ranges::all_of(sent.behind, &SampleSet::empty);
  readout.is_urgent = !keep.changes->is_last && !readout.is_passed_over;
  readout.unanswered.push_back(std::move(sent));
  if (readout.unanswered.size() > most_unanswered) {
    readout.unanswered.pop_front();
  }
  return keep;
}

void ClaimBook::on_kept(uint32_t index, const Kept& kept) {
  Readout& readout = readouts_[index];
  if (kept.serial < readout.base) {
    return;
  }
  const auto answered = std::ranges::find(readout.unanswered, kept.serial, &Unanswered::serial);
  if (answered == readout.unanswered.end()) {
    return;
  }
  if (kept.lacks_base) {
    start_afresh(readout);
    return;
  }
  readout.base = kept.serial;
  readout.behind = std::move(answered->behind);
  readout.unanswered.erase(readout.unanswered.begin(), std::next(answered));
}

void ClaimBook::pass_over(uint32_t readout, bool is_silent) {
  Readout& node = readouts_[readout];
  const bool was_passed_over = std::exchange(node.is_passed_over, is_silent || node.is_overfull);
  if (was_passed_over && !node.is_passed_over) {
    node.is_urgent = true;
  }
}

/// Half of the hold is left to fetches' claims.
void ClaimBook::set_recent(SampleRange recent) {
  const bool is_worthwhile = windows_ >= least_covered_windows && recent.size() <= hold_samples_ / 2;
  demand_.set_recent(is_worthwhile ? recent : SampleRange{}, hold_samples_ / 2);
}

void ClaimBook::review() {
  ranges_left_ = ranges_per_review;
  if (narrowed_demand_.most_total_size() > 0) {
    narrowed_demand_.total_size();  // This keeps the bound close.
  }
  for (const uint32_t index : own_) {
    review_cover(readouts_[index]);
  }
}

/// A node's narrowed claims would not be counted against its cover.
void ClaimBook::review_cover(Readout& readout) {
  const bool forbids = readout.has_own_time || readout.awaited_by > 0;
  if (std::exchange(readout.forbids_cover, forbids) != forbids) {
    demand_.forbid_cover(readout.modules, forbids);
  }
}

}  // namespace pluck
