#include "builder/batches.h"

#include <ranges>

namespace pluck {
namespace {

/// A part is late after this many times the time that half of its batch's parts took, and no sooner than
/// least_late_time.
constexpr int64_t usual_times_until_late = 3;
constexpr Duration least_late_time = 40ms;
/// A helper that owes a part and has been quiet for this long is asked whether it lives. A late part is
/// made twice no sooner, since that doubles what a host has to send just when it is slow.
constexpr Duration longest_quiet = 100ms;
/// How long a batch's finished parts wait for the next one. It outlasts a silent node's time, so that the
/// deadline is left for nodes that are slow.
constexpr Duration straggler_wait = 2 * peer_patience;
/// Bulk work, and any work in an overload, waits this long instead, since doing it twice would slow all of
/// it. A batch of one part has no deadline, so by then the part is made here too, whatever the budget.
constexpr Duration longest_wait = 5s;

std::vector<ModuleRanges> wanted_on(const RangeSet<LinkId>& links, std::span<const ModuleRanges> all,
                                    const Geometry& detector) {
  std::vector<ModuleRanges> some;
  std::ranges::copy_if(all, std::back_inserter(some), [&](const ModuleRanges& wanted) {
    return links.overlaps(detector.links_of(wanted.module));
  });
  return some;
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
      helpers_(dialler_.size()) {}

void Batches::start(Peer leader, Job job) {
  const BatchName name{leader, job.epoch, job.number};
  std::map<uint32_t, RangeSet<LinkId>> sites = sites_.cut(job);
  if (sites.empty()) {
    world_.send(leader, JobDone{job.epoch, job.number});
    return;
  }
  Batch batch{.wanted = std::exchange(job.wanted, {}),
              .started = world_.now(),
              .all_parts = sites.size(),
              .open_parts = sites.size()};
  if (!batches_.try_emplace(name, std::move(batch)).second) {
    return;
  }
  for (auto& [site, links] : sites) {
    job.only = std::move(links);
    open_[next_request_++] = {
        .batch = name, .job = job, .first_builder = sites_.builder_for(site, job.number.value)};
    hand_out(next_request_ - 1);
  }
}

void Batches::hand_out(uint64_t request) {
  OpenPart& part = open_.at(request);
  std::vector<ModuleRanges>& wanted = batches_.at(part.batch).wanted;
  part.bytes = bytes_of(wanted, part.job.only, detector_);
  part.helper = choose_helper(request);
  if (part.helper == self_ || dialler_.use(part.helper) != Dialler::State::open) {
    make_here(request);
    return;
  }
  parts_taken_over_ += part.helper != part.first_builder ? 1 : 0;
  // Where hosts share the modules, each part has them all, so the message borrows the batch's.
  const bool has_all = std::ranges::all_of(wanted, [&](const ModuleRanges& each) {
    return part.job.only.overlaps(detector_.links_of(each.module));
  });
  MakePart message{request, part.job};
  message.job.wanted = has_all ? std::exchange(wanted, {}) : wanted_on(part.job.only, wanted, detector_);
  world_.send(dialler_.peer(part.helper), message);
  if (has_all) {
    wanted = std::move(message.job.wanted);
  }
  part.helper_owes = true;
  timer_.start(world_.now());
}

uint32_t Batches::choose_helper(uint64_t request) {
  const OpenPart& part = open_.at(request);
  // If the host's readout node is behind as well, its builder and it share the compressing.
  uint64_t& pulled = helpers_[part.first_builder].pulled;
  if (part.first_builder == self_ || !part.job.relieved.contains(part.first_builder) ||
      !can_take_over(part) || is_far_behind(pulled)) {
    return part.first_builder;
  }
  pulled = open_.contains(pulled) ? pulled : request;
  return sites_.stand_in_for(part.first_builder, part.job);
}

/// A stand-in that has made its own part is only waiting for a slow host, which must not send its bytes
/// twice.
bool Batches::may_be_helpers_fault(const OpenPart& part) const {
  return part.helper == part.first_builder ||
         std::ranges::none_of(batches_.at(part.batch).parts, [&](const Part& made) {
           return made.builder == part.helper && !made.was_late;
         });
}

bool Batches::is_far_behind(uint64_t request) const {
  const auto part = open_.find(request);
  if (part == open_.end()) {
    return false;
  }
  const Batch& batch = batches_.at(part->second.batch);
  return world_.now() - batch.started >= longest_quiet && batch.is_late(part->second, world_.now());
}

/// Taking it over could give up samples that the helper would deliver, if only this builder has lost them.
bool Batches::can_take_over(const OpenPart& part) const {
  return maker_.is_able() && !part.job.unreachable.overlaps(part.job.only);
}

void Batches::make_here(uint64_t request) {
  OpenPart& part = open_.at(request);
  PLUCK_CHECK(!part.was_tried_here);
  part.was_tried_here = part.is_being_made_here = true;
  parts_taken_over_ += part.first_builder != self_ ? 1 : 0;
  Job job = part.job;
  job.wanted = wanted_on(job.only, batches_.at(part.batch).wanted, detector_);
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
  if (part.helper != helper || done.outcome.part.links != part.job.only) {
    return false;
  }
  part.helper_owes = false;
  done.outcome.part.limit_times();
  settle(done.request, std::move(done.outcome));
  return true;
}

void Batches::on_close(Peer peer) {
  const uint32_t index = dialler_.index_of(peer).value();
  dialler_.on_close(index);
  helpers_[index].silence.heard();
  take_back_from(index);
}

void Batches::take_back_from(uint32_t helper) {
  for (const uint64_t request : requests()) {
    if (OpenPart& part = open_.at(request); part.helper_owes && part.helper == helper) {
      part.helper_owes = false;
      settle(request, not_made(part.job.only, helper));
    }
  }
}

/// One attempt at the part has ended.
void Batches::settle(uint64_t request, PartOutcome outcome) {
  OpenPart& part = open_.at(request);
  part.unanswered.add(outcome.part.unanswered);
  const bool has_other_attempt = part.helper_owes || part.is_being_made_here;
  if (outcome.try_elsewhere.empty() || (part.was_tried_here && !has_other_attempt)) {
    finish(request, std::move(outcome.part));
  } else if (!has_other_attempt) {
    Part& rest = outcome.part;
    part.job.only = rest.links & rest.deferred & outcome.try_elsewhere;
    rest.links = rest.links - part.job.only;
    rest.deferred = rest.deferred - part.job.only;
    rest.unanswered = rest.unanswered - part.job.only;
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
  const OpenPart open = std::move(open_.extract(request).mapped());
  Batch& batch = batches_.at(open.batch);
  const Instant now = world_.now();
  // The time that was lost is the first builder's, or taking parts over would hide the slow machines.
  if (part.builder != open.first_builder || part.fetch_time + part.store_time == 0ns) {
    part.builder = open.first_builder;
    part.fetch_time = now - batch.started - part.store_time;
  }
  part.unanswered.add(open.unanswered & part.deferred);
  part.whole_time = now - batch.started;
  part.was_late = batch.is_late(open, now);
  batch.parts.push_back(std::move(part));
  batch.most_finished_bytes = std::max(batch.most_finished_bytes, open.bytes);
  if (--batch.open_parts == batch.all_parts / 2) {
    batch.usual_time = now - batch.started;
  }
  if (batch.open_parts > 0) {
    batch.last_finished = now;
    timer_.start(now);
    return;
  }
  const auto [leader, epoch, number] = open.batch;
  const uint64_t bytes_fetched = take_bytes_fetched_() + std::exchange(helpers_bytes_fetched_, 0);
  world_.send(leader, JobDone{epoch, number, std::move(batch.parts), bytes_fetched});
  batches_.erase(open.batch);
  ++finished_;
}

/// Parts of one batch meet the same load at the same time, so an overload of all hosts makes none late.
bool Batches::Batch::is_late(const OpenPart& part, Instant now) const {
  if (!usual_time || is_bulk(part.job.job_class)) {
    return false;
  }
  const auto times_larger = static_cast<int64_t>(part.bytes / std::max<uint64_t>(most_finished_bytes, 1));
  return now - started >=
         std::max(least_late_time, usual_times_until_late * std::max<int64_t>(times_larger, 1) * *usual_time);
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
  if (!part.helper_owes || now - batch.started < longest_quiet) {
    return;
  }
  check_helper(part.helper, now);
  if (part.was_tried_here) {
    return;
  }
  if (batch.is_late(part, now) && !open_.contains(hedged_) && can_take_over(part) &&
      may_be_helpers_fault(part)) {
    hedged_ = request;
    make_here(request);
  } else if (now - batch.started >= longest_wait && maker_.is_able()) {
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
