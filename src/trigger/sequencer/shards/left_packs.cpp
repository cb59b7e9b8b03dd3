#include "trigger/sequencer/shards/left_packs.h"

#include <spdlog/spdlog.h>

#include "trigger/shard/planning/coverage.h"

namespace pluck {
namespace {

/// For a builder to finish the packs that it has in hand, and answer.
constexpr Duration longest_gathering = longest_listing_delay + 100ms;

}  // namespace

LeftPacks::LeftPacks(const TriggerContext& context, const LogWriter& log, const Needs& needs,
                     const ReadoutWatch& readouts)
    : context_(context), log_(log), needs_(needs), readouts_(readouts) {}

void LeftPacks::ask() {
  const std::optional<SampleIndex> first = needs_.first_needed();
  if (!first) {
    return;
  }
  state_ = State::gathering;
  asked_at_ = context_.world.now();
  const std::span<const Node> builders = context_.builders.nodes();
  const AskStoredParts ask{log_.epoch(), *first, max_stored_parts_weight / builders.size()};
  for (const Node& builder : builders) {
    const Peer peer = peer_of(builder);
    if (context_.world.is_open(peer)) {
      context_.world.send(peer, ask);
      awaited_.insert(builder.index);
    }
  }
}

void LeftPacks::on_list(uint32_t builder, StoredPartList list) {
  if (is_gathering() && list.epoch == log_.epoch() && awaited_.erase(builder) > 0) {
    std::ranges::move(list.parts, std::back_inserter(parts_));
  }
}

bool LeftPacks::has_all_answers() const {
  const auto answers = [this](uint32_t builder) { return context_.builders.has_answered_for(builder, 0ns); };
  const auto is_unheard = [](const ReadoutState& readout) {
    return readout.answers == 0 && !readout.silent_since;
  };
  return std::ranges::none_of(awaited_, answers) &&
         (parts_.empty() || std::ranges::none_of(readouts_.modules().readouts(), is_unheard));
}

void LeftPacks::step() {
  if (state_ == State::none) {
    return;
  }
  const Duration elapsed = context_.world.now() - asked_at_;
  if (is_gathering() && (elapsed >= longest_gathering || has_all_answers())) {
    begin_use();
  }
  // By then every window with samples from before the takeover has been planned. What its tasks have taken
  // is shared for a while longer.
  const Duration sharing = Coverage::length(context_.config);
  const Duration in_use = longest_gathering + sharing + context_.config.longest_lag();
  if (elapsed > in_use + sharing) {
    forget();
  } else if (elapsed > in_use) {
    index_ = nullptr;
  }
}

/// A timestamp names a sample only if its link has used it once, which only its readout node can tell.
/// That knows nothing of a pack which is older than its rings.
RangeSet<LinkId> LeftPacks::links_of_one_pass(const StoredPart& part) const {
  const Config& config = context_.config;
  const std::span<const ReadoutState> readouts = readouts_.modules().readouts();
  RangeSet<LinkId> links;
  for (const LinkRange range : part.links.ranges) {
    for (LinkId link = range.begin; link < range.end && link.value < config.detector.links(); ++link) {
      const ReadoutState& readout = readouts[deal(link, config.detector, config.layout, readouts.size())];
      if (readout.last.served && readout.last.reuses == 0 &&
          readout.answered_at - readout.last.served->size() <= asked_at_ - part.age) {
        links.add({link, link + 1});
      }
    }
  }
  return links;
}

void LeftPacks::begin_use() {
  state_ = State::in_use;
  if (!parts_.empty()) {
    spdlog::info("room is short, so records may name {} packs of earlier leaders", parts_.size());
  }
  const Config& config = context_.config;
  const auto index = std::make_shared<LeftPackIndex>(config.detector);
  for (StoredPart& part : std::exchange(parts_, {})) {
    if (part.age >= 0ns && part.age <= std::chrono::years{1}) {
      part.links = links_of_one_pass(part);
      stored_since_ = std::min(stored_since_, asked_at_ - part.age);
      // A pack that is older than its samples has them from before the clocks were set back.
      const DetectorTime latest = readouts_.detector_now() - part.age + config.buffer;
      index->add(std::move(part),
                 config.detector.samples_in({DetectorTime{}, std::max(latest, DetectorTime{})}));
    }
  }
  index_ = index;
}

void LeftPacks::forget() {
  state_ = State::none;
  parts_ = {};
  index_ = nullptr;
  stored_since_ = never;
}

}  // namespace pluck
