#include "trigger/model/chronicle.h"

#include <fmt/ranges.h>

#include "format/trigger_messages.h"
#include "trigger/model/office.h"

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

std::string state_of_links(const SetExcluded& set) {
  const std::string links = set.links.size() == 1
                                ? fmt::format("link {} was", set.links.begin)
                                : fmt::format("links {}-{} were", set.links.begin, set.links.end - 1);
  return links + (set.excluded ? " excluded" : " included");
}

std::string in_words(const SetExcluded& set) {
  return (set.excluded ? "exclude: " : "include: ") + state_of_links(set);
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

std::string in_words(const NoteSearch& /*note*/) {
  return "self-trigger: its search was noted";
}

std::string text_of(const Command& command) {
  return std::visit([](const auto& action) { return in_words(action); }, command.action);
}

std::optional<uint64_t> id_of(const Command& command) {
  return command.id ? std::optional((command.comes_after << 32) | *command.id) : std::nullopt;
}

struct Aim {
  std::string in_words;
  bool is_reached = false;
};

/// Nothing for a command that always changes something.
std::optional<Aim> aim_of(const Action& action, const LogState& state) {
  if (const auto* set = std::get_if<SetPhase>(&action)) {
    return Aim{fmt::format("run {} was {}", set->run, name_of(set->phase)),
               set->phase == state.phase || !is_open(state.phase)};
  }
  if (const auto* set = std::get_if<SetExcluded>(&action)) {
    RangeSet<LinkId> links;
    links.add(set->links);
    return Aim{state_of_links(*set),
               (set->excluded ? links - state.excluded : links & state.excluded).empty()};
  }
  if (const auto* set = std::get_if<SetRetired>(&action)) {
    const auto is_in = [&](const auto& nodes) { return std::ranges::count(nodes, set->storage) > 0; };
    return Aim{
        fmt::format("storage-{} was {}", set->storage, set->retired ? "retired" : "in service"),
        set->retired == is_in(state.retired) && (!set->retired || !set->is_gone || is_in(state.drained))};
  }
  return std::nullopt;
}

std::string describe_change(const SelectionSettings& before, const SelectionSettings& after) {
  std::vector<std::string> changes;
  if (before.weights != after.weights) {
    changes.emplace_back("other weights");
  }
  if (before.min_charge != after.min_charge) {
    changes.push_back(fmt::format("min_charge {} in place of {}", after.min_charge, before.min_charge));
  }
  if (before.seed != after.seed) {
    changes.push_back(fmt::format("seed {} in place of {}", after.seed, before.seed));
  }
  return changes.empty() ? "the same selection" : fmt::to_string(fmt::join(changes, " and "));
}

}  // namespace

Occurrence describe_command(const Command& command, const LogState& state,
                            const SelectionSettings& selection) {
  std::string text = text_of(command);
  if (const std::optional<Aim> aim = aim_of(command.action, state); aim && aim->is_reached) {
    text =
        fmt::format("{}: nothing changed, since {} already", text.substr(0, text.find(':')), aim->in_words);
  } else if (const auto* apply = std::get_if<Reconfigure>(&command.action)) {
    text += ", with " + describe_change(selection, apply->next.selection);
  }
  return {"command", std::move(text), id_of(command), 1};
}

Occurrence describe_repeated_command(const Command& command) {
  return {"command", text_of(command) + (aim_of(command.action, {}) ? ", unless that was so already" : ""),
          id_of(command)};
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
