#include "trigger/shard/planning/open_windows.h"

#include <bit>

namespace pluck {
namespace {

constexpr Duration least_length = 20ms;
/// A window is open for one of this many parts of its length. Those that join it end within two such parts of
/// it, and are from half to twice as long.
constexpr int64_t parts = 32;

constexpr size_t few_modules = 32;

}  // namespace

OpenWindows::OpenWindows(const Geometry& detector, size_t most_jobs)
    : detector_(detector),
      most_jobs_(most_jobs),
      least_samples_(std::max(parts, least_length / detector.sample_period)) {}

const std::shared_ptr<SharedWindow>& OpenWindows::find_or_open(const Plan& trigger, ModuleId module,
                                                               JobClass job_class, Instant now) {
  const SampleRange samples = trigger.samples;
  const auto bits = static_cast<int>(std::bit_width<uint64_t>(samples.size() / parts));
  const bool is_wide = trigger.all_modules() > few_modules;
  const Key key{module,
                job_class,
                trigger.cohort,
                is_wide,
                trigger.held.count(),
                trigger.only,
                samples.end.value >> bits,
                bits};
  std::shared_ptr<SharedWindow>& window = joinable_[key];
  if (window == nullptr) {
    window = std::make_shared<SharedWindow>();
    window->is_shared_window = true;
    window->samples = {samples.begin, samples.begin};
    window->modules = {module};
    window->id = trigger.id;
    window->cohort = trigger.cohort;
    window->only = trigger.only;
    window->round = trigger.round;
    window->unfinished = 1;
    window->most_shared_jobs = most_jobs_ / (is_wide ? detector_.modules : few_modules);
    closing_.emplace(now + detector_.sample_period * (samples.size() / parts), std::pair(key, window));
  }
  return window;
}

std::shared_ptr<SharedWindow> OpenWindows::close_next() {
  auto [key, window] = std::move(closing_.extract(closing_.begin()).mapped());
  if (const auto found = joinable_.find(key); found != joinable_.end() && found->second == window) {
    joinable_.erase(found);
  }
  window->is_closed = true;
  return std::move(window);
}

}  // namespace pluck
