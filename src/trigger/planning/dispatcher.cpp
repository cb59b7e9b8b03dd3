#include "trigger/planning/dispatcher.h"

#include "trigger/planning/job_limits.h"
#include "trigger/prefetch.h"

namespace pluck {
namespace {

constexpr uint64_t bytes_per_builder = 24U << 20;
/// Few enough that small packs do not queue for long behind large ones on their way to storage.
constexpr uint64_t large_bytes_per_builder = 6U << 20;

JobResult join_parts(JobDone report, const Geometry& detector) {
  JobResult result{.lagging = std::move(report.lagging)};
  RangeSet<LinkId> deferred;
  for (const Part& part : report.parts) {
    if (part.pack.blob.size > 0) {
      result.packs.push_back(part.pack);
    }
    result.gaps.insert(result.gaps.end(), part.gaps.begin(), part.gaps.end());
    deferred.add(part.deferred);
  }
  merge_gaps(result.gaps);
  for (const LinkRange links : deferred.ranges) {
    for (ModuleId module = detector.module_of(links.begin); module <= detector.module_of(links.end - 1);
         ++module) {
      if (result.deferred.empty() || result.deferred.back() != module) {
        result.deferred.push_back(module);
      }
    }
  }
  return result;
}

}  // namespace

Dispatcher::Dispatcher(const TriggerContext& context, std::function<void(Job&)> complete_job)
    : context_(context),
      complete_job_(std::move(complete_job)),
      assigned_bytes_(context.builders.nodes().size()) {
  for (const Lane lane : all_lanes) {
    lanes_[lane].loads.resize(assigned_bytes_.size());
  }
}

void Dispatcher::submit(Order order) {
  LaneState& lane = lanes_[order.job.lane];
  const JobNumber number = order.job.number;
  lane.backlog += order.bytes;
  lane.queue.insert(number);
  lane.open[number].order = std::move(order);
}

void Dispatcher::promote(const Promotion& promotion) {
  LaneState& large = lanes_[Lane::large];
  if (large.queue.erase(promotion.number) == 0) {
    return;
  }
  Order order = std::move(large.open.extract(promotion.number).mapped().order);
  large.backlog -= order.bytes;
  order.job.lane = promotion.lane;
  order.job.number = promotion.new_number;
  // Its age so far is no delay of the new lane.
  order.created = context_.world.now();
  submit(std::move(order));
}

/// Of those that reach most of `sources`, the least loaded in this lane: counting large jobs first would send
/// all small ones through the few ports that have none. Ties go round, so a job that one builder hands back
/// is soon tried on another.
std::optional<uint32_t> Dispatcher::choose_builder(Lane lane, std::span<const uint32_t> sources) const {
  const uint64_t most_bytes = lane >= Lane::large ? large_bytes_per_builder : bytes_per_builder;
  const auto cost = [&](uint32_t builder) {
    return std::tuple(context_.builders.count_unreached(builder, sources), lanes_[lane].loads[builder].bytes,
                      assigned_bytes_[builder]);
  };
  std::optional<uint32_t> best;
  for (uint32_t turn = 1; turn <= assigned_bytes_.size(); ++turn) {
    const uint32_t builder = (last_chosen_ + turn) % assigned_bytes_.size();
    const Load& load = lanes_[lane].loads[builder];
    if (context_.builders.is_usable(builder) && load.jobs < jobs_per_builder && load.bytes < most_bytes &&
        (!best || cost(builder) < cost(*best))) {
      best = builder;
    }
  }
  return best;
}

void Dispatcher::step() {
  for (uint32_t builder = 0; builder < assigned_bytes_.size(); ++builder) {
    if (assigned_bytes_[builder] > 0 && context_.builders.has_better_than(builder)) {
      take_back(builder);
    }
  }
  for (const Lane lane : all_lanes) {
    hand_out(lane);
  }
}

void Dispatcher::hand_out(Lane lane) {
  LaneState& state = lanes_[lane];
  while (!state.queue.empty()) {
    const Job& next = state.open.at(*state.queue.begin()).order.job;
    const std::optional<uint32_t> builder = choose_builder(lane, context_.builders.sources_in_doubt(next));
    if (!builder) {
      return;
    }
    Open& open = state.open.at(state.queue.extract(state.queue.begin()).value());
    open.builder = last_chosen_ = *builder;
    ++state.loads[*builder].jobs;
    state.loads[*builder].bytes += open.order.bytes;
    assigned_bytes_[*builder] += open.order.bytes;
    if (lane == Lane::large) {
      handed_out_.push_back(open.order.first_number);
    }
    for (const ModuleRanges& wanted : open.order.job.wanted) {
      prefetch(wanted.ranges.data(), wanted.ranges.size());
    }
    complete_job_(open.order.job);
    context_.world.send(peer_of(context_.builders.nodes()[*builder]), open.order.job);
  }
}

void Dispatcher::take_back(uint32_t builder) {
  for (const Lane lane : all_lanes) {
    for (auto& [number, open] : lanes_[lane].open) {
      if (lanes_[lane].loads[builder].jobs == 0) {
        break;  // The rest may be a long queue.
      }
      if (open.builder == builder) {
        unassign(open);
        lanes_[lane].queue.insert(number);
      }
    }
  }
}

void Dispatcher::unassign(Open& open) {
  if (const std::optional<uint32_t> builder = std::exchange(open.builder, std::nullopt)) {
    Load& load = lanes_[open.order.job.lane].loads[*builder];
    --load.jobs;
    load.bytes -= open.order.bytes;
    assigned_bytes_[*builder] -= open.order.bytes;
  }
}

std::optional<FinishedJob> Dispatcher::on_done(JobDone report) {
  for (const Lane lane : all_lanes) {
    LaneState& state = lanes_[lane];
    if (auto found = state.open.extract(report.number)) {
      unassign(found.mapped());
      Order& order = found.mapped().order;
      state.queue.erase(report.number);
      state.backlog -= order.bytes;
      bytes_finished_ += order.bytes;
      return FinishedJob{std::move(order), join_parts(std::move(report), context_.config.detector)};
    }
  }
  return std::nullopt;
}

Duration Dispatcher::delay(Lane lane) const {
  const auto& open = lanes_[lane].open;
  return open.empty() ? 0ns : context_.world.now() - open.begin()->second.order.created;
}

}  // namespace pluck
