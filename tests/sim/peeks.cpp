#include "sim/peeks.h"

namespace pluck::sim {
namespace {

constexpr Duration longest_window = 1500ms;

}  // namespace

Peeks::Peeks(Trial& trial)
    : trial_(trial),
      world_(trial.cluster.network.start(trial.cluster.network.add_client("peeker"))),
      peeker_(world_, trial.config),
      readouts_(trial.config.nodes_of(Role::readout).size()) {
  world_.run(*this);
  auto& tap = trial.cluster.network.tap;
  tap = [this, others = tap](NodeId from, NodeId to, std::vector<Message>& messages) {
    others(from, to, messages);
    if (goes_on_ && !messages.empty() && messages.front().kind == Peeked::kind &&
        trial_.loop.random().chance(damaged_)) {
      damage(messages.front());
    }
  };
}

void Peeks::damage(Message& reply) {
  std::string bytes(reply.payload.text());
  if (!bytes.empty()) {
    bytes[trial_.loop.random().below(bytes.size())] ^= 1;
    reply.payload = Bytes::copy_of(bytes);
  }
}

bool Peeks::on_message(Peer peer, const Message& message) {
  const bool valid = peeker_.on_message(peer, message);
  dispatch<Peeked>(message, [&](const Peeked& reply) {
    Readout& readout = readouts_[index_of(peer, trial_.config.nodes_of(Role::readout)).value()];
    const Duration now = trial_.loop.elapsed();
    if (valid) {
      readout.answered_at.push_back(now);
    }
    if (reply.has_shut_rings) {
      readout.shut.add({now, now + 1ns});
    }
  });
  return valid;
}

const PeekAttempt& Peeks::peek(PeekRequest request) {
  PeekAttempt& attempt = attempts_.emplace_back(PeekAttempt{request, trial_.loop.elapsed()});
  world_.post([this, &attempt] {
    trial_.loop.after(trial_.config.link_wait, [this, &attempt] { note_clocks(attempt); });
    peeker_.peek(attempt.request, [this, &attempt](PeekResult result) {
      trial_.findings.require(!attempt.result, "peeks", "a peek ends twice");
      note_clocks(attempt);
      attempt.ended = trial_.loop.elapsed();
      attempt.result = std::move(result);
      if (*attempt.result) {
        check_samples(attempt);
      }
    });
  });
  return attempt;
}

void Peeks::note_clocks(PeekAttempt& attempt) {
  if (attempt.result) {
    return;
  }
  const bool is_overdue = trial_.loop.elapsed() >= attempt.began + trial_.config.link_wait;
  const Duration awaited = is_overdue ? 0ns : trial_.config.longest_lag() - longest_window;
  for (const Node& node : trial_.config.nodes_of(Role::readout)) {
    const DetectorTime clock = trial_.cluster.world(node).clock() + awaited;
    DetectorTime& least = attempt.clocks.try_emplace(node.index, clock).first->second;
    least = std::min(least, clock);
  }
}

PeekResult Peeks::await(PeekRequest request) {
  const PeekAttempt& attempt = peek(std::move(request));
  trial_.await("a peek", [&] { return attempt.result.has_value(); });
  return attempt.result.value_or(tl::unexpected(PeekError{{.message = "it has not ended"}}));
}

void Peeks::keep_peeking() {
  SimRandom& random = trial_.loop.random();
  every_ = random.spread(10ms, 300ms);
  damaged_ = random.one_of({0.0, 0.0, 0.02});
  goes_on_ = true;
  peek_again();
}

void Peeks::peek_again() {
  SimRandom& random = trial_.loop.random();
  for (int count = random.one_of({1, 1, 1, 10}); count > 0 && goes_on_; --count) {
    peek(draw());
  }
  if (goes_on_) {
    trial_.loop.after(random.between(0ns, 2 * every_), [this] { peek_again(); });
  }
}

/// Many lie at the ring's old end, which is being overwritten, and some have not ended yet.
PeekRequest Peeks::draw() {
  SimRandom& random = trial_.loop.random();
  const Config& config = trial_.config;
  PeekRequest request;
  for (int ranges = random.one_of({1, 1, 3}); ranges > 0; --ranges) {
    const LinkId first{static_cast<uint32_t>(random.below(config.detector.links()))};
    request.links.add(
        {first, std::min(first + random.one_of({1U, 2U, 9U}), LinkId{config.detector.links()})});
  }
  const Duration length =
      random.spread(config.detector.sample_period, random.chance(0.1) ? longest_window : 30ms);
  if (random.chance(0.2)) {
    request.newest = length;
    return request;
  }
  const Node& node = trial_.node(Role::readout, config.readout_of(request.links.ranges.front().begin));
  const Duration age = random.one_of({random.between(-100ms, 20ms), random.between(0ns, config.buffer),
                                      config.ring_length() + random.between(-50ms, 20ms)});
  const DetectorTime end = trial_.cluster.world(node).clock() - age;
  request.window = {end - length, end};
  return request;
}

void Peeks::check_samples(const PeekAttempt& attempt) {
  const Peek& peek = **attempt.result;
  const Geometry& detector = trial_.config.detector;
  const SampleRange all = peek.samples();
  const bool is_as_asked = attempt.request.window ? peek.window == attempt.request.window
                                                  : all.size() == attempt.request.newest_samples(detector);
  const auto is_inside = [&](const Gap& gap) {
    return peek.links.contains(gap.link) && !gap.range.empty() && (gap.range & all) == gap.range;
  };
  if (!trial_.findings.require(is_as_asked && peek.links == attempt.request.links &&
                                   peek.bytes.size() == attempt.request.checked_bytes(detector) &&
                                   std::ranges::all_of(peek.missing, is_inside),
                               "peeks", "a peek has other links or times than its request")) {
    return;
  }
  const Record record = peek.as_record();
  for (const LinkRange links : peek.links.ranges) {
    for (LinkId link = links.begin; link < links.end; ++link) {
      const auto bytes_of = [&](SampleRange range) {
        return std::as_bytes(peek.values_of(link))
            .subspan((range.begin - all.begin) * detector.sample_bytes(),
                     range.size() * detector.sample_bytes());
      };
      for (const Gap& gap : record.missing_on(link)) {
        trial_.findings.require(
            std::ranges::count(bytes_of(gap.range), std::byte{0}) == std::ssize(bytes_of(gap.range)), "peeks",
            "a gap of link {} has values", link);
      }
      // No span has two passes, since a ring leaves a gap between them.
      for (const SampleRange span : spans_between(all, record.missing_on(link))) {
        trial_.findings.require(!trial_.cluster.passes.that_give(link, span, bytes_of(span)).empty(), "peeks",
                                "samples {} to {} of link {} are not the true ones", span.begin, span.end,
                                link);
      }
    }
  }
}

void Peeks::stop() {
  goes_on_ = false;
  trial_.faults.heal();
  trial_.await("every peek to end", [this] {
    return std::ranges::all_of(attempts_, [](const PeekAttempt& each) { return each.result.has_value(); });
  });
  const DetectorTime origin = trial_.loop.clock() - trial_.loop.elapsed();
  const Geometry& detector = trial_.config.detector;
  for (const PeekAttempt& attempt : attempts_) {
    for (const Gap& gap :
         attempt.result && *attempt.result ? (*attempt.result)->missing : std::vector<Gap>{}) {
      trial_.findings.require(
          has_a_cause(attempt, gap), "peeks",
          "one from {:.3f} to {:.3f} lacks {:.4f} to {:.4f} of link {} as {}", seconds(attempt.began),
          seconds(attempt.ended), seconds(detector.time_of(gap.range.begin) - origin),
          seconds(detector.time_of(gap.range.end) - origin), gap.link, name_of(gap.reason));
    }
  }
}

bool Peeks::has_a_cause(const PeekAttempt& attempt, const Gap& gap) const {
  const Readout& readout = readouts_[trial_.config.readout_of(gap.link)];
  const Range<Duration> life{attempt.began, attempt.ended + 1ns};
  if (gap.reason == GapReason::readout_unreachable) {
    RangeSet<Duration> silent{{{0ns, Duration::max()}}};
    for (const Duration answer : readout.answered_at) {
      silent.remove({answer, answer + 1ns});
    }
    return std::ranges::any_of(silent.ranges, [&](Range<Duration> silence) {
      return silence.overlaps(life) &&
             std::min(silence.end, life.end) - silence.begin >= trial_.config.link_wait;
    });
  }
  if (const auto clock = attempt.clocks.find(trial_.config.readout_of(gap.link));
      gap.reason == GapReason::not_arrived && clock != attempt.clocks.end() &&
      trial_.config.detector.time_of(gap.range.begin) >= clock->second - link_turn) {
    return true;
  }
  const bool has_gone_back = length_of(trial_.cluster.passes.that_give(gap.link, {}, {})) > 1;
  if (gap.reason == GapReason::link_gap &&
      (has_gone_back || (gap.range.size() == 1 && readout.shut.overlaps(life)))) {
    return true;
  }
  // A host's note lags behind the log, and without end while that host is cut off.
  const Duration since = gap.reason == GapReason::excluded ? 0ns : attempt.began;
  return trial_.gaps.is_excused({.submitted_at = since, .accepted_at = since, .saved_at = attempt.ended},
                                gap);
}

void Peeks::require_recovery() {
  const Config& config = trial_.config;
  for (const Node& node : config.nodes_of(Role::readout)) {
    const LinkId link = config.links_of_readout(node.index).front();
    trial_.await("a node to be peeked at", [&] {
      const PeekResult peek = await({.links = {{{link, link + 1}}}});
      return peek ? std::ranges::count(peek->missing, GapReason::readout_unreachable, &Gap::reason) == 0
                  : world_.is_open(peer_of(node)) && world_.version_of(peer_of(node)) < AskPeek::added_in;
    });
  }
}

}  // namespace pluck::sim
