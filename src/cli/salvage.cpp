// pluck salvage
#include <fmt/chrono.h>

#include <algorithm>
#include <ranges>

#include "cli/command_line.h"
#include "client/client.h"
#include "core/wording.h"
#include "launch/errand.h"

namespace pluck {
namespace {

using Answers = std::map<uint32_t, TriggerStatus>;

const TriggerStatus* find_status(const Answers& answers,
                                 const std::function<bool(const TriggerStatus&)>& wanted) {
  const auto statuses = answers | std::views::values;
  const auto found = std::ranges::find_if(statuses, wanted);
  return found == statuses.end() ? nullptr : &*found;
}

bool one_leads(const Answers& answers) {
  return find_status(answers, &TriggerStatus::leading) != nullptr;
}

std::string activity_of(const Answers& answers) {
  return answers.empty() ? "no trigger node answers; start the cluster with `pluck up`"
                         : answers.begin()->second.activity;
}

/// This host may be cut off from the leader alone.
bool is_led(const Config& config) {
  const Result<ClusterStatus> status = Client::connect(config).and_then(
      [](const std::unique_ptr<Client>& client) { return client->status(); });
  return status && has_leader(config, *status);
}

/// Nothing if a trigger node leads.
Result<std::optional<UnknownEnd>> find_unknown_end(const Config& config) {
  if (is_led(config)) {
    return std::nullopt;
  }
  const auto doubts = [](const TriggerStatus& status) { return status.unknown_end.has_value(); };
  // A standby may be a moment behind the one that has just taken over, so all get time to answer.
  const Instant earliest = std::chrono::steady_clock::now() + 300ms;
  const auto is_decided = [&](const Answers& answers) {
    return one_leads(answers) ||
           (find_status(answers, doubts) != nullptr && std::chrono::steady_clock::now() >= earliest);
  };
  const Result<Answers> answers =
      Errand<AskStatus, TriggerStatus>::run(config, Role::trigger, {}, Client::default_patience, is_decided);
  PLUCK_TRY(answers);
  if (!is_decided(*answers)) {
    return failure("it is not known yet what is left of the log ({})", activity_of(*answers));
  }
  return one_leads(*answers) ? std::nullopt : find_status(*answers, doubts)->unknown_end;
}

void describe_what_is_left(const LastPage& last) {
  const LogState& state = last.state;
  fmt::print("The newest page that is left is page {}, written at {:%F %T} UTC.\n", last.number,
             fmt::gmtime(static_cast<std::time_t>(nanoseconds(last.written_at) / 1'000'000'000)));
  if (state.run != RunNumber{0}) {
    fmt::print("Run {} was {} then, with {} of its {} saved.\n", state.run, name_of(state.phase),
               state.counts.saved, counted(state.counts.accepted, "accepted trigger"));
  }
  fmt::print(
      "Whatever was logged later is gone: records, runs, and changes of exclusions and retired nodes.\n"
      "`pluck list`, `get`, `verify` and `export` read the rest now, and name the samples that are "
      "lost.\n\n");
}

void explain(const UnknownEnd& end) {
  fmt::print("The end of the log is unknown: {}.\n\n", end.cause);
  if (end.last) {
    describe_what_is_left(*end.last);
  } else {
    fmt::print("No page is left, so every record is gone, and so are the exclusions and retirements.\n\n");
  }
  fmt::print(
      "If the disks can be brought back with their data, do that instead. The cluster then starts by "
      "itself.\n"
      "A salvage gives that up. It ends the open run where the log now ends, and its unsaved triggers get no "
      "record,\nunless every node's bookmark shows that no page is missing.\n"
      "The next run is run {}, since the lost part may have used the numbers before it.\n",
      end.next_run);
}

Result<> go_on_from(const Config& config, const UnknownEnd& end) {
  const Result<Answers> answers = Errand<Salvage, TriggerStatus>::run(
      config, Role::trigger, {end.last_page()}, Client::default_patience, one_leads);
  PLUCK_TRY(answers);
  if (!one_leads(*answers)) {
    return failure("no trigger node leads yet ({}); repeat the command once that is mended",
                   activity_of(*answers));
  }
  fmt::print("\nThe cluster goes on. `pluck run start` starts the next run.\n");
  return {};
}

Result<> salvage(const Config& config, bool confirmed) {
  const Result<std::optional<UnknownEnd>> found = find_unknown_end(config);
  PLUCK_TRY(found);
  if (!*found) {
    fmt::print(
        "The end of the log is known and a trigger node leads, so there is nothing to salvage.\n"
        "`pluck verify` names what a run has lost.\n");
    return {};
  }
  const UnknownEnd& end = **found;
  explain(end);
  if (!confirmed) {
    return failure("nothing was changed; give --yes to go on from there");
  }
  return go_on_from(config, end);
}

void describe(CommandLine& line) {
  auto confirmed = std::make_shared<bool>();
  line.add("salvage", "Say what is gone of the log's end, and let the cluster go on",
           [=](const Config& config) { return salvage(config, *confirmed); })
      .add_flag("--yes", *confirmed, "Give up what is gone");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
