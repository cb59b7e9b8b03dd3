#include "export/manifest.h"

#include <absl/strings/numbers.h>

#include <cstring>
#include <fstream>

#include "core/waveform.h"
#include "export/files.h"
#include "output/json.h"
#include "output/losses_json.h"
#include "output/shallow_json.h"
#include "output/text.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

/// So that releases which know only groups leave an export of tables alone.
constexpr int64_t tables_manifest_format = 2;
/// Each file has the selection, and a filter program may choose millions.
constexpr size_t most_listed_ranges = 10'000;

void put_losses(Json& object, const Losses& losses) {
  if (!losses.empty()) {
    object["lost"] = losses_json(losses);
  }
}

Losses get_losses(const Json& object) {
  return object.contains("lost") ? losses_from_json(object["lost"]) : Losses{};
}

/// 0, which identifies nothing, if it is malformed.
uint64_t get_id(const Json& text) {
  uint64_t id = 0;
  return absl::SimpleHexAtoi(text.get<std::string>(), &id) ? id : 0;
}

void put_identity(Json& object, const Manifest& manifest) {
  if (manifest.run_id != RunId{}) {
    object["run_id"] = id_text(manifest.run_id.value);
  }
  if (const std::optional<LogPosition>& at = manifest.read_at) {
    object["read_at"] = {{"cluster", id_text(at->cluster.value)},
                         {"era", id_text(at->era.value)},
                         {"epoch", at->place.epoch.value},
                         {"page", at->place.page.value}};
  }
}

void get_identity(const Json& object, Manifest& manifest) {
  manifest.run_id = RunId{get_id(object.value("run_id", Json("0")))};
  if (object.contains("read_at")) {
    const Json& at = object["read_at"];
    manifest.read_at = {ClusterId{get_id(at.at("cluster"))},
                        EraId{get_id(at.at("era"))},
                        {Epoch{at.at("epoch").get<uint64_t>()}, PageNumber{at.at("page").get<uint64_t>()}}};
  }
}

Json to_json(const Manifest& manifest) {
  Json files = Json::array();
  for (const ExportFile& file : manifest.files) {
    files.push_back({{"name", file_name(manifest.run, file.index)},
                     {"first_trigger", file.first_trigger},
                     {"last_trigger", file.last_trigger},
                     {"records", file.records},
                     {"bytes", file.bytes},
                     {"sha256", file.sha256}});
    put_losses(files.back(), file.losses);
  }
  Json object{
      {"format_version", manifest.layout == ExportLayout::tables ? tables_manifest_format : export_format},
      {"run", manifest.run.value},
      {"run_started_at", nanoseconds(manifest.started_at)},
      {"finished", manifest.finished},
      {"selection", Json::parse(manifest.selection)},
      {"files", std::move(files)},
      {"configuration", Json::parse(manifest.configuration)},
      {"livetime", Json::parse(manifest.livetime)}};
  if (manifest.layout == ExportLayout::tables) {
    object["layout"] = "tables";
  }
  for (const Range<uint64_t> dumps : manifest.awaited_dumps.ranges) {
    for (uint64_t dump = dumps.begin; dump < dumps.end; ++dump) {
      object["awaited_dumps"].push_back(dump);
    }
  }
  put_losses(object, manifest.losses);
  put_identity(object, manifest);
  return object;
}

Result<Manifest> from_json(Json object) {
  if (const Json& format = object.at("format_version");
      format != export_format && format != tables_manifest_format) {
    return failure("it has format {}, and this version reads formats up to {}", json_text(format),
                   tables_manifest_format);
  }
  const Json checksum = object.at("sha256");
  object.erase("sha256");
  if (checksum != sha256_of_text(json_text(object))) {
    return failure("it does not match its checksum");
  }
  Manifest manifest{
      .run = RunNumber{object.at("run").get<uint32_t>()},
      .started_at = detector_time(object.at("run_started_at")),
      .configuration = json_text(object.at("configuration")),
      .selection = json_text(object.at("selection")),
      .livetime = json_text(object.at("livetime")),
      .finished = object.at("finished"),
      .losses = get_losses(object),
      .layout = object.value("layout", "") == "tables" ? ExportLayout::tables : ExportLayout::groups};
  get_identity(object, manifest);
  for (const uint64_t dump : object.value("awaited_dumps", std::vector<uint64_t>())) {
    manifest.awaited_dumps.add({dump, dump + 1});
  }
  for (const Json& file : object.at("files")) {
    manifest.files.push_back({manifest.files.size(), file.at("first_trigger"), file.at("last_trigger"),
                              file.at("records"), file.at("bytes"), file.at("sha256"), get_losses(file)});
  }
  return manifest;
}

}  // namespace

RangeSet<uint64_t> Manifest::listed_triggers() const {
  RangeSet<uint64_t> numbers;
  for (const ExportFile& file : files) {
    numbers.add({file.first_trigger, file.last_trigger + 1});
  }
  return numbers;
}

uint64_t Manifest::next_trigger(uint64_t before) const {
  uint64_t next = 1;
  for (const ExportFile& file : files) {
    next = file.last_trigger < before ? std::max(next, file.last_trigger + 1) : next;
  }
  return next;
}

std::string id_text(uint64_t id) {
  return fmt::format("{:016x}", id);
}

std::string configuration_json(const RunSettings& settings) {
  const Geometry& detector = settings.detector;
  Json simulation{{"seed", settings.simulation_seed}, {"tracks_hz", settings.tracks_hz}};
  if (settings.waveform) {
    simulation["waveform_checksum"] = checksum_text(*settings.waveform);
  }
  Json shape{{"modules", detector.modules},
             {"links_per_module", detector.links_per_module},
             {"channels", detector.channels},
             {"sample_period_ns", detector.sample_period.count()}};
  if (!settings.uninstalled.empty()) {
    shape["installed"] = list_ranges(detector.modules_but(settings.uninstalled));
  }
  return json_text(Json{{"detector", shape},
                        {"selection",
                         {{"weights", settings.selection.weights},
                          {"min_charge", settings.selection.min_charge},
                          {"seed", settings.selection.seed}}},
                        {"simulation", settings.simulated ? simulation : Json()}});
}

std::string selection_json(const RecordQuery& query) {
  Json object = Json::object();
  for (const Range<uint64_t> range : query.numbers.ranges) {
    object["triggers"].push_back({range.begin, range.end - 1});
  }
  if (query.numbers.ranges.size() > most_listed_ranges) {
    object["triggers"] = {{"count", length_of(query.numbers)},
                          {"sha256", sha256_of_text(json_text(object["triggers"]))}};
  }
  if (query.time) {
    object["from"] = nanoseconds(query.time->begin);
    object["to"] = nanoseconds(query.time->end);
  }
  for (const ModuleId module : sorted_once_each(query.modules)) {
    object["modules"].push_back(module.value);
  }
  if (query.type) {
    object["type"] = *query.type;
  }
  if (query.key) {
    object["key"] = *query.key;
  }
  if (query.dump) {
    object["dump"] = *query.dump;
  }
  if (query.incomplete) {
    object["incomplete"] = true;
  }
  for (const LinkRange links : query.excerpt.links.ranges) {
    object["links"].push_back({links.begin.value, links.end.value - 1});
  }
  if (const TimeRange between = query.excerpt.between; between != Excerpt::all_time) {
    object["between"] = {nanoseconds(between.begin), nanoseconds(between.end)};
  }
  return json_text(object);
}

std::string file_prefix(RunNumber run) {
  return fmt::format("run{:06}_", run);
}

std::string file_name(RunNumber run, uint64_t index) {
  return fmt::format("{}{:06}.hdf5", file_prefix(run), index);
}

std::string manifest_name(RunNumber run) {
  return file_prefix(run) + "manifest.json";
}

Result<> save_manifest(const std::filesystem::path& folder, const Manifest& manifest) {
  Json object = to_json(manifest);
  object["sha256"] = sha256_of_text(json_text(object));
  return replace_file(folder / manifest_name(manifest.run), object.dump(1) + "\n");
}

Result<Manifest> load_manifest(const std::filesystem::path& folder, RunNumber run) {
  const std::filesystem::path path = folder / manifest_name(run);
  std::ifstream file(path);
  if (!file) {
    return failure("{} holds no export of run {}: cannot read {}: {}", folder.native(), run,
                   manifest_name(run), std::strerror(errno));
  }
  try {
    return from_json(parse_shallow_json(file)).map_error([&](const Error& error) {
      return failure("cannot use {}: {}", path.native(), error.message).value();
    });
  } catch (const std::exception& error) {
    return failure("{} is damaged: {}", path.native(), error.what());
  }
}

}  // namespace pluck
