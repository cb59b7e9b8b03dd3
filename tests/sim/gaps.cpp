#include "sim/gaps.h"

#include <ranges>

#include "log/dumps.h"
#include "ring/link_clock.h"

namespace pluck::sim {
namespace {

/// For connections to come back, and for the leader to hear that they have.
constexpr Duration time_to_reconnect = 1500ms;
/// For a new leader to dial the writers of dumps and to give them their orders.
constexpr Duration time_to_order = 100ms;
/// For the leader to measure a clock's lead and to tell its node.
constexpr Duration time_to_tell_lead = 1s;
/// Clocks that are closer than this may count as equal.
constexpr Duration least_lead = 200ms;
/// The log may put the end of a module's last record this much too late. See RecordedTimes.
constexpr Duration recorded_slack = 100ms;
/// What a hold area needs beside the lead and the claims.
constexpr Duration room_beside_lead = 500ms;
/// For a dump's writer to sync a sample and the manifest that names it.
constexpr Duration time_to_store = 3s;
/// By how much the leader's time may differ from a readout host's while no clock has been set.
constexpr Duration clocks_apart = 1s;

}  // namespace

GapChecker::GapChecker(SimLoop& loop, const Config& config, const Ledger& ledger, Findings& findings)
    : loop_(loop),
      config_(config),
      ledger_(ledger),
      findings_(findings),
      readouts_(config.nodes_of(Role::readout).size()),
      troubles_by_storage_node_(config.nodes_of(Role::storage).size()) {}

void GapChecker::note_links_start(uint32_t readout) {
  readouts_[readout].link_starts.push_back(loop_.elapsed());
}

void GapChecker::note_links_killed(uint32_t readout, Duration length) {
  readouts_[readout].links_dead.add(from_now(length));
  note_links_frozen(readout, length);
}

void GapChecker::note_links_frozen(uint32_t readout, Duration length) {
  readouts_[readout].links_stopped.add(from_now(length + link_turn));
}

void GapChecker::note_unreachable(uint32_t readout, Duration length) {
  readouts_[readout].unreachable.add(from_now(length + time_to_reconnect));
  readouts_[readout].out.add(from_now(length + time_to_reconnect));
}

void GapChecker::note_cut(NodeId from, NodeId to, Duration length) {
  const Range<Duration> cut = from_now(length + time_to_reconnect);
  for (const auto& [one, other] : {std::pair(from, to), std::pair(to, from)}) {
    const auto readout = index_of(peer_of(one), config_.nodes_of(Role::readout));
    const auto storage = index_of(peer_of(other), config_.nodes_of(Role::storage));
    if (readout) {
      readouts_[*readout].unreachable.add(cut);
    }
    if (storage) {
      storage_troubles_.add(cut);
    }
    if (readout && storage) {
      readouts_[*readout].cut_from_disks[StorageId{*storage}].add(cut);
    }
  }
}

void GapChecker::note_memory_lost(uint32_t readout, Duration length) {
  readouts_[readout].memory_losses.push_back(from_now(length));
}

void GapChecker::note_storage_trouble(StorageId node, Duration length) {
  troubles_by_storage_node_[node.value].add(from_now(length + time_to_reconnect));
  storage_troubles_.add(from_now(length + time_to_reconnect));
}

void GapChecker::note_clock(uint32_t readout, Duration offset) {
  readouts_[readout].clock.set(loop_.elapsed(), offset - readouts_[readout].skew);
}

void GapChecker::check(const LoggedTrigger& trigger) const {
  for (const Gap& gap : trigger.missing) {
    const DetectorTime origin = loop_.clock() - loop_.elapsed();
    findings_.require(is_excused(trigger, gap), "complete",
                      "{}, announced at {:.3f} and saved at {:.3f}, lacks {:.4f} to {:.4f} of link {} as {}",
                      name_of(trigger.accepted.trigger), seconds(trigger.announced_at.value_or(0s)),
                      seconds(*trigger.saved_at), seconds(config_.detector.time_of(gap.range.begin) - origin),
                      seconds(config_.detector.time_of(gap.range.end) - origin), gap.link,
                      name_of(gap.reason));
  }
}

bool GapChecker::is_excused(const LoggedTrigger& trigger, const Gap& gap) const {
  const Readout& readout = readouts_[config_.readout_of(gap.link)];
  const Duration saved_at = *trigger.saved_at;
  const DetectorTime origin = loop_.clock() - loop_.elapsed() + readout.skew;
  const Range<Duration> taken{config_.detector.time_of(gap.range.begin) - origin,
                              config_.detector.time_of(gap.range.end - 1) - origin + 1ns};
  const Range<Duration> life{trigger.submitted_at, saved_at + 1ns};
  if (gap.reason == GapReason::excluded) {
    return ledger_.was_ever(life, [&](const LoggedPage& page) { return page.excluded.contains(gap.link); });
  }
  const bool is_dump = trigger.accepted.decision.dump;
  if (is_dump && (is_given_up_early(trigger, taken) || surely_stored(trigger, gap.link).overlaps(taken))) {
    return false;
  }
  if (gap.reason == GapReason::readout_unreachable) {
    const std::optional<Duration> announced_at = trigger.announced_at;
    return std::ranges::any_of(readout.unreachable.ranges, [&](Range<Duration> outage) {
      // A dump is called `accepted` without the nodes that were given up before they had its order.
      const bool is_promised = announced_at && (!is_dump || *announced_at < outage.begin + config_.buffer);
      return outage.overlaps(life) && saved_at - outage.begin >= config_.buffer &&
             outage.size() >= config_.buffer && (!is_promised || is_written_off(trigger, gap.link, life));
    });
  }
  // A step at the very end of a frame also costs the next. The window may hold only the end of the first.
  const SampleIndex frame_begin = start_of_frame(gap.range.begin);
  if (gap.reason == GapReason::link_gap && gap.range.end <= frame_begin + 2 * frame_samples &&
      readout.clock.was_slow_at({config_.detector.time_of(frame_begin) - origin, taken.end})) {
    return true;
  }
  if (marks_a_recorded_time(gap, taken.begin, saved_at)) {
    return true;
  }
  const Duration claimed_by = std::min(saved_at, trigger.announced_at.value_or(saved_at));
  RangeSet<Duration> explained = unwritten(gap.link, readout, saved_at);
  RangeSet<Duration> troubles = explained;
  troubles.add(readout.links_stopped);
  troubles.add(readout.unreachable);
  explained.add(readout.clock.confused(config_, troubles, claimed_by, saved_at));
  explained.add(readout.clock.disturbed(config_, claimed_by, saved_at));
  if (gap.reason == GapReason::overwritten) {
    // `accepted` promises all of a trigger's samples, by claims that are younger than its decision. Only
    // their loss excuses anything.
    const bool is_promised = trigger.announced_at && !is_dump;
    const Duration claimed = is_promised ? trigger.submitted_at : claimed_by;
    const Duration kept_from =
        has_lost_interim(trigger, gap.link) ? saved_at : claimed_again_by(readout, claimed, trigger);
    if (!is_promised || kept_from > claimed) {
      explained.add(
          {taken.begin, kept_from + lead_that_costs(readout, taken.begin, trigger) - config_.buffer});
    }
  }
  if (gap.reason == GapReason::overwritten && is_dump) {
    explained.add(unwritable(readout, claimed_by, saved_at));
  }
  for (const Range<Duration> loss : readout.only_copies_lost.ranges) {
    if (is_dump && taken.begin <= loss.begin && loss.begin < saved_at) {
      explained.add({taken.begin, loss.end + time_to_store});
    }
  }
  if (gap.reason == GapReason::not_arrived) {
    explained.add(readout.clock.given_up(config_, life));
  }
  return (RangeSet<Duration>{{taken}} - explained).empty();
}

/// By an operator, or by a leader that had cause: no log of a trial is long enough to be one.
bool GapChecker::is_written_off(const LoggedTrigger& trigger, LinkId link, Range<Duration> life) const {
  const auto has_write_off = [&](const LoggedPage& page) {
    return std::ranges::any_of(page.header.state.absent_readouts, [&](const AbsentReadout& absent) {
      const TriggerId id = trigger.accepted.trigger;
      return absent.readout == config_.readout_of(link) &&
             (id <= absent.written_off || (trigger.accepted.decision.dump && id <= absent.dumps_written_off));
    });
  };
  const auto has_all_dumps = [](const LoggedPage& page) {
    return page.header.state.dumps.open.size() >= max_open_dumps;
  };
  const bool may_lack_room =
      config_.archive.is_on() && (config_.storage_quota_bytes > 0 || storage_troubles_.overlaps(life));
  return ledger_.was_ever(life, [&](const LoggedPage& page) { return page.excluded.contains(link); }) ||
         (ledger_.was_ever(life, has_write_off) &&
          (may_lack_room || (trigger.accepted.decision.dump && ledger_.was_ever(life, has_all_dumps))));
}

/// If a dump was accepted under right clocks, every leader can know that these samples were still to come
/// (T5).
bool GapChecker::is_given_up_early(const LoggedTrigger& dump, Range<Duration> taken) const {
  const auto was_right = [&](const Readout& each) { return each.clock.was_right({0s, dump.accepted_at}); };
  return taken.end > *dump.saved_at + clocks_apart && std::ranges::all_of(readouts_, was_right);
}

/// The times of the samples that were on a disk before the first fault that could concern them.
Range<Duration> GapChecker::surely_stored(const LoggedTrigger& dump, LinkId link) const {
  const Readout& readout = readouts_[config_.readout_of(link)];
  Range<Duration> calm{dump.announced_at.value_or(*dump.saved_at), *dump.saved_at};
  if (readout.only_copies_lost.overlaps({dump.submitted_at - time_to_store, calm.end}) ||
      !readout.clock.was_right({0s, calm.end}) ||
      std::ranges::count(config_.simulation.faults, link, &LinkFault::link) > 0) {
    return {};
  }
  for (const RangeSet<Duration>* faults :
       {&readout.unreachable, &readout.links_stopped, &storage_troubles_}) {
    for (const Range<Duration> fault : faults->ranges) {
      calm.end = fault.end > dump.submitted_at ? std::min(calm.end, fault.begin) : calm.end;
    }
  }
  const Range<Duration> stored{calm.begin, calm.end - time_to_store};
  return stored.empty() ? Range<Duration>{} : stored;
}

/// The times of the samples that were in the ring or the hold area of a dump's writer while it was out or had
/// no sound disk, and had left the buffer when it was back. Any other cut counts only if it can have kept the
/// order from the writer: before the dump was announced, or after the writer was out.
RangeSet<Duration> GapChecker::unwritable(const Readout& readout, Duration claimed_by,
                                          Duration saved_at) const {
  RangeSet<Duration> outages = storage_troubles_;
  for (StorageId node; node.value < troubles_by_storage_node_.size(); ++node) {
    RangeSet<Duration> troubles = troubles_by_storage_node_[node.value];
    if (const auto cuts = readout.cut_from_disks.find(node); cuts != readout.cut_from_disks.end()) {
      troubles.add(cuts->second);
    }
    outages = outages & troubles;
  }
  for (const Range<Duration> outage : readout.unreachable.ranges) {
    if (outage.begin < claimed_by || readout.out.overlaps(outage)) {
      outages.add(outage);
    }
  }
  RangeSet<Duration> times;
  for (const Range<Duration> outage : outages.ranges) {
    if (outage.begin <= saved_at) {
      times.add({outage.begin - config_.ring_length(), outage.end - config_.buffer});
    }
  }
  return times;
}

/// Claims go with a host's memory, also those on samples that are yet to be taken. Only a leader renews them.
Duration GapChecker::claimed_again_by(const Readout& readout, Duration claimed_by,
                                      const LoggedTrigger& trigger) const {
  Duration renewed_by = claimed_by;
  for (const Range<Duration> loss : readout.memory_losses) {
    if (claimed_by <= loss.begin && loss.begin < *trigger.saved_at) {
      Duration reached = reached_by(loss, trigger);
      for (const Range<Duration> outage : readout.unreachable.ranges) {
        if (outage.contains(reached)) {
          reached = reached_by({outage.begin, outage.end - time_to_reconnect}, trigger);
        }
      }
      renewed_by = std::max(renewed_by, reached);
    }
  }
  return renewed_by;
}

/// When a leader had surely reached the rings that were made after this loss, if that was before the record.
Duration GapChecker::reached_by(Range<Duration> loss, const LoggedTrigger& trigger) const {
  // The first leader of a new etcd commits the last pages of one that may have died before the loss.
  const auto is_left_over = [&](const LoggedPage& page) {
    return page.header.written_at < loop_.clock() - loop_.elapsed() + loss.begin &&
           std::ranges::none_of(
               ledger_.pages(),
               [&](const LoggedPage& other) {
                 return other.header.epoch == page.header.epoch && other.committed_at > page.committed_at;
               });
  };
  const auto led = std::ranges::find_if(ledger_.pages(), [&](const LoggedPage& page) {
    return !page.is_opening && page.committed_at >= loss.end + time_to_reconnect && !is_left_over(page);
  });
  if (led == ledger_.pages().end()) {
    return *trigger.saved_at;
  }
  // Its Keep goes out before its first page, but its orders need not.
  const LoggedPage& before = *std::prev(led);
  const Duration ordered =
      trigger.accepted.decision.dump && before.is_opening ? before.committed_at + time_to_order : 0s;
  return std::min(*trigger.saved_at, std::max(led->committed_at, ordered));
}

/// Rings that are made again faster than any real host boots may take their first times for spent. One
/// sample of a module's first link on that node then marks each record of those times.
bool GapChecker::marks_a_recorded_time(const Gap& gap, Duration taken, Duration saved_at) const {
  const uint32_t node = config_.readout_of(gap.link);
  LinkId first = config_.detector.links_of(config_.detector.module_of(gap.link)).begin;
  while (config_.readout_of(first) != node) {
    ++first;
  }
  return gap.reason == GapReason::link_gap && gap.range.size() == 1 && gap.link == first &&
         std::ranges::any_of(readouts_[node].memory_losses, [&](Range<Duration> loss) {
           return loss.size() < recorded_slack && loss.end < saved_at && taken < loss.begin + recorded_slack;
         });
}

/// By how much the host's clock may have shortened the buffer for a sample. A node that knows its lead makes
/// up for it, if it has the room.
Duration GapChecker::lead_that_costs(const Readout& readout, Duration taken,
                                     const LoggedTrigger& trigger) const {
  const Duration saved_at = *trigger.saved_at;
  const Duration claimed_by = std::min(saved_at, trigger.announced_at.value_or(saved_at));
  const Duration lead = readout.clock.lead({std::min(taken, trigger.submitted_at), claimed_by + 1ns});
  if (lead < least_lead || lead > config_.buffer - least_lead) {
    return lead;
  }
  const Duration left_buffer = std::min(taken + config_.buffer - lead, claimed_by);
  const Range<Duration> during{left_buffer - time_to_tell_lead, saved_at + 1ns};
  const bool is_steady = readout.clock.offsets_at(during.begin).begin == lead &&
                         readout.clock.offsets_at(claimed_by).begin == lead;
  const bool is_kept = is_steady && knew_its_lead(readout, during) &&
                       most_claimed(during) + lead + room_beside_lead <= config_.hold;
  return is_kept ? 0ns : lead;
}

/// That is certain if one leader was at work, and the other nodes gave it the right time by a majority.
bool GapChecker::knew_its_lead(const Readout& readout, Range<Duration> during) const {
  const auto is_sound = [&](const Readout& each) {
    return abs(each.skew) < least_lead / 4 && !each.unreachable.overlaps(during) &&
           (&each == &readout || each.clock.was_right(during));
  };
  const auto has_page = [this](Range<Duration> moments, bool is_opening) {
    return std::ranges::any_of(ledger_.pages(), [&](const LoggedPage& page) {
      return page.is_opening == is_opening && moments.contains(page.committed_at);
    });
  };
  return readouts_.size() >= 3 && std::ranges::all_of(readouts_, is_sound) && !has_page(during, true) &&
         has_page({during.begin + time_to_tell_lead / 2, during.begin + time_to_tell_lead}, false);
}

/// At most, on any link.
Duration GapChecker::most_claimed(Range<Duration> during) const {
  const Duration frame = config_.detector.sample_period * frame_samples;
  Duration sum{};
  for (const auto& [id, trigger] : ledger_.triggers()) {
    if (during.overlaps({trigger.submitted_at, trigger.saved_at.value_or(during.end) + time_to_reconnect})) {
      sum += trigger.accepted.decision.before + trigger.accepted.decision.after + 2 * frame;
    }
  }
  return sum;
}

/// An interim record ends the claims on the links that it has. If its page is lost, a later leader can only
/// fetch them again.
bool GapChecker::has_lost_interim(const LoggedTrigger& trigger, LinkId link) const {
  return std::ranges::any_of(trigger.interim, [&](const auto& entry) {
    const auto& [page, awaited] = entry;
    const auto lost = lost_pages_.find(page);
    const auto epoch_of = [this](PageNumber number) {
      return ledger_.pages().at(number.value - 1).header.epoch;
    };
    return lost != lost_pages_.end() && lost->second < trigger.saved_at && !awaited.contains(link) &&
           epoch_of(page) < epoch_of(trigger.saved_in.value());
  });
}

/// The times of the samples that the link never wrote, or that went with its host's memory.
RangeSet<Duration> GapChecker::unwritten(LinkId link, const Readout& readout, Duration saved_at) const {
  const Duration frame = config_.detector.sample_period * frame_samples;
  RangeSet<Duration> times{{{-24h, readout.link_starts.front()}}};
  for (const Range<Duration> stop : readout.links_stopped.ranges) {
    // After a short freeze the links catch up.
    if (readout.links_dead.overlaps(stop) || stop.size() >= std::min(config_.link_wait, config_.buffer)) {
      times.add({stop.begin - link_turn, stop.end + frame});
    }
  }
  for (const Range<Duration> loss : readout.memory_losses) {
    times.add({-24h, loss.begin < saved_at ? loss.end : -24h});
  }
  for (const LinkFault& fault : config_.simulation.faults) {
    for (const Duration start : fault.link == link ? readout.link_starts : std::vector<Duration>{}) {
      const Range<Duration> offsets = readout.clock.offsets_at(start);  // The fault counts from its stamp.
      const Duration begin = start + fault.start;
      const Range<Duration> stamps{begin + offsets.begin - frame, begin + offsets.end + fault.length + frame};
      // A step of its host's clock gives the link a new boot, which may be wrong from its start. Its return
      // is then a correction. So it is after a freeze that a simulated link cannot make up for.
      const bool has_stepped = !readout.clock.was_right({begin - frame, begin + fault.length + frame}) &&
                               (readout.clock.stepped_at(stamps) || readout.clock.was_slow_at(stamps));
      const bool has_thawed = config_.links.are_simulated() &&
                              std::ranges::any_of(readout.links_stopped.ranges, [&](Range<Duration> stop) {
                                return stop.size() > config_.buffer && stamps.contains(stop.end);
                              });
      const bool may_be_corrected = fault.kind == LinkFault::Kind::clock_jump && (has_stepped || has_thawed);
      const Duration proof = may_be_corrected ? link_clock_proof + frame : 0ns;
      times.add({stamps.begin, stamps.end + proof});
      // A link that is frozen while it counts as stalled stays silent, however short the freeze.
      for (const Range<Duration> stop : readout.links_stopped.ranges) {
        if (fault.length >= config_.link_wait && stop.contains(stamps.end)) {
          times.add({stamps.end, stop.end + frame});
        }
      }
    }
  }
  return times;
}

}  // namespace pluck::sim
