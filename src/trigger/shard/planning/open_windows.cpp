#include "trigger/shard/planning/open_windows.h"

#include <bit>

#include "core/limit.h"

namespace pluck {
namespace {

constexpr Duration least_length = 20ms;
/// A window is open for one of this many parts of its length. Those that join it end within two such parts of
/// it, and are from half to twice as long.
constexpr int64_t parts = 32;
/// A trigger that uses its jobs directly is planned in one step.
constexpr Limit most_direct_jobs{"jobs of a long window that is not shared", 64};
constexpr Limit least_crowd{"triggers that make a window worth sharing", 8};
constexpr int crowd_bits = 13;

constexpr size_t few_modules = 32;

int unit_bits(SampleRange samples) {
  return static_cast<int>(std::bit_width<uint64_t>(samples.size() / parts));
}

}  // namespace

OpenWindows::OpenWindows(const Geometry& detector, size_t most_jobs, Duration tick, int64_t job_samples)
    : detector_(detector),
      most_jobs_(most_jobs),
      least_samples_(std::max(parts, least_length / detector.sample_period)),
      sure_samples_(static_cast<int64_t>(most_direct_jobs()) *
                    std::clamp<int64_t>(tick / detector.sample_period, 1, job_samples)),
      least_crowd_(least_crowd()),
      crowds_(1U << crowd_bits) {}

/// On most of its modules, among the triggers that end in the same unit of time, or in the one before.
bool OpenWindows::is_crowded(SampleRange samples, std::span<const ModuleId> modules) {
  const int bits = unit_bits(samples);
  const auto find = [&](ModuleId module, uint64_t unit) {
    const uint64_t hash = ((unit * 64 + bits) * detector_.modules + module.value) * 0x9E3779B97F4A7C15;
    return std::pair(&crowds_[hash >> (64 - crowd_bits)], static_cast<uint32_t>(hash));
  };
  const uint64_t unit = samples.end.value >> bits;
  size_t crowded = 0;
  for (const ModuleId module : modules) {
    const auto [before, tag_before] = find(module, unit - 1);
    const auto [crowd, tag] = find(module, unit);
    *crowd = {tag, crowd->tag == tag ? crowd->size + 1 : 1};
    crowded += std::max(crowd->size, before->tag == tag_before ? before->size : 0) >= least_crowd_ ? 1 : 0;
  }
  return 2 * crowded > modules.size();
}

SharedWindow& OpenWindows::find_or_open(const RowRef& trigger, ModuleId module, JobClass job_class,
                                        Instant now) {
  const SampleRange samples = trigger.samples();
  const FetchTerms& terms = trigger.batch->terms();
  const int bits = unit_bits(samples);
  const bool is_wide = (*trigger.batch)[trigger.row].all_modules > few_modules;
  const Key key{
      module, job_class, terms.cohort, is_wide, terms.held.count(), terms.only, samples.end.value >> bits,
      bits};
  SharedWindow*& window = joinable_[key];
  if (window == nullptr) {
    WindowPtr opened =
        new SharedWindow(trigger, module, most_jobs_ / (is_wide ? detector_.modules : few_modules));
    window = opened.get();
    closing_.emplace(now + detector_.sample_period * (samples.size() / parts),
                     std::pair(key, std::move(opened)));
  }
  return *window;
}

WindowPtr OpenWindows::close_next() {
  auto [key, window] = std::move(closing_.extract(closing_.begin()).mapped());
  if (const auto found = joinable_.find(key); found != joinable_.end() && found->second == window.get()) {
    joinable_.erase(found);
  }
  window->is_closed = true;
  return std::move(window);
}

}  // namespace pluck
