#include "archive/archive_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "archive/folder_worker.h"
#include "archive/path_facts.h"
#include "archive/plain_file.h"
#include "archive/sealed_json.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Enough for a hundred thousand files.
constexpr uint64_t max_text_bytes = 1U << 30;
/// Their folders count from 1.
constexpr uint32_t before_dump_volumes = first_dump_volume - 1;

/// What `parse` makes of a file's text.
template <class Parse>
auto load(const fs::path& path, Parse parse) -> decltype(parse("")) {
  const Result<PlainFile> file = PlainFile::open(path);
  PLUCK_TRY(file);
  if (file->size() > max_text_bytes) {
    return loss("{} is damaged: it is too large", path.native());
  }
  const Result<Bytes> bytes = file->read({0, file->size()});
  PLUCK_TRY(bytes);
  return parse(bytes->text()).map_error([&](const Error& error) {
    return Error{error.kind, fmt::format("{} {}", path.native(), error.message)};
  });
}

std::string run_in_name(RunNumber run) {
  return "-" + run_path({}, run).native();
}

}  // namespace

std::string mark_text(uint64_t id) {
  return sealed_text(first_archive_format, {{"id", hex_text(id)}});
}

Result<uint64_t> parse_mark(std::string_view text) {
  uint64_t id = 0;
  PLUCK_TRY(read_sealed(text, first_archive_format, [&](const nlohmann::ordered_json& mark) {
    id = from_hex_text(mark.at("id"));
    return Result<>();
  }));
  return id;
}

Result<uint64_t> read_mark(const fs::path& archive) {
  return load(archive / mark_file_name, parse_mark);
}

fs::path run_path(const fs::path& archive, RunNumber run) {
  return archive / fmt::format("run-{:06}", run);
}

fs::path volume_path(const fs::path& archive, const VolumeName& name, uint32_t format) {
  const bool has_dumps = is_dump_volume(name.number);
  return run_path(archive, name.run) /
         fmt::format("{}-{:06}{}-{:016x}-{:016x}{}", has_dumps ? "dump" : "volume",
                     name.number - (has_dumps ? before_dump_volumes : 0),
                     format == first_archive_format ? "" : run_in_name(name.run), name.cluster, name.era,
                     name.supplement == 0 ? "" : fmt::format("-supplement-{}", name.supplement));
}

fs::path find_volume(const fs::path& archive, const VolumeName& name) {
  const fs::path now = volume_path(archive, name);
  const fs::path earlier = volume_path(archive, name, first_archive_format);
  return is_absent(now / manifest_file_name) && !is_absent(earlier) ? earlier : now;
}

std::optional<VolumeName> parse_volume_name(RunNumber run, std::string_view name) {
  const std::vector<std::string> parts =
      absl::StrSplit(absl::StrReplaceAll(std::string(name), {{run_in_name(run), ""}}), '-');
  VolumeName parsed{.run = run};
  const bool has_numbers = parts.size() >= 4 && absl::SimpleAtoi(parts[1], &parsed.number) &&
                           absl::SimpleHexAtoi(parts[2], &parsed.cluster.value) &&
                           absl::SimpleHexAtoi(parts[3], &parsed.era.value) &&
                           (parts.size() == 4 || absl::SimpleAtoi(parts.back(), &parsed.supplement));
  parsed.number += parts[0] == "dump" ? before_dump_volumes : 0;
  const auto is_of = [&](uint32_t format) { return volume_path({}, parsed, format).filename() == name; };
  return has_numbers && (is_of(volume_format) || is_of(first_archive_format)) ? std::optional(parsed)
                                                                              : std::nullopt;
}

Result<std::vector<RunNumber>> archived_runs(const fs::path& archive) {
  const Result<std::vector<std::string>> names = names_in(archive);
  PLUCK_TRY(names);
  std::vector<RunNumber> runs;
  for (const std::string& name : *names) {
    RunNumber run;
    if (absl::SimpleAtoi(name.substr(name.find('-') + 1), &run.value) && run_path({}, run) == name) {
      runs.push_back(run);
    }
  }
  std::ranges::sort(runs);
  return runs;
}

Result<std::vector<VolumeName>> volumes_of(const fs::path& archive, RunNumber run) {
  std::vector<VolumeName> volumes;
  if (is_absent(run_path(archive, run))) {
    return volumes;
  }
  const Result<std::vector<std::string>> names = names_in(run_path(archive, run));
  PLUCK_TRY(names);
  for (const std::string& name : *names) {
    if (const std::optional<VolumeName> volume = parse_volume_name(run, name)) {
      volumes.push_back(*volume);
    }
  }
  std::ranges::sort(volumes);
  volumes.erase(std::ranges::unique(volumes).begin(), volumes.end());
  return volumes;
}

Result<VolumeManifest> load_volume_manifest(const fs::path& archive, const VolumeName& name) {
  return load(find_volume(archive, name) / manifest_file_name, [&](std::string_view text) {
    Result<VolumeManifest> manifest = parse_volume_manifest(text);
    return manifest && manifest->name != name ? loss("belongs to another volume") : std::move(manifest);
  });
}

Result<VolumeManifest> load_manifest_in(const fs::path& volume) {
  return load(volume / manifest_file_name, parse_volume_manifest);
}

bool is_absent(const fs::path& path) {
  const uint64_t error = look_at(path).error;
  return error == ENOENT || error == ENOTDIR;
}

Result<std::vector<std::string>> names_in(const fs::path& folder) {
  if (const auto worker = ReadingApart::worker()) {
    return worker->call({FolderCall::Kind::list, folder}).map([](FolderAnswer answer) {
      return std::move(answer.names);
    });
  }
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) {
    return failure("cannot read {}: {}", folder.native(), error.message());
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace pluck
