#include "launch/copy_keeping.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "config/copy_watch.h"
#include "config/host_copy.h"
#include "config/in_force.h"
#include "config/inquiry.h"
#include "config/spares.h"
#include "launch/process.h"
#include "launch/stored_claims.h"
#include "launch/stranded_data.h"
#include "note/note_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

// How often a host without a leader looks whether it has missed an edit: if its file has one, and if not.
constexpr Duration edit_look_interval = 1s;
constexpr Duration file_look_interval = 15s;

bool has_many_hosts(const Config& config) {
  const auto is_elsewhere = [&](const Node& node) { return node.host != config.nodes.front().host; };
  return std::ranges::any_of(config.nodes, is_elsewhere);
}

/// A host must also take no edit on its own, and listen where the leader looks for it. The log's addresses
/// need not be those, after a start with new ones that no clean `pluck down` went before.
bool host_must_follow(const Config& own, const KnownConfiguration& known, const fs::path& file) {
  if (must_follow(own, known)) {
    return true;
  }
  const Result<Config> logged = config_from(known, own, file);
  return logged && known.addresses == addresses_of(*logged) &&
         (known.addresses != addresses_of(own) || checksum_of(known.source) != checksum_of(own.source));
}

/// Whether hosts could not work together with the two.
bool must_agree_on(const Config& proposed, const Config& earlier) {
  return shape_of(proposed) != shape_of(earlier) || addresses_of(proposed) != addresses_of(earlier);
}

/// With no leader to ask, as when all trigger hosts restart together, the hosts that have run on decide.
bool would_shut_out_others(const Config& proposed, const Config& earlier) {
  return must_agree_on(proposed, earlier) && earlier.standing == Standing::in_force &&
         is_still_in_use(earlier);
}

bool has_noted_no_running_run(const Host& host) {
  // An edit may rename the host, and earlier versions kept no note.
  const std::optional<HostNote> note =
      read_note(note_path(host.config(), host.name())).value_or(std::nullopt);
  return note && (note->phase == RunPhase::stopped || note->phase == RunPhase::paused);
}

/// A host that is silent may still be in the run, and hold the samples of accepted triggers. An edit would
/// shut it out, and only a leader or an operator can tell that there is none.
Result<> check_takes_no_edit_in_a_run(const Host& host, const fs::path& file) {
  const Config& own = host.config();
  const std::optional<HostCopy> earlier = latest_copy(own.dir, file);
  if (!earlier || !was_run_kept(own.dir) || own.standing == Standing::in_force ||
      earlier->config.standing != Standing::in_force || !has_many_hosts(earlier->config) ||
      !must_agree_on(own, earlier->config)) {
    return {};
  }
  if (has_noted_no_running_run(host) || logged_configuration(own)) {
    return {};
  }
  return failure(
      "{} changes the detector, the nodes or their addresses, but this host went down with --keep-run, and "
      "for all it knows a run is still open. To go on with the run, undo the edit. To take the edit, give a "
      "plain "
      "`pluck down` on this host and on every other that has not had one, and then `pluck up`.",
      file.native());
}

/// What the file would give after `pluck down`, if hosts that run with it could not work with this one.
std::optional<Config> waiting_edit(const Config& own, const fs::path& file) {
  Result<Proposal> edit = read_proposal(own, file);
  if (!edit || !has_many_hosts(own) || edit->config.dir != own.dir || !must_agree_on(edit->config, own)) {
    return std::nullopt;
  }
  edit->config.standing = Standing::proposal;
  return std::move(edit->config);
}

/// The first leader waits for this host's storage node, so its word never comes. It takes most trigger nodes'
/// in its place. Nobody may be shut out who still holds samples under the old configuration.
bool have_others_taken(const Config& edit, const Host& host, const std::stop_token& stop) {
  const Config& own = host.config();
  const auto is_elsewhere = [&](const Node& node) { return node.host != host.name(); };
  std::vector<Node> readouts;
  std::ranges::copy_if(edit.nodes_of(Role::readout), std::back_inserter(readouts), is_elsewhere);
  const auto is_asked = [&](const Node& node) {
    return !is_elsewhere(node) || std::ranges::count(readouts, node.host, &Node::host) > 0;
  };
  const auto keeps_samples_here = [&](const Node& node) {
    return !is_elsewhere(node) && !check_unclaimed(own, node.index, {});
  };
  const std::span<const Node> triggers = edit.nodes_of(Role::trigger);
  return is_used_by(edit, triggers, triggers.size() / 2 + 1, stop) &&
         (has_noted_no_running_run(host) || (std::ranges::all_of(own.nodes_of(Role::readout), is_asked) &&
                                             is_used_by(edit, readouts, readouts.size(), stop))) &&
         std::ranges::none_of(own.nodes_of(Role::readout), keeps_samples_here);
}

/// Waits until it is known which configuration the host is to have. Nothing if it is stopped first.
std::optional<Result<Config>> await_first_word(const Host& host, const fs::path& file,
                                               const std::stop_token& stop) {
  const Config& own = host.config();
  const auto decides = [&](const KnownConfiguration& known) {
    return known.is_logged || must_follow(own, known);
  };
  for (Duration limit = edit_look_interval; !stop.stop_requested();) {
    if (const std::optional<KnownConfiguration> known = inquire(own, limit, decides, stop)) {
      if (host_must_follow(own, *known, file)) {
        return config_from(*known, own, file);
      }
      Config confirmed = own;
      confirmed.format = format_after(*known, own);
      confirmed.standing = Standing::in_force;
      return confirmed;
    }
    const std::optional<Config> edit = waiting_edit(own, file);
    if (edit && have_others_taken(*edit, host, stop)) {
      return *edit;
    }
    limit = edit ? edit_look_interval : file_look_interval;
    // Without credentials, an inquiry fails at once.
    wait_until([&] { return stop.stop_requested(); }, 50ms);
  }
  return std::nullopt;
}

Result<> replace_copy(const Host& host, const Config& config, const fs::path& file) {
  const Result<Host> same_host = Host::find(config, host.name());
  PLUCK_TRY(same_host);
  PLUCK_TRY(check_for_stranded_data(*same_host, file));
  PLUCK_TRY(check_for_data_moved_ahead(*same_host, file));
  return store_copy(config, file);
}

/// Takes up all that needs no `pluck down`. A host that has lost its copy gets none.
Result<> update_copy(CopyWatch& copy, const Config& told, const fs::path& file) {
  copy.look();
  if (!copy.config()) {
    return {};
  }
  const Config& own = *copy.config();
  if (checksum_of(own.source) == checksum_of(told.source)) {
    const bool is_true = own.standing == Standing::in_force && format_of(own) >= format_of(told);
    return is_true ? Result<>() : mark_in_force(told, file);
  }
  if (!have_one_plan(own, told, file)) {
    return failure("it differs in more than `pluck apply` can change; run `pluck down` and `pluck up` here");
  }
  Config next = told;
  next.format = own.standing == Standing::in_force ? std::max(format_of(own), format_of(told)) : told.format;
  return store_copy(next, file).map([] {
    spdlog::info("this host has taken up the configuration in force");
  });
}

Result<std::optional<Misstarted>> take_first_word(const Host& host, const Config& told,
                                                  const fs::path& file) {
  const Config& own = host.config();
  if (!have_one_plan(own, told, file)) {
    return replace_copy(host, told, file).map([] { return std::optional(Misstarted::all); });
  }
  CopyWatch copy(own.dir, file);
  // `pluck apply` may have replaced the copy since it was read.
  PLUCK_TRY(checksum_of(own.source) == checksum_of(told.source) ? mark_in_force(told, file)
                                                                : update_copy(copy, told, file));
  copy.look();
  const bool offers_too_much = copy.config() && format_of(*copy.config()) < format_of(own);
  return offers_too_much ? std::optional(Misstarted::all_but_links) : std::nullopt;
}

void tell_of_failure(const Error& error) {
  spdlog::error("cannot take up the cluster's configuration: {}", error.message);
}

void keep_following(const Config& own, const fs::path& file, const std::stop_token& stop) {
  CopyWatch copy(own.dir, file);
  std::pair<Checksum, FormatVersion> taken;
  std::string told_error;
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex);
       !stopped.wait_for(lock, stop, follow_interval, [&] { return stop.stop_requested(); });) {
    // Not through a standby, which would take this for a stranded client, and could depose the leader for it.
    const std::optional<KnownConfiguration> known =
        inquire(own, inquiry_limit, &KnownConfiguration::is_logged, stop);
    if (!known) {
      continue;
    }
    const std::pair word(checksum_of(known->source), known->format);
    if (!copy.look() && word == taken) {
      continue;
    }
    const Result<> updated = config_from(*known, own, file).and_then([&](const Config& told) {
      return update_copy(copy, told, file);
    });
    taken = updated ? word : decltype(taken){};
    if (!updated && std::exchange(told_error, updated.error().message) != updated.error().message) {
      tell_of_failure(updated.error());
    }
  }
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
    } else if (known) {
      config->format = format_after(*known, *config);
    } else if (would_shut_out_others(*config, earlier->config)) {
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
  PLUCK_TRY(check_format_suffices(host.config()));
  PLUCK_TRY(check_takes_no_edit_in_a_run(host, file));
  PLUCK_TRY(check_one_disk_is_meant(host));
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
  if (!copy) {
    return {};
  }
  const bool was_in_force = std::exchange(copy->config.standing, Standing::in_force) == Standing::in_force;
  if (was_in_force && format_of(config) <= format_of(copy->config)) {
    return {};
  }
  copy->config.format = config.format;
  return store_copy(copy->config, file);
}

void catch_up(const Host& host, const fs::path& file) {
  const Config& own = host.config();
  if (const std::optional<KnownConfiguration> known =
          own.standing == Standing::in_force && has_many_hosts(own) ? logged_configuration(own)
                                                                    : std::nullopt) {
    // The follower meets any failure again, and deals with it.
    CopyWatch copy(own.dir, file);
    std::ignore = config_from(*known, own, file).and_then([&](const Config& told) {
      return update_copy(copy, told, file);
    });
  }
}

std::jthread follow_leader(const Host& host, const fs::path& file,
                           std::function<void(Misstarted)> on_misstart) {
  return std::jthread([&host, file, on_misstart = std::move(on_misstart)](const std::stop_token& stop) {
    const std::optional<Result<Config>> told = await_first_word(host, file, stop);
    if (!told) {
      return;
    }
    const Result<std::optional<Misstarted>> misstarted =
        told->and_then([&](const Config& config) { return take_first_word(host, config, file); });
    if (!misstarted) {
      tell_of_failure(misstarted.error());
    } else if (*misstarted) {
      spdlog::warn("the cluster has another {} in force; starting again with that",
                   *misstarted == Misstarted::all ? "configuration" : "format");
      on_misstart(**misstarted);
    }
    keep_following(host.config(), file, stop);
  });
}

}  // namespace pluck
