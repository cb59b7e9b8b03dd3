#include "verify/volume_audit.h"

#include <atomic>
#include <future>

#include "archive/file_check.h"

namespace pluck {
namespace {

constexpr size_t files_at_once = 8;

}  // namespace

VerifyReport audit_volumes(const RunVolumes& volumes, VerifyPart part) {
  const std::span<const RunVolumes::File> files = volumes.files();
  std::vector<std::optional<Result<>>> verdicts(files.size());
  std::atomic<size_t> taken = 0;
  const auto check_files = [&] {
    for (size_t place = 0; (place = part.index + taken++ * part.count) < files.size();) {
      verdicts[place] =
          check_volume_file(files[place].path, *files[place].listed).map([](const SoundFile& /*sound*/) {});
    }
  };
  std::vector<std::future<void>> threads(files_at_once);
  std::ranges::generate(threads, [&] { return std::async(std::launch::async, check_files); });
  std::ranges::for_each(threads, &std::future<void>::get);

  VerifyReport report;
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
