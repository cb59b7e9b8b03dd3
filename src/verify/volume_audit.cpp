#include "verify/volume_audit.h"

#include <atomic>
#include <future>
#include <map>
#include <set>

#include "archive/file_check.h"
#include "archive/folder_worker.h"
#include "archive/path_facts.h"

namespace pluck {
namespace {

constexpr size_t files_at_once = 8;

/// Readers need no mark, so a folder may lack one.
void check_marks(std::span<const RunVolumes::File> files, Faults& faults) {
  std::set<std::filesystem::path> folders;
  for (const RunVolumes::File& file : files) {
    const std::filesystem::path& folder = file.volume->folder;
    if (folders.insert(folder).second && look_at(folder / mark_file_name).exists()) {
      read_mark(folder).map_error([&](const Error& error) { faults.add(error.message); });
    }
  }
}

void check_copies_are_two(std::span<const RunVolumes::File> files, Faults& faults) {
  std::map<std::pair<VolumeName, std::string_view>, std::string_view> paths;
  for (const RunVolumes::File& file : files) {
    const auto [first, is_first] = paths.try_emplace({file.volume->name, file.listed->name}, file.path);
    if (!is_first && look_at(first->second).is_same_file(look_at(file.path))) {
      faults.add(fmt::format("{} and {} are one file, so they are only one copy", first->second, file.path));
    }
  }
}

}  // namespace

VerifyReport audit_volumes(const RunVolumes& volumes, VerifyPart part) {
  const std::span<const RunVolumes::File> files = volumes.files();
  std::vector<std::optional<Result<>>> verdicts(files.size());
  std::atomic<size_t> taken = 0;
  const auto check_files = [&] {
    const ReadingApart apart("the archive");
    for (size_t place = 0; (place = part.index + taken++ * part.count) < files.size();) {
      verdicts[place] =
          check_volume_file(files[place].path, *files[place].listed).map([](const SoundFile& /*sound*/) {});
    }
  };
  std::vector<std::future<void>> threads(files_at_once);
  std::ranges::generate(threads, [&] { return std::async(std::launch::async, check_files); });
  std::ranges::for_each(threads, &std::future<void>::get);

  const ReadingApart apart("the archive");
  VerifyReport report;
  check_marks(files, report.faults);
  check_copies_are_two(files, report.faults);
  for (const std::string& problem : volumes.problems()) {
    report.faults.add(problem);
  }
  for (const std::optional<Result<>>& verdict : verdicts) {
    report.archive_files += verdict ? 1 : 0;
    if (verdict && !*verdict) {
      report.faults.add(verdict->error().message);
    }
  }
  return report;
}

}  // namespace pluck
