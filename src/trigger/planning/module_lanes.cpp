#include "trigger/planning/module_lanes.h"

namespace pluck {
namespace {

constexpr Duration measuring_time = 100ms;
constexpr Duration slow_spell = 2s;
constexpr Duration heavy_spell = 1s;
/// Modules stay heavy while their lane is this far behind. Their triggers may be getting `busy`, and then
/// their bytes say nothing.
constexpr Duration heavy_backlog = 250ms;

/// No module is heavy unless this part of some module's samples is wanted.
constexpr double least_wanted_part = 0.25;
/// How many times the bytes of the average light module the average heavy one has, at least.
constexpr int64_t least_contrast = 8;

}  // namespace

ModuleLanes::ModuleLanes(const Geometry& detector, Instant now)
    : sample_period_(detector.sample_period),
      last_review_(now),
      modules_(detector.modules, {.heavy_until = now, .slow_until = now}),
      lanes_(detector.modules, Lane::small) {}

void ModuleLanes::count(const ModuleRanges& wanted) {
  for (const SampleRange range : wanted.ranges) {
    modules_[wanted.module.value].samples += range.size();
  }
}

void ModuleLanes::note_slow(ModuleId module, Instant now) {
  modules_[module.value].slow_until = now + slow_spell;
  lanes_[module.value] = Lane::slow;
}

void ModuleLanes::review(Instant now, Duration heavy_delay) {
  if (now < last_review_ + measuring_time) {
    return;
  }
  const std::optional<int64_t> threshold = heavy_threshold(now - std::exchange(last_review_, now));
  for (size_t i = 0; i < modules_.size(); ++i) {
    Module& module = modules_[i];
    const bool is_behind = lanes_[i] == Lane::heavy && heavy_delay > heavy_backlog;
    if (is_behind || (threshold && module.samples >= *threshold)) {
      module.heavy_until = now + heavy_spell;
    }
    module.samples = 0;
    const Lane when_quick = module.heavy_until > now ? Lane::heavy : Lane::small;
    lanes_[i] = module.slow_until > now ? Lane::slow : when_quick;
  }
}

std::optional<int64_t> ModuleLanes::heavy_threshold(Duration measured) const {
  const int64_t most = std::ranges::max(modules_, {}, &Module::samples).samples;
  if (seconds(sample_period_ * most) < least_wanted_part * seconds(measured)) {
    return std::nullopt;
  }
  struct Group {
    int64_t modules = 0;
    int64_t samples = 0;
  };
  const int64_t threshold = (most + 1) / 2;
  Group heavy;
  Group light;
  for (const Module& module : modules_) {
    Group& group = module.samples >= threshold ? heavy : light;
    ++group.modules;
    group.samples += module.samples;
  }
  const bool stand_out = heavy.samples >= light.samples &&
                         heavy.samples * light.modules > least_contrast * light.samples * heavy.modules;
  return stand_out ? std::optional(threshold) : std::nullopt;
}

}  // namespace pluck
