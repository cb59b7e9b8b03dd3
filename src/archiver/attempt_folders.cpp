#include "archiver/attempt_folders.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "archive/archive_folder.h"
#include "archive/draft_files.h"
#include "core/files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

fs::path attempt_path(const fs::path& archive, const VolumeAttempt& attempt, std::string_view fate = "") {
  return draft_of(
      fmt::format("{}.{:016x}{}", volume_path(archive, attempt.name).native(), attempt.number, fate));
}

std::optional<VolumeAttempt> attempt_named(RunNumber run, const std::string& folder) {
  const std::vector<std::string> parts = absl::StrSplit(folder, '.');
  const std::optional<VolumeName> name = parse_volume_name(run, parts[0]);
  uint64_t number = 0;
  return name && is_draft(folder) && absl::SimpleHexAtoi(parts[1], &number)
             ? std::optional(VolumeAttempt{*name, number})
             : std::nullopt;
}

bool is_abandoned(const fs::path& archive, const VolumeAttempt& other, const VolumeAttempt& own) {
  std::error_code ignored;
  return (other.name == own.name && other.number < own.number) ||
         fs::exists(find_volume(archive, other.name) / manifest_file_name, ignored);
}

}  // namespace

Folders attempt_folders(const Folders& archives, const VolumeAttempt& attempt) {
  if (attempt.number == 0) {
    return {find_volume(archives[0], attempt.name), find_volume(archives[1], attempt.name)};
  }
  return {attempt_path(archives[0], attempt), attempt_path(archives[1], attempt)};
}

void clear_attempts_before(const Folders& archives, const VolumeAttempt& attempt) {
  for (const fs::path& archive : archives) {
    const fs::path run = run_path(archive, attempt.name.run);
    for (const std::string& name : names_in(run).value_or(std::vector<std::string>())) {
      if (const auto other = attempt_named(attempt.name.run, name);
          other && is_abandoned(archive, *other, attempt)) {
        const fs::path abandoned = attempt_path(archive, *other, ".abandoned");
        std::error_code ignored;
        fs::rename(run / name, abandoned, ignored);
        fs::remove_all(abandoned, ignored);
      }
    }
  }
}

}  // namespace pluck
