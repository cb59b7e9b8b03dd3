#include "trigger/sequencer/admission/disk_shares.h"

#include <absl/container/inlined_vector.h>

#include <numeric>

#include "config/limits.h"

namespace pluck {
namespace {

/// Every page repeats them. Beyond that, a type's oldest bytes count until the volume after theirs is freed.
constexpr int64_t most_uses_of_a_type = 8;

bool is_freed(const ShareUse& use, const LogState& state) {
  return state.released.contains(run_of(use.volume)) || state.volumes.freed.volumes.contains(use.volume);
}

void add_use(std::vector<ShareUse>& uses, ShareUse more) {
  const auto same = std::ranges::find_if(
      uses, [&](const ShareUse& use) { return use.volume == more.volume && use.type == more.type; });
  if (same != uses.end()) {
    same->bytes += more.bytes;
    return;
  }
  if (std::ranges::count(uses, more.type, &ShareUse::type) >= most_uses_of_a_type) {
    const auto oldest = std::ranges::find(uses, more.type, &ShareUse::type);
    std::ranges::find(oldest + 1, uses.end(), more.type, &ShareUse::type)->bytes += oldest->bytes;
    uses.erase(oldest);
  }
  uses.push_back(std::move(more));
}

}  // namespace

DiskShares::DiskShares(const Config& config, LogWriter& log, const Overhead& overhead)
    : config_(config),
      log_(log),
      overhead_(overhead),
      kept_(config.shares.size() + 1),
      last_ticks_(kept_.size()) {}

bool DiskShares::is_on() const {
  return !config_.shares.empty() && log_.state().version >= first_version_with_menu;
}

void DiskShares::set_capacity(uint64_t bytes) {
  capacity_ = bytes;
  review();
}

void DiskShares::charge(const Rows& rows) {
  if (!is_on() || rows.batch().is_inherited) {
    return;
  }
  absl::InlinedVector<uint64_t, max_type_shares + 1> charges(kept_.size());
  for (const TriggerRow& row : rows) {
    if (row.share > 0) {
      const int64_t tick = overhead_.tick_of(row);
      charges[row.share] += config_.detector.module_bytes(whole_frames(row.samples)) * row.modules.size() +
                            overhead_.of_one(row, std::exchange(last_ticks_[row.share], tick) != tick);
    }
  }
  if (std::reduce(charges.begin(), charges.end()) == 0) {
    return;
  }
  LogState& state = log_.change_state();
  std::erase_if(state.share_uses, [&](const ShareUse& use) {
    return is_freed(use, state) || share_of(use.type, config_) == 0;
  });
  const Cohort cohort = rows.batch().cohort;
  for (uint32_t share = 1; share < charges.size(); ++share) {
    if (charges[share] > 0) {
      add_use(state.share_uses,
              {config_.shares[share - 1].type, volume_id(cohort.run, cohort.volume), charges[share]});
    }
  }
  review();
}

void DiskShares::review() {
  if (!is_on()) {
    return;
  }
  for (uint32_t share = 1; share < kept_.size(); ++share) {
    kept_[share] = static_cast<uint64_t>(config_.shares[share - 1].share * static_cast<double>(capacity_));
  }
  for (const ShareUse& use : log_.state().share_uses) {
    uint64_t& kept = kept_[share_of(use.type, config_)];
    kept -= is_freed(use, log_.state()) ? 0 : std::min(kept, use.bytes);
  }
  all_kept_ = std::reduce(kept_.begin(), kept_.end());
}

void DiskShares::describe(std::span<TypeCounts> types) const {
  for (TypeCounts& counts : types) {
    if (const uint32_t share = share_of(counts.type.value_or(""), config_); share > 0 && is_on()) {
      counts.kept_bytes = kept_[share];
    }
  }
}

/// Less than is kept may be free, as after the loss of a host or a long dump. All shares then shrink alike.
uint64_t DiskShares::room_of(uint32_t share, uint64_t free) const {
  if (free >= all_kept_) {
    return free - all_kept_ + kept_[share];
  }
  return static_cast<uint64_t>(static_cast<double>(free) * static_cast<double>(kept_[share]) /
                               static_cast<double>(all_kept_));
}

uint64_t DiskShares::room_if_emptied(uint32_t share) const {
  double part = 1;
  for (uint32_t other = 1; other < kept_.size() && is_on(); ++other) {
    part -= other == share ? 0 : config_.shares[other - 1].share;
  }
  return static_cast<uint64_t>(std::max(part, 0.0) * static_cast<double>(capacity_));
}

}  // namespace pluck
