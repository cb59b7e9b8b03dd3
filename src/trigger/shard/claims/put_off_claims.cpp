#include "trigger/shard/claims/put_off_claims.h"

namespace pluck {
namespace {

/// Nearly all triggers are saved in this time.
constexpr Duration usual_delay = 250ms;
/// So many claims would slow the saving down, and so bring more claims.
constexpr int64_t many_windows = 4096;
/// With those, it is what a full ScatteredBacklog takes at well under the rate that can be saved.
constexpr Duration longest_delay = 750ms;

}  // namespace

bool PutOffClaims::add(TriggerId id, SampleRange frames, std::span<const ModuleId> modules) {
  if (frames.empty() || (frames & allowed_) != frames || frames.size() > Demand::most_short_samples ||
      modules.empty() || !windows_.can_add(id)) {
    return false;
  }
  windows_.add(id, frames, modules);
  unmarked_ = id;
  count_ += std::ssize(modules);
  samples_ += frames.size() * std::ssize(modules);
  return true;
}

bool PutOffClaims::remove(TriggerId id, SampleRange frames, size_t modules) {
  if (!windows_.remove(id)) {
    return false;
  }
  count_ -= static_cast<int64_t>(modules);
  samples_ -= frames.size() * static_cast<int64_t>(modules);
  return true;
}

void PutOffClaims::review(Instant now, absl::FunctionRef<void(ModuleId, SampleRange)> claim) {
  if (const std::optional<TriggerId> last = std::exchange(unmarked_, std::nullopt)) {
    marks_.push_back({now, *last});
  }
  const Duration delay = count_ < many_windows ? usual_delay : longest_delay;
  for (; !marks_.empty() && marks_.front().at + delay <= now; marks_.pop_front()) {
    windows_.remove_through(marks_.front().last, [&](ModuleId module, SampleRange frames) {
      samples_ -= frames.size();
      --count_;
      claim(module, frames);
    });
  }
}

}  // namespace pluck
