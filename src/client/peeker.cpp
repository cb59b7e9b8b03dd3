#include "client/peeker.h"

namespace pluck {
namespace {

/// A node that was only held up has time again by then.
constexpr Duration after_a_refusal = 20ms;
constexpr int most_refusals = 2;
/// Before a part that has not come yet is asked for again, in case a clock steps meanwhile.
constexpr Duration longest_pause = 200ms;
constexpr Duration look_for_note_every = 20ms;

}  // namespace

Peeker::Peeker(World& world, const Config& config,
               std::function<std::optional<std::string>(NodeId)> objection_of)
    : world_(world),
      config_(config),
      runs_(link_runs_by_module(config)),
      exclusions_(world, config),
      lines_(world, config,
             {.is_wanted = [this](OpenPart& part) { return is_wanted(part); },
              .on_unreachable =
                  [this](const OpenPart& part) {
                    if (exclusions_.reaches_cluster()) {
                      do_without(part, GapReason::readout_unreachable);
                    } else {
                      fail(part, "no node answers; is the cluster up?");
                    }
                  },
              .on_unfit = [this](const OpenPart& part, const std::string& cause) { fail(part, cause); },
              .objection_of = std::move(objection_of)}) {}

void Peeker::peek(PeekRequest request, Done done) {
  if (Result<uint64_t> bytes = request.checked_bytes(config_.detector); !bytes) {
    refused_.emplace_back(std::move(done), std::move(bytes.error()));
    return;
  }
  auto peek = std::make_unique<Open>(Open{.draft = PeekDraft(config_.detector, std::move(request.links)),
                                          .done = std::move(done),
                                          .deadline = world_.now() + config_.link_wait});
  if (request.window) {
    peek->draft.set_window(*request.window);
  } else {
    peek->newest = request.newest_samples(config_.detector);
  }
  const uint64_t number = next_number_++;
  start_parts(number, *open_.emplace(number, std::move(peek)).first->second);
}

void Peeker::start_parts(uint64_t number, Open& peek) {
  const Geometry& detector = config_.detector;
  for (const LinkRange links : peek.draft.links().ranges) {
    for (ModuleId module = detector.module_of(links.begin); module <= detector.module_of(links.end - 1);
         ++module) {
      for (const LinkRun& run : runs_[module.value]) {
        cut(number, peek, {run.readout, run.links & links});
      }
    }
  }
  if (peek.parts == 0) {
    answered_.push_back(number);
  }
}

/// A part has whole windows of several links, or a stretch of one link.
void Peeker::cut(uint64_t number, Open& peek, const LinkRun& run) {
  const auto add = [&](LinkRange links, std::optional<SampleRange> range) {
    ++peek.parts;
    lines_.add({.part = {.links = links, .range = range}, .peek = number, .readout = run.readout});
  };
  if (run.links.empty()) {
    return;
  }
  if (peek.newest > 0) {
    add(run.links, std::nullopt);
    return;
  }
  const SampleRange all = peek.draft.samples();
  const auto most = static_cast<int64_t>(max_peek_part_bytes / config_.detector.sample_bytes());
  for (LinkId link = run.links.begin; link < run.links.end && !all.empty();) {
    const auto together = static_cast<uint32_t>(std::max<int64_t>(1, most / all.size()));
    const LinkRange links{link, std::min(link + together, run.links.end)};
    for (SampleIndex begin = all.begin; begin < all.end; begin = begin + most) {
      add(links, SampleRange{begin, std::min(begin + most, all.end)});
    }
    link = links.end;
  }
}

/// The median, so that no one host's wrong clock costs the others' samples.
void Peeker::settle_window(uint64_t number, Open& peek) {
  const Geometry& detector = config_.detector;
  if (peek.reached.empty()) {
    peek.reached.push_back(detector.sample_from(world_.clock()));
  }
  const auto middle = peek.reached.begin() + (std::ssize(peek.reached) - 1) / 2;
  std::ranges::nth_element(peek.reached, middle);
  const SampleIndex end = std::clamp(*middle, SampleIndex{peek.newest},
                                     detector.sample_from(end_of_time - 2 * detector.frame_period()));
  peek.draft.set_window({detector.time_of(end - std::exchange(peek.newest, 0)), detector.time_of(end)});
  peek.deadline = world_.now() + config_.link_wait;
  start_parts(number, peek);
}

void Peeker::on_open(Peer peer) {
  exclusions_.on_open(peer);
  if (const std::optional<uint32_t> readout = lines_.readout_of(peer)) {
    lines_.on_open(*readout);
  }
}

void Peeker::on_close(Peer peer) {
  exclusions_.on_close(peer);
  if (const std::optional<uint32_t> readout = lines_.readout_of(peer)) {
    lines_.on_close(*readout);
  }
}

bool Peeker::on_message(Peer peer, const Message& message) {
  const std::optional<uint32_t> readout = lines_.readout_of(peer);
  bool valid = false;
  dispatch<Peeked>(message, [&](const Peeked& reply) {
    exclusions_.on_peeked();
    valid = readout && take(*readout, reply, message.payload.view());
  });
  finish_answered();  // While their samples are in the cache, and so that their memory is used again.
  return valid || exclusions_.on_message(peer, message);
}

/// A part with a wrong answer stays asked, so it is asked again on the next connection.
bool Peeker::take(uint32_t readout, const Peeked& reply, ByteView payload) {
  for (const PeekAnswer& answer : reply.answers) {
    const OpenPart* const part = lines_.find_asked(readout, answer.id);
    const auto* const contents = std::get_if<PieceContents>(&answer.outcome);
    const uint64_t size = contents != nullptr ? contents->size : 0;
    if (part == nullptr || size > payload.size() ||
        !(part->is_dropped || take_answer(*part, reply, answer, payload.first(size)))) {
      return false;
    }
    payload = payload.subspan(size);
    lines_.settle(readout, answer.id);
  }
  return payload.empty();
}

bool Peeker::take_answer(OpenPart part, const Peeked& reply, const PeekAnswer& answer, ByteView bytes) {
  Open& peek = *open_.at(part.peek);
  if (const auto* contents = std::get_if<PieceContents>(&answer.outcome)) {
    if (!part.part.range || !take_contents(peek, part, reply, *contents, bytes)) {
      return false;
    }
    end_part(part);
  } else if (const auto* reached = std::get_if<PeekReached>(&answer.outcome)) {
    if (part.part.range) {
      return false;
    }
    peek.reached.push_back(reached->end);
    end_part(part);
  } else if (const auto* not_yet = std::get_if<PeekNotYet>(&answer.outcome)) {
    if (part.part.is_overdue) {
      return false;
    }
    const Duration wait = std::clamp(not_yet->wait, 0ns, longest_pause);
    postponed_.emplace(std::min(world_.now() + wait, peek.deadline), part);
  } else if (part.refusals++ < most_refusals) {
    postponed_.emplace(world_.now() + after_a_refusal, part);
  } else {
    const Node& node = config_.nodes_of(Role::readout)[part.readout];
    fail(part, fmt::format("{} is busy; peek again, or at less", node.name), true);
  }
  return true;
}

bool Peeker::take_contents(Open& peek, const OpenPart& part, const Peeked& reply,
                           const PieceContents& contents, ByteView bytes) {
  piece_.links = part.part.links;
  piece_.ranges.assign(1, *part.part.range);
  const auto known = std::ranges::find(peek.rings, part.readout, &std::pair<uint32_t, Duration>::first);
  // The host has started again in the middle of the peek, perhaps with its clock set back (R2).
  if (known != peek.rings.end() && known->second != reply.rings) {
    peek.draft.add_gap(piece_.links, piece_.ranges.front(), GapReason::overwritten);
    return true;
  }
  if (!peek.draft.add(piece_, contents, bytes)) {
    return false;
  }
  if (known == peek.rings.end()) {
    peek.rings.emplace_back(part.readout, reply.rings);
  }
  if (reply.has_shut_rings) {
    peek.draft.mark_as_unsure(piece_.links);
  }
  return true;
}

/// A part with excluded links makes way for parts with its others, so that those do not wait. Old knowledge
/// of exclusions must cost no samples, so it counts only while it is fresh.
bool Peeker::is_wanted(OpenPart& part) {
  Open& peek = *open_.at(part.peek);
  if (peek.error) {
    end_part(part);
    return false;
  }
  part.part.is_overdue = world_.now() >= peek.deadline;
  if (!exclusions_.excluded().overlaps(part.part.links) || !exclusions_.is_settled()) {
    return true;
  }
  const RangeSet<LinkId> all{{part.part.links}};
  const RangeSet<LinkId> rest = all - exclusions_.excluded();
  for (const RangeSet<LinkId> out = all - rest; const LinkRange links : out.ranges) {
    peek.draft.add_gap(links, part.part.range.value_or(SampleRange{}), GapReason::excluded);
  }
  for (const LinkRange links : rest.ranges) {
    ++peek.parts;
    postponed_.emplace(world_.now(), part)->second.part.links = links;
  }
  end_part(part);
  return false;
}

void Peeker::do_without(const OpenPart& part, GapReason reason) {
  if (part.part.range) {
    open_.at(part.peek)->draft.add_gap(part.part.links, *part.part.range, reason);
  }
  end_part(part);
}

void Peeker::fail(const OpenPart& part, std::string cause, bool is_busy) {
  if (std::optional<PeekError>& error = open_.at(part.peek)->error; !error) {
    error = {{.message = std::move(cause)}, is_busy};
  }
  end_part(part);
}

void Peeker::end_part(const OpenPart& part) {
  if (--open_.at(part.peek)->parts == 0) {
    answered_.push_back(part.peek);
  }
}

Instant Peeker::step() {
  for (auto& [done, error] : std::exchange(refused_, {})) {
    done(tl::unexpected(PeekError{std::move(error)}));
  }
  Instant next = open_.empty() ? never : exclusions_.step();
  finish_answered();
  const Instant now = world_.now();
  while (!postponed_.empty() && postponed_.begin()->first <= now) {
    lines_.add(postponed_.begin()->second);
    postponed_.erase(postponed_.begin());
  }
  next = std::min(next, lines_.step());
  if (!postponed_.empty()) {
    next = std::min(next, postponed_.begin()->first);
  }
  if (!answered_.empty()) {
    next = std::min(next, exclusions_.is_settled() ? now : now + look_for_note_every);
  }
  return refused_.empty() ? next : now;
}

void Peeker::finish_answered() {
  if (exclusions_.is_settled()) {
    for (const uint64_t number : std::exchange(answered_, {})) {
      finish(number);
    }
  }
}

void Peeker::finish(uint64_t number) {
  if (Open& peek = *open_.at(number); peek.newest > 0 && !peek.error) {
    settle_window(number, peek);
    return;
  }
  const std::unique_ptr<Open> peek = std::move(open_.extract(number).mapped());
  peek->done(peek->error ? PeekResult(tl::unexpected(std::move(*peek->error)))
                         : peek->draft.finish(exclusions_.excluded()));
}

void Peeker::give_up() {
  lines_.clear();
  postponed_.clear();
  answered_.clear();
  for (auto& [number, peek] : std::exchange(open_, {})) {
    refused_.emplace_back(std::move(peek->done), Error{.message = "the client was closed"});
  }
  for (auto& [done, error] : std::exchange(refused_, {})) {
    done(tl::unexpected(PeekError{std::move(error)}));
  }
}

}  // namespace pluck
