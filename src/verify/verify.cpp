#include "verify/verify.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <mutex>

#include "client/run_dumps.h"
#include "core/cores.h"
#include "core/waveform.h"
#include "verify/dump_parts.h"
#include "verify/log_audit.h"
#include "verify/sample_check.h"
#include "verify/volume_audit.h"

namespace pluck {
namespace {

/// The threads divide one budget, so memory does not grow with the number of cores.
constexpr uint64_t cache_bytes_in_all = 1U << 30;
constexpr uint64_t max_cache_bytes_per_thread = 64U << 20;
constexpr unsigned max_threads = 32;
constexpr uint64_t least_share = 256;
constexpr Duration progress_every = 200ms;

/// The run's length rounded down to a power of two, or less if the log is damaged, which is reported
/// elsewhere.
uint64_t rough_length(Reader& client, const RunInfo& run) {
  RecordQuery powers_of_two{.unsaved = RecordQuery::Unsaved::include, .as_saved = true};
  for (uint64_t number = least_share; number <= max_trigger_number; number *= 2) {
    powers_of_two.numbers.add({number, number + 1});
  }
  uint64_t length = 0;
  std::ignore = client.read_records(run, std::move(powers_of_two), [&](const Record& record) {
    length = record.number();
    return Result<>();
  });
  return length;
}

/// Deals out trigger numbers to the threads, two to four shares for each: large enough to make the search for
/// them cheap, and small enough to finish together. A part of the run is dealt out a block at a time.
class Shares {
 public:
  Shares(uint64_t rough_length, unsigned threads, VerifyPart part)
      : size_(std::max(least_share, rough_length / threads / 2)),
        part_(part),
        next_(1 + part.index * VerifyPart::block_triggers) {}

  Range<uint64_t> take() {
    const std::lock_guard lock(mutex_);
    const uint64_t begin = next_;
    if (part_.count > 1) {
      next_ += part_.count * VerifyPart::block_triggers;
      return {begin, begin + VerifyPart::block_triggers};
    }
    next_ += size_;
    return {begin, next_};
  }

  std::atomic<uint64_t> records_read = 0;
  RangeSet<uint64_t>
      released;  ///< Records whose samples were never archived. It is set before the threads start.

 private:
  uint64_t size_;
  VerifyPart part_;
  std::mutex mutex_;
  uint64_t next_;
};

/// False if the share lies beyond the end of the run.
Result<bool> check_share(Reader& client, const RunInfo& run, Shares& shares, SampleReader& reader,
                         SampleCheck& check, Losses& losses) {
  RecordScan scan(client.blobs_of(run), run,
                  {.numbers = {{shares.take()}}, .unsaved = RecordQuery::Unsaved::include});
  bool found_any = false;
  PLUCK_TRY(client.deliver_all(reader, check, [&] {
    uint64_t records = 0;
    for (std::optional<Record> record; reader.has_room() && (record = scan.next()); found_any = true) {
      if (record->saved) {
        ++records;
        if (!shares.released.contains(record->number()) && !record->dump) {
          reader.add(std::move(*record));
        }
      } else if (record->lost) {
        losses.records.add({record->number(), record->number() + 1});
      }
    }
    shares.records_read += records;
    return scan.finished();
  }));
  const Losses lost = scan.take_losses();
  losses.add(lost);
  return scan.status().map([&] { return (found_any || !lost.records.empty()) && !lost.has_open_end(); });
}

/// Whether the reader was given volumes of dumps by themselves, so that nothing else of the run is due.
bool is_only_dumps(const RunInfo& run) {
  const auto is_of_dumps = [](const FoundVolume& volume) { return is_dump_volume(volume.name.number); };
  return run.stands_alone() && !run.archive->volumes->loose.empty() &&
         std::ranges::all_of(run.archive->volumes->loose, is_of_dumps);
}

Result<> check_dumps(Reader& client, DumpParts& dumps, SampleReader& reader, SampleCheck& check) {
  while (std::optional<Record> part = dumps.take()) {
    reader.add(std::move(*part));
    PLUCK_TRY(client.deliver_all(reader, check, [] { return true; }));
  }
  return {};
}

/// What the run's links replayed, which is empty for noise. Nothing if its samples cannot be computed again.
Result<std::optional<Bytes>> waveform_of(const Config* config, const RunInfo& run) {
  const RunSettings& settings = run.settings;
  if (!settings.simulated || run.start_is_lost || run.released) {
    return std::nullopt;
  }
  if (!settings.waveform) {
    return Bytes{};
  }
  if (config == nullptr || settings.waveform != config->simulation.waveform_checksum() ||
      settings.detector != config->detector) {
    spdlog::warn(
        "run {} replayed the waveform with the checksum {}, which is no longer configured for its "
        "detector, so only the samples' checksums are checked",
        run.number, checksum_text(*settings.waveform));
    return std::nullopt;
  }
  return load_recipe(*config).map([](const SampleRecipe& recipe) { return std::optional(recipe.waveform); });
}

VerifyReport check_samples(const Source& source, const RunInfo& run, const std::optional<Bytes>& waveform,
                           Shares& shares, DumpParts& dumps, uint64_t cache_bytes) {
  VerifyReport report;
  const Result<> result = source.open().and_then([&](const std::unique_ptr<Reader>& client) -> Result<> {
    const auto reader = SampleReader::create(client->blobs_of(run), run.settings.detector, cache_bytes);
    RunSettings settings = run.settings;
    settings.simulated = waveform.has_value();
    SampleCheck check(settings, report, waveform.value_or(Bytes{}));
    Result<bool> more = !is_only_dumps(run);
    while (more.value_or(false)) {
      more = check_share(*client, run, shares, *reader, check, report.losses);
    }
    Result<> checked = more.and_then([&](bool) { return check_dumps(*client, dumps, *reader, check); });
    report.losses.add(reader->losses());
    return checked;
  });
  if (!result) {
    report.faults.add(result.error().message);
  }
  return report;
}

void add_up(VerifyReport& total, VerifyReport part) {
  total.fragments += part.fragments;
  total.archive_files += part.archive_files;
  total.sample_bytes += part.sample_bytes;
  total.losses.add(part.losses);
  const uint64_t undescribed = part.faults.count - part.faults.described.size();
  for (std::string& description : part.faults.described) {
    total.faults.add(std::move(description));
  }
  total.faults.count += undescribed;
}

}  // namespace

Result<VerifyReport> verify_run(const Source& source, RunNumber run, const VerifyOptions& options) {
  const Result<std::unique_ptr<Reader>> connected = source.open();
  PLUCK_TRY(connected);
  Reader& client = **connected;
  const Result<RunInfo> info = client.find_run(run);
  PLUCK_TRY(info);
  // The archive of a released run has its log, which can be damaged too.
  const bool has_samples = !info->released || !info->stands_alone();
  PLUCK_TRY(has_samples ? check_not_released(*info) : Result<>());
  const Result<std::optional<Bytes>> waveform = waveform_of(source.config(), *info);
  PLUCK_TRY(waveform);
  if (info->archive) {
    info->archive->volumes->check_whole_blobs();  // So that all that is lost is listed as such.
  }

  const unsigned threads =
      options.threads != 0 ? options.threads : std::clamp(available_cores(), 1U, max_threads);
  const uint64_t cache_bytes = std::min(cache_bytes_in_all / threads, max_cache_bytes_per_thread);
  Shares shares(rough_length(client, *info), threads, options.part);
  if (info->stands_alone()) {
    shares.released = info->archive->volumes->take_stock().released_records();
  }
  const Result<std::vector<Record>> dumps = find_saved_dumps(client, *info);
  PLUCK_TRY(dumps);
  std::vector<Record> stored_dumps = *dumps;
  std::erase_if(stored_dumps, [&](const Record& dump) { return shares.released.contains(dump.number()); });
  DumpParts dump_parts(stored_dumps, info->settings.detector, options.part);
  std::vector<std::future<VerifyReport>> parts(has_samples ? threads : 0);
  for (std::future<VerifyReport>& part : parts) {
    part = std::async(std::launch::async, [&] {
      return check_samples(source, *info, *waveform, shares, dump_parts, cache_bytes);
    });
  }

  Instant show_at = std::chrono::steady_clock::now() + progress_every;
  const auto show_progress = [&] {
    if (options.on_progress && std::chrono::steady_clock::now() >= show_at) {
      options.on_progress(shares.records_read);
      show_at = std::chrono::steady_clock::now() + progress_every;
    }
  };
  VerifyReport report{.values_checked = waveform->has_value()};
  const bool only_dumps = is_only_dumps(*info);
  if (info->archive) {
    report.archive = info->archive->place;
    report.losses = only_dumps ? Losses() : info->archive->tail;
    parts.push_back(std::async(std::launch::async, [&] {
      const RunPlace& place = *info->archive->volumes;
      return audit_volumes(only_dumps ? RunVolumes(place.loose) : place.take_stock(), options.part);
    }));
  }
  if (only_dumps) {
    shares.records_read = report.accepted = report.records = report.records_checked = dumps->size();
    report.incomplete = dumps->size() - std::ranges::count_if(*dumps, &Record::complete);
  } else {
    LogAudit audit(client.blobs_of(*info), *info, options.part, report, shares.released, *dumps);
    client.work_until([&] {
      show_progress();
      return audit.poll();
    });
  }
  for (std::future<VerifyReport>& part : parts) {
    while (part.wait_for(progress_every) != std::future_status::ready) {
      show_progress();
    }
    add_up(report, part.get());
  }
  if (!report.losses.empty() || !report.ok()) {
    PLUCK_TRY(client.check_still_stored(*info));
  }
  if (!report.losses.empty()) {
    report.faults.add_first(
        (info->archive ? report.archive + " has no good copy of " : "no storage node has a copy of ") +
        report.losses.in_words());
  }
  if (report.ok() && has_samples && shares.records_read != report.records_checked) {
    report.faults.add(fmt::format("the log holds {} records, but looking them up by number finds {}",
                                  report.records_checked, shares.records_read.load()));
  }
  return report;
}

}  // namespace pluck
