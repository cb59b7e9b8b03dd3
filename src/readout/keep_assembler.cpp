#include "readout/keep_assembler.h"

namespace pluck {

SampleSet union_of(std::vector<SampleRange> ranges) {
  if (!std::ranges::is_sorted(ranges)) {
    std::ranges::sort(ranges);
  }
  size_t count = 0;
  for (const SampleRange range : ranges) {
    if (count > 0 && range.begin <= ranges[count - 1].end) {
      ranges[count - 1].end = std::max(ranges[count - 1].end, range.end);
    } else if (!range.empty()) {
      ranges[count++] = range;
    }
  }
  ranges.resize(count);
  return {std::move(ranges)};
}

void add_whole_frames(std::span<const SampleRange> ranges, std::vector<SampleRange>& frames) {
  const auto added = frames.insert(frames.end(), ranges.begin(), ranges.end());
  std::ranges::transform(added, frames.end(), added, whole_frames);
}

bool KeepAssembler::has_base(const Keep& keep, const Keep& in_force) const {
  const uint64_t base = keep.changes ? keep.changes->base : 0;
  return base == 0 || (keep.epoch == in_force.epoch && base <= in_force.serial) ||
         (keep.epoch == epoch_ && std::ranges::binary_search(parts_, base));
}

std::optional<Keep> KeepAssembler::add(Keep keep, const Keep& in_force) {
  if (!keep.changes) {
    *this = {};
    return keep;
  }
  if (parts_.empty() || keep.epoch != epoch_) {
    *this = {};
    epoch_ = keep.epoch;
    for (const ModuleRanges& claim : in_force.claims) {
      claims_[claim.module] = union_of(claim.ranges);
    }
  }
  std::erase_if(parts_, [&](uint64_t serial) { return serial < keep.changes->base; });
  parts_.push_back(keep.serial);
  for (const auto& [module, spans] : keep.changes->spans) {
    claims_[module] = claims_[module] - union_of(spans);
  }
  for (auto& [module, ranges] : keep.claims) {
    const SampleSet more = union_of(std::move(ranges));
    std::vector<SampleRange>& known = claims_[module].ranges;
    const auto added = known.insert(known.end(), more.ranges.begin(), more.ranges.end());
    std::ranges::inplace_merge(known, added);
    claims_[module] = union_of(std::move(known));
  }
  if (!keep.changes->is_last) {
    return std::nullopt;
  }
  Keep whole{keep.epoch, keep.serial, keep.through};
  for (auto& [module, claimed] : claims_) {
    if (!claimed.empty()) {
      whole.claims.push_back({module, std::move(claimed.ranges)});
    }
  }
  *this = {};
  return whole;
}

}  // namespace pluck
