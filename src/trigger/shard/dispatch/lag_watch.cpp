#include "trigger/shard/dispatch/lag_watch.h"

#include <limits>

namespace pluck {
namespace {

/// A node has caught up once its links are no further behind its own clock than this. The age of its answer
/// does not count, since nodes are asked in turn, and the answers of a module's nodes are never all new.
constexpr Duration normal_lag = 50ms;
constexpr SampleIndex all_samples{std::numeric_limits<int64_t>::max()};

}  // namespace

LagWatch::LagWatch(const Config& config, std::span<const ReadoutState> readouts)
    : config_(config), readouts_(readouts) {
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    modules_.push_back({parts_of<Part>(runs)});
  }
}

void LagWatch::review(const RangeSet<LinkId>& excluded) {
  awaited_.clear();
  if (!std::exchange(is_any_behind_, false)) {
    return;
  }
  for (ModuleId id; id.value < modules_.size(); ++id) {
    if (!modules_[id.value].behind.empty()) {
      review(id, excluded);
      is_any_behind_ = true;
    }
  }
}

void LagWatch::review(ModuleId id, const RangeSet<LinkId>& excluded) {
  Module& module = modules_[id.value];
  module.answerable = all_samples;
  module.behind = {};
  for (Part& part : module.parts) {
    const ReadoutState& readout = readouts_[part.readout];
    if (part.has_caught_up || readout.is_out || (part.links - excluded).empty()) {
      continue;
    }
    SampleIndex answerable;
    const auto& modules = readout.last.modules;
    const auto progress = std::ranges::lower_bound(modules, id, {}, &ModuleProgress::module);
    if (readout.answers > part.stale_answers && !readout.is_cut_off && progress != modules.end() &&
        progress->module == id) {
      answerable = progress->answerable;
      for (const LinkProgress& link : listed_links(readout, part.links, excluded)) {
        answerable = std::min(answerable, link.answerable);
      }
      part.has_caught_up = answerable >= config_.detector.sample_from(readout.last.clock - normal_lag);
    }
    if (!part.has_caught_up) {
      module.answerable = std::min(module.answerable, answerable);
      module.behind.add(part.links);
      awaited_.push_back(part.readout);
    }
  }
}

void LagWatch::note_behind(const RangeSet<LinkId>& links) {
  const Geometry& detector = config_.detector;
  is_any_behind_ = is_any_behind_ || !links.empty();
  // Striped, each link is a range of its own, so a module must not be visited once for each range.
  ModuleId id;
  for (const LinkRange range : links.ranges) {
    for (id = std::max(id, detector.module_of(range.begin)); id <= detector.module_of(range.end - 1); ++id) {
      Module& module = modules_.at(id.value);
      module.answerable = {};
      for (Part& part : module.parts) {
        if (links.overlaps(part.links)) {
          part.stale_answers = readouts_[part.readout].answers;
          part.has_caught_up = false;
          module.behind.add(part.links);
        }
      }
    }
  }
}

bool LagWatch::can_answer(ModuleId id, SampleIndex end) const {
  const Module& module = modules_[id.value];
  return module.behind.empty() || end <= module.answerable;
}

}  // namespace pluck
