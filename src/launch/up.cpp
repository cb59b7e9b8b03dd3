#include "launch/up.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <map>
#include <thread>

#include "client/client.h"
#include "client/single_copies.h"
#include "config/host_copy.h"
#include "config/live_keys.h"
#include "core/private_folder.h"
#include "core/wording.h"
#include "etcd/etcd_program.h"
#include "format/configuration.h"
#include "launch/census.h"
#include "launch/copy_keeping.h"
#include "launch/limits.h"
#include "launch/memory.h"
#include "launch/own_state.h"
#include "launch/ports.h"
#include "launch/process.h"
#include "launch/process_lock.h"
#include "launch/recall.h"
#include "launch/successor.h"
#include "launch/systemd.h"
#include "link/link_port.h"
#include "net/credentials.h"
#include "ring/ring_files.h"
#include "storage/mount_guard.h"

namespace pluck {
namespace {

/// Long enough for the supervisor to have tried a node several times.
constexpr Duration failing_limit = 2s;
/// The search for the log may wait 10 s for a host, and a new cluster has none to find.
constexpr Duration failing_limit_without_log = 20s;
constexpr Duration supervisor_start_limit = 30s;
constexpr Duration copy_check_period = 500ms;
constexpr size_t max_nodes_named = 5;

Result<> make_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) {
    return failure("cannot create {}: {}", folder.native(), error.message());
  }
  return {};
}

Result<> check_node(const Config& config, const Node& node) {
  if (node.is_spare && is_left_out(config, node)) {
    spdlog::info("{} is spare and left out; take it out of cluster.spare, and run `pluck apply`", node.name);
    return {};
  }
  if (node.role != Role::link && is_left_out(config, node)) {
    spdlog::info("{0} is retired and left out; `pluck reinstate {0}` brings it back", node.name);
    return {};
  }
  const auto is_running = [&] { return lock_holder(lock_file(config, node.name)).has_value(); };
  wait_until([&] { return !is_running() || pid_of(config, node); }, exit_grace);
  if (const std::optional<pid_t> holder = lock_holder(lock_file(config, node.name))) {
    // A supervisor would race with systemd to restart it, and take it out of its unit.
    if (is_in_node_unit(*holder)) {
      return bad_input(
          "systemd runs this host's nodes one by one; start a dead one with `systemctl start "
          "pluck-node@NAME`");
    }
    return {};
  }
  if (node.role == Role::etcd) {
    PLUCK_TRY(usable_etcd());
  }
  if (node.role == Role::link && config.links.source == LinkSettings::Source::udp) {
    PLUCK_TRY(check_queue(config, node.index));
  }
  // A supervisor may have restarted the node meanwhile.
  const Result<> ports = check_ports(config, node);
  return is_running() ? Result<>() : ports;
}

Result<> prepare(const Host& host) {
  const Config& config = host.config();
  PLUCK_TRY(check_private_folder(shared_memory_dir(config)));
  PLUCK_TRY(check_memory(host));
  PLUCK_TRY(check_limits(config, host.nodes()));
  if (const std::optional<std::string> limit = describe_time_limit()) {
    spdlog::warn("{}", *limit);
  }
  PLUCK_TRY(check_second_disk(host));
  for (const Node* node : host.nodes()) {
    PLUCK_TRY(check_node(config, *node));
  }
  PLUCK_TRY(check_left_claims(host));
  PLUCK_TRY(make_folder(log_dir(config)));
  for (const Node* node : host.nodes()) {
    std::error_code ignored;
    std::filesystem::remove(error_file(config, *node), ignored);
  }
  if (!host.is_whole_cluster() && !std::filesystem::exists(credentials_dir(config))) {
    spdlog::warn("making new credentials in {}; every other host needs a copy of them",
                 credentials_dir(config).native());
  }
  return ensure_credentials(config);
}

bool is_not_needed(const Config& config, const Node& node, const ClusterStatus& status) {
  // One that only waits for its modules to be installed is started like any other.
  const bool is_early = !node.is_spare && (node.role == Role::readout || node.role == Role::finder);
  if (status.is_retired(node.id) && !is_early && (!pid_of(config, node) || is_drained(status, node))) {
    return true;
  }
  return is_left_out(config, node) && !(status.trigger && is_recalled(config, node, *status.trigger));
}

bool is_ready(const Host& host, const Node& node, const ClusterStatus& status) {
  if (is_not_needed(host.config(), node, status)) {
    return true;
  }
  if (node.role == Role::link) {
    return link_is_writing(host.config(), node.index) && pid_of(host.config(), node);
  }
  const std::optional<Report>& report = status.reports.at(node.id.value);
  // Real links and other hosts start when they will.
  const bool needs_others =
      node.role == Role::readout ? !host.config().links.are_simulated() : !host.is_whole_cluster();
  return report && (report->ready || needs_others) && check_mount(host.config(), node);
}

std::string fault_of(const Config& config, const Node& node) {
  const Result<> mounted = check_mount(config, node);
  return mounted ? last_error_of(config, node) : mounted.error().message;
}

/// A storage node that fails may be retired, which only the log tells.
Duration patience_with(const Node& node, const ClusterStatus& status) {
  const bool is_needed =
      node.role != Role::storage || log_state(status) != nullptr ||
      (status.trigger && std::ranges::count(status.trigger->awaited, StorageId{node.index}) > 0);
  return is_needed ? failing_limit : failing_limit_without_log;
}

std::string advice_on(const Node& node) {
  const bool is_awaited = node.role == Role::storage || node.role == Role::etcd;
  return is_awaited ? fmt::format(" If it is gone for good, run `pluck retire {}`.", node.name) : "";
}

std::string describe_wait(const std::vector<const Node*>& unready, const ClusterStatus& status) {
  std::vector<std::string> reasons;
  if (!unready.empty()) {
    std::vector<std::string_view> names;
    std::ranges::transform(unready, std::back_inserter(names), &Node::name);
    reasons.push_back(
        fmt::format("{} {} not ready", some_of(names, max_nodes_named), names.size() == 1 ? "is" : "are"));
  }
  if (!status.leader) {
    reasons.push_back("no trigger node leads" +
                      (status.trigger ? " (" + status.trigger->activity + ")" : ""));
  }
  if (status.refusal) {
    reasons.push_back(status.refusal->message);
  }
  return fmt::to_string(fmt::join(reasons, ", "));
}

/// Nodes that have taken the cluster for new are started again with the log's format. False if they have not.
bool await_lower_format(const Host& host, const ClusterStatus& status, const std::filesystem::path& file) {
  const Config& config = host.config();
  const LogState* const state = log_state(status);
  if (config.standing == Standing::in_force || state == nullptr || state->version >= format_of(config)) {
    return false;
  }
  const Result<std::unique_ptr<Census>> census = Census::create(config, std::nullopt, file);
  const auto none_offers_more = [&] {
    return std::ranges::all_of((*census)->take(status), [&](const auto& entry) {
      return config.node(entry.first).host != host.name() ||
             format_among(entry.second.settings) <= state->version;
    });
  };
  return census && wait_until(none_offers_more, failing_limit_without_log);
}

Result<> await_nodes(const Host& host, const std::filesystem::path& file, Instant started_at, Duration limit,
                     const std::function<bool()>& cancelled) {
  const Config& config = host.config();
  const auto client = Client::connect(config);
  PLUCK_TRY(client);
  std::map<std::pair<NodeId, Duration>, Instant> failing_since;
  Instant end_known_at = std::chrono::steady_clock::now();
  // Every host may be doing this at once.
  const auto matters = [&](const Node& node) {
    return node.host == host.name() || node.role == Role::trigger || node.role == Role::etcd;
  };
  const Duration pause =
      std::max<Duration>(30ms, 2ms * (config.nodes.size() / std::max<size_t>(host.nodes().size(), 1)));
  for (bool has_right_format = false; !cancelled(); std::this_thread::sleep_for(pause)) {
    const Result<ClusterStatus> status = (*client)->poll(StatusDetail::brief, matters);
    PLUCK_TRY(status);
    std::vector<const Node*> unready = host.nodes();
    std::erase_if(unready, [&](const Node* node) { return is_ready(host, *node, *status); });
    if (unready.empty() && (status->leader || !host.is_whole_cluster())) {
      if (!std::exchange(has_right_format, true) && await_lower_format(host, *status, file)) {
        continue;
      }
      if (status->refusal) {
        spdlog::warn("{}", status->refusal->message);
      }
      return {};
    }
    const Instant now = std::chrono::steady_clock::now();
    const auto needs_a_log = [](const Node* node) {
      return node->role == Role::trigger || node->role == Role::builder;
    };
    if (!status->trigger || !status->trigger->unknown_end) {
      end_known_at = now;
    } else if (now - end_known_at > 1s && std::ranges::all_of(unready, needs_a_log)) {
      return failure(
          "the end of the log is unknown: {}\nThe nodes are running, and records can be read; see `pluck "
          "salvage`.",
          status->trigger->unknown_end->cause);
    }
    for (const Node* node : unready) {
      const std::string error = fault_of(config, *node);
      const Duration patience = std::min(patience_with(*node, *status), std::max(failing_limit, limit / 2));
      if (!error.empty() &&
          now - failing_since.try_emplace({node->id, patience}, now).first->second > patience) {
        return failure("{} cannot start: {}\n{}The other nodes are running; `pluck down` stops them.{}",
                       node->name, error, describe_size_limits(), advice_on(*node));
      }
    }
    if (now - started_at > limit) {
      return failure(
          "after {} s, {}\n{}The logs are in {}. The nodes are left running; `pluck down` stops them.",
          seconds(limit), describe_wait(unready, *status), describe_size_limits(), log_dir(config).native());
    }
  }
  return failure("stopped before the nodes were ready");
}

/// The copy in force, if the supervisor has had to take up the cluster's configuration instead of this one.
std::optional<Config> replacement_of(const Config& config, const std::filesystem::path& file) {
  std::optional<HostCopy> copy = copy_in_force(config.dir, file);
  if (!copy ||
      (copy->config.source.text == config.source.text && shape_of(copy->config) == shape_of(config) &&
       addresses_of(copy->config) == addresses_of(config))) {
    return std::nullopt;
  }
  return std::move(copy->config);
}

}  // namespace

Result<> check_left_claims(const Host& host) {
  const Config& config = host.config();
  const std::string cluster = load_credentials(config).value_or(Credentials{}).authority.certificate;
  for (const Node* node : host.nodes()) {
    if (node->role == Role::readout && !lock_holder(lock_file(config, node->name))) {
      PLUCK_TRY(check_no_other_claims(config, node->index, cluster));
    }
  }
  return {};
}

Result<> renew_attached_supervisor(const Host& host, const Launcher& launcher) {
  const std::filesystem::path lock = attachment_lock(host);
  std::optional<pid_t> attached = living_lock_holder(lock);
  if (attached && is_replaced(*attached)) {
    PLUCK_TRY(take_charge(host.config(), launcher.config_file));
    kill(*attached, SIGKILL);
    const auto is_renewed = [&, earlier = attached] {
      attached = living_lock_holder(lock);
      return attached && attached != earlier &&
             attached == lock_holder(lock_file(host.config(), host.supervisor()));
    };
    if (!wait_until(is_renewed, supervisor_start_limit)) {
      return failure(
          "the `pluck up` that runs in the foreground has started no new supervisor; see its output, or "
          "`journalctl -u pluck`. The nodes are left running, and it keeps trying whichever version is "
          "installed.");
    }
  }
  if (attached && runs_other_than(*attached, launcher.program)) {
    spdlog::warn(
        "a `pluck up` in the foreground runs this host's nodes from {}; to change to this version, "
        "install it there and repeat this",
        program_path_of(*attached).native());
  }
  return {};
}

size_t count_nodes_of_other_program(const Host& host) {
  return std::ranges::count_if(host.nodes(), [&](const Node* node) {
    const std::optional<pid_t> pid = living_lock_holder(lock_file(host.config(), node->name));
    return pid && node->role != Role::link && successor_of(host.config(), *node, *pid).has_other_program;
  });
}

Result<pid_t> start_supervisor(const Host& host, const Launcher& launcher) {
  const Config& config = host.config();
  PLUCK_TRY(take_charge(config, launcher.config_file, host.nodes()));
  PLUCK_TRY(check_before_start(host, launcher.config_file));
  PLUCK_TRY(prepare(host));
  PLUCK_TRY(put_in_force(host, launcher.config_file));
  if (const std::optional<pid_t> attached = living_lock_holder(attachment_lock(host))) {
    kill(*attached, SIGUSR1);
    kill(*attached, SIGCONT);
    return *attached;
  }

  const std::filesystem::path lock = lock_file(config, host.supervisor());
  const std::filesystem::path log = log_file(config, host.supervisor());
  if (const std::optional<pid_t> previous = lock_holder(lock)) {
    kill(*previous, SIGKILL);
  }
  std::vector<std::string> arguments{
      launcher.program, "supervise", "--host",
      host.name(),      "-c",        std::filesystem::absolute(launcher.config_file)};
  if (!launcher.restart) {
    arguments.emplace_back("--no-restart");
  }
  if (launcher.attached) {
    arguments.emplace_back("--attached");
  }
  Result<pid_t> pid = spawn(arguments, launcher.attached ? std::nullopt : std::optional(log));
  PLUCK_TRY(pid);
  const auto is_supervised = [&] { return living_lock_holder(lock).has_value(); };
  wait_until([&] { return is_supervised() || !is_alive(*pid); }, supervisor_start_limit);
  if (!wait_until(is_supervised, 1s)) {
    return failure("the supervisor did not start; see {}", log.native());
  }
  return pid;
}

Result<> wait_until_ready(const Host& host, const std::filesystem::path& config_file, Duration limit,
                          const std::function<bool()>& cancelled) {
  const Instant started_at = std::chrono::steady_clock::now();
  for (Config config = host.config();;) {
    std::optional<Config> next;
    Instant look_at = started_at;
    const auto is_over = [&] {
      if (const Instant now = std::chrono::steady_clock::now(); now >= look_at) {
        look_at = now + copy_check_period;
        next = replacement_of(config, config_file);
      }
      return next || cancelled();
    };
    Result<> ready = Host::find(config, host.name()).and_then([&](const Host& present) {
      return await_nodes(present, config_file, started_at, limit, is_over);
    });
    if (!next) {
      return ready;
    }
    config = std::move(*next);
  }
}

bool stays_supervised(const Host& host) {
  const std::filesystem::path lock = lock_file(host.config(), host.supervisor());
  return wait_until([&] { return lock_holder(lock).has_value(); }, 2s);
}

}  // namespace pluck
