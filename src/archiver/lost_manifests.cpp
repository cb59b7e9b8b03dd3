#include "archiver/lost_manifests.h"

#include "archive/file_check.h"
#include "log/hole.h"
#include "log/volumes.h"
#include "recall/folder_reader.h"
#include "recall/run_place.h"
#include "records/record_scan.h"

namespace pluck {
namespace {

/// Enough of a manifest for reading the volume. It is never written.
Result<FoundVolume> with_stand_in(FoundVolume volume) {
  const Result<std::vector<std::string>> names = names_in(volume.path);
  PLUCK_TRY(names);
  VolumeManifest manifest{.name = volume.name, .run = {.open = true}};
  RangeSet<PageNumber> pages;
  for (const std::string& name : *names) {
    if (kind_of_file(name).value_or(VolumeFileKind::index) != VolumeFileKind::index) {
      if (const Result<SoundFile> sound = inspect_volume_file(volume.path / name)) {
        pages.add(sound->file.pages);
        manifest.files.push_back(sound->file);
      }
    }
  }
  if (pages.empty()) {
    return failure("it has no sound file of pages");
  }
  manifest.pages = {pages.ranges.front().begin, pages.ranges.back().end};
  volume.manifest = std::move(manifest);
  return volume;
}

Result<Page> last_page_of(std::vector<FoundVolume> copies) {
  const RunVolumes pooled(std::move(copies));
  OpenArchiveFiles files;
  const Result<std::optional<Page>> last =
      FolderReader(pooled, files).newest_page({{}, PageNumber{UINT64_MAX}});
  PLUCK_TRY(last);
  const std::optional<Page>& page = *last;
  return page ? Result<Page>(*page) : failure("it has no sound page");
}

/// The run as of that page, which is read from these volumes whatever the leader says later.
Result<RunInfo> find_run_in(Client& client, const LogState& state, RunNumber run, const Page& last,
                            const Folders& folders, std::vector<FoundVolume> volumes) {
  const std::shared_ptr<RunPlace> place = place_in_history(state, run);
  place->folders = {folders[0]};
  place->loose = std::move(volumes);
  place->is_own = [](const FoundVolume& /*volume*/) { return true; };
  place->as_of.place.epoch = Epoch{UINT32_MAX};
  place->take_stock = [volumes = place->loose] { return RunVolumes(volumes); };
  const auto archive = std::make_shared<InArchive>(in_archive(place));
  const Head head{
      .page = last.ref, .state = last.header.state, .place = {last.header.epoch, last.header.number}};
  RunLookup lookup(
      client.blobs_of({.number = run, .head = head.page, .head_place = head.place, .archive = archive}), head,
      run);
  std::optional<Result<RunInfo>> found;
  client.work_until([&] { return (found = lookup.poll()).has_value(); });
  return found.value().map([&](RunInfo info) {
    info.archive = archive;
    info.is_cut_short = state.cut_short.contains(run);
    return info;
  });
}

/// The last page tells the volume's extent, unless the files with the true last page are gone too.
Result<VolumePlan> plan_by(Client& client, const RunInfo& run, const VolumeName& name, const Page& last) {
  const LogState& state = last.header.state;
  const LoggedVolume* listed = find_volume(state, volume_id(name.run, name.number));
  LoggedVolume volume = listed != nullptr ? *listed
                                          : LoggedVolume{.id = volume_id(name.run, 1),
                                                         .first_page = run.first_page,
                                                         .triggers = {1, max_trigger_number + 1},
                                                         .is_last = true};
  if ((listed != nullptr ? !listed->is_cut() : name.number > 1) ||
      (volume.is_last && !has_stopped(state, name.run))) {
    return failure("its last pages are gone");
  }
  volume.end = {last.ref, {name.cluster, name.era, run.head_place}};
  Result<VolumePlan> plan = plan_volume(client, run, volume);
  PLUCK_TRY(plan);
  if (listed == nullptr) {
    plan->manifest.triggers = {};
  }
  plan->must_lack_nothing = true;
  return plan->manifest.name == name ? plan : failure("its pages are another volume's");
}

/// `all` are the run's volumes in both folders.
Result<> remake(const Config& config, const ArchiveOptions& options, const LogState& state,
                const VolumeName& name, std::span<const FoundVolume> all) {
  const auto is_own = place_in_history(state, name.run)->is_own;
  std::vector<FoundVolume> copies;
  PageNumber first{UINT64_MAX};
  for (const FoundVolume& volume : all) {
    if (volume.name == name) {
      if (const Result<FoundVolume> copy = with_stand_in(volume)) {
        first = std::min(first, copy->manifest->pages.begin);
        copies.push_back(*copy);
      }
    }
  }
  const Result<Page> last = last_page_of(copies);
  PLUCK_TRY(last);
  const LogPlace end{last->header.epoch, last->header.number};
  if (!state.lineage.includes({name.cluster, name.era, end})) {
    return {};
  }
  std::ranges::copy_if(all, std::back_inserter(copies), [&](const FoundVolume& other) {
    return other.name.number != name.number && is_own(other);
  });
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<RunInfo> run =
      find_run_in(**client, state, name.run, *last, options.folders, std::move(copies));
  PLUCK_TRY(run);
  Result<VolumePlan> plan = plan_by(**client, *run, name, *last);
  PLUCK_TRY(plan);
  plan->manifest.pages.begin = std::min(plan->manifest.pages.begin, first);
  return VolumeArchiver(config, options, **client, state, *run, std::move(*plan)).complete();
}

}  // namespace

void remake_lost_manifests(const Config& config, const ArchiveOptions& options, const LogState& state,
                           RunNumber run) {
  if (is_released(state, run) || !state.volumes.freeable.volumes.overlaps(volumes_of(run))) {
    return;
  }
  std::vector<FoundVolume> all;
  for (const std::filesystem::path& folder : options.folders) {
    std::ranges::move(search_folder(folder, run).volumes.value_or(std::vector<FoundVolume>()),
                      std::back_inserter(all));
  }
  std::map<VolumeName, bool> is_absent_in_both;
  for (const FoundVolume& volume : all) {
    is_absent_in_both.try_emplace(volume.name, true).first->second &= volume.is_unfinished;
  }
  for (const auto& [name, is_gone] : is_absent_in_both) {
    if (!is_gone || name.supplement > 0 || is_dump_volume(name.number) ||
        !state.volumes.freeable.has_all_of(volume_id(run, name.number))) {
      continue;
    }
    if (const Result<> made = remake(config, options, state, name, all); !made) {
      options.on_note(fmt::format("The manifest of volume {} cannot be made again: {}.", name.number,
                                  made.error().message));
    }
  }
}

}  // namespace pluck
