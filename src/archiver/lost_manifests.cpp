#include "archiver/lost_manifests.h"

#include "archive/file_check.h"
#include "log/volumes.h"
#include "recall/folder_reader.h"
#include "recall/run_place.h"
#include "tables/index_outline.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// What the two folders have of a volume without a manifest.
struct Remains {
  std::vector<FoundVolume> copies;  ///< Each with enough of a manifest for reading its sound files.
  std::map<std::string, VolumeFile> files;
  BlobSet blobs;
  Range<PageNumber> pages;
  IndexOutline index;
};

/// An index has no checksum of its own, so copies that differ leave no way to tell the sound one.
Result<> add_file(Remains& remains, FoundVolume& copy, const SoundFile& sound) {
  if (remains.files.try_emplace(sound.file.name, sound.file).first->second != sound.file) {
    return failure("its two copies of {} differ; move the damaged one away", sound.file.name);
  }
  copy.manifest->files.push_back(sound.file);
  for (const BlobEntry& entry : sound.entries) {
    remains.blobs.insert(entry.id);
  }
  return {};
}

Result<Remains> inspect(const VolumeName& name, std::span<const FoundVolume> all) {
  Remains remains;
  std::set<std::string> damaged;
  std::optional<fs::path> index;
  for (FoundVolume copy : all) {
    if (copy.name != name) {
      continue;
    }
    // Somebody may yet mend it, and it may have what no other file has.
    if (!copy.is_unfinished) {
      return failure("{}; move that file away first", copy.manifest.error().message);
    }
    const Result<std::vector<std::string>> names = names_in(copy.path);
    PLUCK_TRY(names);
    copy.manifest = VolumeManifest{.name = name, .run = {.open = true}};
    for (const std::string& file : *names) {
      if (!kind_of_file(file)) {
        continue;
      }
      const Result<SoundFile> sound = inspect_volume_file(copy.path / file);
      if (is_lost(sound)) {
        damaged.insert(file);
        continue;
      }
      PLUCK_TRY(sound.and_then(std::bind_front(add_file, std::ref(remains), std::ref(copy))));
      index = file == index_file_name ? copy.path / file : index;
    }
    remains.copies.push_back(std::move(copy));
  }
  RangeSet<PageNumber> pages;
  for (const auto& [file_name, file] : remains.files) {
    pages.add(file.pages);
    damaged.erase(file_name);
  }
  if (!damaged.empty() || pages.empty() || !index) {
    return failure("no folder has a sound {}", !damaged.empty() ? *damaged.begin()
                                               : pages.empty()  ? "file of its pages"
                                                                : "index of it");
  }
  remains.pages = {pages.ranges.front().begin, pages.ranges.back().end};
  for (FoundVolume& copy : remains.copies) {
    copy.manifest->pages = remains.pages;
  }
  PLUCK_TRY(
      read_index_outline(*index).map([&](IndexOutline outline) { remains.index = std::move(outline); }));
  if (remains.index.run != name.run) {
    return failure("its index is of run {}", remains.index.run);
  }
  // What it lacks may be in a copy elsewhere.
  return remains.index.lists_losses ? failure("it was written with a loss")
                                    : Result<Remains>(std::move(remains));
}

Result<Page> last_page_of(const Remains& remains) {
  const RunVolumes pooled(remains.copies);
  OpenArchiveFiles files;
  const Result<std::optional<Page>> last = FolderReader(pooled, files).newest_page(remains.pages);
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
    info.released = false;
    return info;
  });
}

/// The last page has the extent of a volume that the log has cut. But the command of release 2f0afab wrote
/// all of such a run as its first volume, and only the index tells that.
Result<LoggedVolume> extent_of(const VolumeName& name, const Remains& remains, const LogState& state) {
  const VolumeId id = volume_id(name.run, name.number);
  const RangeSet<uint64_t>& records = remains.index.records;
  const LoggedVolume* const listed = find_volume(state, id);
  if (is_dump_volume(name.number)) {
    if (records.empty()) {
      return failure("its index lists no dump");
    }
    const Range<uint64_t> own{records.ranges.front().begin, records.ranges.back().end};
    return LoggedVolume{.id = id,
                        .first_page = remains.pages.begin,
                        .triggers = listed != nullptr && listed->is_cut() ? listed->triggers : own};
  }
  const bool has_all_of_run =
      name.number == 1 && has_stopped(state, name.run) &&
      (listed == nullptr ||
       (!listed->is_last &&
        (!remains.index.goes_on || !(records - RangeSet<uint64_t>{{listed->triggers}}).empty())));
  if (has_all_of_run) {
    return LoggedVolume{.id = id,
                        .first_page = remains.pages.begin,
                        .triggers = {1, max_trigger_number + 1},
                        .is_last = true};
  }
  if (listed == nullptr || !listed->is_cut() || (listed->is_last && !has_stopped(state, name.run))) {
    return failure("its last pages are gone");
  }
  return *listed;
}

/// Has the walk read nothing but the volume's own files.
class OnlyHeld final : public BlobTaker {
 public:
  explicit OnlyHeld(const BlobSet& held) : held_(held) {}

  bool has(const BlobId& id) const override { return held_.contains(id); }
  Result<bool> passes_on(const BlobRef& /*pack*/) override { return failure("some of its packs are gone"); }
  void expect(uint64_t /*bytes*/) override {}
  Result<> take(const BlobRef& /*blob*/, PageNumber /*page*/, ByteView /*bytes*/) override {
    return failure("some of its pages are gone");
  }
  void on_progress(uint64_t /*records*/) override {}

 private:
  const BlobSet& held_;
};

Result<VolumeManifest> manifest_for(Client& client, RunInfo run, const VolumeName& name,
                                    const Remains& remains, const Page& last) {
  Result<LoggedVolume> volume = extent_of(name, remains, last.header.state);
  PLUCK_TRY(volume);
  const bool is_of_dumps = is_dump_volume(name.number);
  volume->first_page = std::max(volume->first_page, run.first_page);
  volume->end = {last.ref, {name.cluster, name.era, run.head_place}};
  Result<VolumePlan> plan = plan_volume(client, run, *volume);
  PLUCK_TRY(plan);
  VolumeManifest& manifest = plan->manifest;
  if (manifest.name != name) {
    return failure("its pages are another volume's");
  }
  if (volume->first_page < remains.pages.begin) {
    return failure("its first pages are gone");
  }
  manifest.pages = remains.pages;
  run.first_page = is_of_dumps ? run.first_page : std::max(run.first_page, remains.pages.begin);
  OnlyHeld taker(remains.blobs);
  const Result<WalkedVolume> walked =
      walk_volume(client, run, {volume->id, remains.pages, volume->triggers}, taker);
  PLUCK_TRY(walked);
  if (!walked->lost_pages.empty() || !walked->lost_packs.empty()) {
    return failure("some of its pages or packs are gone");
  }
  if (walked->saved != remains.index.records) {
    return failure("its pages do not have just the records that its index lists");
  }
  if (!volume->is_cut()) {
    manifest.triggers = {};
  }
  count_records(manifest, volume->triggers, *walked);
  list_lost_end(manifest);
  manifest.dumps = walked->dumps;
  if (manifest.is_last()) {
    manifest.stopped_at = remains.index.livetime_end;
  }
  for (const auto& [file_name, file] : remains.files) {
    manifest.files.push_back(file);
  }
  return std::move(manifest);
}

/// `all` are the run's volumes in both folders. It says whether the volume is of this history.
Result<bool> remake(const Config& config, const ArchiveOptions& options, const LogState& state,
                    const VolumeName& name, std::span<const FoundVolume> all) {
  const Result<Remains> remains = inspect(name, all);
  PLUCK_TRY(remains);
  const Result<Page> last = last_page_of(*remains);
  PLUCK_TRY(last);
  if (!state.lineage.includes({name.cluster, name.era, {last->header.epoch, last->header.number}})) {
    return false;
  }
  std::vector<FoundVolume> volumes = remains->copies;
  std::ranges::copy_if(all, std::back_inserter(volumes),
                       [&, is_own = place_in_history(state, name.run)->is_own](const FoundVolume& other) {
                         return other.name.number != name.number && is_own(other);
                       });
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<RunInfo> run = find_run_in(**client, state, name.run, *last, options.folders, volumes);
  PLUCK_TRY(run);
  Result<VolumeManifest> manifest = manifest_for(**client, *run, name, *remains, *last);
  PLUCK_TRY(manifest);
  // The page with the configuration may be in another run's volume.
  for (const FoundVolume& other : volumes) {
    manifest->configuration =
        manifest->configuration ? manifest->configuration : other.manifest->configuration;
  }
  for (const FoundVolume& copy : remains->copies) {
    manifest->format =
        copy.path.filename() == volume_path({}, name).filename() ? volume_format : first_archive_format;
    PLUCK_TRY(write_text(copy.path / manifest_file_name, volume_manifest_text(*manifest),
                         DraftFiles::Existing::stays));
  }
  return true;
}

}  // namespace

RemadeManifests remake_lost_manifests(const Config& config, const ArchiveOptions& options,
                                      const LogState& state, RunNumber run) {
  if (is_released(state, run) || !state.volumes.freeable.volumes.overlaps(volumes_of(run))) {
    return {};
  }
  std::vector<FoundVolume> all;
  for (const fs::path& folder : options.folders) {
    Result<std::vector<FoundVolume>> found = search_folder(folder, run).volumes;
    if (!found) {
      return {};  // It may have the manifest.
    }
    std::ranges::move(*found, std::back_inserter(all));
  }
  std::map<VolumeName, bool> is_lost_in_both;
  for (const FoundVolume& volume : all) {
    // One that is sound, and another volume's, is for an operator to move.
    is_lost_in_both.try_emplace(volume.name, true).first->second &=
        is_lost(volume.manifest) && is_lost(load_manifest_in(volume.path));
  }
  RemadeManifests remade;
  for (const auto& [name, is_gone] : is_lost_in_both) {
    if (!is_gone || name.supplement > 0 || !state.lineage.includes({name.cluster, name.era, {}}) ||
        !state.volumes.freeable.has_all_of(volume_id(run, name.number))) {
      continue;
    }
    const std::string volume = volume_path({}, name).filename();
    if (const Result<bool> made = remake(config, options, state, name, all); !made) {
      options.on_note(
          fmt::format("The manifest of {} cannot be made from its files: {}.", volume, made.error().message));
      remade.are_all = failure("both lack the manifest of {}", volume);
    } else if (*made) {
      options.on_note(fmt::format("The manifest of {} has been made again from its files.", volume));
      remade.are_any = true;
    }
  }
  return remade;
}

}  // namespace pluck
