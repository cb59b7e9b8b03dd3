#include "monitor/client_calls.h"

#include "client/channel_inquiry.h"
#include "client/run_list.h"
#include "core/wording.h"
#include "monitor/picture.h"
#include "monitor/record_search.h"
#include "output/json.h"
#include "output/text.h"
#include "records/query_text.h"

namespace pluck {
namespace {

using Json = nlohmann::json;

/// It outlasts a takeover.
constexpr Duration command_lifetime = 5s;
constexpr size_t max_named_runs = 3;
constexpr uint32_t max_listed_runs = 50;
constexpr size_t max_listed_gaps = 200;
constexpr uint64_t picture_cache_bytes = 64U << 20;

RunNumber run_in(Parameters& parameters, const std::string& name = "run") {
  return RunNumber{static_cast<uint32_t>(parameters.required(name, 1, max_run_number))};
}

void read_size(Parameters& parameters, View& view) {
  view.rows = parameters.integer("rows", 1).value_or(view.rows);
  view.columns = parameters.integer("columns", 1).value_or(view.columns);
}

std::string time_json(DetectorTime time) {
  return fmt::to_string(nanoseconds(time));
}

template <class T>
std::string base64(const std::vector<T>& values) {
  Text text;
  append_base64(text, std::as_bytes(std::span(values)));
  return fmt::to_string(text);
}

Json record_json(const Record& record) {
  const Decision& decision = record.accepted.decision;
  Json modules = Json::array();
  for (const ModuleId module : record.accepted.modules) {
    modules.push_back(module.value);
  }
  return {{"run", run_of(record.accepted.trigger).value},
          {"trigger", record.number()},
          {"key", decision.key},
          {"type", decision.type},
          {"t", time_json(decision.t)},
          {"begin", time_json(record.window().begin)},
          {"end", time_json(record.window().end)},
          {"modules", std::move(modules)},
          {"complete", record.complete()}};
}

Json search_json(const SearchResult& result) {
  Json records = Json::array();
  std::ranges::transform(result.records, std::back_inserter(records), record_json);
  return {{"records", std::move(records)},
          {"before", result.before ? Json(number_of(*result.before)) : Json()},
          {"before_run", result.before ? Json(run_of(*result.before).value) : Json()},
          {"lost", some_of(result.lacks, max_named_runs)}};
}

Json summary_json(const RunSummary& run) {
  return {{"run", run.run.value},
          {"phase", run.phase ? Json(name_of(*run.phase)) : Json()},
          {"started_at", run.started_at ? Json(time_json(*run.started_at)) : Json()},
          {"stopped_at", run.stopped_at ? Json(time_json(*run.stopped_at)) : Json()},
          {"saved", run.saved},
          {"incomplete", run.incomplete},
          {"samples", name_of(run.samples)},
          {"comment", run.comment},
          {"lacks", run.lacks}};
}

/// Neighbouring links that lack the same samples for the same reason share an entry.
Json gaps_json(std::span<const Gap> gaps, SampleIndex origin) {
  std::vector<Gap> sorted(gaps.begin(), gaps.end());
  std::ranges::sort(sorted, {}, [](const Gap& gap) { return std::tuple(gap.range, gap.reason, gap.link); });
  Json listed = Json::array();
  auto gap = sorted.begin();
  while (gap != sorted.end() && listed.size() < max_listed_gaps) {
    const Gap first = *gap;
    Gap next = first;
    for (; gap != sorted.end() && *gap == next; ++gap) {
      ++next.link;
    }
    listed.push_back({{"links", {first.link.value, next.link.value}},
                      {"samples", {first.range.begin - origin, first.range.end - origin}},
                      {"reason", name_of(first.reason)}});
  }
  return {{"listed", std::move(listed)}, {"unlisted", sorted.end() - gap}};
}

Json picture_json(const Record& record, const Picture& picture, const Geometry& detector) {
  const SampleRange window = detector.samples_in(record.window());
  const View& view = picture.view();
  Json reasons = Json::array();
  for (uint8_t reason = 0; reason <= static_cast<uint8_t>(GapReason::lost); ++reason) {
    reasons.push_back(name_of(static_cast<GapReason>(reason)));
  }
  return {{"record", record_json(record)},
          {"links_per_module", detector.links_per_module},
          {"channels", detector.channels},
          {"sample_period_ns", detector.sample_period.count()},
          {"first_sample_time", time_json(detector.time_of(window.begin))},
          {"window_samples", window.size()},
          {"missing", gaps_json(record.missing, window.begin)},
          {"wires", {view.wires.begin, view.wires.end}},
          {"samples", {view.samples.begin, view.samples.end}},
          {"rows", view.rows},
          {"columns", view.columns},
          {"peaks", base64(picture.peaks())},
          {"gaps", base64(picture.gaps())},
          {"reasons", std::move(reasons)}};
}

/// It leaves out the links that were not searched.
Json channels_json(std::span<const LinkFigures> links, const Config& config) {
  Json channels = Json::array();
  for (const LinkFigures& link : links) {
    for (uint32_t number = 0; number < link.channels.size(); ++number) {
      const ChannelFigures& figures = link.channels[number];
      channels.push_back({{"link", link.link.value},
                          {"channel", number},
                          {"pedestal", figures.pedestal},
                          {"noise", figures.noise},
                          {"rate_hz", figures.rate_hz},
                          {"condition", name_of(figures.condition)}});
    }
  }
  return {{"links", {links.front().link.value, links.back().link.value + 1}},
          {"channels_per_link", config.detector.channels},
          {"threshold", config.hits.threshold},
          {"channels", std::move(channels)}};
}

/// Those of the parameter "module" or "link". It checks all parameters.
Result<LinkRange> links_in(Parameters& parameters, const Geometry& detector) {
  const std::optional<int64_t> module = parameters.integer("module", 0, detector.modules - 1);
  const std::optional<int64_t> link = parameters.integer("link", 0, detector.links() - 1);
  PLUCK_TRY(parameters.check());
  if (module.has_value() == link.has_value()) {
    return bad_input(R"(give either "module" or "link")");
  }
  return link ? LinkRange{LinkId(*link), LinkId(*link + 1)} : detector.links_of(ModuleId(*module));
}

Result<Record> find_record(Client& client, const RunInfo& run, uint64_t number) {
  Result<Record> found = failure("run {} has no saved record {}", run.number, number);
  HeaderSink sink([&](Record&& record) { found = std::move(record); }, max_picture_bytes);
  Losses losses;
  PLUCK_TRY(client.read_samples(run, {.numbers = {{{number, number + 1}}}}, sink, &losses));
  if (!found) {
    PLUCK_TRY(check_whole(run, losses));
  }
  return found;
}

Result<> paint(Client& client, const RunInfo& run, Picture& picture) {
  const std::unique_ptr<SampleReader> reader =
      SampleReader::create(client.blobs_of(run), run.settings.detector, picture_cache_bytes);
  reader->add(picture.part());
  return client.deliver_all(*reader, picture, [] { return true; });
}

Result<Json> draw(Client& client, RunNumber number, uint64_t trigger, const View& view) {
  const Result<RunInfo> run = client.find_run(number);
  PLUCK_TRY(run);
  PLUCK_TRY(check_not_released(*run));
  const Result<Record> record = find_record(client, *run, trigger);
  PLUCK_TRY(record);
  const Geometry& detector = run->settings.detector;
  Picture picture(detector, *record, view);
  PLUCK_TRY(paint(client, *run, picture));
  return picture_json(*record, picture, detector);
}

}  // namespace

Result<ClientJob> prepare_search(Parameters& parameters) {
  Search search{.query = {.type = parameters.text("type"), .key = parameters.text("key")},
                .only_incomplete = parameters.text("incomplete").has_value()};
  if (const std::optional<int64_t> trigger = parameters.integer("trigger", 1, max_trigger_number)) {
    search.numbers = {static_cast<uint64_t>(*trigger), static_cast<uint64_t>(*trigger) + 1};
  }
  if (parameters.text("run")) {
    search.run = run_in(parameters);
  }
  if (const std::optional<int64_t> before = parameters.integer("before", 1, max_trigger_number)) {
    search.before = trigger_id(search.run ? *search.run : run_in(parameters, "before_run"), *before);
  }
  if (const auto module = parameters.integer("module", 0, std::numeric_limits<uint32_t>::max())) {
    search.query.modules = {ModuleId{static_cast<uint32_t>(*module)}};
  }
  const std::optional<DetectorTime> from = parameters.time("from");
  const std::optional<DetectorTime> to = parameters.time("to");
  PLUCK_TRY(parameters.check());
  if (from && to && *to < *from) {
    return bad_input(R"("to" is before "from")");
  }
  if (from || to) {
    // `to` is included, so that the same time twice finds the records that hold that moment.
    const DetectorTime last = std::min(to.value_or(DetectorTime::max()), DetectorTime::max() - 1ns);
    search.query.time = {from.value_or(DetectorTime{}), last + 1ns};
    search.query.dates = {.of_time = {is_date(parameters.text("from").value_or("0")),
                                      is_date(parameters.text("to").value_or("0"))},
                          .clock_offset = parameters.clock_offset()};
  }
  return [search](Client& client) { return find_newest(client, search).map(search_json); };
}

Result<ClientJob> prepare_run_list(Parameters& parameters) {
  const RunNumber end = run_in(parameters, "last") + 1;
  PLUCK_TRY(parameters.check());
  const RunNumber first{end.value - std::min(end.value - 1, max_listed_runs)};
  return [=](Client& client) {
    return list_runs(client, {first, end}).map([&](const std::vector<RunSummary>& runs) {
      Json newest_first = Json::array();
      std::transform(runs.rbegin(), runs.rend(), std::back_inserter(newest_first), summary_json);
      return Json{{"runs", std::move(newest_first)}, {"first", first.value}};
    });
  };
}

Result<ClientJob> prepare_picture(Parameters& parameters) {
  const RunNumber run = run_in(parameters);
  const uint64_t trigger = parameters.required("trigger", 1, max_trigger_number);
  View view;
  for (const auto& [name, value] : {std::pair("first_wire", &view.wires.begin),
                                    {"end_wire", &view.wires.end},
                                    {"first_sample", &view.samples.begin},
                                    {"end_sample", &view.samples.end}}) {
    *value = parameters.integer(name, 0).value_or(*value);
  }
  read_size(parameters, view);
  PLUCK_TRY(parameters.check());
  return [=](Client& client) { return again_after_loss([&] { return draw(client, run, trigger, view); }); };
}

Result<PeekJob> prepare_peek(Parameters& parameters, const Geometry& detector) {
  PeekRequest request;
  request.newest = Duration{parameters.integer("length", 1).value_or(request.newest.count())};
  View view;
  read_size(parameters, view);
  const Result<LinkRange> links = links_in(parameters, detector);
  PLUCK_TRY(links);
  // A picture's limit is for whole modules.
  request.add_module(detector.module_of(links->begin), detector);
  PLUCK_TRY(request.checked_bytes(detector));
  request.links = {{*links}};
  const int64_t first = int64_t{links->begin.value % detector.links_per_module} * detector.channels;
  view.wires = {first, first + int64_t{links->size()} * detector.channels};
  return [=](PeekClient& client) -> Result<Json> {
    const PeekResult peek = client.peek(request);
    if (!peek) {
      return tl::unexpected<Error>(peek.error());
    }
    const Record record = peek->as_record();
    Picture picture(detector, record, view);
    peek->pass_fragments(record, picture);
    return picture_json(record, picture, detector);
  };
}

Result<std::function<Result<Json>()>> prepare_channels(Parameters& parameters, const Config& config) {
  const Result<LinkRange> links = links_in(parameters, config.detector);
  PLUCK_TRY(links);
  return [&config, links = *links] {
    return read_channels(config, {{links}}).map([&](const std::vector<LinkFigures>& all) {
      return channels_json(all, config);
    });
  };
}

int64_t steady_ms() {
  return std::chrono::steady_clock::now().time_since_epoch() / 1ms;
}

Result<ClientJob> prepare_control(Parameters& parameters) {
  const RunNumber run = run_in(parameters);
  const std::optional<int64_t> given_at = parameters.integer("given_at", 0);
  PLUCK_TRY(parameters.check());
  const std::map<std::string, Action> actions{{"start", StartRun{run}},
                                              {"pause", SetPhase{run, RunPhase::paused}},
                                              {"resume", SetPhase{run, RunPhase::running}},
                                              {"stop", SetPhase{run, RunPhase::stopped}}};
  const auto found = actions.find(parameters.text("action").value_or(""));
  if (found == actions.end()) {
    return bad_input("\"action\" must be start, pause, resume or stop");
  }
  return [action = found->second, given_at](Client& client) -> Result<Json> {
    // The wait for a leader counts too.
    PLUCK_TRY(client.head());
    if (given_at && std::abs(steady_ms() - *given_at) > command_lifetime / 1ms) {
      return failure("the command was held up for over {} s, and has not been carried out",
                     seconds(command_lifetime));
    }
    const Result<Result<>> answer = client.await_answer(action);
    if (!answer) {
      return Json{{"error", answer.error().message}, {"is_in_doubt", true}};
    }
    return answer->map([] { return Json::object(); });
  };
}

}  // namespace pluck
