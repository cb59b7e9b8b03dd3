#include "trigger/shard/claims/coarse_demand.h"

#include "trigger/model/hull.h"

namespace pluck {

bool CoarseDemand::is_vetoed(const TriggerRow& row) const {
  return vetoes_ > 0 &&
         std::ranges::any_of(row.modules, [this](ModuleId id) { return modules_[id.value].vetoes > 0; });
}

void CoarseDemand::add(const Rows& rows) {
  const TriggerId name = rows.batch().name();
  Note note;
  const RowSet covered = rows.where([&](const TriggerRow& row) {
    const SampleRange frames = whole_frames(row.samples);
    if (frames.empty() || !lies_within(frames, recent_) || is_vetoed(row)) {
      return false;
    }
    int64_t windows = 0;
    for (const ModuleId id : row.modules) {
      TriggerId& last = modules_[id.value].last_uncounted;
      last = std::max(last, name);
      windows += own_.contains(id) ? 1 : 0;
    }
    note.sum.add({windows, windows * frames.size()});
    note.hull = hull_of(note.hull, frames);
    return true;
  });
  if (!covered.empty()) {
    uncounted_sum_.add(note.sum);
    uncounted_end_ = std::max(uncounted_end_, note.hull.end);
    uncounted_.add(rows & covered, note);
  }
  if (covered != rows.set()) {
    count(rows & (rows.set() - covered), 1);
  }
}

void CoarseDemand::remove(const Rows& rows) {
  const RowSet covered =
      uncounted_.remove(rows, [this](const Note& note) { uncounted_sum_.add(note.sum, -1); });
  if (covered != rows.set()) {
    count(rows & (rows.set() - covered), -1);
  }
}

void CoarseDemand::count(const Rows& rows, int64_t sign) {
  for (const TriggerRow& row : rows) {
    const ModuleList modules = own_.of(row);
    counted_windows_ += sign * std::ssize(modules);
    if (sign > 0) {
      counted_.add(whole_frames(row.samples), modules);
    } else {
      counted_.remove(whole_frames(row.samples), modules);
    }
  }
}

void CoarseDemand::count_all() {
  while (!uncounted_.empty()) {
    count(uncounted_.take_front().rows, 1);
  }
  uncounted_sum_ = {};
}

void CoarseDemand::set_recent(SampleRange recent, int64_t room) {
  room_ = room;
  if (std::exchange(recent_, recent) == recent) {
    return;
  }
  for (const auto& [rows, note] :
       uncounted_.take_if([&](const Note& each) { return !lies_within(each.hull, recent); })) {
    uncounted_sum_.add(note.sum, -1);
    add(rows);
  }
  uncounted_end_ = std::min(uncounted_end_, recent.end);
}

void CoarseDemand::forbid_cover(std::span<const ModuleId> modules, bool is_forbidden) {
  for (const ModuleId id : modules) {
    Module& module = modules_[id.value];
    module.vetoes += is_forbidden ? 1 : -1;
    vetoes_ += is_forbidden ? 1 : -1;
    PLUCK_CHECK(module.vetoes >= 0);
    if (needs_cover(module)) {
      count_all();
    }
    module.last_uncounted = {};
  }
}

std::vector<SampleRange> CoarseDemand::ranges(ModuleId id, SampleRange within, size_t most) const {
  const SampleRange covered = modules_[id.value].cover & within;
  if (covered.empty()) {
    return counted_.ranges(id, within, most);
  }
  std::vector<SampleRange> claims = counted_.ranges(id, {within.begin, covered.begin}, most);
  if (claims.size() < most) {
    claims.push_back(covered);
    const std::vector<SampleRange> later =
        counted_.ranges(id, {covered.end, within.end}, most - claims.size());
    claims.insert(claims.end(), later.begin(), later.end());
  }
  return claims;
}

SampleSet CoarseDemand::take_changed(ModuleId id) {
  Module& module = modules_[id.value];
  if (needs_cover(module) && counted_.size(id) + cover().size() > room_) {
    count_all();
  }
  SampleSet changed = counted_.take_changed(id);
  if (const SampleRange wanted = needs_cover(module) ? cover() : SampleRange{}; wanted != module.cover) {
    changed.add(std::exchange(module.cover, wanted));
    changed.add(wanted);
  }
  return changed;
}

}  // namespace pluck
