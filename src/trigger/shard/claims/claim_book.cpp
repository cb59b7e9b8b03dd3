#include "trigger/shard/claims/claim_book.h"

#include "core/limit.h"

namespace pluck {
namespace {

/// The Keeps between two reviews share this many ranges, which is a few milliseconds of work. Each may have a
/// few in any case.
constexpr int64_t ranges_per_review = 1 << 17;
constexpr int64_t least_ranges = 256;
/// Each is some twenty times what a range in a Keep costs there.
constexpr Duration nodes_rest_per_range = 4us;
constexpr Duration shards_rest_per_range = 400ns;
constexpr Duration longest_rest = 1s;
/// A rest is so many times shorter if a window is about to leave the rings.
constexpr int haste = 2;
constexpr Limit least_windows_to_put_off{"windows before late claims are put off", 2048, 1};
/// A claim is put off only until this much of the buffer is left, which is time for a slow takeover.
constexpr Duration time_to_spare = 2s;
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

bool is_endless(const SampleSet& spans) {
  return !spans.empty() && spans.ranges.back().end == all_time.end;
}

}  // namespace

ClaimBook::ClaimBook(const Config& config, std::span<const uint32_t> own, Epoch epoch)
    : config_(config),
      epoch_(epoch),
      hold_samples_(config.detector.frames_in(config.hold) * frame_samples),
      longest_rest_(std::min(longest_rest, config.buffer / 8)),
      longest_rest_samples_(longest_rest_ / config.detector.sample_period),
      readouts_(config.nodes_of(Role::readout).size()),
      own_(own),
      readouts_of_(config.detector.modules),
      modules_(config, own),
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
  readout.reached = {};
  readout.rest = {};
  readout.is_urgent = true;
}

void ClaimBook::claim(const Rows& rows) {
  claimed_ = rows.back().id;
  const Rows urgent = rows & (rows.set() - put_off_.add(rows, now_));
  note_endangered(urgent);
  demand_.add(urgent);
}

void ClaimBook::note_endangered(const Rows& rows) {
  for (const TriggerRow& row : rows) {
    const SampleIndex first = whole_frames(row.samples).begin;
    if (first >= endangered_ + longest_rest_samples_) {
      continue;
    }
    const Duration spare = config_.detector.sample_period * (first - endangered_);
    for (const ModuleId module : modules_.of(row)) {
      for (const uint32_t index : readouts_of_[module.value]) {
        Readout& readout = readouts_[index];
        readout.is_urgent = readout.is_urgent || spare < readout.rest;
      }
    }
  }
}

void ClaimBook::release(const Rows& rows) {
  Rows left = rows;
  if (!narrowed_.empty()) {
    left -= rows.where([this](const TriggerRow& row) { return release_narrowed(row); });
  }
  left -= put_off_.remove(left);
  demand_.remove(left);
}

ModuleList ClaimBook::awaited_modules(const TriggerRow& row, const SharedLinks& awaited) const {
  return modules_with(*awaited, modules_.of(row), config_.detector);
}

bool ClaimBook::release_narrowed(const TriggerRow& row) {
  const auto narrowed = narrowed_.extract(row.id);
  if (narrowed.empty()) {
    return false;
  }
  narrowed_demand_.remove(whole_frames(row.samples), awaited_modules(row, narrowed.mapped()));
  narrowed_windows_ -= modules_.count_in(row);
  count_awaiting(narrowed.mapped(), -1);
  if (narrowed_.empty()) {
    narrowed_ = {};
  }
  return true;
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

/// Narrowed claims are dear, so a trigger with none of the awaited links here has none.
RowSet ClaimBook::narrow(const Rows& rows, const SharedLinks& awaited) {
  const RowSet staying = rows.where([&](const TriggerRow& row) {
    const ModuleList modules = awaited_modules(row, awaited);
    if (!modules.empty()) {
      count_awaiting(awaited, 1);
      narrowed_demand_.add(whole_frames(row.samples), modules);
      narrowed_windows_ += modules_.count_in(row);
    }
    return !modules.empty();
  });
  release(rows);
  for (const uint32_t place : staying) {
    narrowed_.emplace(rows[place].id, awaited);
  }
  return rows.set() - staying;
}

/// The exact size costs a microsecond for each module, so a bound stands in for it until that has doubled.
int64_t ClaimBook::size() {
  const int64_t bound = demand_.counted().most_total_size();
  least_size_ = bound > 2 * least_size_ ? demand_.counted().total_size() : std::min(least_size_, bound);
  return demand_.most_total_size() + put_off_.samples() + narrowed_demand_.most_total_size();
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

/// Samples that both kinds of trigger need count once. An awaited node has no cover.
std::optional<bool> ClaimBook::is_overfull(const Readout& readout) const {
  if (is_resting(readout)) {
    return std::nullopt;
  }
  for (ModuleId place; readout.awaited_by > 0 && place.value < readout.modules.size(); ++place) {
    const ModuleId module = readout.modules[place.value];
    int64_t size = narrowed_demand_.size(module);
    if (size == 0 || demand_.counted().fits(module, {}, hold_samples_ - size)) {
      continue;
    }
    if (size <= hold_samples_) {
      if (readout.is_silent) {
        return std::nullopt;
      }
      size += length_of(SampleSet{demand_.counted().ranges(module, all_time, SIZE_MAX)} -
                        SampleSet{narrowed_demand_.ranges(module, all_time, SIZE_MAX)});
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
template <class Ranges>
ClaimBook::Listing ClaimBook::list_claims(const Ranges& demand, ModuleId module, const SampleSet& spans,
                                          size_t room) {
  Listing listing;
  for (auto span = spans.ranges.begin(); span != spans.ranges.end() && room > 0; ++span) {
    const std::vector<SampleRange> needed = demand.ranges(module, *span, room);
    listing.claims.insert(listing.claims.end(), needed.begin(), needed.end());
    room -= needed.size();
    listing.spans.add({span->begin, room > 0 ? span->end : needed.back().end});
  }
  return listing;
}

/// Adds a module's claims in these spans, as far as there is room. Returns the spans that it has dealt with.
SampleSet ClaimBook::put_claims(const Readout& readout, uint32_t place, const SampleSet& spans, size_t& room,
                                Keep& keep) {
  if (spans.empty() || room == 0 || readout.is_overfull) {
    return {};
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
  if (!listing.spans.empty()) {
    keep.changes->spans.push_back({module, listing.spans.ranges});
  }
  if (!listing.claims.empty()) {
    keep.claims.push_back({module, std::move(listing.claims)});
  }
  return std::move(listing.spans);
}

/// What the node has never had goes first, in parts. What has changed besides goes in one Keep, since more
/// changes could outrun its parts for ever. Returns where the node is behind if it takes this Keep.
ClaimBook::Spans ClaimBook::put_changes(Readout& readout, Keep& keep) {
  for (const ModuleId module : readout.modules) {
    spread_changes(module);
  }
  const bool is_in_parts = std::ranges::any_of(readout.behind, is_endless);
  // A silent node falls ever further behind, and what it is sent is most likely lost.
  const int64_t allowed = readout.is_passed_over || ranges_left_ <= 0 ? 0
                          : is_in_parts                               ? ranges_left_
                                                                      : max_claimed_windows - least_ranges;
  size_t room = allowed + least_ranges;
  Spans left;
  left.reserve(readout.modules.size());
  keep.claims.reserve(readout.modules.size());
  keep.changes->spans.reserve(readout.modules.size());
  for (uint32_t place = 0; place < readout.modules.size(); ++place) {
    const SampleSet& behind = readout.behind[place];
    if (!is_in_parts) {
      left.push_back(behind - put_claims(readout, place, behind, room, keep));
    } else if (is_endless(behind)) {
      left.push_back(behind - put_claims(readout, place, {{behind.ranges.back()}}, room, keep));
    } else {
      left.push_back(behind);
    }
  }
  const int64_t beyond_least = std::max<int64_t>(0, allowed - static_cast<int64_t>(room));
  ranges_left_ -= beyond_least;
  readout.ranges_sent += beyond_least;
  return left;
}

bool ClaimBook::is_resting(const Readout& readout) const {
  return now_ < readout.completed_at + readout.rest / (readout.is_urgent ? haste : 1);
}

Keep ClaimBook::next_keep(uint32_t index) {
  Readout& readout = readouts_[index];
  const TriggerId through = put_off_.first() ? *put_off_.first() - 1 : claimed_;
  Keep keep{.epoch = epoch_, .serial = ++serial_, .through = through, .changes = KeepChanges{readout.base}};
  keep.next_windows = next_windows_;
  const std::optional<bool> is_too_much = is_overfull(readout);
  if (!is_too_much) {
    keep.changes->is_last = false;
    readout.unanswered.push_back({keep.serial, readout.behind});
  } else {
    readout.is_overfull = *is_too_much;
    Spans left = put_changes(readout, keep);
    keep.changes->is_last = !readout.is_overfull && std::ranges::all_of(left, &SampleSet::empty);
    readout.is_urgent = !keep.changes->is_last && !readout.is_passed_over;
    readout.unanswered.push_back({keep.serial, std::move(left)});
  }
  if (keep.changes->is_last) {
    const Duration per_range = std::max(nodes_rest_per_range, shards_rest_per_range * std::ssize(own_));
    readout.unanswered.back().reaches = claimed_;
    readout.completed_at = now_;
    readout.rest = std::min(longest_rest_, per_range * std::exchange(readout.ranges_sent, 0));
  }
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
  readout.reached = std::max(readout.reached, answered->reaches);
  readout.behind = std::move(answered->behind);
  readout.unanswered.erase(readout.unanswered.begin(), std::next(answered));
}

void ClaimBook::pass_over(uint32_t readout, bool is_silent) {
  Readout& node = readouts_[readout];
  node.is_silent = is_silent;
  const bool was_passed_over = std::exchange(node.is_passed_over, is_silent || node.is_overfull);
  if (was_passed_over && !node.is_passed_over) {
    node.is_urgent = true;
  }
}

/// Half of the hold is left to fetches' claims.
void ClaimBook::set_recent(SampleRange recent) {
  const bool is_worthwhile = windows() >= least_covered_windows && recent.size() <= hold_samples_ / 2;
  demand_.set_recent(is_worthwhile ? recent : SampleRange{}, hold_samples_ / 2);
  // A node with a time of its own may overwrite a window sooner.
  const bool puts_off =
      std::cmp_greater_equal(windows(), least_windows_to_put_off()) && !recent.empty() &&
      std::ranges::none_of(own_, [this](uint32_t index) { return readouts_[index].has_own_time; });
  put_off_.allow(puts_off
                     ? SampleRange{endangered_ + time_to_spare / config_.detector.sample_period, recent.begin}
                     : SampleRange{});
}

void ClaimBook::review(Instant now) {
  now_ = now;
  put_off_.review(now, [this](const Rows& rows) {
    note_endangered(rows);
    demand_.add_counted(rows);
  });
  ranges_left_ = std::min<int64_t>(ranges_left_, 0) + ranges_per_review;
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
