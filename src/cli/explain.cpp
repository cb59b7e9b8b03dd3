// pluck explain
#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>

#include "cli/terminal.h"
#include "client/run_watch.h"
#include "explain/explanation.h"
#include "output/record_json.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

/// A key may be used again with other times. Each explanation has storage nodes read from their disks.
constexpr size_t max_explained = 10;
constexpr size_t max_losses_shown = 20;
constexpr size_t max_hits_shown = 20;

struct ExplainOptions {
  std::optional<RunNumber> run;
  RecordQuery query{.unsaved = RecordQuery::Unsaved::include};
  bool json = false;
};

std::string_view name_of(TriggerTrace::Blob::Holds holds) {
  constexpr std::array names{"decision", "record", "samples", "manifest"};
  return names.at(static_cast<size_t>(holds));
}

std::vector<std::string> names_of(const std::vector<StorageId>& nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names),
                         [](StorageId node) { return fmt::format("storage-{}", node); });
  return names;
}

Json to_json(const Loss& loss) {
  Json links = Json::array();
  for (const LinkRange range : loss.links.ranges) {
    for (LinkId link = range.begin; link < range.end; ++link) {
      links.push_back(link.value);
    }
  }
  return {{"links", links},
          {"first", loss.range.begin.value},
          {"count", loss.range.size()},
          {"reason", name_of(loss.reason)},
          {"cause", loss.why.cause},
          {"text", loss.why.text}};
}

void print_json(const TriggerTrace& trace, const Explanation& explanation, const RunInfo& run) {
  Text header;
  append_record_line(header, trace.record, true);
  Json json = Json::parse(header.begin(), header.end());
  json["complete"] = trace.saved ? json["complete"] : Json();
  json["selection"] = explanation.selection;
  json["accepted_at"] = trace.accepted.page == PageNumber{} ? Json() : Json(nanoseconds(trace.arrived_at));
  json["saved_at"] = trace.saved ? Json(nanoseconds(trace.saved->committed_at())) : Json();
  json["lost"] = trace.record.lost;
  if (trace.open_dump) {
    json["progress"] = trace.open_dump->json();
  }
  json["released"] = run.released;
  json["archived"] =
      run.archive && (run.archive->is_whole || (!trace.blobs.empty() && !trace.blobs.back().folders.empty()));
  json["delays"] = json["missing"] = json["blobs"] = Json::array();
  for (const Conclusion& delay : explanation.delays) {
    json["delays"].push_back({{"cause", delay.cause}, {"text", delay.text}});
  }
  for (const Loss& loss : explanation.losses) {
    json["missing"].push_back(to_json(loss));
  }
  for (const TriggerTrace::Blob& blob : trace.blobs) {
    json["blobs"].push_back(
        {{"holds", name_of(blob.holds)}, {"bytes", blob.ref.size}, {"copies", names_of(blob.copies)}});
    if (!blob.folders.empty()) {
      json["blobs"].back()["folders"] = blob.folders;
    }
    if (!blob.unheard.empty()) {
      json["blobs"].back()["unanswered"] = names_of(blob.unheard);
    }
  }
  fmt::print("{}\n", json.dump());
}

void print_row(std::string_view label, std::string_view text) {
  fmt::print("{:<10}{}\n", label, text);
}

void print_decision(const TriggerTrace& trace, const Explanation& explanation, Duration clock_offset) {
  const Record& record = trace.record;
  const Decision& decision = record.accepted.decision;
  const std::string_view saved = record.complete() ? "saved and complete" : "saved, with samples missing";
  print_row("Trigger", fmt::format("{} of run {}: {}", record.number(), run_of(record.accepted.trigger),
                                   trace.saved   ? saved
                                   : record.lost ? "accepted, and its record is lost"
                                                 : "accepted, and not saved yet"));
  print_row("Key",
            printable(decision.key) + (decision.type.empty() ? "" : ", of type " + printable(decision.type)));
  print_row("Window", fmt::format("{}from {} before to {} after {}", decision.dump ? "a dump, " : "",
                                  in_words(decision.before), in_words(decision.after),
                                  in_utc(decision.t, clock_offset)));
  const auto modules = as_ranges<ModuleId>(record.accepted.modules);
  print_row("Modules", fmt::format("{}. {}", list_ranges(modules), explanation.selection));
}

void print_hits(const Decision& decision) {
  const auto* active = std::get_if<ActiveModules>(&decision.selector);
  const std::span hits = active != nullptr ? std::span(active->hits) : std::span<const Hit>();
  std::string_view label = "Hits";
  for (const Hit& hit : hits.first(std::min(hits.size(), max_hits_shown))) {
    print_row(std::exchange(label, ""),
              fmt::format("link {}, charge {}, at {}", hit.link, hit.charge, nanoseconds(hit.t)));
  }
  if (hits.size() > max_hits_shown) {
    print_row("", fmt::format("And {} more, which --json lists.", hits.size() - max_hits_shown));
  }
}

void print_timings(const TriggerTrace& trace, const Explanation& explanation) {
  const auto describe = [&](const TriggerTrace::Entry& entry, DetectorTime at) {
    const Duration since = at - trace.record.window().end;
    return fmt::format("{} {} the window's end, in page {} of epoch {}", in_words(std::chrono::abs(since)),
                       since < 0ns ? "before" : "after", entry.page, entry.epoch);
  };
  print_row("Accepted", trace.accepted.page == PageNumber{} ? "in a log page that is not at hand"
                                                            : describe(trace.accepted, trace.arrived_at));
  print_row("Saved", trace.saved       ? describe(*trace.saved, trace.saved->committed_at())
                     : trace.open_dump ? "not yet: " + trace.open_dump->in_words()
                     : trace.record.lost
                         ? "unknown, since a log page that may have held the record is lost"
                         : "not yet. Unless its window lies ahead, `pluck status` shows what it waits for.");
  for (const Conclusion& delay : explanation.delays) {
    print_row("Delay", delay.text);
  }
}

void print_losses(std::span<const Loss> losses) {
  for (const Loss& loss : losses.first(std::min(losses.size(), max_losses_shown))) {
    print_row("Missing", fmt::format("{} samples from sample {} on links {}: {}", loss.range.size(),
                                     loss.range.begin, list_ranges(loss.links), name_of(loss.reason)));
    print_row("", loss.why.text);
  }
  if (losses.size() > max_losses_shown) {
    print_row("", fmt::format("And {} more ranges, which --json lists.", losses.size() - max_losses_shown));
  }
}

std::string describe_copies(const TriggerTrace::Blob& blob) {
  const std::vector<std::string> holders = blob.folders.empty() ? names_of(blob.copies) : blob.folders;
  const std::string found = holders.empty() ? "no node that answers has a good copy"
                                            : fmt::format("on {}", fmt::join(holders, " and "));
  if (!blob.unheard.empty()) {
    return fmt::format("{}; no answer came from {}", found, fmt::join(names_of(blob.unheard), ", "));
  }
  return holders.size() == 1 ? "only " + found : found;
}

void print_copies(const TriggerTrace& trace, const RunInfo& run) {
  std::map<std::pair<TriggerTrace::Blob::Holds, std::string>, size_t> alike;
  for (const TriggerTrace::Blob& blob : trace.blobs) {
    ++alike[{blob.holds, describe_copies(blob)}];
  }
  std::string_view label = "Copies";
  for (const auto& [kind, count] : alike) {
    const auto& [holds, where] = kind;
    print_row(
        std::exchange(label, ""),
        fmt::format("{}{}: {}", name_of(holds), count > 1 ? fmt::format(" ({} packs)", count) : "", where));
  }
  const bool may_lack = std::ranges::any_of(trace.blobs, [](const TriggerTrace::Blob& blob) {
    return blob.copies.size() + blob.folders.size() < 2;
  });
  if (run.released) {
    print_row("", "samples: deleted when the run was released, and now only in its exports");
  } else if (const std::string lacks = run.archive && may_lack ? run.archive->lacks() : ""; !lacks.empty()) {
    print_row("", fmt::format("The run is in {}, but {}.", run.archive->place, lacks));
  }
}

/// Lists the samples of lost packs among the record's missing ones.
Result<> note_losses(Client& client, const RunInfo& run, Record& record, Losses& losses) {
  const RangeSet<uint64_t> own{{{record.number(), record.number() + 1}}};
  if (record.lost) {
    losses.records.add(own);
  }
  if (!record.saved || !check_not_released(run)) {
    return {};
  }
  HeaderSink sink([&](Record&& found) { record.missing = std::move(found.missing); }, quick_survey_bytes);
  return client.read_samples(run, {.numbers = own}, sink, &losses);
}

Result<> note_progress(Client& client, TriggerTrace& trace) {
  const Result<ClusterStatus> status = client.status();
  PLUCK_TRY(status);
  for (DumpReport& dump : report_dumps(status->trigger, status->during.end)) {
    if (dump.accepted.trigger == trace.record.accepted.trigger) {
      trace.open_dump = std::move(dump);
    }
  }
  return {};
}

Result<> explain_one(Client& client, const Config& config, const RunInfo& run, Record record, bool json,
                     Losses& losses) {
  PLUCK_TRY(note_losses(client, run, record, losses));
  Result<TriggerTrace> trace = trace_trigger(client, run, std::move(record));
  PLUCK_TRY(trace);
  PLUCK_TRY(run.open_dumps.contains(trace->record.number()) ? note_progress(client, *trace) : Result<>());
  const Explanation explanation = explain_trigger(*trace, run.settings, config);
  if (json) {
    print_json(*trace, explanation, run);
    return {};
  }
  print_decision(*trace, explanation, run.clock_offset);
  print_hits(trace->record.accepted.decision);
  print_timings(*trace, explanation);
  print_losses(explanation.losses);
  print_copies(*trace, run);
  return {};
}

Result<std::vector<Record>> find_triggers(Client& client, const RunInfo& run, const RecordQuery& query,
                                          Losses& losses) {
  std::vector<Record> found;
  PLUCK_TRY(client.read_records(
      run, query,
      [&](Record&& record) -> Result<> {
        found.push_back(std::move(record));
        if (found.size() > max_explained) {
          return failure("over {} triggers have this key; `pluck list --key` gives their numbers",
                         max_explained);
        }
        return {};
      },
      &losses));
  if (found.empty() && !losses.records.empty()) {
    return found;
  }
  if (found.empty() && (run.is_cut_short || !is_placed(run.head_place))) {
    return loss(
        "what is left of run {} has no such trigger, but it may have been lost with the end of the log",
        run.number);
  }
  if (found.empty() && query.key) {
    return failure(
        "run {} accepted no decision with the key {}. It was refused, sent in another run (see --run), or "
        "never arrived. Refusals are not remembered: only the client's `refused` event has the reason.",
        run.number, printable(*query.key));
  }
  if (found.empty()) {
    return failure("run {} has no trigger {}", run.number, list_ranges(query.numbers));
  }
  return found;
}

Result<> explain(const Config& config, const ExplainOptions& options) {
  if (options.query.numbers.empty() == !options.query.key) {
    return bad_input("give either a trigger number or --key");
  }
  const Result<std::unique_ptr<Client>> connected = Client::connect(config);
  PLUCK_TRY(connected);
  Client& client = **connected;
  PLUCK_TRY(client.check_is_up());
  const Result<RunInfo> run = client.head().and_then(
      [&](const Head& head) { return client.find_run(options.run.value_or(head.state.run)); });
  PLUCK_TRY(run);
  Losses losses;
  Result<std::vector<Record>> found = find_triggers(client, *run, options.query, losses);
  PLUCK_TRY(found);
  for (Record& record : *found) {
    if (!options.json && &record != &found->front()) {
      fmt::print("\n");
    }
    PLUCK_TRY(explain_one(client, config, *run, std::move(record), options.json, losses));
  }
  return check_whole(*run, losses);
}

void describe(CommandLine& line) {
  auto options = std::make_shared<ExplainOptions>();
  CLI::App& command = line.add("explain", "Say what became of a trigger or a key",
                               [options](const Config& config) { return explain(config, *options); });
  add_integer<uint64_t>(command, "trigger", "Its number", [options](uint64_t number) {
    number = std::min(number, max_trigger_number + 1);
    options->query.numbers.add({number, number + 1});
  })->type_name("N");
  command.add_option_function<std::string>(
      "--key", [options](const std::string& key) { options->query.key = key; }, "The decision's key");
  add_integer<uint32_t>(command, "--run", "The run's number (default: the latest)",
                        [options](uint32_t number) { options->run = RunNumber{number}; })
      ->type_name("R");
  command.add_flag("--json", options->json, "Print one JSON object for each trigger");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
