#include "trigger/shard/dispatch/retries.h"

#include <algorithm>

namespace pluck {
namespace {

/// Every node that answers at all has reached this sample.
constexpr SampleIndex any_sample{1};

SampleIndex end_of(const ModuleRanges& wanted) {
  return std::ranges::max(wanted.ranges, {}, &SampleRange::end).end;
}

}  // namespace

RangeSet<LinkId> links_of(const Job& job, const Geometry& detector) {
  RangeSet<LinkId> links;
  for (const ModuleRanges& wanted : job.wanted) {
    links.add(detector.links_of(wanted.module));
  }
  return job.only.empty() ? links : links & job.only;
}

uint64_t bytes_on(const RangeSet<LinkId>& links, const Job& job, const Geometry& detector) {
  uint64_t bytes = 0;
  for (const ModuleRanges& wanted : job.wanted) {
    const uint64_t count = length_of(RangeSet<LinkId>{{detector.links_of(wanted.module)}} & links);
    for (const SampleRange range : wanted.ranges) {
      bytes += range.size() * count * detector.sample_bytes();
    }
  }
  return bytes;
}

Retries::Retries(const Config& config, LagWatch& lags)
    : detector_(config.detector), patience_(config.longest_lag() + config.link_wait), lags_(lags) {}

SampleIndex Retries::needed(const Job& job, const ModuleRanges& wanted) {
  return job.overdue.empty() ? end_of(wanted) : any_sample;
}

bool Retries::leave_out_links_behind(Order& order, const RangeSet<LinkId>& spared) const {
  Job& job = order.job;
  RangeSet<LinkId> behind = spared;
  for (const ModuleRanges& wanted : job.wanted) {
    const RangeSet<LinkId>& links = lags_.links_behind(wanted.module);
    if (!links.empty() && !lags_.can_answer(wanted.module, needed(job, wanted))) {
      behind.add(links);
    }
  }
  if (behind.empty()) {
    return true;
  }
  const RangeSet<LinkId> links = links_of(job, detector_);
  order.missing = links & behind;
  job.only = links - behind;
  return !job.only.empty();
}

void Retries::note_deferred(Order& order, const RangeSet<LinkId>& deferred) {
  const RangeSet<LinkId> links = links_of(order.job, detector_) & deferred;
  lags_.note_behind(links);
  order.missing.add(links);
}

uint64_t Retries::missing_bytes(const Order& order) const {
  return order.missing.empty() ? 0 : bytes_on(order.missing, order.job, detector_);
}

Awaited Retries::add(Order order) {
  order.bytes = missing_bytes(order);
  Job& job = order.job;
  job.only = std::exchange(order.missing, {});
  std::erase_if(job.wanted, [&](const ModuleRanges& wanted) {
    return !job.only.overlaps(detector_.links_of(wanted.module));
  });
  PLUCK_CHECK(!job.wanted.empty());
  Awaited awaited{.links = job.only};
  for (const ModuleRanges& wanted : job.wanted) {
    awaited.modules.push_back(wanted.module);
    by_module_[wanted.module].emplace(needed(job, wanted), order.task);
  }
  if (job.overdue.empty()) {
    deadlines_.emplace(order.ripe_at + patience_, order.task);
  }
  const TaskNumber task = order.task;
  orders_.emplace(task, std::move(order));
  return awaited;
}

std::optional<Order> Retries::take_due(Instant now) {
  if (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    Order order = take(deadlines_.begin()->second);
    order.job.overdue = {SampleIndex{0}, end_of(std::ranges::max(order.job.wanted, {}, end_of)) + 1};
    return order;
  }
  for (const auto& [module, waiting] : by_module_) {
    if (const auto [sample, task] = *waiting.begin(); lags_.can_answer(module, sample)) {
      return take(task);
    }
  }
  return std::nullopt;
}

Order Retries::take(TaskNumber task) {
  Order order = std::move(orders_.extract(task).mapped());
  deadlines_.erase({order.ripe_at + patience_, task});
  for (const ModuleRanges& wanted : order.job.wanted) {
    auto& waiting = by_module_.at(wanted.module);
    waiting.erase({needed(order.job, wanted), task});
    if (waiting.empty()) {
      by_module_.erase(wanted.module);
    }
  }
  return order;
}

}  // namespace pluck
