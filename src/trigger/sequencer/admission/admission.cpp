#include "trigger/sequencer/admission/admission.h"

#include "trigger/sequencer/admission/unsaved_bound.h"

namespace pluck {
namespace {

/// A record's list of packs has to fit a page.
constexpr uint64_t max_record_bytes = uint64_t{256} << 30;
/// A module that has said nothing of the time since then holds its late triggers up, silent yet or not.
constexpr Duration least_stall = 400ms;

int64_t max_unsaved(const TriggerContext& context) {
  return most_unsaved(context.config, context.self, context.free_memory);
}

Refusal busy(std::string detail) {
  return {RefusalReason::busy, std::move(detail)};
}

int64_t part_of(int64_t whole, double share) {
  return std::llround(static_cast<double>(whole) * share);
}

}  // namespace

Admission::Admission(const TriggerContext& context, LogWriter& log, Shards& shards, Needs& needs,
                     const Departures& departures, const ModuleWatch& modules)
    : context_(context),
      log_(log),
      shards_(shards),
      needs_(needs),
      departures_(departures),
      modules_(modules),
      size_limit_(context.config.detector, shards.groups()),
      gauge_(context.world, shards.backlogs(), context.builders.nodes().size()),
      disks_(context, log, needs, job_interval(context.config, shards.groups())),
      lag_(context.config, modules.readouts()),
      hold_samples_(context.config.detector.frames_in(context.config.hold) * frame_samples),
      max_windows_(most_windows_on_a_node(context.config, max_unsaved(context))),
      groups_(shards.groups().size()) {
  const Config& config = context.config;
  std::vector<TypeShare> parts{{"", 1}};
  for (const TypeShare& reserved : config.shares) {
    parts.front().share -= reserved.share;
    parts.push_back(reserved);
  }
  for (const auto& [type, share] : parts) {
    shares_.push_back({.type = type,
                       .wait = Duration{part_of(config.max_wait.count(), share)},
                       .hold_samples = part_of(hold_samples_, share),
                       .max_triggers = part_of(max_unsaved(context), share),
                       .max_windows = part_of(max_windows_, share)});
  }
}

std::optional<Refusal> Admission::check(const Candidate& candidate, DetectorTime now) {
  const Config& config = context_.config;
  const ModuleList& modules = candidate.modules;
  const uint32_t share = candidate.share;
  const Asker asker{share, candidate.is_modest};
  const SampleRange samples = candidate.samples;
  const SampleRange frames = whole_frames(samples);
  const int64_t longest = std::max(shares_[0].hold_samples, shares_[share].hold_samples);
  if (frames.size() > longest) {
    return Refusal{RefusalReason::too_large,
                   fmt::format("the window is longer than the {:.3g} s that can be kept",
                               seconds(config.detector.sample_period * longest))};
  }
  const uint64_t bytes = bytes_of(candidate);
  if (bytes > max_record_bytes) {
    return Refusal{RefusalReason::too_large,
                   fmt::format("a record has at most {} GiB", max_record_bytes >> 30)};
  }
  if (candidate.window.end <= now - config.buffer) {
    return Refusal{RefusalReason::too_late, "the whole window is older than the buffer"};
  }
  const auto no_room = [this](std::string detail) {
    return busy(disks_.keeps_room() ? detail + ", apart from what is kept for a dump or for other types"
                                    : std::move(detail));
  };
  if (const std::optional<DeadCause> cause = lack_of_room(asker)) {
    if (*cause == DeadCause::storage && disks_.shares().keeps_any()) {
      disks_.note_refused(share);
    }
    return *cause == DeadCause::storage ? no_room("storage is full") : busy("backlog is full");
  }
  if (lacks_bulk_room(candidate) && !has_own_room(share)) {
    if (!size_limit_.is_large(samples, modules.size())) {
      flood_.add_refused(modules.size());
    }
    return busy("backlog of large triggers is full");
  }
  if (!scattered_.has_room(candidate.window, modules, candidate.is_modest || has_own_room(share), now)) {
    return busy("backlog of late triggers is full");
  }
  // Like those that wait for a silent node, they must leave the others some of the places.
  if (is_crowded() && candidate.window.end > now + shares_[0].wait && !has_own_room(share)) {
    refused_early_at_ = context_.world.now();
    return busy("backlog of early triggers is full");
  }
  if (!disks_.admit(bytes, share)) {
    return no_room("storage has no room for this record");
  }
  if (disks_.is_allocation_late(bytes)) {
    return busy("backlog is full");
  }
  const bool all_have_room = !any_class_is_full_ && !shards_.is_any_overfull() && !is_crowded() &&
                             needs_.windows() < shares_[0].max_windows &&
                             needs_.all().is_surely_within(shares_[0].hold_samples - frames.size(), modules);
  for (const ModuleId module : modules) {
    if (departures_.is_closed(module)) {
      return busy(fmt::format("module {}: its readout host is going down", module));
    }
    if (!all_have_room &&
        (class_is_full(module, asker) || node_is_full(module, share) || !fits(module, frames, share))) {
      shares_[share].turned_away[module] = frames;
      shards_.note_refused(modules, samples);
      return busy(fmt::format("module {}: readout backlog", module));
    }
  }
  if (const Duration age = now - candidate.window.begin; !lag_.is_in_reach(age)) {
    for (const ModuleId module : modules) {
      if (!lag_.is_in_reach(age, module)) {
        return busy(fmt::format("module {}: its samples would be gone before they are claimed", module));
      }
    }
  }
  return std::nullopt;
}

bool Admission::lacks_bulk_room(const Candidate& candidate) const {
  const std::span<const ModuleId> modules = candidate.modules;
  if (size_limit_.is_large(candidate.samples, modules.size())) {
    return !std::ranges::all_of(modules, [this](ModuleId module) { return group_of(module).takes_large; });
  }
  return SizeLimit::is_wide(modules.size()) && refuses_flood() && !candidate.is_modest &&
         candidate.share == 0;
}

bool Admission::refuses_flood() const {
  return is_flood_bulk() &&
         std::ranges::any_of(groups_, [](const Group& group) { return group.bulk.is_full; });
}

/// Whether they might make the triggers crowded, or take the last place.
bool Admission::is_near_a_count(const Sums& sums) const {
  const Share& common = shares_[0];
  return common.triggers + sums.rows >= (is_crowded() ? common.max_triggers : crowd());
}

bool Admission::may_lose_own_room(const Sums& earlier, const Candidate& candidate) const {
  return has_own_room(candidate.share) != has_own_room_after(earlier, candidate.share) ||
         (any_class_is_full_ && std::ranges::any_of(candidate.modules, [this](ModuleId module) {
            return group_of(module).bulk.is_full && shards_.is_over_share(module);
          }));
}

bool Admission::surely_follows(const Sums& earlier, const Candidate& candidate, Cohort cohort) {
  const Sums both = earlier + sums_of(candidate);
  const uint32_t share = candidate.share;
  if (is_near_a_count(earlier) || !disks_.surely_admits(both, cohort, share) ||
      (scattered_.is_late(candidate.window) && !scattered_.surely_has_room(earlier, candidate.modules)) ||
      (share > 0 && earlier.has_reserved_type && may_lose_own_room(earlier, candidate))) {
    return false;
  }
  const SampleRange frames = whole_frames(candidate.samples);
  const int64_t hold = shares_[0].hold_samples - earlier.most_on_a_module(context_.config.detector);
  const int64_t windows = shares_[0].max_windows - earlier.windows;
  return (!shards_.is_any_overfull() && needs_.windows() < windows &&
          needs_.all().is_surely_within(hold - frames.size(), candidate.modules)) ||
         std::ranges::all_of(candidate.modules, [&](ModuleId module) {
           return needs_.has_fewer_windows(module, windows) &&
                  needs_.all().fits(module, frames, hold - hold_taken(module));
         });
}

/// Each term stands for one of check(), and only grows with what is added.
bool Admission::surely_takes(const Sums& sums, Cohort cohort, DetectorTime now) {
  const Geometry& detector = context_.config.detector;
  const Share& common = shares_[0];
  const bool is_calm = !is_stalled_ && !log_.is_full() && !any_class_is_full_ && all_take_large_ &&
                       !shards_.is_any_overfull() && !departures_.is_any_closed();
  return is_calm && common.triggers + sums.rows < crowd() &&
         needs_.all().is_surely_within(common.hold_samples - sums.most_on_a_module(detector)) &&
         needs_.has_fewer_windows(common.max_windows - sums.windows) &&
         detector.module_bytes({{}, SampleIndex{sums.samples}}) + sums.decision_bytes <= max_record_bytes &&
         scattered_.surely_has_room(sums, now) && disks_.surely_admits(sums, cohort);
}

bool Admission::overtakes(const Candidate& candidate) const {
  return candidate.is_modest && any_is_behind_ &&
         std::ranges::any_of(candidate.modules,
                             [this](ModuleId module) { return group_of(module).is_behind; });
}

std::optional<DeadCause> Admission::busy_everywhere(Asker asker) const {
  if (disks_.refuses_all_that_come(asker.share)) {
    return DeadCause::storage;
  }
  const std::optional<DeadCause> cause = lack_of_room(asker);
  const bool is_throttled = is_throttling_ && !asker.is_modest && !has_own_room(asker.share);
  return !cause && (is_throttled || disks_.late_for_all_since()) ? DeadCause::backlog : cause;
}

std::optional<DeadCause> Admission::lack_of_room(Asker asker) const {
  if (disks_.is_full(asker.share)) {
    return DeadCause::storage;
  }
  const bool is_spared = asker.is_modest && any_takes_modest_;
  const int64_t most = shares_[0].max_triggers + (is_spared ? max_unsaved(context_) / 16 : 0);
  const bool common_is_full = (all_are_full_ && !is_spared) || shares_[0].triggers >= most;
  if (is_stalled_ || log_.is_full() || (common_is_full && !has_own_room(asker.share))) {
    return DeadCause::backlog;
  }
  return std::nullopt;
}

/// A hold area that is all but spoken for counts as full, though it still takes the windows that fit, such as
/// those that lie within unsaved ones.
bool Admission::is_busy(ModuleId module, Asker asker) const {
  const uint32_t share = asker.share;
  const int64_t margin = shares_[0].hold_samples / 20;
  const bool is_full = !needs_.all().fits(module, {}, shares_[0].hold_samples - margin - hold_taken(module));
  return departures_.is_closed(module) || class_is_full(module, asker) || node_is_full(module, share) ||
         !lag_.is_in_reach(0ns, module) ||
         (is_full && !has_own_room(share, module, shares_[share].hold_samples / 20) &&
          !has_common_room(module, margin));
}

bool Admission::class_is_full(ModuleId module, Asker asker) const {
  const uint32_t share = asker.share;
  const Group& group = group_of(module);
  if (asker.is_modest && group.takes_modest) {
    return false;
  }
  return (group.normal.is_full && (!all_are_full_ || asker.is_modest) && !has_own_room(share)) ||
         (group.bulk.is_full && shards_.is_over_share(module) &&
          !has_own_room(share, module, shares_[share].hold_samples / 20));
}

int64_t Admission::crowd() const {
  return shares_[0].max_triggers / 4 * 3;
}

bool Admission::is_crowded() const {
  return shares_[0].triggers >= crowd();
}

bool Admission::is_crowded_by_parked() const {
  const Share& common = shares_[0];
  return (is_crowded() && needs_.parked_triggers() >= common.max_triggers / 2) ||
         (needs_.parked_windows() >= common.max_windows / 2 &&
          std::ranges::any_of(std::views::iota(0U, context_.config.detector.modules), [&](uint32_t module) {
            return !needs_.has_fewer_windows(ModuleId{module}, common.max_windows);
          }));
}

/// Triggers that wait for a silent node must leave the others some of the places.
bool Admission::node_is_full(ModuleId module, uint32_t share) const {
  return (is_crowded() && !modules_.is_reachable(module) && !has_own_room(share)) ||
         !needs_.has_fewer_windows(module, share > 0 ? max_windows_ : shares_[0].max_windows);
}

bool Admission::fits(ModuleId module, SampleRange frames, uint32_t share) const {
  const int64_t growth = shares_.size() > 1 ? needs_.of_share(share).growth(module, frames) : 0;
  const bool is_entitled = has_own_room(share, module, growth) || has_common_room(module, growth);
  const int64_t limit = is_entitled ? hold_samples_ : shares_[0].hold_samples;
  return needs_.all().fits(module, frames, limit - hold_taken(module));
}

/// A trigger that waits only for silent nodes is no work ahead of the next one.
bool Admission::has_own_room_after(const Sums& sums, uint32_t share) const {
  const Share& own = shares_[share];
  const uint64_t more = context_.config.detector.module_bytes({{}, SampleIndex{sums.samples}});
  return share > 0 && own.triggers + sums.rows < own.max_triggers &&
         gauge_.time_for(own.bytes - needs_.narrowed_bytes(share) + more) < own.wait;
}

bool Admission::has_own_room(uint32_t share, ModuleId module, int64_t samples) const {
  return share > 0 && needs_.of_share(share).fits(module, {}, shares_[share].hold_samples - samples);
}

/// What a type holds within its share takes nothing from the common part. Windows that overlap count once
/// within each share, so this never gives away a share.
bool Admission::has_common_room(ModuleId module, int64_t samples) const {
  if (shares_.size() == 1) {
    return false;
  }
  int64_t used = needs_.of_share(0).size(module) + hold_taken(module);
  for (uint32_t share = 1; share < shares_.size(); ++share) {
    used += std::max<int64_t>(0, needs_.of_share(share).size(module) - shares_[share].hold_samples);
  }
  return used + samples <= shares_[0].hold_samples;
}

double Admission::hold_used(ModuleId module, int64_t samples) const {
  const int64_t used = std::min(samples + hold_taken(module), hold_samples_);
  return static_cast<double>(used) / static_cast<double>(hold_samples_);
}

void Admission::add(const Rows& rows) {
  needs_.add(rows);
  count(rows, 1);
  lag_.note_numbered(rows.back().id);
  note_huge(rows);
  disks_.add(rows);
  scattered_.add(rows);
  flood_.add(rows);
}

/// A trigger is huge only by the samples that it does not share with others of its kind.
void Admission::note_huge(const Rows& rows) {
  const auto takes_long = [this](int64_t samples) {
    return gauge_.time_for(context_.config.detector.module_bytes({{}, SampleIndex{samples}})) >
           shares_[0].wait / 8;
  };
  for (const TriggerRow& row : rows) {
    if (size_limit_.is_large(row.samples, row.modules.size()) &&
        takes_long(whole_frames(row.samples).size() * std::ssize(row.modules)) &&
        takes_long(needs_.count(rows & RowSet::only(rows.place_of(row))))) {
      huge_.insert(row.id);
      review_waiver();
    }
  }
}

void Admission::remove(const Rows& rows) {
  needs_.remove(rows);
  count(rows, -1);
  disks_.remove(rows);
  scattered_.remove(rows);
  if (!huge_.empty()) {
    std::ranges::for_each(rows, [this](const TriggerRow& row) { huge_.erase(row.id); });
  }
}

void Admission::review_waiver() {
  shards_.waive_shares(is_waived());
  shards_.note_wide_flood(is_flood_bulk());
}

void Admission::count(const Rows& rows, int64_t sign) {
  shares_[0].triggers += sign * rows.size();
  if (shares_.size() == 1) {
    return;
  }
  for (const TriggerRow& row : rows) {
    Share& own = shares_[row.share];
    own.triggers += row.share > 0 ? sign : 0;
    own.bytes +=
        sign * static_cast<int64_t>(context_.config.detector.module_bytes(row.samples) * row.modules.size());
  }
}

void Admission::Backlog::review(Duration wait, Duration longest) {
  is_overloaded = wait > longest / (is_overloaded ? 16 : 1);
  is_full = is_overloaded && wait > longest / 4;
}

void Admission::review(bool is_throttling) {
  is_throttling_ = is_throttling;
  needs_.review(context_.world.now());
  disks_.review(log_.state().phase != RunPhase::stopped);
  shards_.note_room(disks_.is_short(shards_.recent_doubts()));
  const Duration max_wait = context_.config.max_wait;
  gauge_.review();
  lag_.review(context_.world.now(), log_.state().excluded);
  // A reserved job that is only slow, behind another type's bytes on the network, must not cost its type its
  // share.
  is_stalled_ = log_.delay() > max_wait || gauge_.stall() > max_wait;
  review_groups();
  flood_.review(context_.world.now());
  review_scattered();
  review_stall();
  review_waiver();
  for (uint32_t share = 0; share < shares_.size(); ++share) {
    std::erase_if(shares_[share].turned_away,
                  [&](const auto& entry) { return fits(entry.first, entry.second, share); });
  }
}

void Admission::review_scattered() {
  const Instant now = context_.world.now();
  scattered_.review(now);
  std::vector<bool> is_stalled(context_.config.detector.modules);
  for (ModuleId module; scattered_.is_filling() && module.value < is_stalled.size(); ++module) {
    is_stalled[module.value] =
        modules_.outage_of(module) || modules_.reports_of(module).awaited_from < now - least_stall;
  }
  scattered_.note_stalled(std::move(is_stalled));
}

void Admission::review_stall() {
  const Instant now = context_.world.now();
  if (std::exchange(committed_page_, log_.committed_place().page) != log_.committed_place().page) {
    committed_at_ = now;
  }
  const Duration standstill = std::max(std::min(log_.delay(), now - committed_at_), gauge_.standstill());
  const bool is_cause = (is_stalled_ || any_class_is_full_) && standstill > shares_[0].wait / 2;
  const Instant since = std::min(now - standstill, disks_.late_since());
  stalled_since_ = is_cause || disks_.late_since() != never ? std::optional(since) : std::nullopt;
}

void Admission::review_groups() {
  const Duration longest = shares_[0].wait;
  all_are_full_ = all_take_large_ = true;
  any_class_is_full_ = any_takes_modest_ = any_is_behind_ = false;
  least_wait_ = Duration::max();
  most_wait_ = {};
  for (uint32_t index = 0; index < groups_.size(); ++index) {
    Group& group = groups_[index];
    const auto wait_of = [&, lag = shards_.lag_of(index)](JobClass job_class) {
      return std::max(gauge_.wait(index, job_class), lag);
    };
    const Duration wait = wait_of(JobClass::normal);
    least_wait_ = std::min(least_wait_, wait);
    most_wait_ = std::max(most_wait_, wait);
    group.normal.review(wait, longest);
    group.bulk.review(wait_of(JobClass::bulk), longest);
    group.takes_large = wait_of(JobClass::bulk) <= longest;
    group.takes_modest = wait_of(JobClass::reserved) <= longest;
    group.is_behind = wait > longest / 16 || group.bulk.is_full;
    any_takes_modest_ = any_takes_modest_ || group.takes_modest;
    all_take_large_ = all_take_large_ && group.takes_large;
    any_is_behind_ = any_is_behind_ || group.is_behind;
    all_are_full_ = all_are_full_ && group.normal.is_full;
    any_class_is_full_ = any_class_is_full_ || group.normal.is_full || group.bulk.is_full;
  }
}

std::vector<Inhibit> Admission::inhibits() const {
  const bool any_takes_large = std::ranges::any_of(groups_, &Group::takes_large);
  const bool refuses_early = is_crowded() && refused_early_at_ > context_.world.now() - shares_[0].wait;
  std::vector<Inhibit> inhibits;
  for (uint32_t share = 0; share < shares_.size(); ++share) {
    const std::optional<std::string> type =
        shares_.size() > 1 ? std::optional(shares_[share].type) : std::nullopt;
    if (const std::optional<DeadCause> cause = busy_everywhere({share, false})) {
      inhibits.push_back({*cause, std::nullopt, type});
    } else if (disks_.refuses_large(share) || scattered_.is_refusing() || (share == 0 && refuses_flood()) ||
               (refuses_early && !has_own_room(share)) || (!any_takes_large && !has_own_room(share))) {
      inhibits.push_back({DeadCause::large_backlog, std::nullopt, type});
    }
    for (ModuleId module; module.value < context_.config.detector.modules; ++module) {
      if (is_busy(module, {share, false})) {
        inhibits.push_back({DeadCause::module, module, type});
      } else if (shares_[share].turned_away.contains(module) || lag_.shortens_buffer(module) ||
                 (any_takes_large && !group_of(module).takes_large && !has_own_room(share))) {
        inhibits.push_back({DeadCause::large_backlog, module, type});
      }
    }
  }
  return inhibits;
}

}  // namespace pluck
