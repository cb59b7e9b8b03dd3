#include "trigger/election/candidacy.h"

namespace pluck {
namespace {

/// After the last probe that has repeated it.
constexpr Duration offer_lapse = 300ms;
/// A node that is down must not prevent a hand-over.
constexpr Duration time_to_connect = 300ms;
/// Well before a client takes this node for unreachable.
constexpr Duration longest_hold = 200ms;

}  // namespace

Fitness Candidacy::on_probe(const Probe& probe, Standby* standby, absl::FunctionRef<bool()> connect) {
  if (standby == nullptr) {
    return {.obstacle = "in office", .is_in_office = true};
  }
  Fitness fitness{.obstacle = standby->obstacle(), .challenges = standby->challenges()};
  if (probe.offers_lead) {
    const Instant now = world_.now();
    offered_ = {is_offered() ? offered_.begin : now, now + offer_lapse};
    reason_ = probe.reason;
    standby->follow_closely(probe.yields ? now + offer_lifetime : offered_.end, probe.yields);
    const bool is_connected = connect() || now >= offered_.begin + time_to_connect;
    fitness.is_prepared = is_connected && standby->has_log_as_of(offered_.begin);
  }
  return fitness;
}

void Candidacy::release(bool all, absl::FunctionRef<void(Peer, const Message&)> pass_on) {
  std::erase_if(held_, [&](const auto& entry) {
    const auto& [client, held] = entry;
    const bool is_due = all || world_.now() >= held.since + longest_hold;
    if (is_due) {
      pass_on(client, {Hello::kind, encode(held.hello, newest_version)});
    }
    return is_due;
  });
}

}  // namespace pluck
