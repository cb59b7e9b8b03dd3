#include "trigger/sequencer/admission/needs.h"

#include "trigger/sequencer/shards/shards.h"

namespace pluck {
namespace {

/// So few cost little to count.
constexpr int64_t few_windows = 2048;
/// To count this many takes some tens of milliseconds, which is as long as one question may take.
constexpr int64_t most_uncounted_windows = 1 << 19;
/// Windows of this length overlap too much for their sum to tell anything.
constexpr Duration long_window = 20ms;
constexpr Duration cover_cell = long_window / 16;
/// The disks do not miss so much room, so a bound may always be that loose.
constexpr uint64_t slack_bytes = 16U << 20;
constexpr uint64_t block_triggers = 1U << 13;
constexpr int64_t least_remembered = 256;
constexpr SampleRange no_hull{all_time.end, all_time.begin};

uint64_t block_of(const Trigger& trigger) {
  return trigger.id.value / block_triggers;
}

void widen(SampleRange& hull, SampleRange more) {
  hull = {std::min(hull.begin, more.begin), std::max(hull.end, more.end)};
}

}  // namespace

const Demand& Needs::Account::exact_for(ModuleId module) const {
  if (uncounted_[module.value] > 0) {
    needs_.count_down_to(0);
  }
  return counted_;
}

void Needs::Account::add_lengths(const Trigger& trigger, int64_t sign) {
  const int64_t length = sign * whole_frames(trigger.samples).size();
  for (const ModuleId module : trigger.modules) {
    uncounted_[module.value] += length;
  }
  all_uncounted_ += length * std::ssize(trigger.modules);
}

Needs::Needs(const Config& config, TriggerTable& unsaved, const Shards& shards)
    : detector_(config.detector),
      long_samples_(long_window / detector_.sample_period),
      unsaved_(unsaved),
      shards_(shards),
      all_(*this, detector_.modules),
      cover_(std::max<int64_t>(frame_samples, cover_cell / detector_.sample_period)),
      sets_(config),
      set_windows_(sets_.nodes.size()) {
  while (!config.shares.empty() && shares_.size() <= config.shares.size()) {
    shares_.emplace_back(*this, detector_.modules);
  }
}

void Needs::add(Trigger& trigger) {
  add_windows(trigger, 1);
  SampleIndex growth{whole_frames(trigger.samples).size() * std::ssize(trigger.modules)};
  trigger.is_counted = false;
  if (trigger.samples.size() >= long_samples_) {
    growth.value = add_counted(trigger, trigger.modules);
  } else {
    add_uncounted(trigger, 1);
    count_down_to(most_uncounted_windows);
  }
  trigger.new_bytes = detector_.module_bytes({SampleIndex{0}, growth});
}

ModuleList Needs::modules_left(const Trigger& trigger, const SharedLinks& awaited) const {
  return modules_with(*awaited, trigger.modules, detector_);
}

void Needs::narrow(Trigger& trigger, const SharedLinks& awaited) {
  const ModuleList left = modules_left(trigger, awaited);
  const SharedLinks before = narrowed_to(trigger.id);
  set_parked(trigger, false);
  if (trigger.is_counted) {
    ModuleList freed;
    std::ranges::set_difference(before != nullptr ? modules_left(trigger, before) : trigger.modules, left,
                                std::back_inserter(freed));
    all_.counted_.remove(whole_frames(trigger.samples), freed);
  } else {
    add_uncounted(trigger, -1);
    add_counted(trigger, left);
  }
  narrowed_[trigger.id] = {awaited};
  add_narrowed(trigger, before == nullptr ? 1 : 0);
}

SharedLinks Needs::narrowed_to(TriggerId id) const {
  const auto found = narrowed_.find(id);
  return found == narrowed_.end() ? nullptr : found->second.awaited;
}

void Needs::set_parked(const Trigger& trigger, bool is_parked) {
  const auto found = narrowed_.find(trigger.id);
  if (found == narrowed_.end() || std::exchange(found->second.is_parked, is_parked) == is_parked) {
    return;
  }
  const SampleRange frames = whole_frames(trigger.samples);
  const ModuleList left = modules_left(trigger, found->second.awaited);
  (is_parked ? all_.counted_ : parked_).remove(frames, left);
  (is_parked ? parked_ : all_.counted_).add(frames, left);
  if (!shares_.empty() && is_parked) {
    shares_[trigger.share].counted_.remove(frames, trigger.modules);
  } else if (!shares_.empty()) {
    shares_[trigger.share].counted_.add(frames, trigger.modules);
  }
  const int64_t sign = is_parked ? 1 : -1;
  parked_triggers_ += sign;
  parked_windows_ += sign * std::ssize(trigger.modules);
}

void Needs::add_narrowed(const Trigger& trigger, int64_t sign) {
  if (!shares_.empty()) {
    shares_[trigger.share].narrowed_bytes_ +=
        sign * static_cast<int64_t>(detector_.module_bytes(trigger.samples) * trigger.modules.size());
  }
}

void Needs::remove(const Trigger& trigger) {
  add_windows(trigger, -1);
  if (trigger.is_counted) {
    known_hulls_.erase(block_of(trigger));
  }
  if (!trigger.is_counted) {
    add_uncounted(trigger, -1);
    return;
  }
  set_parked(trigger, false);
  const SampleRange frames = whole_frames(trigger.samples);
  if (!shares_.empty()) {
    shares_[trigger.share].counted_.remove(frames, trigger.modules);
  }
  const auto narrowed = narrowed_.extract(trigger.id);
  if (narrowed.empty()) {
    all_.counted_.remove(frames, trigger.modules);
    return;
  }
  all_.counted_.remove(frames, modules_left(trigger, narrowed.mapped().awaited));
  add_narrowed(trigger, -1);
  if (narrowed_.empty()) {
    narrowed_.rehash(0);
  }
}

void Needs::add_windows(const Trigger& trigger, int64_t sign) {
  windows_ += sign * std::ssize(trigger.modules);
  for (const ModuleId module : trigger.modules) {
    set_windows_[sets_.of_module[module.value]] += sign;
  }
}

void Needs::add_uncounted(const Trigger& trigger, int64_t sign) {
  if (!known_hulls_.empty()) {
    known_hulls_.erase(block_of(trigger));
  }
  uncounted_windows_ += sign * std::ssize(trigger.modules);
  all_.add_lengths(trigger, sign);
  cover_.add(whole_frames(trigger.samples), sign);
  if (!shares_.empty()) {
    shares_[trigger.share].add_lengths(trigger, sign);
  }
}

int64_t Needs::add_counted(Trigger& trigger, const ModuleList& modules) {
  trigger.is_counted = true;
  const SampleRange frames = whole_frames(trigger.samples);
  if (!shares_.empty()) {
    shares_[trigger.share].counted_.add(frames, trigger.modules);
  }
  return all_.counted_.add(frames, modules);
}

void Needs::count(Trigger& trigger) {
  if (!trigger.is_counted) {
    add_uncounted(trigger, -1);
    add_counted(trigger, trigger.modules);
  }
}

void Needs::count_down_to(int64_t windows) {
  while (uncounted_windows_ > windows) {
    Trigger* trigger = unsaved_.after(counted_through_);
    PLUCK_CHECK(trigger != nullptr);
    counted_through_ = trigger->id;
    count(*trigger);
  }
}

/// The shards have found the overlaps of all but the newest windows. Those are counted here only if they make
/// up most of the bound.
int64_t Needs::total_size() {
  const auto [audited, charged_since] = shards_.size_bound();
  const SampleIndex excess{charged_since - audited};
  if (windows_ < few_windows || detector_.module_bytes({SampleIndex{0}, excess}) > slack_bytes) {
    count_down_to(0);
  }
  for (const Account& share : shares_) {
    share.counted_.total_size();  // This frees what it has noted of saved triggers.
  }
  if (parked_.most_total_size() > 0) {
    parked_.total_size();  // This keeps its bound close.
  }
  const int64_t counted = all_.counted_.total_size();
  PLUCK_CHECK(counted <= audited + charged_since);
  return most_total_size();
}

int64_t Needs::most_total_size() const {
  const auto [audited, charged_since] = shards_.size_bound();
  return std::min(all_.counted_.most_total_size() + all_.all_uncounted_ + parked_.most_total_size(),
                  audited + charged_since);
}

Needs::Hulls Needs::hulls_from(const Trigger* trigger) const {
  const uint64_t block = block_of(*trigger);
  if (const auto known = known_hulls_.find(block); known != known_hulls_.end()) {
    return known->second;
  }
  Hulls hulls(detector_.modules, no_hull);
  int64_t triggers = 0;
  for (; trigger != nullptr && block_of(*trigger) == block;
       trigger = unsaved_.after(trigger->id), ++triggers) {
    if (const SampleRange frames = whole_frames(trigger->samples); !trigger->is_counted && !frames.empty()) {
      for (const ModuleId module : trigger->modules) {
        widen(hulls[module.value], frames);
      }
    }
  }
  if (triggers >= least_remembered) {
    known_hulls_[block] = hulls;
  }
  return hulls;
}

std::vector<Needs::Extent> Needs::extents() const {
  Hulls hulls(detector_.modules, no_hull);
  for (const Trigger* first = unsaved_.after(counted_through_); first != nullptr;
       first = unsaved_.after(TriggerId{first->id.value | (block_triggers - 1)})) {
    for (size_t module = 0; const SampleRange hull : hulls_from(first)) {
      widen(hulls[module++], hull);
    }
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
      first = counted.empty() ? hull.begin : std::min(hull.begin, counted.front().begin);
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

int64_t Needs::most_windows_at(ModuleId module) const {
  int64_t most = 0;
  for (const uint32_t readout : sets_.nodes[sets_.of_module[module.value]]) {
    int64_t windows = 0;
    for (const uint32_t set : sets_.on_node[readout]) {
      windows += set_windows_[set];
    }
    most = std::max(most, windows);
  }
  return most;
}

}  // namespace pluck
