#include "trigger/peers/claim_book.h"

#include <map>

namespace pluck {
namespace {

/// The Keeps between two reviews share this many ranges, which is a few milliseconds of work. Each may have a
/// few in any case.
constexpr size_t ranges_per_review = 1U << 17;
constexpr size_t least_ranges = 256;
constexpr size_t most_unanswered = 8;
constexpr size_t most_spans = 256;

void widen(SampleSet& spans, const SampleSet& more) {
  spans.add(more);
  if (spans.ranges.size() > most_spans) {
    spans.coarsen(most_spans / 4);
  }
}

}  // namespace

ClaimBook::ClaimBook(const Config& config, Epoch epoch)
    : epoch_(epoch),
      readouts_(config.nodes_of(Role::readout).size()),
      demand_(config.detector.modules),
      listings_(config.detector.modules) {
  std::map<std::vector<uint32_t>, uint32_t> known_groups;
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    const ModuleId module{static_cast<uint32_t>(group_of_.size())};
    Group group;
    for (const LinkRun& run : runs) {
      std::vector<ModuleId>& served = readouts_[run.readout].modules;
      if (served.empty() || served.back() != module) {
        served.push_back(module);
        group.readouts.push_back(run.readout);
      }
    }
    const auto [known, is_new] = known_groups.emplace(group.readouts, groups_.size());
    group_of_.push_back(known->second);
    if (is_new) {
      for (const uint32_t readout : groups_.emplace_back(std::move(group)).readouts) {
        readouts_[readout].groups.push_back(known->second);
      }
    }
  }
  std::ranges::for_each(readouts_, start_afresh);
}

void ClaimBook::start_afresh(Readout& readout) {
  readout.base = 0;
  readout.behind.assign(readout.modules.size(), {{all_time}});
  readout.unanswered.clear();
  readout.is_urgent = true;
}

int64_t ClaimBook::claim(const Trigger& trigger) {
  claimed_ = trigger.id;
  const SampleRange frames = whole_frames(trigger.samples);
  count_windows(trigger, 1);
  if (frames.begin < endangered_) {
    for (const ModuleId module : trigger.modules) {
      for (const uint32_t readout : readouts_of(module)) {
        readouts_[readout].is_urgent = true;
      }
    }
  }
  return demand_.add(frames, trigger.modules);
}

void ClaimBook::release(const Trigger& trigger) {
  demand_.remove(whole_frames(trigger.samples), trigger.modules);
  count_windows(trigger, -1);
}

void ClaimBook::count_windows(const Trigger& trigger, int64_t sign) {
  windows_ += sign * std::ssize(trigger.modules);
  for (const ModuleId module : trigger.modules) {
    groups_[group_of_[module.value]].windows += sign;
  }
}

int64_t ClaimBook::most_windows_at(ModuleId module) const {
  int64_t most = 0;
  for (const uint32_t readout : readouts_of(module)) {
    int64_t windows = 0;
    for (const uint32_t group : readouts_[readout].groups) {
      windows += groups_[group].windows;
    }
    most = std::max(most, windows);
  }
  return most;
}

void ClaimBook::spread_changes(ModuleId module) {
  const SampleSet changed = demand_.take_changed(module);
  if (changed.empty()) {
    return;
  }
  listings_[module.value] = {};
  for (const uint32_t index : readouts_of(module)) {
    Readout& readout = readouts_[index];
    const auto place = std::ranges::lower_bound(readout.modules, module) - readout.modules.begin();
    widen(readout.behind[place], changed);
    for (Unanswered& keep : readout.unanswered) {
      widen(keep.behind[place], changed);
    }
  }
}

/// For as much of the spans as there is room.
ClaimBook::Listing ClaimBook::list_claims(ModuleId module, const SampleSet& spans, size_t room) const {
  Listing listing;
  for (auto span = spans.ranges.begin(); span != spans.ranges.end() && room > 0; ++span) {
    const std::vector<SampleRange> needed = demand_.ranges(module, *span, room);
    listing.claims.insert(listing.claims.end(), needed.begin(), needed.end());
    room -= needed.size();
    listing.spans.add({span->begin, room > 0 ? span->end : needed.back().end});
  }
  return listing;
}

/// Adds the module's claims within the spans, as far as there is room. Returns the spans that are left.
SampleSet ClaimBook::put_claims(ModuleId module, const SampleSet& spans, size_t& room, Keep& keep) {
  if (spans.empty()) {
    return {};
  }
  Listing& listing = listings_[module.value];
  if (listing.spans != spans || listing.claims.size() >= room) {
    listing = list_claims(module, spans, room);
  }
  room -= listing.claims.size();
  if (!listing.spans.empty()) {
    keep.changes->spans.push_back({module, listing.spans.ranges});
  }
  if (!listing.claims.empty()) {
    keep.claims.push_back({module, listing.claims});
  }
  return spans - listing.spans;
}

Keep ClaimBook::next_keep(uint32_t index) {
  Readout& readout = readouts_[index];
  Keep keep{.epoch = epoch_, .serial = ++serial_, .through = claimed_, .changes = KeepChanges{readout.base}};
  // A silent node falls ever further behind, and what it is sent is most likely lost.
  const size_t allowed = readout.is_passed_over ? 0 : ranges_left_;
  size_t room = allowed + least_ranges;
  Unanswered sent{keep.serial};
  sent.behind.reserve(readout.modules.size());
  keep.claims.reserve(readout.modules.size());
  keep.changes->spans.reserve(readout.modules.size());
  for (size_t place = 0; place < readout.modules.size(); ++place) {
    spread_changes(readout.modules[place]);
    sent.behind.push_back(put_claims(readout.modules[place], readout.behind[place], room, keep));
  }
  ranges_left_ -= allowed - std::min(allowed, room - std::min(room, least_ranges));
  keep.changes->is_last = std::ranges::all_of(sent.behind, &SampleSet::empty);
  readout.is_urgent = !keep.changes->is_last && !readout.is_passed_over;
  readout.unanswered.push_back(std::move(sent));
  if (readout.unanswered.size() > most_unanswered) {
    readout.unanswered.pop_front();
  }
  return keep;
}

void ClaimBook::on_kept(uint32_t index, const Kept& kept) {
  Readout& readout = readouts_[index];
  if (kept.serial < readout.base) {
    return;
  }
  readout.acknowledged = kept.through;
  const auto answered = std::ranges::find(readout.unanswered, kept.serial, &Unanswered::serial);
  if (answered == readout.unanswered.end()) {
    return;
  }
  if (kept.lacks_base) {
    start_afresh(readout);
    return;
  }
  readout.base = kept.serial;
  readout.behind = std::move(answered->behind);
  readout.unanswered.erase(readout.unanswered.begin(), std::next(answered));
}

void ClaimBook::pass_over(uint32_t readout, bool is_silent) {
  const bool was_silent = std::exchange(readouts_[readout].is_passed_over, is_silent);
  if (was_silent && !is_silent) {
    has_return_ = true;
    readouts_[readout].is_urgent = true;
  }
}

void ClaimBook::review() {
  ranges_left_ = ranges_per_review;
  secured_ = claimed_;
  any_passed_over_ = false;
  for (const Readout& readout : readouts_) {
    if (readout.is_passed_over) {
      any_passed_over_ = true;
    } else {
      secured_ = std::min(secured_, readout.acknowledged);
    }
  }
}

bool ClaimBook::awaits_silent_node(const Trigger& trigger) const {
  const auto lags = [&](uint32_t readout) { return readouts_[readout].acknowledged < trigger.id; };
  return any_passed_over_ && std::ranges::any_of(trigger.modules, [&](ModuleId module) {
           return std::ranges::any_of(readouts_of(module), lags);
         });
}

}  // namespace pluck
