#include "trigger/sequencer/admission/needs.h"

#include "trigger/model/hull.h"
#include "trigger/sequencer/shards/shards.h"

namespace pluck {
namespace {

/// So few cost little to count.
constexpr int64_t few_windows = 2048;
/// To count this many takes some tens of milliseconds, which is as long as one step may take.
constexpr int64_t most_counted_for_questions = 1 << 19;
/// About a second at 1 MHz. A status goes through them all.
constexpr int64_t most_uncounted_windows = 1 << 22;
/// A trigger that is unsaved so long after it was ripe is likely to stay. So many are counted in a review.
constexpr Duration time_to_linger = 2s;
constexpr int64_t most_counted_in_review = 1 << 13;
constexpr Duration widest_hole = 32ms;
/// The disks do not miss so much room, so a bound may always be that loose.
constexpr uint64_t slack_bytes = 16U << 20;

}  // namespace

bool Needs::Account::is_surely_within(int64_t limit) const {
  if (is_plainly_within(limit) || counted_.most_total_size() + needs_.cover_.size() <= limit) {
    return true;
  }
  for (ModuleId module; module.value < uncounted_.size(); ++module) {
    if (counted_.most_size(module) + most_uncounted(module) > limit) {
      return false;
    }
  }
  return true;
}

bool Needs::Account::is_surely_within(int64_t limit, std::span<const ModuleId> modules) const {
  return is_plainly_within(limit) || std::ranges::all_of(modules, [&](ModuleId module) {
           return counted_.most_size(module) + most_uncounted(module) <= limit;
         });
}

bool Needs::Account::fits(ModuleId module, SampleRange frames, int64_t limit) const {
  const auto is_shown = [&] { return counted_.fits(module, frames, limit - most_uncounted(module)); };
  if (is_shown()) {
    return true;
  }
  needs_.cover_.size();  // This tightens its bound.
  return uncounted_[module.value] > 0 && (is_shown() || (count_for(module) && is_shown()));
}

int64_t Needs::Account::size(ModuleId module) const {
  count_for(module);
  return counted_.size(module) + most_uncounted(module);
}

int64_t Needs::Account::growth(ModuleId module, SampleRange frames) const {
  count_for(module);
  return counted_.growth(module, frames);
}

Needs::Needs(const Config& config, const Shards& shards)
    : detector_(config.detector),
      shards_(shards),
      all_(*this, detector_.modules),
      cover_(widest_hole / detector_.sample_period),
      allowance_(most_counted_for_questions),
      sets_(config),
      set_windows_(sets_.nodes.size()) {
  while (!config.shares.empty() && shares_.size() <= config.shares.size()) {
    shares_.emplace_back(*this, detector_.modules);
  }
}

void Needs::add(const Rows& rows) {
  add_uncounted(rows, 1);
  TimeCover::Outline outline;
  for (const TriggerRow& row : rows) {
    cover_.extend(outline, whole_frames(row.samples));
  }
  cover_.add(outline);
  uncounted_.add(rows, std::move(outline));
  count_down_to(most_uncounted_windows);
}

void Needs::remove(const Rows& rows) {
  for (const uint32_t place : rows.set() - take_uncounted(rows).set()) {
    remove_counted(rows[place]);
  }
}

void Needs::add_uncounted(const Rows& rows, int64_t sign) {
  const auto length_of = [sign](const TriggerRow& row) { return sign * whole_frames(row.samples).size(); };
  rows.for_each_window(length_of, [this, sign](ModuleId module, int64_t length) {
    all_.uncounted_[module.value] += length;
    set_windows_[sets_.of_module[module.value]] += sign;
  });
  if (!shares_.empty()) {
    rows.for_each_window(
        [&](const TriggerRow& row) { return std::pair(&shares_[row.share], length_of(row)); },
        [](ModuleId module, std::pair<Account*, int64_t> row) {
          row.first->uncounted_[module.value] += row.second;
        });
  }
  const int64_t windows = sign * static_cast<int64_t>(rows.windows());
  windows_ += windows;
  uncounted_windows_ += windows;
}

int64_t Needs::add_counted(const TriggerRow& row, std::span<const ModuleId> modules) {
  add_windows(modules, 1);
  const SampleRange frames = whole_frames(row.samples);
  if (!shares_.empty()) {
    shares_[row.share].counted_.add(frames, row.modules);
  }
  return all_.counted_.add(frames, modules);
}

void Needs::add_windows(std::span<const ModuleId> modules, int64_t sign) {
  windows_ += sign * std::ssize(modules);
  for (const ModuleId module : modules) {
    set_windows_[sets_.of_module[module.value]] += sign;
  }
}

Rows Needs::take_uncounted(const Rows& rows) {
  Rows taken =
      rows & uncounted_.remove(rows, [this](const TimeCover::Outline& outline) { cover_.remove(outline); });
  add_uncounted(taken, -1);
  return taken;
}

int64_t Needs::count(const Rows& rows) {
  int64_t growth = 0;
  for (const TriggerRow& row : take_uncounted(rows)) {
    growth += add_counted(row, row.modules);
  }
  return growth;
}

void Needs::count_down_to(int64_t windows) {
  while (uncounted_windows_ > windows) {
    count(Rows(uncounted_.front().rows));
  }
}

bool Needs::count_for_question() {
  const int64_t before = uncounted_windows_;
  count_down_to(std::max<int64_t>(0, before - allowance_));
  allowance_ -= before - uncounted_windows_;
  return uncounted_windows_ < before;
}

void Needs::review(Instant now) {
  allowance_ = most_counted_for_questions;
  const int64_t least = uncounted_windows_ - most_counted_in_review;
  while (!uncounted_.empty() && uncounted_windows_ > least &&
         uncounted_.front().rows.front().ripe_at <= now - time_to_linger) {
    count(Rows(uncounted_.front().rows));
  }
  cover_.size();  // This keeps its bound close, and frees what it has noted of saved triggers.
}

ModuleList Needs::modules_left(const TriggerRow& row, const SharedLinks& awaited) const {
  return modules_with(*awaited, row.modules, detector_);
}

void Needs::narrow(const Rows& rows, const SharedLinks& awaited) {
  for (const TriggerRow& row : take_uncounted(rows)) {
    add_counted(row, modules_left(row, awaited));
    narrowed_[row.id] = {awaited};
    add_narrowed(row, 1);
  }
  for (const TriggerRow& row : rows) {
    Narrowed& narrowed = narrowed_[row.id];
    set_parked(row, narrowed, false);
    const SharedLinks before = std::exchange(narrowed.awaited, awaited);
    if (before != awaited) {
      ModuleList freed;
      std::ranges::set_difference(
          before != nullptr ? modules_left(row, before) : ModuleList(row.modules.begin(), row.modules.end()),
          modules_left(row, awaited), std::back_inserter(freed));
      all_.counted_.remove(whole_frames(row.samples), freed);
      add_windows(freed, -1);
      add_narrowed(row, before == nullptr ? 1 : 0);
    }
  }
}

SharedLinks Needs::narrowed_to(TriggerId id) const {
  const auto found = narrowed_.find(id);
  return found == narrowed_.end() ? nullptr : found->second.awaited;
}

void Needs::set_parked(const Rows& rows, bool is_parked) {
  if (narrowed_.empty()) {
    return;
  }
  for (const TriggerRow& row : rows) {
    if (const auto found = narrowed_.find(row.id); found != narrowed_.end()) {
      set_parked(row, found->second, is_parked);
    }
  }
}

void Needs::set_parked(const TriggerRow& row, Narrowed& narrowed, bool is_parked) {
  if (std::exchange(narrowed.is_parked, is_parked) == is_parked) {
    return;
  }
  const SampleRange frames = whole_frames(row.samples);
  const ModuleList left = modules_left(row, narrowed.awaited);
  (is_parked ? all_.counted_ : parked_).remove(frames, left);
  (is_parked ? parked_ : all_.counted_).add(frames, left);
  if (!shares_.empty() && is_parked) {
    shares_[row.share].counted_.remove(frames, row.modules);
  } else if (!shares_.empty()) {
    shares_[row.share].counted_.add(frames, row.modules);
  }
  const int64_t sign = is_parked ? 1 : -1;
  parked_triggers_ += sign;
  parked_windows_ += sign * std::ssize(left);
}

void Needs::add_narrowed(const TriggerRow& row, int64_t sign) {
  if (!shares_.empty()) {
    shares_[row.share].narrowed_bytes_ +=
        sign * static_cast<int64_t>(detector_.module_bytes(row.samples) * row.modules.size());
  }
}

void Needs::remove_counted(const TriggerRow& row) {
  const SampleRange frames = whole_frames(row.samples);
  if (auto narrowed = narrowed_.extract(row.id); narrowed.empty()) {
    all_.counted_.remove(frames, row.modules);
    add_windows(row.modules, -1);
  } else {
    set_parked(row, narrowed.mapped(), false);
    const ModuleList left = modules_left(row, narrowed.mapped().awaited);
    all_.counted_.remove(frames, left);
    add_windows(left, -1);
    add_narrowed(row, -1);
    if (narrowed_.empty()) {
      narrowed_.rehash(0);
    }
  }
  if (!shares_.empty()) {
    shares_[row.share].counted_.remove(frames, row.modules);
  }
}

/// The shards have found the overlaps of all but the newest windows. Those are counted here only if they make
/// up most of the bound.
int64_t Needs::total_size() {
  const auto [audited, charged_since] = shards_.size_bound();
  for (const Account& share : shares_) {
    share.counted_.total_size();  // This frees what it has noted of saved triggers.
  }
  if (parked_.most_total_size() > 0) {
    parked_.total_size();  // This keeps its bound close.
  }
  const auto bound = [&, of_shards = audited + charged_since] {
    PLUCK_CHECK(all_.counted_.total_size() <= of_shards);
    return most_total_size();
  };
  if (windows_ < few_windows ||
      detector_.module_bytes({SampleIndex{2 * audited}, SampleIndex{bound()}}) > slack_bytes) {
    count_for_question();
  }
  return bound();
}

int64_t Needs::most_total_size() const {
  const auto [audited, charged_since] = shards_.size_bound();
  int64_t uncounted = 0;
  if (uncounted_windows_ > 0) {
    const int64_t cover = cover_.size();
    for (const int64_t lengths : all_.uncounted_) {
      uncounted += std::min(lengths, cover);
    }
  }
  return std::min(all_.counted_.most_total_size() + uncounted + parked_.most_total_size(),
                  audited + charged_since);
}

std::vector<Needs::Extent> Needs::extents() const {
  std::vector<SampleRange> hulls(detector_.modules);
  for (const auto& [rows, outline] : uncounted_.all()) {
    rows.prefetch();
    rows.for_each_window([](const TriggerRow& row) { return whole_frames(row.samples); },
                         [&](ModuleId module, SampleRange frames) {
                           hulls[module.value] = hull_of(hulls[module.value], frames);
                         });
  }
  std::vector<Extent> extents(detector_.modules);
  for (ModuleId module; module.value < detector_.modules; ++module) {
    const SampleRange hull = hulls[module.value];
    auto& [first, size] = extents[module.value];
    size = windows_ < few_windows
               ? all_.size(module)
               : all_.counted_.size(module) + std::min(all_.uncounted_[module.value], hull.size());
    const std::vector<SampleRange> counted = all_.counted_.ranges(module, all_time, 1);
    if (size > 0) {
      first = hull_of(hull, counted.empty() ? SampleRange{} : counted.front()).begin;
    }
  }
  return extents;
}

std::optional<SampleIndex> Needs::first_needed() const {
  std::optional<SampleIndex> first;
  for (const Extent& extent : extents()) {
    if (extent.first) {
      first = std::min(*extent.first, first.value_or(*extent.first));
    }
  }
  return first;
}

int64_t Needs::windows_at(uint32_t readout) const {
  int64_t windows = 0;
  for (const uint32_t set : sets_.on_node[readout]) {
    windows += set_windows_[set];
  }
  return windows;
}

bool Needs::has_fewer_windows(ModuleId module, int64_t limit) const {
  return windows_ < limit || std::ranges::all_of(
                                 sets_.nodes[sets_.of_module[module.value]],
                                 [&](uint32_t readout) { return windows_at(readout) < limit; });
}

bool Needs::has_fewer_windows(int64_t limit) const {
  return windows_ < limit || std::ranges::all_of(
                                 std::views::iota(size_t{0}, sets_.on_node.size()),
                                 [&](size_t readout) { return windows_at(readout) < limit; });
}

}  // namespace pluck
