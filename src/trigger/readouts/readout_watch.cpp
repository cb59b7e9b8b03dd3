#include "trigger/readouts/readout_watch.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

constexpr Duration review_interval = 10ms;
/// A node that has been silent for this long holds up the `accepted` of its own triggers only.
constexpr Duration patience = 1s;
/// With this long between two reviews, the leader itself was held up.
constexpr Duration own_pause = 500ms;
/// Nodes that stepped together announce their reuse of timestamps within this time, which is one event then.
/// Each gives half a second's notice.
constexpr Duration reuse_gathering = 150ms;
/// A new leader listens for a node this long before it takes the builders' word that the node is out.
constexpr Duration first_listen = 300ms;
/// After the failure of one host.
constexpr Duration longest_takeover = 2s;
/// Neighbouring nodes whose silences differ by less are reported as one range, with the shortest.
constexpr Duration silent_together = 1s;
/// Keeps the value in etcd small. A new leader waits afresh for the nodes that are left out.
constexpr size_t most_silent_ranges = 256;
/// An interim record is not worth a shorter wait for a link.
constexpr Duration long_stall = 3s;

/// When the rings of the node's latest answer were first served, or a time long ago.
Instant served_since(const ReadoutState& readout) {
  const std::optional<Range<Duration>>& served = readout.last.served;
  return served ? readout.read_at - (served->end - served->begin) : Instant::min();
}

}  // namespace

ReadoutWatch::ReadoutWatch(const TriggerContext& context, std::span<const Unreached> silent_before)
    : context_(context),
      nodes_(context.config.nodes_of(Role::readout)),
      turns_(std::ssize(nodes_)),
      polls_(nodes_.size()),
      readouts_(nodes_.size()),
      clock_(context.world, nodes_.size()),
      modules_(context.config, readouts_),
      last_review_(context.world.now() - review_interval) {
  for (const Unreached& some : silent_before) {
    for (uint32_t index = some.readouts.begin; index < std::min<size_t>(some.readouts.end, polls_.size());
         ++index) {
      polls_[index].silent_before = some.lasted;
      for (const LinkId link : context.config.links_of_readout(index)) {
        was_silent_[context.config.detector.module_of(link).value] = true;
      }
    }
  }
}

/// That leader may not yet have known of a node's silence, or of a link's stall.
void ReadoutWatch::take_over(Instant led_until, std::span<const Arrears> arrears) {
  // What kept the cluster from having a leader may have kept the builders from the nodes, too.
  if (const Instant now = context_.world.now(); now - led_until > longest_takeover) {
    alone_at_ = now;
    // What the last leader had counted by then stands, and this one's count goes on from it.
    for (Poll& poll : polls_) {
      if (poll.silent_before > 0ns && poll.silence.waiting()) {
        poll.silence.heard();
        poll.silence.expect_answer(now);
      }
    }
  }
  modules_.take_over(led_until - context_.config.link_wait - patience, arrears);
  // As if each node had last answered then. Arrears that began later are a part of its silence.
  std::vector<ReadoutState> before(readouts_.size(), {.read_at = led_until - patience});
  for (const auto [link, since] : arrears) {
    ReadoutState& readout = before[context_.config.readout_of(link)];
    readout.last.links.push_back({.link = link, .unreported = readout.read_at - since});
  }
  for (const Node& node : nodes_) {
    ReadoutState& readout = readouts_[node.index];
    if (readout.answers == 0) {
      readout.read_at = before[node.index].read_at;
      readout.last.links = std::move(before[node.index].last.links);
    } else if (served_since(readout) > before[node.index].read_at) {
      modules_.note_new_rings(node.index, before[node.index], served_since(readout));
    }
  }
  has_taken_over_ = true;
}

std::vector<Arrears> ReadoutWatch::arrears() const {
  std::vector<Arrears> all;
  for (const ReadoutState& readout : readouts_) {
    std::ranges::copy(modules_.arrears_of(readout), std::back_inserter(all));
  }
  std::ranges::sort(all, {}, &Arrears::link);
  return all;
}

void ReadoutWatch::on_answer(ReadoutAnswer answer) {
  auto& [index, kept, asked_at, work] = answer;
  polls_[index].silence.heard();
  polls_[index].silent_before = polls_[index].waited = 0ns;
  if (asked_at) {
    clock_.note(index, kept.clock, *asked_at);
  }
  ReadoutState& readout = readouts_[index];
  if (std::exchange(readout.work, work).is_given_up != work.is_given_up) {
    spdlog::warn("new records {} for the samples that {} fails to deliver",
                 work.is_given_up ? "no longer wait" : "wait again", nodes_[index].name);
  }
  if (kept.reuses != readout.last.reuses) {
    reuse_at_ = std::min(reuse_at_, context_.world.now() + reuse_gathering);
  }
  const ReadoutState before{.last = std::exchange(readout.last, std::move(kept)), .read_at = readout.read_at};
  readout.answered_at = context_.world.now();
  // A node's clock may have stepped since it was last measured.
  const Duration age = detector_now() - (readout.last.clock - clock_.lead_of(index));
  readout.read_at = readout.answered_at - std::clamp(age, -patience, patience);
  const bool has_same_rings =
      before.last.served && readout.last.served && before.last.served->begin == readout.last.served->begin;
  if (!has_same_rings && (readout.answers > 0 || has_taken_over_) && served_since(readout) > before.read_at) {
    modules_.note_new_rings(index, before, served_since(readout));
  }
  ++readout.answers;
  if (!readout.last.has_shut_rings) {
    readout.open_rings_reached = readout.last.clock;
  }
  readout.acknowledged = std::max(readout.acknowledged, readout.last.through);
  modules_.note_losses(readout);
}

bool ReadoutWatch::take_reuse() {
  const bool is_due = reuse_at_ <= context_.world.now();
  reuse_at_ = is_due ? never : reuse_at_;
  return is_due;
}

Instant ReadoutWatch::step(const RangeSet<LinkId>& excluded, bool can_commit, int64_t windows) {
  if (!can_commit) {
    alone_at_ = context_.world.now();
  }
  if (context_.world.now() >= last_review_ + review_interval) {
    review(excluded, windows);
  }
  return last_review_ + review_interval;
}

void ReadoutWatch::review(const RangeSet<LinkId>& excluded, int64_t windows) {
  const Instant now = context_.world.now();
  if (now - last_review_ >= own_pause) {
    restart_silences(now);
  }
  const Duration elapsed = now - std::exchange(last_review_, now);
  take_turns(elapsed, windows);
  review_silences(now, elapsed);
  for (const Node& node : nodes_) {
    readouts_[node.index].lead = clock_.lead_of(node.index);
    review_cut_off(node.index, now);
  }
  review_hold_ups();
  awaits_clocks_ = clock_.rests_on_guess();
  modules_.review(now, excluded);
  write_review(now, windows);
}

void ReadoutWatch::write_review(Instant now, int64_t windows) {
  ReadoutReview review{{}, turns_.round(windows), detector_now(), knows_time(), silent_links_, unreachable_};
  review.nodes.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    Poll& poll = polls_[node.index];
    if (poll.is_due) {
      poll.silence.expect_answer(now);
    }
    const ReadoutState& readout = readouts_[node.index];
    review.nodes.push_back({std::exchange(poll.is_due, false), readout.silent_since.has_value(),
                            readout.is_out, readout.is_cut_off, readout.lead});
  }
  PLUCK_CHECK(review_ == nullptr);
  review_ = std::make_shared<const ReadoutReview>(std::move(review));
}

void ReadoutWatch::take_turns(Duration elapsed, int64_t windows) {
  const bool has_asked_all =
      turns_.advance(elapsed, windows, [this](uint32_t node) { polls_[node].is_due = true; });
  if ((has_asked_all || clock_.can_end_first_round()) && clock_.end_round()) {
    modules_.note_clock_change();
  }
}

/// A node may have answered, or been there to be asked, while this one was frozen.
void ReadoutWatch::restart_silences(Instant now) {
  for (const Node& node : nodes_) {
    if (Silence& silence = polls_[node.index].silence; silence.waiting() && !readouts_[node.index].is_out) {
      silence.heard();
      silence.expect_answer(now);
    }
  }
}

void ReadoutWatch::review_silences(Instant now, Duration elapsed) {
  // Silence all round says that this node is cut off, and nothing about the readout nodes.
  if (!context_.builders.any_answers()) {
    alone_at_ = now;
  }
  const bool can_judge = now >= alone_at_ + time_to_reconnect;
  const Duration longest_wait = context_.config.ring_length();
  bool outs_changed = false;
  for (const Node& node : nodes_) {
    ReadoutState& readout = readouts_[node.index];
    const Silence& silence = polls_[node.index].silence;
    Duration& waited = polls_[node.index].waited;
    waited = silence.has_lasted(elapsed, now) ? waited + (alone_at_ < now - elapsed ? elapsed : 0ns) : 0ns;
    // One stall begins the wait anew, which makes it twice as long at most. Further ones must not do so for
    // ever.
    const bool has_waited_in_full = silence.has_lasted(longest_wait, now) &&
                                    (now >= alone_at_ + longest_wait || waited >= 2 * longest_wait);
    const bool is_out =
        is_given_up(node.index) || (can_judge && (has_waited_in_full || was_out_before(node.index, now)));
    readout.silent_since.reset();
    if (is_out || silence.has_lasted(patience, now)) {
      readout.silent_since = silence.reaches(0ns);
      clock_.forget(node.index);
    }
    if (std::exchange(readout.is_out, is_out) != is_out) {
      spdlog::warn("new records {} for {}", is_out ? "no longer wait" : "wait again", node.name);
      outs_changed = true;
    }
  }
  if (outs_changed) {
    unreachable_ = links_of([this](uint32_t node) { return readouts_[node].is_out; });
  }
}

bool ReadoutWatch::is_given_up(uint32_t readout) const {
  const ReadoutState& state = readouts_[readout];
  return state.is_out && state.answered_at <= state.silent_since;
}

/// The count begins anew after a time in which this leader may have been the one cut off, unless the node had
/// been waited for in full by then.
Duration ReadoutWatch::silent_for(uint32_t readout, Instant now) const {
  const Poll& poll = polls_[readout];
  const Instant since = std::min(now, poll.silence.reaches(0ns));
  const bool was_waited_for =
      readouts_[readout].is_out || poll.silent_before >= context_.config.ring_length();
  return was_waited_for || alone_at_ <= since ? poll.silent_before + (now - since) : now - alone_at_;
}

/// One that fails to deliver is left out. No standby would do better, and each would take new promises from
/// it.
std::vector<Unreached> ReadoutWatch::silent_nodes() const {
  std::vector<Unreached> ranges;
  const Instant now = context_.world.now();
  for (uint32_t index = 0; silent_links_ != nullptr && index < readouts_.size(); ++index) {
    if (!readouts_[index].silent_since || !polls_[index].silence.waiting() ||
        readouts_[index].work.failing_since) {
      continue;
    }
    const Duration lasted = silent_for(index, now);
    if (ranges.empty() || ranges.back().readouts.end != index ||
        std::chrono::abs(ranges.back().lasted - lasted) > silent_together) {
      ranges.push_back({{index, index}, lasted});
    }
    ++ranges.back().readouts.end;
    ranges.back().lasted = std::min(ranges.back().lasted, lasted);
  }
  ranges.resize(std::min(ranges.size(), most_silent_ranges));
  return ranges;
}

void ReadoutWatch::review_hold_ups() {
  // A link with any other trouble is not waited for.
  const auto is_long_awaited = [](const LinkProgress& link) {
    return (!link.trouble || link.trouble == LinkTrouble::late || link.trouble == LinkTrouble::skipping) &&
           link.unreported >= long_stall;
  };
  bool has_changed = false;
  for (const Node& node : nodes_) {
    const ReadoutState& readout = readouts_[node.index];
    const bool holds_up = readout.silent_since || readout.is_cut_off || readout.work.failing_since ||
                          std::ranges::any_of(readout.last.links, is_long_awaited);
    has_changed = std::exchange(polls_[node.index].holds_up, holds_up) != holds_up || has_changed;
  }
  if (has_changed) {
    RangeSet<LinkId> links = links_of([this](uint32_t node) { return polls_[node].holds_up; });
    silent_links_ = links.empty() ? nullptr : std::make_shared<const RangeSet<LinkId>>(std::move(links));
  }
}

RangeSet<LinkId> ReadoutWatch::links_of(absl::FunctionRef<bool(uint32_t readout)> is_wanted) const {
  RangeSet<LinkId> links;
  for (LinkId link; link.value < context_.config.detector.links(); ++link) {
    if (is_wanted(context_.config.readout_of(link))) {
      links.add({link, link + 1});
    }
  }
  return links;
}

void ReadoutWatch::review_cut_off(uint32_t readout, Instant now) {
  const BuilderWatch& builders = context_.builders;
  const bool is_silent = readouts_[readout].silent_since.has_value();
  const bool is_connected = builders.next_that_reaches(readout, 0).has_value();
  Instant& mute_since = polls_[readout].mute_since;
  mute_since = is_silent && is_connected ? std::min(mute_since, now) : never;
  Instant& since = polls_[readout].cut_off_since;
  since = !is_silent && !is_connected && builders.any_answers() ? std::min(since, now) : never;
  readouts_[readout].is_cut_off = since <= now - time_to_reconnect;
}

std::vector<uint32_t> ReadoutWatch::cut_off() const {
  return nodes_where([this](uint32_t readout) { return readouts_[readout].is_cut_off; });
}

/// Under load a Keep is large too, so such a node may be silent though the builders connect to it.
std::vector<uint32_t> ReadoutWatch::failing() const {
  return nodes_where([this](uint32_t readout) {
    return readouts_[readout].work.failing_since || polls_[readout].mute_since <= last_review_ - patience;
  });
}

std::vector<uint32_t> ReadoutWatch::nodes_where(absl::FunctionRef<bool(uint32_t readout)> is_wanted) const {
  std::vector<uint32_t> readouts;
  for (const Node& node : nodes_) {
    if (is_wanted(node.index)) {
      readouts.push_back(node.index);
    }
  }
  return readouts;
}

/// A new leader need not wait a whole buffer again for a node that neither earlier leaders nor the builders
/// have reached.
bool ReadoutWatch::was_out_before(uint32_t readout, Instant now) const {
  return readouts_[readout].answers == 0 && polls_[readout].silence.has_lasted(first_listen, now) &&
         silent_for(readout, now) >= context_.config.ring_length() &&
         context_.builders.unreached_for(readout) >= context_.config.ring_length();
}

}  // namespace pluck
