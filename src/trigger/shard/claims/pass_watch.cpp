#include "trigger/shard/claims/pass_watch.h"

#include "format/page.h"
#include "trigger/model/prefetch.h"

namespace pluck {
namespace {

/// Those whose rings may not have reached the end of what was wanted.
RangeSet<LinkId> links_left_out(std::span<const Part> parts) {
  RangeSet<LinkId> links;
  for (const Part& part : parts) {
    links.add(part.pack.blob.size == 0 ? part.links : part.deferred);
    for (const Gap& gap : part.gaps) {
      if (gap.reason != GapReason::link_gap && gap.reason != GapReason::overwritten) {
        links.add({gap.link, gap.link + 1});
      }
    }
  }
  return links;
}

}  // namespace

PassWatch::PassWatch(const Config& config)
    : config_(config), readouts_(config.nodes_of(Role::readout).size()), ends_(config.detector.links()) {}

void PassWatch::inherit(const PassedTimes& passed) {
  for (const auto& [nodes, until] : passed.reached) {
    RangeSet<DetectorTime> reached;
    reached.add({DetectorTime{}, std::min(until, end_of_time)});
    for (uint32_t node = nodes.begin; node < std::min<size_t>(nodes.end, readouts_.size()); ++node) {
      readouts_[node].passed_before.add(passed.asked & reached);
    }
  }
}

void PassWatch::on_kept(uint32_t readout, const Kept& kept, Instant now) {
  Readout& state = readouts_[readout];
  const Pass pass{kept.served ? std::optional(kept.served->begin) : std::nullopt, kept.reuses};
  if (std::exchange(state.last, pass).rings != pass.rings) {
    state.passed_before.add(std::exchange(state.passed, {}));
    fit_recorded(state.passed_before);
    unnamed_[readout] = now;
  }
  state.is_shut = kept.has_shut_rings;
  if (!state.is_shut) {
    unnamed_.erase(readout);
    state.named = pass;
  }
  const DetectorTime clock = std::clamp(kept.clock, DetectorTime{}, end_of_time);
  state.passed.add({clock - config_.buffer, clock});
  fit_recorded(state.passed);
}

void PassWatch::review(absl::FunctionRef<bool(uint32_t readout, Instant)> has_job_from) {
  std::erase_if(unnamed_, [&](const auto& entry) {
    Readout& state = readouts_[entry.first];
    if (has_job_from(entry.first, entry.second)) {
      return false;
    }
    state.named = state.last;
    return true;
  });
}

void PassWatch::on_report(const Job& job, std::span<const Part> parts) {
  const RangeSet<LinkId> left_out = links_left_out(parts);
  for (const ModuleRanges& wanted : job.wanted) {
    prefetch(wanted.ranges.data(), wanted.ranges.size());
  }
  const bool is_whole = left_out.empty() && job.only.empty();
  SampleRange all{SampleIndex{INT64_MAX}, SampleIndex{0}};
  for (const auto& [module, ranges] : job.wanted) {
    SampleIndex end;
    for (const SampleRange range : ranges) {
      all.begin = std::min(all.begin, range.begin);
      end = std::max(end, range.end);
    }
    const LinkRange links = config_.detector.links_of(module);
    for (LinkId link = links.begin; link < links.end; ++link) {
      if (is_whole || (!left_out.contains(link) && (job.only.empty() || job.only.contains(link)))) {
        ends_[link.value] = std::max(ends_[link.value], end);
        all.end = std::max(all.end, end);
      }
    }
  }
  delivered_.add(all);
  delivered_.coarsen(max_recorded_ranges);
}

void PassWatch::complete(uint32_t readout, Keep& keep) const {
  const Readout& state = readouts_[readout];
  keep.heard = state.named;
  if (!state.is_shut) {
    return;
  }
  SampleRange own;
  for (const LinkId link : config_.links_of_readout(readout)) {
    own.end = std::max(own.end, ends_[link.value]);
  }
  for (const SampleRange range : delivered_.ranges) {
    if (const SampleRange part = range & own; !part.empty()) {
      keep.recorded.times.add({config_.detector.time_of(part.begin), config_.detector.time_of(part.end)});
    }
  }
  keep.recorded.times.add(state.passed_before);
  fit_recorded(keep.recorded.times);
}

}  // namespace pluck
