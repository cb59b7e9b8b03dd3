#include "launch/restart.h"

#include <fmt/ranges.h>

#include <fstream>
#include <set>
#include <thread>

#include "client/client.h"
#include "client/handover_request.h"
#include "client/lockout.h"
#include "client/restart_order.h"
#include "client/restart_waves.h"
#include "client/single_copies.h"
#include "config/in_force.h"
#include "config/inquiry.h"
#include "core/wording.h"
#include "launch/census.h"
#include "launch/copy_keeping.h"
#include "launch/host.h"
#include "logbook/logbook_calls.h"

namespace pluck {
namespace {

constexpr Duration short_pause = 20ms;
constexpr Duration long_pause = 200ms;
/// Shorter waits are usual, and not worth a line.
constexpr Duration tell_after = follow_interval + 1s;
/// The program and the settings may each change once meanwhile.
constexpr int most_restarts_each = 3;
/// The supervisor has then tried a node several times.
constexpr Duration failing_limit = 3s;
/// By then an etcd node whose member is ending no longer calls itself ready.
constexpr Duration turn_length = 1s;
constexpr size_t max_named = 6;

Instant now() {
  return std::chrono::steady_clock::now();
}

/// Under one configuration in force.
class Restart {
 public:
  Restart(const Config& config, const RestartOptions& options, Client& client, Census& census, size_t& count)
      : config_(config), options_(options), client_(client), census_(census), count_(count) {}

  /// False if another configuration has been applied meanwhile.
  Result<bool> run() {
    Instant waits_since = now();
    for (Instant deadline = now() + options_.limit;;) {
      PLUCK_TRY(look());
      if (const Node* const ended = find_ended_again()) {
        return is_outdated() ? Result<bool>(false) : halt_at(*ended, "has ended again", "");
      }
      const std::vector<StaleNode> stale = find_stale();
      if (stale.empty()) {
        return sum_up().map([] { return true; });
      }
      RestartStep step = next_restart_step(config_, status_, stale);
      if (step.node != nullptr && step.successor == nullptr) {
        if (takes_its_turn(*step.node)) {
          PLUCK_TRY(replace(wave_of(config_, status_, stale, *step.node, count_replaced(step.node->role))));
          waits_since = now();
          deadline = now() + options_.limit;
        }
        continue;
      }
      if (step.successor != nullptr) {
        const Result<HandoverRequest::Outcome> handed = hand_over(config_, step.successor->index);
        if (handed && ++handovers_ <= most_restarts_each) {
          continue;
        }
        step.hindrance =
            handed ? fmt::format("the lead keeps returning to {}; see `pluck history`", step.node->name)
                   : handed.error().message;
      }
      if (is_outdated()) {
        return false;
      }
      if (step.awaits_dump && options_.outlasts_dumps) {
        deadline = now() + options_.limit;
      } else if (now() >= deadline) {
        return failure("{}. Still stale: {}", step.hindrance, names_of(stale));
      }
      if ((step.awaits_dump || now() >= waits_since + tell_after) && told_.insert(step.hindrance).second) {
        fmt::print(stderr, "Waiting: {}.\n", step.hindrance);
      }
      std::this_thread::sleep_for(long_pause);
    }
  }

 private:
  Result<> look() {
    return client_.status().map([&](ClusterStatus status) {
      status_ = std::move(status);
      residents_ =
          census_.take([&](const Node& node) { return is_meant(node) && status_.reports[node.id.value]; });
    });
  }

  bool is_meant(const Node& node) const { return options_.host.value_or(node.host) == node.host; }
  bool is_due(const Resident& resident) const {
    return options_.is_for_settings ? !resident.changed_keys.empty() : resident.is_stale();
  }

  bool is_outdated() const {
    const std::optional<KnownConfiguration> logged = logged_configuration(config_);
    return logged && checksum_of(logged->source) != checksum_of(config_.source);
  }

  std::vector<StaleNode> find_stale() const {
    std::vector<StaleNode> stale;
    for (const auto& [node, resident] : residents_) {
      if (is_due(resident) && !resident.hindrance) {
        stale.push_back({&config_.node(node), resident.is_behind});
      }
    }
    return stale;
  }

  /// A bad program need not fail at once.
  const Node* find_ended_again() const {
    for (const auto& [node, life] : lives_) {
      if (residents_.contains(node) && residents_.at(node).life != life) {
        return &config_.node(node);
      }
    }
    return nullptr;
  }

  static tl::unexpected<Error> halt_at(const Node& node, std::string_view fault, const std::string& error) {
    return failure(
        "{} {} after its restart{}. No further node was touched. See logs/{}.log on host {}. To go back, "
        "apply the earlier file, or install the earlier version and run `pluck up` and `pluck restart`",
        node.name, fault, error.empty() ? "" : ": " + error, node.name, node.host);
  }

  static std::string names_of(std::span<const StaleNode> stale) {
    std::vector<std::string_view> names;
    std::ranges::transform(stale, std::back_inserter(names),
                           [](const StaleNode& one) -> std::string_view { return one.node->name; });
    return some_of(names, max_named);
  }

  /// With --here on all hosts at once, each would find the other etcd nodes ready, and the quorum would go.
  /// So they take turns by the time of day, and look once more.
  bool takes_its_turn(const Node& node) const {
    const std::span<const Node> nodes = config_.nodes_of(Role::etcd);
    const auto is_elsewhere = [&](const Node& other) { return !is_meant(other); };
    if (node.role != Role::etcd || std::ranges::none_of(nodes, is_elsewhere)) {
      return true;
    }
    const Duration round = turn_length * std::ssize(nodes);
    const Duration time = std::chrono::system_clock::now().time_since_epoch();
    std::this_thread::sleep_for(round - (time - turn_length * node.index) % round);
    const Result<ClusterStatus> status =
        client_.poll(StatusDetail::brief, [](const Node& other) { return other.role == Role::etcd; });
    return status && std::ranges::all_of(nodes, [&](const Node& other) {
             const std::optional<Report>& report = status->reports.at(other.id.value);
             return other.id == node.id || (report && report->ready);
           });
  }

  size_t count_replaced(Role role) const {
    return std::ranges::count_if(lives_,
                                 [&](const auto& entry) { return config_.node(entry.first).role == role; });
  }

  Result<> replace(const std::vector<const Node*>& wave) {
    const Instant began = now();
    std::map<NodeId, std::optional<Instant>> awaited;  // With the time since which each fails.
    for (const Node* node : wave) {
      if (++restarts_[node->id] > most_restarts_each) {
        return failure("{} stays stale although it was restarted; see its log on host {}", node->name,
                       node->host);
      }
      PLUCK_TRY(census_.end(*node, residents_.at(node->id)));
      awaited[node->id];
    }
    const auto is_awaited = [&](const Node& node) { return awaited.contains(node.id); };
    for (;; std::this_thread::sleep_for(short_pause)) {
      const Residents found = census_.take(is_awaited);
      const Result<ClusterStatus> status =
          client_.poll(StatusDetail::brief, [&](const Node& node) { return found.contains(node.id); });
      std::erase_if(awaited, [&](const auto& entry) {
        return is_done(config_.node(entry.first), found, status, began);
      });
      if (awaited.empty()) {
        return {};
      }
      for (auto& [id, failing_since] : awaited) {
        const std::string error = found.contains(id) ? "" : last_error_of(config_, config_.node(id));
        failing_since = error.empty() ? failing_since : failing_since.value_or(now());
        if (now() >= began + options_.limit || (!error.empty() && now() >= *failing_since + failing_limit)) {
          return halt_at(config_.node(id), found.contains(id) ? "is not ready" : "does not answer", error);
        }
      }
    }
  }

  /// Takes note of a node that is back.
  bool is_done(const Node& node, const Residents& found, const Result<ClusterStatus>& status, Instant began) {
    const Resident& before = residents_.at(node.id);
    const Resident* const after = found.contains(node.id) ? &found.at(node.id) : nullptr;
    if (after != nullptr && after->life == before.life) {
      return !before.pid;  // It has found that it is no longer stale, or could not come back.
    }
    if (after != nullptr ? !status || !is_back(node, *status) : !stays_out(node)) {
      return false;
    }
    ++count_;
    lives_[node.id] = after != nullptr ? after->life : 0;
    if (after != nullptr && options_.on_restart) {
      options_.on_restart(node, after->version, now() - began);
    }
    return true;
  }

  /// Neither a drained node nor an idle spare is started again.
  bool stays_out(const Node& node) const {
    return is_drained(status_, node) || (node.is_spare && status_.is_retired(node.id));
  }

  /// One that was not ready before, as for a dead link, need only answer.
  bool is_back(const Node& node, const ClusterStatus& status) const {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    return report && (report->ready || !status_.reports.at(node.id.value)->ready);
  }

  Result<> sum_up() const {
    std::vector<std::string_view> silent;
    std::map<std::string, std::vector<std::string_view>> hindered;
    std::vector<std::string_view> old_hosts;
    for (const Node& node : config_.nodes) {
      const auto found = residents_.find(node.id);
      if (found == residents_.end()) {
        if (is_meant(node) && ports_of(node.role) > 0 && !status_.is_retired(node.id)) {
          silent.push_back(node.name);
        }
      } else if (is_due(found->second)) {
        hindered[found->second.hindrance.value()].push_back(node.name);
      } else if (found->second.is_unknown() && std::ranges::count(old_hosts, node.host) == 0) {
        old_hosts.push_back(node.host);
      }
    }
    if (!silent.empty() && (count_ > 0 || !options_.is_for_settings)) {
      fmt::print(stderr, "No answer came from {}. Once back, `pluck status` shows whether any is stale.\n",
                 some_of(silent, max_named));
    }
    std::vector<std::string> faults;
    faults.reserve(hindered.size());
    for (const auto& [hindrance, names] : hindered) {
      faults.push_back(
          fmt::format("{} would not come back from a restart: {}", some_of(names, max_named), hindrance));
    }
    if (!old_hosts.empty() && !options_.is_for_settings) {
      faults.push_back(fmt::format(
          "nodes of release 972fa891 can be restarted only on their own host, and by the cluster's user; run "
          "`pluck restart --here` on {}",
          some_of(old_hosts, max_named)));
    }
    faults.resize(std::min(faults.size(), max_named));
    return faults.empty() ? Result<>() : failure("{}", fmt::join(faults, "\n"));
  }

  const Config& config_;
  const RestartOptions& options_;
  Client& client_;
  Census& census_;
  size_t& count_;
  ClusterStatus status_;
  Residents residents_;
  std::map<NodeId, int> restarts_;
  std::map<NodeId, uint64_t> lives_;  ///< Of the processes that have taken stale ones' places.
  int handovers_ = 0;
  std::set<std::string> told_;
};

Result<bool> restart_under(const Config& in_force, const RestartOptions& options, size_t& count) {
  const Result<std::unique_ptr<Client>> client = Client::connect(in_force);
  PLUCK_TRY(client);
  const Result<std::unique_ptr<Census>> census = Census::create(in_force, in_force, options.config_file);
  PLUCK_TRY(census);
  return Restart(in_force, options, **client, **census, count).run();
}

}  // namespace

Result<Config> configuration_in_force(const Config& own, const std::filesystem::path& file) {
  std::optional<KnownConfiguration> logged = logged_configuration(own);
  if (!logged) {
    PLUCK_TRY(check_admitted(own));
    logged = relayed_configuration(own, 10s);
  }
  if (!logged) {
    return failure(
        "no leader has answered; see `pluck status`. After `pluck down`, `pluck up` takes the file into "
        "use.");
  }
  return config_from(*logged, own, file);
}

Result<size_t> restart_stale_nodes(const Config& own, const RestartOptions& options) {
  size_t count = 0;
  Result<bool> is_done = false;
  while (is_done && !*is_done) {
    is_done = configuration_in_force(own, options.config_file).and_then([&](const Config& in_force) {
      return restart_under(in_force, options, count);
    });
  }
  if (count > 0) {
    enter_command(own, fmt::format("restart: {} replaced{}", counted(count, "stale node"),
                                   options.host ? " on host " + *options.host : ""));
  }
  return is_done.map([&](bool /*is_done*/) { return count; });
}

}  // namespace pluck
