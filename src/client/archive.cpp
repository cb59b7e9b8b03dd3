#include "client/archive.h"

#include <fmt/ranges.h>

#include <ranges>

#include "archive/folder_worker.h"
#include "archive/path_facts.h"
#include "client/archived_summary.h"
#include "core/standard_streams.h"
#include "recall/bad_blocks.h"
#include "records/dates.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Later calls wait for as long as it takes, as for a tape, since they can be abandoned.
constexpr Duration patience_at_opening = 30s;

std::string describe_all(const FolderSearch& search) {
  std::string text;
  for (const RunCandidate& candidate : candidates_among({&search, 1})) {
    const RunSummary summary = summarise(candidate, search);
    text += fmt::format("\n  {}", summary.origin);
    if (summary.started_at && summary.saved) {
      text += fmt::format("  started {}, {} saved",
                          second_in_utc(*summary.started_at, clock_offset_of(candidate).value_or(0s)),
                          *summary.saved);
    }
  }
  return text;
}

/// For a search that has no candidate at all.
std::string name_unfinished(const FolderSearch& search) {
  return search.volumes->empty() ? fmt::format("its volumes are missing from {}", search.folder.native())
                                 : take_stock({*search.volumes}, {&search, 1}).lacks();
}

FolderSearch search_in(const fs::path& folder, std::span<const FoundVolume> loose, RunNumber run,
                       SearchDepth depth) {
  if (loose.empty()) {
    return search_folder(folder, run, depth);
  }
  std::vector<FoundVolume> volumes;
  std::ranges::copy_if(loose, std::back_inserter(volumes),
                       [run](const FoundVolume& volume) { return volume.name.run == run; });
  return {folder, std::move(volumes)};
}

/// Whether the run's folder has nothing but attempts at its first volume.
bool is_yet_to_come(const fs::path& folder, RunNumber run) {
  const Result<std::vector<std::string>> names = names_in(run_path(folder, run));
  return names && !names->empty() && std::ranges::all_of(*names, [](const std::string& name) {
           return name.starts_with("volume-000001-") && name.ends_with(".partial");
         });
}

/// Such a volume ends after this one, as when one of its triggers has waited for a readout node.
bool has_unclosed_volume_before(const VolumeName& name, const LogState& at_its_end) {
  return std::ranges::any_of(at_its_end.volumes.waiting, [&](const LoggedVolume& volume) {
    return run_of(volume.id) == name.run && number_of(volume.id) < name.number && !volume.end;
  });
}

bool has_any_samples(const RunVolumes& stock) {
  return std::ranges::any_of(stock.files(), [](const RunVolumes::File& file) {
    return file.volume->manifest->has_samples() && file.volume->manifest->records > 0;
  });
}

InArchive locate(const RunCandidate& candidate, const fs::path& folder, bool is_loose) {
  auto place = std::make_shared<RunPlace>();
  place->run = candidate.newest.run;
  place->folders = {folder};
  place->loose = is_loose ? candidate.volumes : std::vector<FoundVolume>();
  place->is_own = candidate.has;
  place->bad_blocks = std::make_shared<BadBlocks>(is_loose ? folder : run_path(folder, place->run));
  place->as_of = {candidate.newest.cluster, candidate.newest.era, {}};
  place->take_stock = [folder, loose = place->loose, newest = candidate.newest, has = candidate.has] {
    const ReadingApart apart(folder);
    const FolderSearch search = search_in(folder, loose, newest.run, SearchDepth::all);
    std::vector<FoundVolume> volumes = search.volumes.value_or(std::vector<FoundVolume>());
    std::erase_if(volumes, std::not_fn(has));
    return take_stock({std::move(volumes), newest}, {&search, 1});
  };
  return in_archive(std::move(place));
}

}  // namespace

Result<std::unique_ptr<Archive>> Archive::open(ArchiveAddress address) {
  occupy_closed_streams();
  const ReadingApart apart(address.folder, patience_at_opening);
  const Result<std::vector<RunNumber>> runs = archived_runs(address.folder);
  if (!runs) {
    return bad_input("{}", runs.error().message);
  }
  const Result<std::vector<FoundVolume>> loose =
      runs->empty() ? find_loose_volumes(address.folder) : std::vector<FoundVolume>();
  PLUCK_TRY(loose);
  if (runs->empty() && loose->empty() && !look_at(address.folder / mark_file_name).exists()) {
    return bad_input("{} is no archive: it has no {}, no folder such as {}, and no volume with its {}",
                     address.folder.native(), mark_file_name, run_path({}, RunNumber{1}).native(),
                     manifest_file_name);
  }
  return std::unique_ptr<Archive>(new Archive(std::move(address), *loose));
}

Result<std::vector<RunNumber>> Archive::run_numbers() const {
  if (loose_.empty()) {
    return archived_runs(address_.folder);
  }
  std::set<RunNumber> runs;
  for (const FoundVolume& volume : loose_) {
    PLUCK_TRY(volume.manifest);  // It may be all that there is of some run.
    runs.insert(volume.name.run);
  }
  return std::vector(runs.begin(), runs.end());
}

FolderSearch Archive::search_for(RunNumber run, SearchDepth depth) const {
  return search_in(address_.folder, loose_, run, depth);
}

std::vector<RunCandidate> Archive::candidates_in(const FolderSearch& search) const {
  std::vector<RunCandidate> candidates = candidates_among({&search, 1});
  std::erase_if(candidates,
                [&](const RunCandidate& each) { return !each.origin().starts_with(address_.origin); });
  return candidates;
}

Result<std::vector<RunSummary>> Archive::runs() {
  const ReadingApart apart(address_.folder, Duration::max(), [this] { look(); });
  const Result<std::vector<RunNumber>> numbers = run_numbers();
  PLUCK_TRY(numbers);
  std::vector<RunSummary> summaries;
  for (const RunNumber run : *numbers) {
    look();
    const FolderSearch search = search_for(run, SearchDepth::all);
    const std::vector<RunCandidate> candidates = candidates_in(search);
    for (const RunCandidate& candidate : candidates) {
      summaries.push_back(summarise(candidate, search));
    }
    if (candidates.empty() && address_.origin.empty()) {
      summaries.push_back(
          {.run = run,
           .samples = RunSummary::Samples::archived,
           .lacks = search.volumes ? name_unfinished(search) : search.volumes.error().message});
    }
  }
  return summaries;
}

Result<RunNumber> Archive::latest_run() {
  const ReadingApart apart(address_.folder, Duration::max(), [this] { look(); });
  const Result<std::vector<RunNumber>> numbers = run_numbers();
  PLUCK_TRY(numbers);
  for (const RunNumber run : *numbers | std::views::reverse) {
    if (is_yet_to_come(address_.folder, run)) {
      continue;
    }
    const FolderSearch search = search_for(run, SearchDepth::newest);
    PLUCK_TRY(search.volumes);
    // One that is not whole is the latest all the same, so that nobody gets an earlier run in its place.
    if (address_.origin.empty() || !candidates_in(search).empty()) {
      return run;
    }
  }
  return failure("the archive in {} has no run{}{}", address_.folder.native(),
                 address_.origin.empty() ? "" : " of the origin ", address_.origin);
}

Result<Duration> Archive::clock_offset(std::optional<RunNumber> run) {
  const ReadingApart apart(address_.folder, Duration::max(), [this] { look(); });
  const auto offset_of = [&](RunNumber number) {
    const std::vector<RunCandidate> candidates = candidates_in(search_for(number, SearchDepth::newest));
    return candidates.empty() ? std::nullopt : clock_offset_of(candidates.back());
  };
  if (const std::optional<Duration> own = run ? offset_of(*run) : std::nullopt) {
    return *own;
  }
  const Result<std::vector<RunNumber>> numbers = run_numbers();
  PLUCK_TRY(numbers);
  for (const RunNumber number : *numbers | std::views::reverse) {
    if (const std::optional<Duration> offset = offset_of(number)) {
      return *offset;
    }
  }
  return Duration{};
}

Result<RunInfo> Archive::find_run(RunNumber run) {
  const ReadingApart apart(address_.folder, Duration::max(), [this] { look(); });
  const std::string& folder = address_.folder.native();
  const FolderSearch search = search_for(run, SearchDepth::newest);
  PLUCK_TRY(search.volumes);
  const std::vector<RunCandidate> candidates = candidates_in(search);
  if (candidates.size() > 1) {
    return bad_input(
        "{} has several runs {}, from different clusters or histories. Choose one by its origin "
        "(--origin):{}",
        folder, run, describe_all(search_for(run, SearchDepth::all)));
  }
  if (candidates.empty()) {
    const std::string others = describe_all(search_for(run, SearchDepth::all));
    if (!others.empty()) {
      return failure("{} has no run {} of the origin {}, but these:{}", folder, run, address_.origin, others);
    }
    PLUCK_TRY(run_numbers());
    return search.volumes->empty() ? failure("the archive in {} has no volume of run {}", folder, run)
                                   : loss("run {} cannot be read: {}", run, name_unfinished(search));
  }
  InArchive archive = locate(candidates.front(), address_.folder, !loose_.empty());
  const VolumeManifest* newest = candidates.front().newest_manifest();
  if (newest == nullptr) {
    return loss("run {} cannot be read: {}", run, archive.lacks());
  }
  RunInfo info = newest->run;
  info.released = info.released && !has_any_samples(archive.volumes->take_stock());
  const std::optional<Duration> own_offset = clock_offset_of(candidates.front());
  info.clock_offset = own_offset ? *own_offset : clock_offset().value_or(0s);
  PLUCK_TRY(find_head(*newest, info, archive));
  info.later_losses.are_manifests_unread = !info.released;
  archive.stands_alone = true;
  archive.stopped_at = newest->stopped_at;
  info.archive = std::make_shared<InArchive>(std::move(archive));
  warn_if_cut_short(info);
  return info;
}

Result<> Archive::find_head(const VolumeManifest& newest, RunInfo& run, InArchive& archive) {
  const fs::path& folder = archive.volumes->folders.front();
  Shelves shelves(folder);
  VolumeShelf& shelf = shelves.of(archive.volumes);
  Result<Page> head = shelf.read_page(run.head, run.head_place.page);
  if (is_lost(head)) {
    const Result<std::optional<Page>> earlier = shelf.newest_page({run.first_page, newest.pages.end});
    PLUCK_TRY(earlier);
    const std::optional<Page>& page = *earlier;
    if (!page) {
      return loss("run {} cannot be read: the files of its log pages in {} are damaged or missing",
                  run.number, folder.native());
    }
    head = *page;
  }
  PLUCK_TRY(head);
  if (!newest.is_last() && has_unclosed_volume_before(newest.name, head->header.state)) {
    const FolderSearch search = search_in(folder, archive.volumes->loose, run.number, SearchDepth::all);
    PLUCK_TRY(search.volumes);
    for (const FoundVolume& volume : *search.volumes) {
      if (volume.manifest && !is_dump_volume(volume.name.number) && archive.volumes->is_own(volume) &&
          volume.manifest->run.head_place.page > head->header.number) {
        const RunInfo& its = volume.manifest->run;
        const Result<Page> later = shelf.read_page(its.head, its.head_place.page);
        head = is_lost(later) ? head : later;
        PLUCK_TRY(head);
      }
    }
  }
  const PageHeader& header = head->header;
  run.head = head->ref;
  run.head_place = {header.epoch, header.number};
  if (!header.state.lineage.eras.empty()) {
    run.lineage = header.state.lineage;
  }
  archive.tail.pages.add({header.number + 1, newest.pages.end});
  // After a roll the page counts the next run's triggers, and has all of this one's behind it.
  if (header.state.run == run.number && !archive.tail.pages.empty()) {
    archive.tail.records.add({header.state.counts.accepted + 1, newest.triggers.end});
  }
  if (!newest.is_last()) {
    archive.tail.pages.add({newest.pages.end, PageNumber{max_trigger_number + 1}});
    archive.tail.records.add({newest.triggers.end, max_trigger_number + 1});
  }
  return {};
}

Result<Head> Archive::head_for(const RunInfo& run) {
  PLUCK_CHECK(run.stands_alone());
  const ReadingApart apart(address_.folder, Duration::max(), [this] { look(); });
  const Result<Page> page =
      Shelves(address_.folder).of(run.archive->volumes).read_page(run.head, run.head_place.page);
  PLUCK_TRY(page);
  const PageHeader& header = page->header;
  Head head{.page = run.head,
            .state = header.state,
            .run_clock = header.state.accounted_until.value_or(header.written_at),
            .place = run.head_place};
  head.state.lineage = run.lineage;
  if (run.is_cut_short) {
    head.state.cut_short.add({run.number, run.number + 1});
  }
  return head;
}

void Archive::work_until(const std::function<bool()>& done) {
  for (look(); !done(); look()) {
    if (!read_from_folders()) {
      std::unique_lock lock(mutex_);
      has_work_.wait_for(lock, look_every, [this] { return std::exchange(works_again_, false); });
    }
  }
}

void Archive::work_again() {
  const std::lock_guard lock(mutex_);
  works_again_ = true;
  has_work_.notify_one();
}

}  // namespace pluck
