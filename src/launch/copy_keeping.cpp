#include "launch/copy_keeping.h"

#include <spdlog/spdlog.h>

#include "config/host_copy.h"
#include "config/in_force.h"
#include "config/inquiry.h"
#include "launch/ports.h"
#include "launch/stranded_data.h"
#include "net/credentials.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

bool has_many_hosts(const Config& config) {
  const auto is_elsewhere = [&](const Node& node) { return node.host != config.nodes.front().host; };
  return std::ranges::any_of(config.nodes, is_elsewhere);
}

/// A host must also listen where the leader looks for it. The log's addresses need not be those, after a
/// start with new ones that no clean `pluck down` went before.
bool host_must_follow(const Config& own, const KnownConfiguration& known, const fs::path& file) {
  if (must_follow(own, known)) {
    return true;
  }
  return known.addresses && known.addresses != addresses_of(own) &&
         config_from(known, own, file).map(addresses_of) == *known.addresses;
}

/// Whether hosts could not work together with the two.
bool must_agree_on(const Config& proposed, const Config& earlier) {
  return shape_of(proposed) != shape_of(earlier) || addresses_of(proposed) != addresses_of(earlier);
}

/// Those that are not seen to be down, at their earlier address or at the proposed one.
std::set<std::string> readout_hosts_that_may_run(const Config& proposed, const Config& earlier) {
  std::set<std::string> hosts;
  std::vector<Node> asked;
  for (const Node& node : earlier.nodes_of(Role::readout)) {
    if (hosts.insert(node.host).second) {
      asked.push_back(node);
      const auto moved = std::ranges::find(proposed.nodes, node.host, &Node::host);
      if (moved != proposed.nodes.end() && moved->address != node.address) {
        asked.emplace_back(node).address = moved->address;
      }
    }
  }
  for (const std::string& host : hosts_that_refuse(earlier, asked)) {
    hosts.erase(host);
  }
  return hosts;
}

/// Only hosts that had a readout node count. A new one takes the file without knowing of the run.
bool has_readout_host_taken(const Config& proposed, const Config& earlier) {
  const auto earlier_readouts = earlier.nodes_of(Role::readout);
  std::vector<Node> asked;
  for (const Node& node : proposed.nodes_of(Role::readout)) {
    if (std::ranges::find(earlier_readouts, node.host, &Node::host) != earlier_readouts.end()) {
      asked.push_back(node);
    }
  }
  return is_in_use_by(asked, proposed, earlier);
}

/// Those that are supervised from this folder are not asked. Their `down` has shown that they hold nothing.
bool have_all_other_readout_hosts_taken(const Config& proposed, const Config& earlier) {
  std::set<std::string> hosts;
  for (const Node& node : earlier.nodes_of(Role::readout)) {
    if (std::error_code ignored; !fs::exists(lock_file(earlier, supervisor_of(node.host)), ignored)) {
      hosts.insert(node.host);
    }
  }
  return std::ranges::all_of(hosts, [&](const std::string& host) {
    std::vector<Node> asked;
    std::ranges::copy_if(proposed.nodes_of(Role::readout), std::back_inserter(asked),
                         [&](const Node& node) { return node.host == host; });
    return !asked.empty() && is_in_use_by(asked, proposed, earlier);
  });
}

/// A readout host whose `down` found no leader does not know that the run went on. So a host that does know
/// takes no readout host's word for another.
bool do_readout_hosts_allow(const Config& proposed, const Config& earlier) {
  return has_readout_host_taken(proposed, earlier) &&
         (!was_run_kept_running(earlier.dir) || have_all_other_readout_hosts_taken(proposed, earlier));
}

/// After `down --keep-run` a silent readout host may hold the samples of accepted triggers. In a run that was
/// left running, so may one that refuses connections, since rings and claims outlast a readout process. But
/// once the readout hosts run with the proposal, this host must not differ from them.
bool may_shut_out_silent_hosts(const Config& proposed, const Config& earlier) {
  if (!was_run_kept(earlier.dir)) {
    return false;
  }
  std::string cause = "the run was kept without a pause";
  if (!was_run_kept_running(earlier.dir)) {
    const std::set<std::string> hosts = readout_hosts_that_may_run(proposed, earlier);
    if (hosts.empty()) {
      return false;
    }
    cause = fmt::format("the run was kept and the host {} may still be in it", *hosts.begin());
  }
  if (do_readout_hosts_allow(proposed, earlier)) {
    return false;
  }
  spdlog::warn("{}, so the file's changes wait", cause);
  return true;
}

/// With no leader to ask, as when all trigger hosts restart together, the hosts that have run on decide.
bool would_shut_out_others(const Config& proposed, const Config& earlier) {
  return must_agree_on(proposed, earlier) && earlier.standing == Standing::in_force &&
         (is_still_in_use(earlier, proposed) || may_shut_out_silent_hosts(proposed, earlier));
}

Result<> replace_copy(const Host& host, const KnownConfiguration& known, const fs::path& file) {
  const Result<Config> config = config_from(known, host.config(), file);
  PLUCK_TRY(config);
  const Result<Host> same_host = Host::find(*config, host.name());
  PLUCK_TRY(same_host);
  PLUCK_TRY(check_for_stranded_data(*same_host, file));
  PLUCK_TRY(check_for_data_moved_ahead(*same_host, file));
  return store_copy(*config, file);
}

/// Each host judges the readout hosts at its own moment. So one that has kept its copy since `down
/// --keep-run` gives way once the readout nodes run with the file, or neither side might get a leader. True
/// if it has.
bool join_hosts_with_the_edit(const Host& host, const fs::path& file) {
  const Config& own = host.config();
  Result<Proposal> proposal = read_proposal(own, file);
  if (!proposal || !must_agree_on(proposal->config, own) || proposal->config.dir != own.dir ||
      !do_readout_hosts_allow(proposal->config, own) ||
      is_still_in_use(own, proposal->config, {Role::readout})) {
    return false;
  }
  const KnownConfiguration edited{.source = proposal->config.source, .standing = Standing::proposal};
  return replace_copy(host, edited, file).has_value();
}

/// The other way round: one that has taken the edit goes back if a readout node has not, since that never
/// gives way. But where only readout nodes differ, a leader comes, and they follow it. True if it has.
bool join_hosts_without_the_edit(const Host& host, const Config& earlier, const fs::path& file) {
  if (!is_still_in_use(earlier, host.config(), {Role::readout}) ||
      !is_still_in_use(earlier, host.config(), {Role::storage, Role::trigger, Role::etcd})) {
    return false;
  }
  const Result<> replaced =
      replace_copy(host, {.source = earlier.source, .standing = earlier.standing}, file);
  if (!replaced) {
    spdlog::warn("other hosts run without the file's changes, and this one cannot: {}",
                 replaced.error().message);
  }
  return replaced.has_value();
}

}  // namespace

Result<Start> begin_start(const fs::path& dir, const fs::path& file, Duration limit) {
  if (std::error_code ignored; fs::is_other(file, ignored)) {
    return bad_input("the configuration is found again by its name, so {} must be a file, not a pipe",
                     file.native());
  }
  Result<LaunchLock> lock = LaunchLock::take(dir, LaunchLock::Purpose::start, limit);
  PLUCK_TRY(lock);
  Result<LoadedConfig> loaded = find_config(file);
  PLUCK_TRY(loaded);
  Result<Config> config = std::move(loaded->config);
  const std::optional<HostCopy> earlier =
      loaded->is_from_copy ? std::nullopt : latest_copy(config->dir, file);
  if (earlier && has_many_hosts(earlier->config)) {
    const std::optional<KnownConfiguration> known = logged_configuration(earlier->config);
    if (known && host_must_follow(*config, *known, file)) {
      config = config_from(*known, *config, file);
      PLUCK_TRY(config);
    } else if (!known && would_shut_out_others(*config, earlier->config)) {
      config = earlier->config;
    }
  }
  return Start{std::move(*lock), std::move(*config)};
}

Result<> check_before_start(const Host& host, const fs::path& file) {
  if (copy_in_force(host.config().dir, file)) {
    // A host must come back from a crash, even if a first copy is being made for a later move.
    return check_for_data_moved_ahead(host, file, /*may_be_copied=*/true);
  }
  PLUCK_TRY(check_for_stranded_data(host, file));
  return check_for_data_moved_ahead(host, file);
}

Result<> put_in_force(const Host& host, const fs::path& file) {
  if (copy_in_force(host.config().dir, file)) {
    return {};
  }
  // A cluster with full disks must start, for a run to be released.
  if (const Result<> stored = store_copy(host.config(), file); !stored) {
    spdlog::warn("{}; nodes will restart from {}, so do not edit it before `pluck down`",
                 stored.error().message, file.native());
  }
  return {};
}

Result<> mark_in_force(const Config& config, const fs::path& file) {
  // `pluck apply` may have replaced the copy since `config` was read.
  std::optional<HostCopy> copy = copy_in_force(config.dir, file);
  if (!copy || copy->config.standing == Standing::in_force) {
    return {};
  }
  copy->config.standing = Standing::in_force;
  return store_copy(copy->config, file);
}

std::jthread confirm_copy(const Host& host, const fs::path& file, std::function<void()> on_replaced) {
  return std::jthread([&host, file, on_replaced = std::move(on_replaced)](const std::stop_token& stop) {
    const Config& own = host.config();
    const auto decides = [&](const KnownConfiguration& known) {
      return known.is_logged || must_follow(own, known);
    };
    const bool may_give_way = own.standing == Standing::in_force && was_run_kept(own.dir);
    const std::optional<HostCopy> earlier = copy_of_kept_run(own.dir, file);
    const bool may_go_back = own.standing == Standing::proposal && earlier &&
                             earlier->config.standing == Standing::in_force &&
                             must_agree_on(own, earlier->config);
    const bool is_undecided = may_give_way || may_go_back;
    std::optional<KnownConfiguration> known;
    while (!(known = inquire(own, is_undecided ? 2s : 24h * 365, decides, stop))) {
      // Without credentials the inquiry returns at once.
      if (!is_undecided || stop.stop_requested() || !load_credentials(own)) {
        return;
      }
      if (may_go_back ? join_hosts_without_the_edit(host, earlier->config, file)
                      : join_hosts_with_the_edit(host, file)) {
        spdlog::warn("other hosts run {} the file's changes; starting again as they do",
                     may_go_back ? "without" : "with");
        on_replaced();
        return;
      }
    }
    forget_kept_run(own.dir);
    const bool differs = host_must_follow(own, *known, file);
    const Result<> stored = differs ? replace_copy(host, *known, file) : mark_in_force(own, file);
    if (!stored) {
      spdlog::error("cannot take up the cluster's configuration: {}", stored.error().message);
    } else if (differs) {
      spdlog::warn("the cluster has another configuration in force; starting again with that");
      on_replaced();
    }
  });
}

}  // namespace pluck
