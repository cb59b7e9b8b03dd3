#include "launch/retirement.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <map>
#include <ranges>
#include <thread>

#include "client/client.h"
#include "client/spare_storage.h"
#include "format/etcd_messages.h"
#include "format/storage_messages.h"
#include "launch/errand.h"
#include "storage/bookmark_file.h"

namespace pluck {
namespace {

/// Long enough for etcd nodes to find that a node which has just died is silent.
constexpr Duration etcd_patience = 5s;
/// For trigger nodes to acknowledge a word that they need not all hear.
constexpr Duration word_patience = 1s;
/// A doubt from before the word stands until the next search has ended.
constexpr Duration stale_doubt_lifetime = 3s;
constexpr Duration survey_patience = 5s;
constexpr Duration repeat_interval = 500ms;

Result<> go_on_without(const Config& config, StorageId storage) {
  const auto one_leads = [](const auto& answers) {
    return std::ranges::any_of(answers, [](const auto& entry) { return entry.second.leading; });
  };
  const Instant asked_at = std::chrono::steady_clock::now();
  const auto is_decided = [&](const auto& answers) {
    const auto doubts = [](const auto& entry) { return entry.second.unknown_end.has_value(); };
    return one_leads(answers) || (std::chrono::steady_clock::now() >= asked_at + stale_doubt_lifetime &&
                                  std::ranges::any_of(answers, doubts));
  };
  const auto answers = Errand<GoOnWithout, TriggerStatus>::run(config, Role::trigger, {storage},
                                                               Client::default_patience, is_decided);
  PLUCK_TRY(answers);
  if (one_leads(*answers)) {
    return {};
  }
  if (is_decided(*answers)) {
    return failure(
        "without it the end of the log is unknown. Run `pluck salvage`, and then repeat this command");
  }
  return failure("no trigger node leads even without it ({}); repeat the command once that is mended",
                 answers->empty() ? "none answers" : answers->begin()->second.activity);
}

/// The retirement has to be committed by the nodes as they are, and those that stay must be able to go on.
Result<> check_can_spare(const Config& config, const Node& node, const ClusterStatus& status) {
  std::vector<NodeId> without = status.retired;
  without.push_back(node.id);
  return check_can_save(config, status, status.retired)
      .and_then([&] { return check_can_save(config, status, without); })
      .map_error([&](const Error& error) {
        return Error{.message = fmt::format("{} is not retired, since nothing could be saved: {}; start or "
                                            "replace a storage node first",
                                            node.name, error.message)};
      });
}

using Surveys = std::map<uint32_t, Surveyed>;

/// Of the other storage nodes that are at work. Fails unless all of them answer.
Result<Surveys> survey_others(const Config& config, const Node& node, const ClusterStatus& status) {
  const auto is_whole = [&](const Surveys& surveys) {
    return std::ranges::all_of(config.nodes_of(Role::storage), [&](const Node& other) {
      const std::optional<Report>& report = status.reports.at(other.id.value);
      return other.id == node.id || !report || !report->ready || surveys.contains(other.index);
    });
  };
  Result<Surveys> surveys =
      Errand<AskSurvey, Surveyed>::run(config, Role::storage, {}, survey_patience, is_whole);
  PLUCK_TRY(surveys);
  if (!is_whole(*surveys)) {
    return failure("the other storage nodes do not yet say what they hold; repeat the command");
  }
  surveys->erase(node.index);
  return surveys;
}

/// A start without the node would begin at run 1 unless another node has heard of the log.
Result<> check_log_is_known_without(const Config& config, const Node& node, const ClusterStatus& status) {
  const std::optional<Bookmark> own = read_bookmark(bookmark_path(config, node));
  if (!own || own->run == RunNumber{0} || status.reports.at(node.id.value)) {
    return {};
  }
  const Result<Surveys> surveys = survey_others(config, node, status);
  PLUCK_TRY(surveys);
  const auto knows_a_log = [](const Surveyed& survey) { return survey.bookmark || survey.folder.reached; };
  if (std::ranges::any_of(*surveys | std::views::values, knows_a_log)) {
    return {};
  }
  return failure(
      "only {0} has heard of the log, which had reached run {1}, so the cluster would begin again at run 1. "
      "`pluck reinstate {0}` and `pluck up` start it, on an empty folder if need be. To begin anew instead, "
      "delete {2}",
      node.name, own->run, bookmark_path(config, node).native());
}

/// The leader refuses it if another retirement has overtaken the check.
Result<> retire_as_checked(const Node& node, Client& client, const ClusterStatus& status) {
  if (log_state(status) == nullptr) {
    return failure("no trigger node says which nodes are retired; repeat the command");
  }
  return client.command(
      SetRetired{.storage = StorageId{node.index}, .retired = true, .beside = log_state(status)->retired});
}

Result<> retire_storage(const Config& config, const Node& node, Client& client, const ClusterStatus& status) {
  const auto stays = [&](const Node& other) { return other.id != node.id && !status.is_retired(other.id); };
  if (std::ranges::count_if(config.nodes_of(Role::storage), stays) < 2) {
    return failure("that would leave fewer than two storage nodes; add one to the configuration first");
  }
  PLUCK_TRY(check_can_spare(config, node, status));
  if (has_leader(config, status)) {
    return retire_as_checked(node, client, status);
  }
  PLUCK_TRY(check_log_is_known_without(config, node, status));
  PLUCK_TRY(go_on_without(config, StorageId{node.index}));
  // A start may wait for several absent nodes, whose retirements take nothing from the others.
  if (!status.reports.at(node.id.value)) {
    return client.command(SetRetired{StorageId{node.index}, true});
  }
  const Result<ClusterStatus> now = client.status();
  PLUCK_TRY(now);
  PLUCK_TRY(check_can_spare(config, node, *now));
  return retire_as_checked(node, client, *now);
}

Result<> retire_etcd(const Config& config, const Node& node, const ClusterStatus& status) {
  const std::span<const Node> nodes = config.nodes_of(Role::etcd);
  if (status.reports.at(node.id.value)) {
    return failure("{} answers, so it is not gone", node.name);
  }
  const auto objector = [&](const std::map<uint32_t, EtcdState>& answers) {
    return std::ranges::find_if(nodes, [&](const Node& other) {
      const auto answer = answers.find(other.index);
      return other.id != node.id && (answer == answers.end() || answer->second.retired != node.index);
    });
  };
  for (const Node& other : nodes) {
    if (other.id != node.id && !status.reports.at(other.id.value)) {
      return failure("{} does not answer either, and etcd needs two members; start or replace one of the two",
                     other.name);
    }
  }
  const auto answers =
      Errand<RetireEtcd, EtcdState>::run(config, Role::etcd, {node.index}, etcd_patience,
                                         [&](const auto& so_far) { return objector(so_far) == nodes.end(); });
  PLUCK_TRY(answers);
  if (const auto other = objector(*answers); other != nodes.end()) {
    return answers->contains(other->index) ? failure("{} still hears from {}", other->name, node.name)
                                           : failure("{} does not answer", other->name);
  }
  return {};
}

std::optional<Bookmark> latest_bookmark(const Surveys& surveys) {
  std::optional<Bookmark> latest;
  for (const Surveyed& survey : surveys | std::views::values) {
    if (survey.bookmark && (!latest || survey.bookmark->committed > latest->committed)) {
      latest = survey.bookmark;
    }
  }
  return latest;
}

/// By the latest bookmark of the other nodes. None if they do not say.
std::vector<StorageId> retired_by_the_bookmarks(const Config& config, const Node& node,
                                                const ClusterStatus& status) {
  return latest_bookmark(survey_others(config, node, status).value_or(Surveys{}))
      .value_or(Bookmark{})
      .retired;
}

/// The storage nodes without a note that do not answer, if all the rest of them are empty.
std::optional<std::vector<StorageId>> silent_beside_empty(const Config& config, const ClusterStatus& status) {
  std::vector<StorageId> silent;
  for (const Node& other : config.nodes_of(Role::storage)) {
    if (is_marked_retired(config, other)) {
      continue;
    }
    const std::optional<Report>& report = status.reports.at(other.id.value);
    if (!report) {
      silent.emplace_back(other.index);
    } else if (!report->ready || find_metric(*report, "stored_blobs") != 0) {
      return std::nullopt;
    }
  }
  return silent;
}

/// Whether the log, and with it every retirement, is gone from the storage nodes that are in service.
bool are_the_others_empty(const Config& config, const Node& node, const ClusterStatus& status) {
  const std::optional<std::vector<StorageId>> silent = silent_beside_empty(config, status);
  if (!silent || silent->empty()) {
    return silent.has_value();
  }
  // Their notes may be on other machines. The start waits for each until its retirement is repeated there.
  const std::vector<StorageId> retired = retired_by_the_bookmarks(config, node, status);
  return std::ranges::all_of(*silent,
                             [&](StorageId other) { return std::ranges::count(retired, other) > 0; });
}

/// Whether the nodes that answer have neither blobs nor bookmarks, and the silent ones are other hosts'.
/// Nothing then says which of those are retired, but the start waits for each until its own host does.
bool is_all_forgotten(const Config& config, const Node& node, const ClusterStatus& status) {
  const std::optional<std::vector<StorageId>> silent = silent_beside_empty(config, status);
  const auto is_near = [&](StorageId other) {
    return config.nodes_of(Role::storage)[other.value].host == node.host;
  };
  if (!silent || std::ranges::any_of(*silent, is_near)) {
    return false;
  }
  const Result<Surveys> surveys = survey_others(config, node, status);
  return surveys && !surveys->empty() && !latest_bookmark(*surveys);
}

bool begins_anew_without(const Config& config, const Node& node, const ClusterStatus& status) {
  return !status.reports.at(node.id.value) &&
         (are_the_others_empty(config, node, status) || is_all_forgotten(config, node, status));
}

/// Of the nodes that are not noted as retired.
Result<Surveys> survey_in_service(const Config& config, const Node& node, const ClusterStatus& status) {
  return survey_others(config, node, status).map([&](Surveys surveys) {
    std::erase_if(surveys, [&](const auto& entry) {
      return is_marked_retired(config, config.nodes_of(Role::storage)[entry.first]);
    });
    return surveys;
  });
}

/// Whether the folders in service were emptied as the manual says, with the node retired: after `pluck down`,
/// or along with all bookmarks. Otherwise they may be lost, and the node's log is all that is left.
bool was_left_on_purpose(const Config& config, const Node& node, const ClusterStatus& status) {
  if (node.role != Role::storage || !is_marked_retired(config, node) ||
      !are_the_others_empty(config, node, status)) {
    return false;
  }
  const Result<Surveys> surveys = survey_in_service(config, node, status);
  if (!surveys) {
    return false;
  }
  const std::optional<Bookmark> latest = latest_bookmark(*surveys);
  if (!latest) {
    return !read_bookmark(bookmark_path(config, node));
  }
  return latest->saw_down && std::ranges::count(latest->retired, StorageId{node.index}) > 0 &&
         std::ranges::all_of(*surveys | std::views::values, &Surveyed::follows_down);
}

void end_needless_draining(const Host& host, const ClusterStatus& status) {
  for (const Node* node : host.nodes()) {
    const std::optional<pid_t> pid =
        node->role == Role::storage ? pid_of(host.config(), *node) : std::nullopt;
    if (pid && was_left_on_purpose(host.config(), *node, status)) {
      spdlog::info("the cluster begins anew, so the data of {} is not copied any more", node->name);
      mark_drained(host.config(), *node);
      kill(*pid, SIGKILL);
    }
  }
}

/// A note outlasts a `reinstate` on another machine, so the latest bookmark must bear it out. Where an
/// operator has deleted all bookmarks, only the note on the node's own host counts, since that has kept it
/// from running.
bool was_retired_at_the_end(const Host& host, const Node& node, const ClusterStatus& status) {
  const Result<Surveys> surveys = survey_others(host.config(), node, status);
  if (!surveys) {
    return false;
  }
  const std::optional<Bookmark> latest = latest_bookmark(*surveys);
  return latest ? std::ranges::count(latest->retired, StorageId{node.index}) > 0 : node.host == host.name();
}

/// This host's nodes that are left out, if the log has them in service and the start waits for no other node
/// of this host. Those of other hosts may be left out too, by notes that cannot be seen from here.
std::vector<const Node*> awaited_in_vain(const Host& host, const ClusterStatus& status) {
  if (!status.trigger) {
    return {};
  }
  const std::span<const Node> storage = host.config().nodes_of(Role::storage);
  std::vector<const Node*> own;
  for (const StorageId id : status.trigger->awaited) {
    if (id.value >= storage.size() || storage[id.value].host != host.name()) {
      continue;
    }
    // Another node may yet bring the page with the retirement.
    if (!is_left_out(host.config(), storage[id.value])) {
      return {};
    }
    own.push_back(&storage[id.value]);
  }
  return own;
}

/// Only a leader can tell a stale note from a retirement that was committed just before a crash.
void drop_stale_notes(const Config& config, std::span<const Node* const> nodes, const ClusterStatus& status) {
  for (const Node* node : nodes) {
    if (status.trigger && status.trigger->state && !status.is_retired(node->id) &&
        mark_retired(config, *node, false)) {
      spdlog::warn("the log has {} in service, so its note is removed", node->name);
    }
  }
}

/// The one of the last two storage nodes that a cold start waits for, if the retired node runs and can stand
/// in for it. It is the only witness if the other has gone back together with its bookmark.
std::optional<StorageId> awaited_instead(const Config& config, const Node& node,
                                         const ClusterStatus& status) {
  const std::span<const Node> storage = config.nodes_of(Role::storage);
  if (!status.trigger || status.trigger->awaited.size() != 1 || !status.reports.at(node.id.value)) {
    return std::nullopt;
  }
  const StorageId awaited = status.trigger->awaited.front();
  if (awaited.value >= storage.size() || status.reports.at(storage[awaited.value].id.value)) {
    return std::nullopt;
  }
  const std::vector<StorageId> retired = retired_by_the_bookmarks(config, node, status);
  const bool stands_in =
      retired.size() + 2 == storage.size() && std::ranges::count(retired, StorageId{node.index}) > 0;
  return stands_in ? std::optional(awaited) : std::nullopt;
}

}  // namespace

Result<> retire_node(const Config& config, const Node& node) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<ClusterStatus> status = (*client)->status();
  PLUCK_TRY(status);
  if (std::ranges::none_of(status->reports, &std::optional<Report>::has_value)) {
    return failure("no node answers; start the others with `pluck up`, and repeat this while it waits");
  }
  return node.role == Role::storage ? retire_storage(config, node, **client, *status)
                                    : retire_etcd(config, node, *status);
}

Result<> reinstate_node(const Config& config, const Node& node, const Node* given_up) {
  if (node.role == Role::etcd) {
    return {};  // The others take it back as soon as they hear from it.
  }
  const auto all_have_heard = [&](const auto& answers) {
    return answers.size() == config.nodes_of(Role::trigger).size();
  };
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<ClusterStatus> status = (*client)->status();
  PLUCK_TRY(status);
  const std::optional<StorageId> silent = awaited_instead(config, node, *status);
  if (silent && given_up != nullptr && given_up->id == config.nodes_of(Role::storage)[silent->value].id) {
    spdlog::warn("the cluster starts without storage-{}, which does not answer", *silent);
    PLUCK_TRY((Errand<GoOnWithout, TriggerStatus>::run(config, Role::trigger, {*silent}, word_patience,
                                                       all_have_heard)));
  } else if (silent) {
    spdlog::warn(
        "the cluster waits for storage-{0}, which does not answer. Bring it back if you can. If it is gone "
        "for good, repeat this command with `--without storage-{0}`. It then counts as the one disk that "
        "may be lost: if another was wiped or rolled back as well, saved records may be lost unnoticed",
        *silent);
  }
  PLUCK_TRY((Errand<TakeBack, TriggerStatus>::run(config, Role::trigger, {StorageId{node.index}},
                                                  word_patience, all_have_heard)));
  return (*client)->command(SetRetired{StorageId{node.index}, false});
}

bool is_beginning_anew(const Host& host, const ClusterStatus& status) {
  return std::ranges::any_of(
      host.nodes(), [&](const Node* node) { return was_left_on_purpose(host.config(), *node, status); });
}

void repeat_retirements(const Host& host, const std::stop_token& stop) {
  const Config& config = host.config();
  const auto is_marked = [&](const Node& node) { return is_marked_retired(config, node); };
  if (std::ranges::none_of(config.nodes, is_marked)) {
    return;
  }
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  std::vector<const Node*> started = host.nodes();  // In spite of their notes.
  std::erase_if(started, [&](const Node* node) { return !is_draining(config, *node); });
  for (; client && !stop.stop_requested(); std::this_thread::sleep_for(repeat_interval)) {
    const Result<ClusterStatus> status = (*client)->status();
    if (!status) {
      return;
    }
    if (status->leader) {
      drop_stale_notes(config, started, *status);
      return;
    }
    for (const Node* node : awaited_in_vain(host, *status)) {
      // An operator has given it up before, so it stays out again if it turns out to be sick.
      if (mark_draining(config, *node, true)) {
        spdlog::warn("starting {} although it is noted as retired, since the cluster waits for it",
                     node->name);
        started.push_back(node);
      }
    }
    end_needless_draining(host, *status);
    // A doubt comes with the state of the last page, which may be that of the log that is being left.
    const bool is_in_doubt = status->trigger && status->trigger->unknown_end;
    std::vector<std::jthread> errands;  // The first leader may be waiting for several nodes.
    for (const Node& node : config.nodes) {
      if (is_marked(node) &&
          (!status->is_retired(node.id) || (is_in_doubt && was_left_on_purpose(config, node, *status))) &&
          (node.role == Role::etcd ||
           (begins_anew_without(config, node, *status) && was_retired_at_the_end(host, node, *status)))) {
        errands.emplace_back([&] {
          if (retire_node(config, node)) {
            spdlog::info("{} stays retired in the new cluster", node.name);
          }
        });
      }
    }
  }
}

}  // namespace pluck
