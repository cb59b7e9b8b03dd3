#include "launch/census.h"

#include <fmt/ranges.h>

#include <csignal>
#include <cstring>
#include <set>

#include "config/in_force.h"
#include "config/inquiry.h"
#include "config/live_keys.h"
#include "core/wording.h"
#include "launch/host.h"
#include "launch/process_lock.h"
#include "launch/successor.h"

namespace pluck {
namespace {

/// A census ends when nobody has answered for this long.
constexpr Duration quiet_limit = 2s;
constexpr size_t max_named = 6;
/// The only program that can connect, and sends the question back.
constexpr std::string_view last_release = "0.2.0 (commit 972fa891)";

}  // namespace

Result<std::unique_ptr<Census>> Census::create(const Config& config, const std::optional<Config>& in_force,
                                               const std::filesystem::path& file) {
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  std::unique_ptr<Census> census(new Census(config, std::move(*world)));
  if (in_force) {
    census->source_ = checksum_of(in_force->source);
    census->settings_ = settings_of(*in_force, file);
  }
  return census;
}

Residents Census::take(const NodeFilter& filter) {
  for (const Node& node : config_.nodes) {
    if (ports_of(node.role) > 0 && filter(node)) {
      awaited_.try_emplace(node.id);
      world_->dial(node.id);
      ask(node);
    }
  }
  heard_at_ = world_->now();
  world_->run(*this);
  // An answer that came late would pass for one of the next census.
  for (const auto& [node, ask] : std::exchange(awaited_, {})) {
    world_->close(peer_of(node));
  }
  return std::exchange(residents_, {});
}

Residents Census::take(const ClusterStatus& status) {
  return take([&](const Node& node) { return status.reports.at(node.id.value).has_value(); });
}

Result<> Census::end(const Node& node, const Resident& resident) {
  if (!resident.pid) {
    awaited_[node.id].ends = resident.life;  // It goes with the next census.
    return {};
  }
  const auto is_there = [&] { return living_lock_holder(lock_file(config_, node.name)) == resident.pid; };
  if (is_there()) {
    let_member_resign(config_, node, *resident.pid);
  }
  // After SIGTERM it would exit with 0, and a pluck-node@ unit would stay down.
  if (is_there() && ::kill(*resident.pid, SIGKILL) != 0 && errno != ESRCH) {
    return failure("cannot end {}: {}; run this as the cluster's user", node.name, std::strerror(errno));
  }
  return {};
}

void Census::ask(const Node& node) {
  const Bytes question = as_payload(awaited_.at(node.id));
  world_->send(peer_of(node), AskSetup{}, {&question, 1});
}

void Census::on_open(Peer peer) {
  if (awaited_.contains(dialled_node(peer))) {
    ask(config_.node(dialled_node(peer)));
  }
}

bool Census::on_message(Peer peer, const Message& message) {
  const Node& node = config_.node(dialled_node(peer));
  if (message.kind == Setup::kind && awaited_.erase(node.id) > 0) {
    std::optional<Upkeep> upkeep = from_payload<Upkeep>(message.payload);
    residents_[node.id] = upkeep ? judge(node, std::move(*upkeep)) : look_at(node);
    heard_at_ = world_->now();
  }
  return message.kind == Setup::kind;
}

Instant Census::step() {
  if (awaited_.empty() || world_->now() >= heard_at_ + quiet_limit) {
    world_->stop();
  }
  return heard_at_ + quiet_limit;
}

/// A node's own word counts wherever it can, since another version may have other keys and defaults.
Resident Census::judge(const Node& node, Upkeep upkeep) const {
  Resident resident{std::move(upkeep)};
  if (!source_) {
    return resident;
  }
  std::vector<std::string> keys = stale_keys(node.role, resident.settings, settings_);
  if (format_among(resident.settings) > format_among(settings_)) {
    std::erase(keys, format_key);  // As after a restore. A host's format never falls.
  }
  if (resident.copy == source_) {
    // The format may have risen by a file that has been replaced since.
    std::erase_if(keys, [&](const std::string& key) { return key != format_key; });
    resident.is_behind = !keys.empty() && std::ranges::count(resident.changed_keys, format_key) == 0;
  } else {
    resident.is_behind = !keys.empty();
    resident.changed_keys.clear();
  }
  if (resident.is_behind) {
    resident.changed_keys = std::move(keys);
  }
  return resident;
}

Resident Census::look_at(const Node& node) const {
  Resident resident{Upkeep{.version = std::string(last_release), .newest_format = oldest_spoken_version},
                    true, living_lock_holder(lock_file(config_, node.name))};
  if (resident.pid) {
    Successor successor = successor_of(config_, node, *resident.pid);
    resident.life = *resident.pid;
    resident.has_other_program = successor.has_other_program;
    resident.hindrance = std::move(successor.hindrance);
  }
  return resident;
}

Residents residents_of(const Config& config, const ClusterStatus& status, const std::filesystem::path& file) {
  std::optional<Config> in_force;
  if (const std::optional<KnownConfiguration> logged =
          status.leader ? logged_configuration(config) : std::nullopt) {
    std::ignore = config_from(*logged, config, file).map([&](Config found) { in_force = std::move(found); });
  }
  const Result<std::unique_ptr<Census>> census = Census::create(config, in_force, file);
  return census ? (*census)->take(status) : Residents{};
}

std::map<std::string, size_t> count_versions(const Residents& residents) {
  std::map<std::string, size_t> counts;
  for (const auto& [node, resident] : residents) {
    ++counts[resident.version];
  }
  return counts;
}

std::string describe_versions(const Residents& residents) {
  std::vector<std::string> parts;
  for (const auto& [version, count] : count_versions(residents)) {
    parts.push_back(fmt::format("{} on {}", version, counted(count, "node")));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::vector<std::string_view> names_of_stale(const Config& config, const Residents& residents) {
  std::vector<std::string_view> names;
  for (const auto& [node, resident] : residents) {
    if (resident.is_stale()) {
      names.push_back(config.node(node).name);
    }
  }
  return names;
}

std::optional<std::string> describe_stale(const Config& config, const Residents& residents) {
  std::set<std::string> causes;
  for (const auto& [node, resident] : residents) {
    causes.insert(resident.changed_keys.begin(), resident.changed_keys.end());
    if (resident.has_other_program) {
      causes.emplace("the program");
    }
  }
  if (causes.empty()) {
    return std::nullopt;
  }
  return fmt::format("{} started before a change of {}; run `pluck restart`",
                     some_of(names_of_stale(config, residents), max_named),
                     some_of(std::vector(causes.begin(), causes.end()), max_named));
}

}  // namespace pluck
