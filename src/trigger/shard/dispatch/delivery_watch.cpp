#include "trigger/shard/dispatch/delivery_watch.h"

#include "format/echo_message.h"
#include "trigger/model/builder_watch.h"
#include "trigger/shard/dispatch/retries.h"

namespace pluck {
namespace {

/// As for a node that is silent.
constexpr Duration patience = 1s;
/// Each goes to another builder, if there is one.
constexpr uint32_t least_tries = 3;
/// With more time between two failures, something else was holding the jobs up.
constexpr Duration longest_try = 1500ms;
/// How often a node that is given up gets a job that may show it mended.
constexpr Duration probe_interval = 250ms;

}  // namespace

/// After a cut, connections look open for a while.
DeliveryWatch::DeliveryWatch(const Config& config)
    : config_(config), longest_wait_(std::max(config.ring_length(), time_to_reconnect + patience)) {}

DeliveryWatch::Trouble& DeliveryWatch::trouble_of(uint32_t readout, Instant now) {
  const auto [entry, is_new] = troubles_.try_emplace(readout);
  Trouble& trouble = entry->second;
  if (is_new) {
    trouble.failed_at = now;
    for (const LinkId link : config_.links_of_readout(readout)) {
      trouble.links.add({link, link + 1});
    }
    for (const Node& builder : config_.nodes_of(Role::builder)) {
      if (builder.host == config_.nodes_of(Role::readout)[readout].host) {
        trouble.builders.add({builder.index, builder.index + 1});
      }
    }
  }
  return trouble;
}

void DeliveryWatch::on_report(const Order& order, std::span<const Part> parts, Instant now) {
  RangeSet<LinkId> unanswered;
  for (const Part& part : parts) {
    unanswered.add(part.unanswered);
    unanswered.add(part.deferred & order.job.unreachable);
  }
  if (unanswered.empty() && troubles_.empty()) {
    return;
  }
  const RangeSet<LinkId> asked = links_of(order.job, config_.detector);
  for (RangeSet<LinkId> left = unanswered & asked; !left.empty();) {
    left = left - trouble_of(config_.readout_of(left.ranges.front().begin), now).links;
  }
  RangeSet<LinkId> delivered = asked - order.missing - order.job.unreachable - order.job.excluded;
  for (auto& [readout, trouble] : troubles_) {
    if (unanswered.overlaps(trouble.links)) {
      note_failure(trouble, order, now);
    } else if (delivered.overlaps(trouble.links)) {
      const uint64_t bytes = bytes_on(delivered & trouble.links, order.job, config_.detector);
      const bool proves_path =
          bytes > largest_packet && std::ranges::any_of(parts, [&links = trouble.links](const Part& part) {
            return part.links.overlaps(links) && part.pack.blob.size > largest_packet;
          });
      note_delivery(trouble, proves_path ? UINT64_MAX : bytes, now);
    }
    if (!order.missing.overlaps(trouble.links)) {
      trouble.debts.erase(order.task);
    }
    delivered = delivered - trouble.links;
  }
  others_delivered_at_ = delivered.empty() ? others_delivered_at_ : now;
}

void DeliveryWatch::note_failure(Trouble& trouble, const Order& order, Instant now) {
  trouble.failing_for += std::min(now - std::exchange(trouble.failed_at, now), longest_try);
  trouble.has_outdone_itself = false;
  trouble.is_out = order.job.unreachable.overlaps(trouble.links);
  Debt& debt = trouble.debts.try_emplace(order.task, Debt{now, trouble.failing_for}).first->second;
  const bool is_own_fault = others_delivered_at_ >= debt.since || troubles_.size() == 1;
  debt.failing_before = is_own_fault && is_beyond(trouble, order) ? debt.failing_before : trouble.failing_for;
  if (++debt.tries < least_tries) {
    return;
  }
  const Duration tried_for = trouble.failing_for - debt.failing_before;
  if (tried_for >= patience) {
    trouble.verdict.failing_since = trouble.verdict.failing_since.value_or(debt.since);
  }
  if (trouble.echo.has_lasted(longest_wait_ - patience, now)) {
    trouble.verdict.is_given_up = trouble.verdict.is_given_up || tried_for >= longest_wait_;
  }
}

void DeliveryWatch::note_delivery(Trouble& trouble, uint64_t bytes, Instant now) {
  while (!trouble.delivered.empty() && trouble.delivered.back().bytes <= bytes) {
    trouble.delivered.pop_back();
  }
  trouble.has_outdone_itself = trouble.has_outdone_itself || trouble.delivered.empty();
  trouble.delivered.push_back({now, bytes});
}

bool DeliveryWatch::is_given_up(const Trouble& trouble, const Order& order) const {
  return trouble.is_hopeless() && !trouble.has_outdone_itself && is_beyond(trouble, order);
}

bool DeliveryWatch::is_beyond(const Trouble& trouble, const Order& order) const {
  const uint64_t largest = trouble.delivered.empty() ? 0 : trouble.delivered.front().bytes;
  return bytes_on(trouble.links, order.job, config_.detector) > largest;
}

RangeSet<LinkId> DeliveryWatch::given_up_in(const Order& order) const {
  RangeSet<LinkId> links;
  for (const auto& [readout, trouble] : troubles_) {
    if (is_given_up(trouble, order)) {
      links.add(trouble.links - order.job.excluded);
    }
  }
  return links;
}

RangeSet<LinkId> DeliveryWatch::spare(const Order& order, Instant now) {
  RangeSet<LinkId> links = given_up_in(order);
  for (auto& [readout, trouble] : troubles_) {
    if (now >= trouble.next_probe && links.overlaps(trouble.links) && !trouble.debts.contains(order.task)) {
      trouble.next_probe = now + probe_interval;
      links = links - trouble.links;
    }
  }
  return links;
}

void DeliveryWatch::give_up(Order& order, std::vector<Gap>& gaps) {
  const RangeSet<LinkId> lost = given_up_in(order) & order.missing;
  if (lost.empty()) {
    return;
  }
  order.missing = order.missing - lost;
  for (auto& [readout, trouble] : troubles_) {
    if (lost.overlaps(trouble.links)) {
      trouble.debts.erase(order.task);
    }
  }
  for (const auto& [module, ranges] : order.job.wanted) {
    const LinkRange links = config_.detector.links_of(module);
    for (LinkId link = links.begin; link < links.end; ++link) {
      for (const SampleRange range : lost.contains(link) ? ranges : std::span<const SampleRange>()) {
        gaps.push_back({link, range, GapReason::readout_unreachable});
      }
    }
  }
}

RangeSet<uint32_t> DeliveryWatch::builders_to_avoid(const Order& order) const {
  RangeSet<uint32_t> builders;
  for (const auto& [readout, trouble] : troubles_) {
    if (trouble.verdict.failing_since || trouble.debts.contains(order.task)) {
      builders.add(trouble.builders);
    }
  }
  return builders;
}

bool DeliveryWatch::is_beside_given_up(uint32_t builder) const {
  return std::ranges::any_of(troubles_, [=](const auto& entry) {
    return entry.second.verdict.is_given_up && entry.second.builders.contains(builder);
  });
}

Bytes DeliveryWatch::padding_for(const Order& order) const {
  const auto is_owed = [&](const auto& entry) { return entry.second.debts.contains(order.task); };
  return std::ranges::any_of(troubles_, is_owed) ? one_packet() : Bytes();
}

void DeliveryWatch::test_path(uint32_t readout, Instant now,
                              absl::FunctionRef<bool(const Bytes& payload)> send) {
  const auto found = troubles_.find(readout);
  if (found != troubles_.end() && found->second.verdict.failing_since && now >= found->second.next_echo &&
      send(one_packet())) {
    found->second.next_echo = now + probe_interval;
    found->second.echo.expect_answer(now);
  }
}

void DeliveryWatch::on_echo(uint32_t readout) {
  if (const auto found = troubles_.find(readout); found != troubles_.end()) {
    found->second.echo.heard();
    found->second.verdict.is_given_up = false;
  }
}

void DeliveryWatch::review(Instant now) {
  for (auto& [readout, trouble] : troubles_) {
    std::erase_if(trouble.delivered, [&](const Delivered& one) { return one.at < now - longest_wait_; });
  }
}

WorkVerdict DeliveryWatch::judge(uint32_t readout, Instant now) {
  const auto found = troubles_.find(readout);
  if (found == troubles_.end()) {
    return {};
  }
  Trouble& trouble = found->second;
  trouble.is_out = false;
  const bool has_worked =
      !trouble.delivered.empty() && trouble.delivered.back().at >= trouble.failed_at + patience;
  const bool has_lapsed = now >= trouble.failed_at + longest_wait_ && !trouble.echo.has_lasted(patience, now);
  if (trouble.debts.empty() && (has_worked || has_lapsed)) {
    troubles_.erase(found);
    return {};
  }
  return trouble.verdict;
}

}  // namespace pluck
