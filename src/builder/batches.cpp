#include "builder/batches.h"

#include <ranges>

namespace pluck {
namespace {

/// A helper that owes this much is behind, as when its host has all of a hot module.
constexpr uint64_t most_owed_bytes = 8U << 20;
/// A part is overdue after this many times the usual time, and no sooner than least_hedge_delay.
constexpr int64_t usual_times_per_hedge = 3;
constexpr Duration least_hedge_delay = 40ms;
constexpr int64_t parts_in_average = 32;
constexpr int64_t parts_per_hedge = 10;
constexpr int64_t most_hedge_savings = 20 * parts_per_hedge;
/// A helper that owes a part and has been quiet for this long is asked whether it lives.
constexpr Duration longest_quiet = 100ms;
/// How long a batch's finished parts wait for the next one. It outlasts a silent node's time, so that the
/// deadline is left for nodes that are slow.
constexpr Duration straggler_wait = 2 * peer_patience;
/// Bulk work, and any work in an overload, waits this long instead, since doing it twice would slow all of
/// it. A batch of one part has no deadline, so by then the part is made here too, whatever the budget.
constexpr Duration longest_wait = 5s;

Job part_of(const Job& job, RangeSet<LinkId> links, const Geometry& detector) {
  Job part = job;
  std::erase_if(part.wanted, [&](const ModuleRanges& wanted) {
    return !links.overlaps(detector.links_of(wanted.module));
  });
  part.only = std::move(links);
  return part;
}

}  // namespace

Batches::Batches(World& world, const Config& config, const Node& self, const Sites& sites, PartMaker& maker,
                 std::function<uint64_t()> take_bytes_fetched)
    : world_(world),
      detector_(config.detector),
      self_(self.index),
      sites_(sites),
      maker_(maker),
      take_bytes_fetched_(std::move(take_bytes_fetched)),
      dialler_(world, config.nodes_of(Role::builder), sites.neighbour_builders()),
      helpers_(dialler_.size()),
      hedge_savings_(most_hedge_savings) {}

void Batches::start(Peer leader, Job job) {
  const BatchName name{leader, job.epoch, job.number};
  std::map<uint32_t, RangeSet<LinkId>> sites = sites_.cut(job);
  if (sites.empty()) {
    world_.send(leader, JobDone{job.epoch, job.number});
    return;
  }
  if (!batches_.try_emplace(name, Batch{.open_parts = sites.size()}).second) {
    return;
  }
  for (auto& [site, links] : sites) {
    OpenPart& part = open_[next_request_++];
    part = {.batch = name, .first_builder = sites_.builder_for(site, job.number.value)};
    if (sites.size() > 1) {
      part.job = part_of(job, std::move(links), detector_);
    } else {
      std::swap(part.job, job);
      part.job.only = std::move(links);
    }
    hand_out(next_request_ - 1);
  }
}

void Batches::hand_out(uint64_t request) {
  OpenPart& part = open_.at(request);
  Helper& helper = helpers_[part.first_builder];
  if (part.first_builder == self_ || dialler_.use(part.first_builder) != Dialler::State::open ||
      (helper.owed_bytes >= most_owed_bytes && !maker_.is_busy())) {
    make_here(request);
    return;
  }
  MakePart message{request, std::move(part.job)};
  world_.send(dialler_.peer(part.first_builder), message);
  part.job = std::move(message.job);
  part.helper_owes = true;
  part.bytes = bytes_of(part.job, detector_);
  part.sent = world_.now();
  helper.owed_bytes += part.bytes;
  hedge_savings_ = std::min(most_hedge_savings, hedge_savings_ + 1);
  timer_.start(part.sent);
}

void Batches::make_here(uint64_t request) {
  OpenPart& part = open_.at(request);
  PLUCK_CHECK(!part.was_tried_here);
  part.was_tried_here = part.is_being_made_here = true;
  parts_taken_over_ += part.first_builder != self_ ? 1 : 0;
  std::vector<ModuleRanges> wanted = std::exchange(part.job.wanted, {});
  Job job = part.job;
  job.wanted = std::move(wanted);
  const Peer leader = std::get<Peer>(part.batch);
  maker_.make({.job = std::move(job),
               .is_wanted = [=, this] { return open_.contains(request) && world_.is_open(leader); },
               .done =
                   [=, this](PartOutcome outcome) {
                     if (const auto found = open_.find(request); found != open_.end()) {
                       found->second.is_being_made_here = false;
                       settle(request, std::move(outcome));
                     }
                   }});
}

bool Batches::on_message(Peer peer, const Message& message) {
  const uint32_t index = dialler_.index_of(peer).value();
  helpers_[index].heard_at = world_.now();
  helpers_[index].silence.heard();
  bool sensible = false;
  dispatch<PartDone>(message, [&](PartDone done) { sensible = receive(index, std::move(done)); });
  return sensible || dispatch<BuilderState>(message, [&](const BuilderState& state) {
           if (!state.can_store && maker_.is_able()) {
             take_back_from(index);
           }
         });
}

bool Batches::receive(uint32_t helper, PartDone done) {
  helpers_bytes_fetched_ += done.bytes_fetched;
  const auto found = open_.find(done.request);
  if (found == open_.end() || !found->second.helper_owes) {
    return true;
  }
  OpenPart& part = found->second;
  if (part.first_builder != helper || done.outcome.part.links != part.job.only) {
    return false;
  }
  Duration& usual = usual_time_[part.job.job_class];
  usual += (world_.now() - part.sent - usual) / parts_in_average;
  release_helper(part);
  settle(done.request, std::move(done.outcome));
  return true;
}

void Batches::release_helper(OpenPart& part) {
  if (std::exchange(part.helper_owes, false)) {
    helpers_[part.first_builder].owed_bytes -= part.bytes;
  }
}

void Batches::on_close(Peer peer) {
  const uint32_t index = dialler_.index_of(peer).value();
  dialler_.on_close(index);
  helpers_[index].silence.heard();
  take_back_from(index);
}

void Batches::take_back_from(uint32_t helper) {
  for (const uint64_t request : requests()) {
    if (OpenPart& part = open_.at(request); part.helper_owes && part.first_builder == helper) {
      release_helper(part);
      settle(request, not_made(part.job.only, helper));
    }
  }
}

/// One attempt at the part has ended.
void Batches::settle(uint64_t request, PartOutcome outcome) {
  OpenPart& part = open_.at(request);
  const bool has_other_attempt = part.helper_owes || part.is_being_made_here;
  if (outcome.try_elsewhere.empty() || (part.was_tried_here && !has_other_attempt)) {
    finish(request, std::move(outcome.part));
  } else if (!has_other_attempt) {
    Part& rest = outcome.part;
    part.job.only = rest.links & rest.deferred & outcome.try_elsewhere;
    rest.links = rest.links - part.job.only;
    rest.deferred = rest.deferred - part.job.only;
    if (part.job.only.empty()) {
      finish(request, std::move(rest));
      return;
    }
    if (!rest.links.empty()) {
      batches_.at(part.batch).parts.push_back(std::move(rest));
    }
    make_here(request);
  }
}

void Batches::finish(uint64_t request, Part part) {
  OpenPart& open = open_.at(request);
  release_helper(open);
  // The time that was lost is the first builder's, or taking parts over would hide the slow machines.
  if (open.sent != never &&
      (part.builder != open.first_builder || part.fetch_time + part.store_time == 0ns)) {
    part.builder = open.first_builder;
    part.fetch_time = world_.now() - open.sent - part.store_time;
  }
  const BatchName name = open_.extract(request).mapped().batch;
  Batch& batch = batches_.at(name);
  batch.parts.push_back(std::move(part));
  if (--batch.open_parts > 0) {
    batch.last_finished = world_.now();
    timer_.start(batch.last_finished);
    return;
  }
  const auto [leader, epoch, number] = name;
  const uint64_t bytes_fetched = take_bytes_fetched_() + std::exchange(helpers_bytes_fetched_, 0);
  world_.send(leader, JobDone{epoch, number, std::move(batch.parts), bytes_fetched});
  batches_.erase(name);
  ++finished_;
}

Instant Batches::step() {
  const Instant now = world_.now();
  if (timer_.has_rung(now)) {
    for (const uint64_t request : requests()) {
      check(request, now);
    }
    if (open_.empty()) {
      timer_.stop();
    }
  }
  return std::min(timer_.due(), dialler_.step());
}

void Batches::check(uint64_t request, Instant now) {
  OpenPart& part = open_.at(request);
  const bool is_urgent = !is_bulk(part.job.job_class) && !maker_.is_busy();
  Batch& batch = batches_.at(part.batch);
  batch.is_overdue |= batch.last_finished <= now - (is_urgent ? straggler_wait : longest_wait);
  if (batch.is_overdue) {
    finish(request, not_made(part.job.only, part.first_builder).part);
    return;
  }
  if (!part.helper_owes) {
    return;
  }
  if (now - part.sent >= longest_quiet) {
    check_helper(part.first_builder, now);
  }
  const Duration delay = std::max(least_hedge_delay, usual_times_per_hedge * usual_time_[part.job.job_class]);
  // A hedge could give up samples that the helper is about to deliver, if only this builder has lost them.
  const bool earns_hedge = is_urgent && now - part.sent >= delay && hedge_savings_ >= parts_per_hedge &&
                           !part.job.unreachable.overlaps(part.job.only);
  if (!part.was_tried_here && (earns_hedge || now - part.sent >= longest_wait) && maker_.is_able()) {
    hedge_savings_ -= earns_hedge ? parts_per_hedge : 0;
    make_here(request);
  }
}

/// A part may rightly take long, so only a helper that does not answer a question either has failed.
void Batches::check_helper(uint32_t index, Instant now) {
  Helper& helper = helpers_[index];
  if (helper.silence.has_lasted(peer_patience - longest_quiet, now)) {
    world_.close(dialler_.peer(index));
  } else if (!helper.silence.waiting() && now - helper.heard_at >= longest_quiet) {
    dialler_.use(index);
    world_.send(dialler_.peer(index), AskBuilder{});
    helper.silence.expect_answer(now);
  }
}

/// Work on one part may finish that part, but no other.
std::vector<uint64_t> Batches::requests() const {
  const auto keys = std::views::keys(open_);
  return {keys.begin(), keys.end()};
}

}  // namespace pluck
