// Asking a running cluster for its configuration. The asker needs only the credentials, and the addresses of
// the trigger nodes' hosts in any order.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "format/configuration.h"

namespace pluck {

/// Enough for a connection and one question, and all that is lost when the cluster is down.
inline constexpr Duration inquiry_limit = 750ms;

/// Asks the trigger nodes again and again, and returns the first answer that is `wanted`. Nothing if `limit`
/// runs out or a stop is requested first, or if there are no credentials.
std::optional<KnownConfiguration> inquire(const Config& config, Duration limit,
                                          const std::function<bool(const KnownConfiguration&)>& wanted,
                                          const std::stop_token& stop = {});

/// The same, for the leader's answer.
std::optional<KnownConfiguration> logged_configuration(const Config& config, Duration limit = inquiry_limit);

/// Whether a node answers that runs with this configuration's shape and addresses.
bool is_still_in_use(const Config& config);

/// Whether at least `needed` of these nodes of the configuration answer, and run with its shape and
/// addresses.
bool is_used_by(const Config& config, std::span<const Node> nodes, size_t needed,
                const std::stop_token& stop);

/// The leader's answer, for an asker that has just had none. The standbys are asked to relay the question.
std::optional<KnownConfiguration> relayed_configuration(const Config& config, Duration limit);

}  // namespace pluck
