#include "trigger/chronicle.h"

#include "format/trigger_messages.h"
#include "trigger/office.h"

namespace pluck {
namespace {

std::string with_comment(const std::string& text, const std::string& comment) {
  return comment.empty() ? text : fmt::format("{}, with the comment {:?}", text, comment);
}

std::string in_words(const StartRun& start) {
  return with_comment(fmt::format("run start: run {} was started", start.run), start.comment);
}

std::string in_words(const RollRun& roll) {
  return with_comment(fmt::format("run roll: run {} was rolled over into run {}", roll.run - 1, roll.run),
                      roll.comment);
}

std::string in_words(const SetPhase& set) {
  const auto [verb, done] = set.phase == RunPhase::running  ? std::pair("resume", "resumed")
                            : set.phase == RunPhase::paused ? std::pair("pause", "paused")
                                                            : std::pair("stop", "stopped");
  return fmt::format("run {}: run {} was {}", verb, set.run, done);
}

std::string in_words(const SetExcluded& set) {
  const std::string links = set.links.size() == 1
                                ? fmt::format("link {} was", set.links.begin)
                                : fmt::format("links {}-{} were", set.links.begin, set.links.end - 1);
  return fmt::format("{0}: {1} {0}d", set.excluded ? "exclude" : "include", links);
}

std::string in_words(const ReleaseRun& release) {
  return fmt::format("{0}: run {1} was {0}d", release.archive.empty() ? "release" : "archive", release.run);
}

std::string in_words(const SetRetired& set) {
  return fmt::format("{0}: storage-{1} was {0}d", set.retired ? "retire" : "reinstate", set.storage);
}

std::string in_words(const Reconfigure& /*command*/) {
  return "apply: another configuration was put in force";
}

std::string in_words(const MarkCleanEnd& /*mark*/) {
  return "down: the end of the log was marked";
}

std::string in_words(const Depart& /*depart*/) {
  return "down: a host announced its departure";
}

}  // namespace

Occurrence describe_command(const Command& command) {
  return {"command", std::visit([](const auto& action) { return in_words(action); }, command.action),
          command.id ? std::optional((command.comes_after << 32) | *command.id) : std::nullopt};
}

Occurrence describe_accession(const Config& config, const Node& self, const Office& before,
                              const Office& after, const std::optional<std::string>& reason) {
  const std::span<const Node> nodes = config.nodes_of(Role::trigger);
  if (before.epoch == Epoch{0} || before.holder >= nodes.size()) {
    return {"start",
            after.follows_down
                ? fmt::format("the cluster came up, and {} leads", self.name)
                : fmt::format("etcd started afresh, alone or with other nodes, and {} leads", self.name)};
  }
  const std::string& last = nodes[before.holder].name;
  if (reason) {
    return {"handover", fmt::format("{} handed the lead over to {}: {}", last, self.name, *reason)};
  }
  if (before.holder == self.index) {
    return {"takeover", fmt::format("{} took over again, after a restart or a loss of contact", self.name)};
  }
  return {"takeover", fmt::format("{} took over from {}, which {}", self.name, last,
                                  before.stalled ? "could not reach the storage nodes or the builders"
                                                 : "was dead, frozen or cut off")};
}

}  // namespace pluck
