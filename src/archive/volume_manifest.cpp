#include "archive/volume_manifest.h"

#include <boost/pfr/core.hpp>
#include <set>

#include "archive/blob_file.h"
#include "archive/sealed_json.h"
#include "output/losses_json.h"
#include "records/entry_checks.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

/// nlohmann's own conversions would cut or round it.
template <class Number = uint64_t>
Number number_from(const Json& json) {
  const bool fits = json.is_number_unsigned()
                        ? std::in_range<Number>(json.get<uint64_t>())
                        : json.is_number_integer() && std::in_range<Number>(json.get<int64_t>());
  if (!fits) {
    throw std::invalid_argument(json_text(json) + " is not a possible number");
  }
  return json.get<Number>();
}

DetectorTime time_from(const Json& json) {
  return detector_time(number_from<int64_t>(json));
}

template <class T>
Json range_json(Range<T> range) {
  return {{"begin", range.begin - T{0}}, {"end", range.end - T{0}}};
}

template <class T>
Range<T> range_from(const Json& json) {
  return {T{number_from(json.at("begin"))}, T{number_from(json.at("end"))}};
}

Json settings_json(const RunSettings& settings) {
  static_assert(boost::pfr::tuple_size_v<RunSettings> == 9, "a manifest restates every setting");
  const Geometry& detector = settings.detector;
  Json json{{"modules", detector.modules},
            {"links_per_module", detector.links_per_module},
            {"channels", detector.channels},
            {"sample_period_ns", detector.sample_period.count()},
            {"weights", settings.selection.weights},
            {"min_charge", settings.selection.min_charge},
            {"selection_seed", hex_text(settings.selection.seed)},
            {"simulated", settings.simulated},
            {"simulation_seed", settings.simulation_seed},
            {"tracks_hz", settings.tracks_hz},
            {"waveform_checksum",
             settings.waveform ? Json(hex_text(static_cast<uint64_t>(*settings.waveform))) : Json()}};
  for (const Range<ModuleId> modules : settings.uninstalled.ranges) {
    json["uninstalled"].push_back(range_json(modules));
  }
  return json;
}

RunSettings settings_from(const Json& json) {
  RunSettings settings{.detector = {number_from<uint32_t>(json.at("modules")),
                                    number_from<uint32_t>(json.at("links_per_module")),
                                    number_from<uint32_t>(json.at("channels")),
                                    Duration{number_from<int64_t>(json.at("sample_period_ns"))}},
                       .selection = {.min_charge = number_from<int64_t>(json.at("min_charge")),
                                     .seed = from_hex_text(json.at("selection_seed"))},
                       .simulation_seed = number_from<uint32_t>(json.at("simulation_seed")),
                       .tracks_hz = number_from<uint32_t>(json.at("tracks_hz")),
                       .simulated = json.at("simulated")};
  for (const Json& weight : json.at("weights")) {
    settings.selection.weights.push_back(number_from<uint32_t>(weight));
  }
  if (const Json& waveform = json.at("waveform_checksum"); !waveform.is_null()) {
    settings.waveform = Checksum{from_hex_text(waveform)};
  }
  for (const Json& modules : json.value("uninstalled", Json::array())) {
    settings.uninstalled.ranges.push_back({ModuleId{number_from<uint32_t>(modules.at("begin"))},
                                           ModuleId{number_from<uint32_t>(modules.at("end"))}});
  }
  return settings;
}

Json file_json(const VolumeFile& file) {
  Json json{{"name", file.name}, {"size", file.size}, {"adler32", fmt::format("{:08x}", file.adler32)}};
  if (file.kind == VolumeFileKind::index) {
    return json;
  }
  json["blobs"] = file.blobs;
  json["spans"] = Json::array();
  for (const BlobSpan& span : file.spans) {
    json["spans"].push_back({hex_text(span.writer), span.first, span.last});
  }
  if (file.kind == VolumeFileKind::pages) {
    json["pages"] = range_json(file.pages);
  }
  return json;
}

VolumeFile file_from(const Json& json) {
  const std::optional<VolumeFileKind> kind = kind_of_file(json.at("name").get<std::string>());
  if (!kind) {
    throw std::invalid_argument("no file of a volume is named " + json_text(json.at("name")));
  }
  VolumeFile file{json.at("name"), *kind, number_from(json.at("size")),
                  static_cast<uint32_t>(from_hex_text(json.at("adler32")))};
  if (file.kind == VolumeFileKind::index) {
    return file;
  }
  file.blobs = number_from(json.at("blobs"));
  for (const Json& span : json.at("spans")) {
    file.spans.push_back({from_hex_text(span.at(0)), number_from(span.at(1)), number_from(span.at(2))});
  }
  if (file.kind == VolumeFileKind::pages) {
    file.pages = range_from<PageNumber>(json.at("pages"));
  }
  if (!index_range(file.size, file.blobs) || !std::ranges::is_sorted(file.spans, {}, &BlobSpan::writer)) {
    throw std::invalid_argument("its entry for " + file.name + " is impossible");
  }
  return file;
}

RunInfo run_from(const Json& json, const VolumeManifest& manifest) {
  const Json& head = json.at("last_page");
  return {.number = manifest.name.run,
          .settings = settings_from(json.at("settings")),
          .started_at = time_from(json.at("run_started_at")),
          .first_page = PageNumber{number_from(json.at("run_first_page"))},
          .head = {{from_hex_text(head.at("writer")), number_from(head.at("serial"))},
                   number_from(head.at("size")),
                   Checksum{from_hex_text(head.at("crc64"))}},
          .open = !json.at("is_last").get<bool>(),
          .released = !json.at("has_samples").get<bool>(),
          .start_is_lost = manifest.losses.settings,
          .id = RunId{from_hex_text(json.at("run_id"))},
          .lineage = {.cluster = manifest.name.cluster, .eras = {{.id = manifest.name.era}}},
          .head_place = {Epoch{number_from(head.at("epoch"))}, manifest.pages.end - 1},
          .is_cut_short = json.at("is_cut_short"),
          .comment = json.value("run_comment", "")};
}

Result<> read_manifest(const Json& json, VolumeManifest& manifest) {
  manifest.name = {ClusterId{from_hex_text(json.at("cluster"))},
                   RunNumber{number_from<uint32_t>(json.at("run"))}, number_from<uint32_t>(json.at("volume")),
                   EraId{from_hex_text(json.at("era"))}, number_from<uint32_t>(json.at("supplement"))};
  manifest.format = json.at("format_version");
  manifest.pages = range_from<PageNumber>(json.at("pages"));
  manifest.triggers = range_from<uint64_t>(json.at("triggers"));
  manifest.records = number_from(json.at("records"));
  manifest.incomplete = number_from(json.at("incomplete"));
  manifest.windows = {time_from(json.at("windows").at("begin")), time_from(json.at("windows").at("end"))};
  manifest.losses = losses_from_json(json.at("lost"));
  manifest.run = run_from(json, manifest);
  if (const Json& time = json.at("run_stopped_at"); !time.is_null()) {
    manifest.stopped_at = time_from(time);
  }
  if (const Json& text = json.at("configuration"); !text.is_null()) {
    manifest.configuration = text.get<std::string>();
  }
  for (const Json& dump : json.value("dumps", Json::array())) {
    manifest.dumps.add({number_from(dump), number_from(dump) + 1});
  }
  std::set<std::string> names;
  for (const Json& file : json.at("files")) {
    if (!names.insert(manifest.files.emplace_back(file_from(file)).name).second) {
      return loss("is damaged: it lists {} twice", manifest.files.back().name);
    }
  }
  if (manifest.name.run == RunNumber{0} || manifest.name.run.value > max_run_number ||
      manifest.pages.empty() || manifest.triggers.end > max_trigger_number + 1 ||
      manifest.run.head.size > max_blob_bytes || !is_possible(manifest.run.settings)) {
    return loss("is damaged: its run, its pages or its settings are impossible");
  }
  return {};
}

}  // namespace

std::string volume_manifest_text(const VolumeManifest& manifest) {
  const RunInfo& run = manifest.run;
  Json files = Json::array();
  std::ranges::transform(manifest.files, std::back_inserter(files), file_json);
  Json json({{"cluster", hex_text(manifest.name.cluster.value)},
             {"run", manifest.name.run.value},
             {"volume", manifest.name.number},
             {"era", hex_text(manifest.name.era.value)},
             {"supplement", manifest.name.supplement},
             {"run_id", hex_text(run.id.value)},
             {"run_started_at", nanoseconds(run.started_at)},
             {"run_stopped_at", manifest.stopped_at ? Json(nanoseconds(*manifest.stopped_at)) : Json()},
             {"run_first_page", run.first_page.value},
             {"is_last", manifest.is_last()},
             {"is_cut_short", run.is_cut_short},
             {"has_samples", manifest.has_samples()},
             {"triggers", range_json(manifest.triggers)},
             {"records", manifest.records},
             {"incomplete", manifest.incomplete},
             {"windows",
              {{"begin", nanoseconds(manifest.windows.begin)}, {"end", nanoseconds(manifest.windows.end)}}},
             {"pages", range_json(manifest.pages)},
             {"last_page",
              {{"writer", hex_text(run.head.id.writer)},
               {"serial", run.head.id.serial},
               {"size", run.head.size},
               {"crc64", hex_text(static_cast<uint64_t>(run.head.checksum))},
               {"epoch", run.head_place.epoch.value}}},
             {"lost", losses_json(manifest.losses)},
             {"files", std::move(files)},
             {"settings", settings_json(run.settings)},
             {"configuration", manifest.configuration}});
  if (!run.comment.empty()) {
    json["run_comment"] = run.comment;
  }
  for (const Range<uint64_t> dumps : manifest.dumps.ranges) {
    for (uint64_t dump = dumps.begin; dump < dumps.end; ++dump) {
      json["dumps"].push_back(dump);
    }
  }
  return sealed_text(manifest.format, json);
}

Result<VolumeManifest> parse_volume_manifest(std::string_view text) {
  VolumeManifest manifest;
  PLUCK_TRY(
      read_sealed(text, volume_format, [&](const Json& json) { return read_manifest(json, manifest); }));
  return manifest;
}

}  // namespace pluck
