#include "recall/run_volumes.h"

#include "core/wording.h"
#include "log/archive_places.h"
#include "recall/listed_eras.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_named_problems = 10;

/// `has_end` says whether the run is known to end with volume `last`.
void name_problems(const RunCandidate& candidate, const fs::path& folder, uint32_t last, bool has_end,
                   std::vector<std::string>& problems) {
  RangeSet<uint64_t> missing{{{1, uint64_t{last} + 1}}};
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.folder != folder) {
      const auto is_its_copy = [&](const FoundVolume& own) {
        return own.folder == folder && own.name == volume.name;
      };
      if (volume.name.supplement > 0 && volume.manifest &&
          std::ranges::none_of(candidate.volumes, is_its_copy)) {
        problems.push_back(fmt::format("supplement {} of volume {} is missing from {}",
                                       volume.name.supplement, volume.name.number, folder.native()));
      }
      continue;
    }
    if (volume.name.supplement == 0) {
      missing.remove({volume.name.number, uint64_t{volume.name.number} + 1});
    }
    if (!volume.manifest) {
      problems.push_back(volume.is_unfinished
                             ? fmt::format("{} is not whole: it has no manifest", volume.path.native())
                             : volume.manifest.error().message);
    }
  }
  for (const Range<uint64_t> range : missing.ranges) {
    problems.push_back(
        range.size() == 1
            ? fmt::format("volume {} is missing from {}", range.begin, folder.native())
            : fmt::format("volumes {}-{} are missing from {}", range.begin, range.end - 1, folder.native()));
  }
  if (!has_end) {
    problems.push_back(fmt::format("the run goes on in volume {}, and {} has no whole volume after {}",
                                   last + 1, folder.native(), last));
  }
}

/// Version 1 gave a cluster no identity, so its volumes count only if there are no others.
RunCandidate own_candidate(std::vector<RunCandidate> candidates, const Lineage& lineage) {
  const auto has_era = [&](const RunCandidate& candidate) {
    return may_include(lineage, {candidate.newest.cluster, candidate.newest.era, {}});
  };
  const auto has_last_page = [&](const RunCandidate& candidate) {
    const VolumeManifest* newest = candidate.newest_manifest();
    return newest != nullptr && may_include(lineage, newest->run.position());
  };
  auto own = std::ranges::find_if(candidates, has_last_page);
  own = own != candidates.end() ? own : std::ranges::find_if(candidates, has_era);
  if (own != candidates.end()) {
    return std::move(*own);
  }
  RunCandidate nameless;
  for (RunCandidate& candidate : candidates) {
    if (candidate.newest.cluster == ClusterId{}) {
      nameless.newest = candidate.newest;
      std::ranges::move(candidate.volumes, std::back_inserter(nameless.volumes));
    }
  }
  return nameless;
}

}  // namespace

RunVolumes::RunVolumes(std::vector<FoundVolume> volumes, std::vector<std::string> problems)
    : volumes_(std::move(volumes)), problems_(std::move(problems)) {
  for (const FoundVolume& volume : volumes_) {
    for (const VolumeFile& file : volume.manifest ? volume.manifest->files : std::span<const VolumeFile>()) {
      files_.push_back({volume.path / file.name, &volume, &file});
    }
  }
  for (const File& file : files_) {
    for (const BlobSpan& span : file.listed->spans) {
      spans_[span.writer].push_back({span.first, span.last, 0, &file});
    }
  }
  for (auto& [writer, spans] : spans_) {
    std::ranges::sort(spans, {}, &Span::first);
    uint64_t reach = 0;
    for (Span& span : spans) {
      span.reach = reach = std::max(reach, span.last);
    }
  }
}

absl::InlinedVector<const RunVolumes::File*, 2> RunVolumes::files_that_may_hold(const BlobId& id) const {
  absl::InlinedVector<const File*, 2> files;
  const auto found = spans_.find(id.writer);
  if (found == spans_.end()) {
    return files;
  }
  const std::vector<Span>& spans = found->second;
  for (auto span = std::ranges::lower_bound(spans, id.serial, {}, &Span::reach);
       span != spans.end() && span->first <= id.serial; ++span) {
    if (id.serial <= span->last) {
      files.push_back(span->file);
    }
  }
  std::ranges::sort(files);
  return files;
}

InArchive take_stock(RunCandidate candidate, std::span<const FolderSearch> searches) {
  const VolumeManifest* newest = candidate.newest_manifest();
  const bool has_volumes = newest != nullptr;
  std::vector<std::string> folders;
  std::vector<std::string> problems;
  for (const FolderSearch& search : searches) {
    folders.push_back(search.folder);
    if (search.volumes) {
      name_problems(candidate, search.folder, candidate.newest.number, !has_volumes || newest->is_last(),
                    problems);
    } else {
      problems.push_back(search.volumes.error().message);
    }
  }
  return {.volumes = std::make_shared<RunVolumes>(std::move(candidate.volumes), problems),
          .place = fmt::format("the archive in {}", fmt::join(folders, " and ")),
          .lacks = some_of(problems, max_named_problems),
          .has_volumes = has_volumes};
}

std::shared_ptr<const InArchive> find_archived(const LogState& state, RunNumber run, Duration patience,
                                               const std::function<void()>& look) {
  const ArchivePlace* place = place_of(state, run);
  if (place == nullptr && !state.archived.contains(run)) {
    return nullptr;
  }
  if (place == nullptr) {
    return std::make_shared<InArchive>(
        InArchive{.volumes = std::make_shared<RunVolumes>(std::vector<FoundVolume>()),
                  .place = "an archive",
                  .lacks = "the log has forgotten its folders; give one with --archive",
                  .has_volumes = false});
  }
  std::vector<fs::path> folders;
  std::ranges::transform(place->folders, std::back_inserter(folders), &ArchiveFolder::path);
  std::ranges::sort(folders);
  const std::vector<FolderSearch> searches = search_folders(folders, run, patience, look);
  return std::make_shared<InArchive>(
      take_stock(own_candidate(candidates_among(searches), state.lineage), searches));
}

}  // namespace pluck
