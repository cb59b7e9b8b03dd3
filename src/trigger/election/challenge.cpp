#include "trigger/election/challenge.h"

#include "trigger/model/lead_timers.h"

namespace pluck {
namespace {

constexpr Duration patience = takeover_delay;
/// A storage node's answer that comes so soon may have been under way when it failed.
constexpr Duration time_under_way = 100ms;

bool lasts(Silence& reason, bool holds, Duration length, Instant now) {
  if (holds) {
    reason.expect_answer(now);
  } else {
    reason.heard();
  }
  return reason.has_lasted(length, now);
}

}  // namespace

Challenge::Challenge(const TriggerContext& context, bool was_deposed)
    : context_(context), heeds_clients_from_(context.world.now() + (was_deposed ? rest_after_deposal : 0s)) {}

bool Challenge::is_due(const Office& office, TriggerId accepted, bool has_stranded_client, Duration extra) {
  const Instant now = context_.world.now();
  if (std::exchange(epoch_, office.epoch) != office.epoch) {
    stall_ = better_reach_ = stranding_ = {};
    unheard_storage_.clear();
  }
  context_.builders.ask_about(office.silent_readouts);
  const bool is_fit = context_.is_fit_to_lead();
  const bool reaches_more = is_fit && reaches_silent_node(office);
  // A node that would lose other builders in exchange lets a better one go first.
  const Duration reach_patience = reaches_more && lacks_a_builder_of(office)
                                      ? std::max(patience, context_.config.ring_length() / 2)
                                      : patience;
  // Only one side of a cut can be served, so a leader that takes other clients' triggers stays.
  const bool is_idle = std::exchange(accepted_, accepted) == accepted;
  const bool strands_clients = is_fit && is_idle && has_stranded_client && now >= heeds_clients_from_;
  return std::max({hears_more_storage(office, extra) && is_fit,
                   lasts(stall_, is_fit && office.stalled, patience + extra, now),
                   lasts(better_reach_, reaches_more, reach_patience + extra, now),
                   lasts(stranding_, strands_clients, patience + extra, now)});
}

/// The leader has tried all the builders that answer it. One that has only just come back to this node may be
/// about to answer the leader too.
bool Challenge::reaches_silent_node(const Office& office) const {
  const BuilderWatch& builders = context_.builders;
  return std::ranges::any_of(office.silent_readouts, [&](const Unreached& silent) {
    const Duration proven = std::min(silent.lasted, time_to_reconnect);
    return std::ranges::any_of(builders.nodes(), [&](const Node& builder) {
      return office.silent_builders.contains(builder.index) && builders.is_usable(builder.index) &&
             builders.has_answered_for(builder.index, proven) &&
             builders.reaches_any(builder.index, silent.readouts);
    });
  });
}

bool Challenge::lacks_a_builder_of(const Office& office) const {
  return !(context_.builders.silent() - office.silent_builders).empty();
}

/// A takeover may have to wait for storage nodes that have failed, so it takes a fresh answer from one. This
/// node must hear all that the leader hears, or the two would take turns.
bool Challenge::hears_more_storage(const Office& office, Duration extra) {
  const Instant now = context_.world.now();
  if (std::exchange(unheard_storage_, office.unheard_storage) != office.unheard_storage) {
    unheard_since_ = now;
  }
  const BlobStore& blobs = context_.blobs;
  const auto has_answered = [&](StorageId node) {
    // One that has only just come back to this node may be about to answer the leader too.
    return blobs.heard_at(node) > unheard_since_ + time_under_way + extra &&
           blobs.doubted_at(node) < std::max(unheard_since_, now - time_to_reconnect);
  };
  return std::ranges::any_of(unheard_storage_, has_answered) &&
         std::ranges::includes(unheard_storage_, blobs.unheard());
}

}  // namespace pluck
