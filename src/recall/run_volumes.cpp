#include "recall/run_volumes.h"

#include "core/wording.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_named_problems = 10;

size_t copies_of(const VolumeName& name, const RunCandidate& candidate) {
  const auto number_of = [](const FoundVolume& each) { return each.name.number; };
  return std::ranges::count_if(std::ranges::equal_range(candidate.volumes, name.number, {}, number_of),
                               [&](const FoundVolume& each) { return each.name == name && each.manifest; });
}

void name_problems(const RunCandidate& candidate, const fs::path& folder, RangeSet<uint64_t> missing,
                   std::vector<std::string>& problems) {
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.folder != folder) {
      const auto is_its_copy = [&](const FoundVolume& own) {
        return own.folder == folder && own.name == volume.name;
      };
      if (volume.name.supplement > 0 && volume.manifest && copies_of(volume.name, candidate) < 2 &&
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
}

/// As for other volumes, two copies anywhere will do.
void name_absent_dumps(const RunCandidate& candidate, const fs::path& folder,
                       const RangeSet<uint64_t>& not_due, std::vector<std::string>& problems) {
  RangeSet<uint64_t> named;
  RangeSet<uint64_t> excused = not_due;
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.manifest && !is_dump_volume(volume.name.number)) {
      named.add(volume.manifest->dumps);
    } else if (volume.manifest && (volume.folder == folder || copies_of(volume.name, candidate) >= 2)) {
      excused.add(volume.manifest->dumps);
    }
  }
  for (const RangeSet<uint64_t> absent = named - excused; const Range<uint64_t> range : absent.ranges) {
    for (uint64_t trigger = range.begin; trigger < range.end; ++trigger) {
      problems.push_back(
          fmt::format("trigger {} is a dump, whose volume is not in {}", trigger, folder.native()));
    }
  }
}

}  // namespace

/// Version 1 gave a cluster no identity, so its volumes count only if there are no others.
RunCandidate own_candidate(std::vector<RunCandidate> candidates, const Lineage& lineage) {
  const auto has_era = [&](const RunCandidate& candidate) {
    return lineage.includes({candidate.newest.cluster, candidate.newest.era, {}});
  };
  const auto has_last_page = [&](const RunCandidate& candidate) {
    const VolumeManifest* newest = candidate.newest_manifest();
    return newest != nullptr && lineage.includes(newest->run.position());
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

std::string RunVolumes::lacks() const {
  return some_of(problems_, max_named_problems);
}

RangeSet<uint64_t> RunVolumes::released_records() const {
  RangeSet<uint64_t> without_samples;
  RangeSet<uint64_t> with_samples;
  for (const FoundVolume& volume : volumes_) {
    if (volume.manifest) {
      const RangeSet<uint64_t>& dumps = volume.manifest->dumps;
      (volume.manifest->has_samples() ? with_samples : without_samples)
          .add(is_dump_volume(volume.name.number) ? dumps
                                                  : RangeSet<uint64_t>{{volume.manifest->triggers}} - dumps);
    }
  }
  return without_samples - with_samples;
}

std::string RunVolumes::why_data_is_absent() const {
  std::vector<std::string> reasons = problems_;
  for (const RangeSet<uint64_t> released = released_records();
       const Range<uint64_t> range : released.ranges) {
    reasons.push_back(fmt::format(
        "records {}-{} were archived after the run's release, so their samples are only in its exports",
        range.begin, range.end - 1));
  }
  return some_of(reasons, max_named_problems);
}

RunVolumes take_stock(RunCandidate candidate, std::span<const FolderSearch> searches, const DueVolumes& due,
                      const RangeSet<uint64_t>& stored_dumps) {
  const VolumeManifest* newest = candidate.newest_manifest();
  const bool has_end = due || newest == nullptr || newest->is_last();
  const uint64_t last = is_dump_volume(candidate.newest.number) ? 0 : candidate.newest.number;
  RangeSet<uint64_t> expected;
  expected.add({1, last + 1});
  if (due) {
    // A run's last volume also stands for the numbers after it.
    expected = *due & (due->contains(first_dump_volume - 1) ? expected
                                                            : RangeSet<uint64_t>{{{0, first_dump_volume}}});
    std::erase_if(candidate.volumes,
                  [&](const FoundVolume& each) { return !due->contains(each.name.number); });
  }
  // A run may have gone to several pairs in turn, so a volume needs two copies, and not one in each folder.
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.name.supplement == 0 && copies_of(volume.name, candidate) >= 2) {
      expected.remove({volume.name.number, uint64_t{volume.name.number} + 1});
    }
  }
  const bool has_all_twice = newest != nullptr && has_end && expected.empty();
  std::vector<std::string> problems;
  for (const FolderSearch& search : searches) {
    if (!search.volumes) {
      if (!has_all_twice) {
        problems.push_back(search.volumes.error().message);
      }
      continue;
    }
    name_problems(candidate, search.folder, expected, problems);
    name_absent_dumps(candidate, search.folder, stored_dumps, problems);
    if (!has_end && last == 0) {
      problems.push_back(fmt::format("{} has only dumps of the run", search.folder.native()));
    } else if (!has_end) {
      problems.push_back(fmt::format("the run goes on in volume {}, and {} has no whole volume after {}",
                                     last + 1, search.folder.native(), last));
    }
  }
  return RunVolumes(std::move(candidate.volumes), std::move(problems));
}

}  // namespace pluck
