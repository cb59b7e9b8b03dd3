// pluck salvage
#include "format/salvage.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ranges>

#include "cli/command_line.h"
#include "client/client.h"
#include "core/wording.h"
#include "launch/errand.h"
#include "logbook/logbook_calls.h"

namespace pluck {
namespace {

using Answers = std::map<uint32_t, SalvageState>;

constexpr size_t max_listed = 12;
constexpr Duration patience = Client::default_patience;

/// The leader's, or else the first that has a plan.
const SalvageState* find_plan(const Answers& answers) {
  const SalvageState* found = nullptr;
  for (const SalvageState& state : answers | std::views::values) {
    found = state.plan && (found == nullptr || state.leading) ? &state : found;
  }
  return found;
}

std::string activity_of(const Answers& answers) {
  return answers.empty() ? "no trigger node answers; start the cluster with `pluck up`"
                         : answers.begin()->second.activity;
}

Result<ClusterStatus> status_of(const Config& config) {
  return Client::connect(config).and_then(
      [](const std::unique_ptr<Client>& client) { return client->status(); });
}

/// A node that cannot even tell whose its folder is does not answer the search.
Result<> check_folders_can_be_read(const Config& config) {
  const Result<ClusterStatus> status = status_of(config);
  for (const Node& node : status ? config.nodes_of(Role::storage) : std::span<const Node>{}) {
    const Report report = status->reports.at(node.id.value).value_or(Report{});
    if (!report.ready && !report.alarms.empty() && !status->is_retired(node.id)) {
      return failure("nothing was changed: the folder of {} cannot be read ({})", node.name,
                     fmt::join(report.alarms, "; "));
    }
  }
  return {};
}

Result<SalvageState> ask_for_plan(const Config& config, SalvageChoice choice) {
  const Instant began = std::chrono::steady_clock::now();
  // A standby may be a moment behind the one that has just taken over, so all get time to answer.
  const auto is_decided = [&](const Answers& answers) {
    const SalvageState* state = find_plan(answers);
    return state != nullptr && (state->leading || std::chrono::steady_clock::now() >= began + 300ms);
  };
  for (;;) {
    const Result<Answers> answers =
        Errand<AskSalvage, SalvageState>::run(config, Role::trigger, {choice}, 3s, is_decided);
    PLUCK_TRY(answers);
    if (is_decided(*answers)) {
      return *find_plan(*answers);
    }
    PLUCK_TRY(check_folders_can_be_read(config));
    if (std::chrono::steady_clock::now() >= began + (answers->empty() ? 5s : patience)) {
      return failure("it is not known yet what is left of the log ({})", activity_of(*answers));
    }
  }
}

void list_given_up(const SalvagePlan& plan) {
  const std::span lines = std::span(plan.given_up).first(std::min(plan.given_up.size(), max_listed));
  if (!lines.empty()) {
    fmt::print("This gives up:\n  {}\n", fmt::join(lines, "\n  "));
    fmt::print("{}\n", lines.size() < plan.given_up.size()
                           ? fmt::format("  and {} more, which had got no further\n",
                                         plan.given_up.size() - lines.size())
                           : "");
  }
}

void describe_what_is_left(const LastPage& last, Duration clock_offset) {
  const LogState& state = last.state;
  fmt::print(
      "The newest page that is left is page {}, written at {:%F %T} UTC.\n", last.number,
      fmt::gmtime(static_cast<std::time_t>(nanoseconds(last.written_at - clock_offset) / 1'000'000'000)));
  if (state.run != RunNumber{0}) {
    fmt::print("Run {} was {} then, with {} of its {} saved.\n", state.run, name_of(state.phase),
               state.counts.saved, counted(state.counts.accepted, "accepted trigger"));
  }
}

void describe_lost_tail(const SalvagePlan& plan) {
  if (plan.last) {
    fmt::print(
        "Whatever was logged later is gone: records, runs, releases and changes of retired nodes.\n"
        "An open run ends where the log now does, and its unsaved triggers {}.\n",
        plan.saves_unsaved                    ? "are saved, since no page is missing"
        : plan.last->state.dumps.open.empty() ? "get no record"
                                              : "get no record, but for dumps of which samples are left");
  }
  if (plan.excluded) {
    fmt::print("The exclusions are taken from the hosts' notes; `pluck exclude` shows them.\n");
  }
  fmt::print("The next run is run {}, since the part that is given up may have used the numbers before it.\n",
             *plan.next_run);
}

void explain(const Config& config, const SalvagePlan& plan, SalvageChoice choice) {
  if (choice.kind == SalvageChoice::Kind::empty) {
    fmt::print("The cluster begins anew, with no records and no exclusions. The next run is run 1.\n");
  } else if (plan.last) {
    describe_what_is_left(*plan.last, config.links.clock_offset);
  } else {
    fmt::print("No page is left, so every record is gone. To begin anew at run 1, give --empty.\n");
  }
  fmt::print("\n");
  list_given_up(plan);
  if (plan.next_run) {
    describe_lost_tail(plan);
  }
  if (!plan.refused.empty()) {
    fmt::print("The folder of storage-{} is then refused, and left as it is until you empty it.\n",
               fmt::join(plan.refused, " and that of storage-"));
    const size_t out = plan.refused.size() + (plan.last ? plan.last->state.retired.size() : 0);
    if (plan.next_run && config.nodes_of(Role::storage).size() < out + 3) {
      fmt::print(
          "The next run needs three storage nodes, or all that are in service: empty it, or retire its "
          "node.\n");
    }
  }
  fmt::print(
      "If the disks can be brought back with their data, do that instead. The cluster then starts by "
      "itself.\n");
}

/// Until a leader has none of the plan's witnesses left.
Result<> carry_out(const Config& config, SalvageChoice choice, const SalvageState& shown) {
  if (shown.wait > 0ns) {
    fmt::print(
        "\nWaiting {:.0f} s, until every decision that the lost pages may have had lies in the past.\n",
        std::ceil(seconds(shown.wait)));
    std::fflush(stdout);
  }
  const auto is_done = [&](const Answers& answers) {
    const SalvageState* state = find_plan(answers);
    return state != nullptr && state->leading && (!shown.leading || state->plan->given_up.empty());
  };
  const auto has_changed = [&](const Answers& answers) {
    return answers.size() == config.nodes_of(Role::trigger).size() &&
           std::ranges::all_of(answers | std::views::values, [&](const SalvageState& state) {
             return state.plan && (state.plan->digest != shown.plan->digest || state.plan->obstacle);
           });
  };
  const Result<Answers> answers = Errand<AskSalvage, SalvageState>::run(
      config, Role::trigger, {choice, shown.plan->digest}, shown.wait + patience,
      [&](const Answers& so_far) { return is_done(so_far) || has_changed(so_far); });
  PLUCK_TRY(answers);
  if (is_done(*answers)) {
    return shown.leading || find_plan(*answers)->salvaged_by == shown.plan->digest
               ? Result<>()
               : failure(
                     "a trigger node leads now, but perhaps not by this plan: the disks may have come back, "
                     "or another salvage may have been taken; see `pluck status` and `pluck list`");
  }
  const SalvageState* now = find_plan(*answers);
  return now != nullptr && (now->plan->digest != shown.plan->digest || now->plan->obstacle)
             ? failure("the disks or hosts have changed meanwhile; repeat the command to see what is left")
             : failure("no trigger node leads yet ({}); repeat the command once that is mended",
                       activity_of(*answers));
}

Result<> check_has_no_side(SalvageChoice choice) {
  if (choice != SalvageChoice{}) {
    return failure(
        "a trigger node leads, so nothing was changed. To go on from another history, or from none, run "
        "`pluck down`, "
        "restore or empty every storage folder, and run `pluck up` first");
  }
  return {};
}

Result<> salvage_under_leader(const Config& config, const SalvageState& state, bool confirmed) {
  if (state.plan->given_up.empty()) {
    fmt::print(
        "The end of the log is known and a trigger node leads, so there is nothing to salvage.\n"
        "`pluck verify` names what a run has lost.\n");
    return {};
  }
  fmt::print("A trigger node leads, but there are witnesses of commits that its log does not have.\n\n");
  list_given_up(*state.plan);
  fmt::print(
      "The run goes on. A folder among these stays refused, and is left as it is until you empty it.\n");
  if (state.plan->obstacle) {
    return failure("nothing was changed: {}", *state.plan->obstacle);
  }
  if (!confirmed) {
    return failure("nothing was changed; give --yes to give them up");
  }
  PLUCK_TRY(carry_out(config, {}, state));
  enter_command(config, "salvage: commits that the running log lacks were given up");
  fmt::print("\nThey are given up.\n");
  return {};
}

Result<> salvage(const Config& config, SalvageChoice choice, bool confirmed) {
  if (const Result<ClusterStatus> status = status_of(config);
      status && !status->leader && has_leader(config, *status)) {
    PLUCK_TRY(check_has_no_side(choice));
    fmt::print(
        "A trigger node leads, so there is nothing to salvage of the log's end. This machine does not reach "
        "it;\n"
        "to give up another history, run this on one that does.\n");
    return {};
  }
  const Result<SalvageState> state = ask_for_plan(config, choice);
  PLUCK_TRY(state);
  if (state->leading) {
    PLUCK_TRY(check_has_no_side(choice));
    return salvage_under_leader(config, *state, confirmed);
  }
  if (state->doubt) {
    fmt::print("The end of the log is unknown: {}.\n\n", *state->doubt);
  }
  if (state->plan->obstacle) {
    list_given_up(*state->plan);
    return failure("nothing was changed: {}", *state->plan->obstacle);
  }
  explain(config, *state->plan, choice);
  if (!confirmed) {
    return failure("nothing was changed; give --yes to go on from there");
  }
  PLUCK_TRY(carry_out(config, choice, *state));
  enter_command(config, state->plan->last ? "salvage: the cluster went on from what was left of the log"
                                          : "salvage: the cluster began anew, with no records");
  fmt::print("\nThe cluster goes on.{}\n",
             state->plan->last && !state->plan->next_run ? "" : " `pluck run start` starts the next run.");
  return {};
}

Result<SalvageChoice> read_choice(const Config& config, const std::optional<std::string>& from, bool empty) {
  if (!from) {
    return SalvageChoice{empty ? SalvageChoice::Kind::empty : SalvageChoice::Kind::newest};
  }
  const std::optional<NodeId> id = config.find_node(*from);
  if (!id || config.node(*id).role != Role::storage) {
    return bad_input("there is no storage node {:?}; `pluck nodes` lists them", *from);
  }
  return SalvageChoice{SalvageChoice::Kind::from, StorageId{config.node(*id).index}};
}

void describe(CommandLine& line) {
  struct Options {
    std::optional<std::string> from;
    bool empty = false;
    bool confirmed = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      line.add("salvage", "Go on after a loss or a restore, or begin anew", [=](const Config& config) {
        return read_choice(config, options->from, options->empty).and_then([&](SalvageChoice choice) {
          return salvage(config, choice, options->confirmed);
        });
      });
  CLI::Option* const from =
      command.add_option("--from", options->from, "Go on from this storage node's history")
          ->type_name("NODE");
  command.add_flag("--empty", options->empty, "Begin anew on the empty folders")->excludes(from);
  command.add_flag("--yes", options->confirmed, "Do it; without this it only says what would be given up");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
