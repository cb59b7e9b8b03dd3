#include "archiver/volume_pair.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <future>
#include <ranges>
#include <set>
#include <thread>

#include "archive/archive_folder.h"
#include "archive/file_check.h"
#include "archive/folder_rights.h"
#include "archive/volume_writer.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr std::array<size_t, 2> both{0, 1};

/// A copy that is missing gets the name of the other.
Folders find_both(const Folders& archives, const VolumeName& name) {
  Folders found{find_volume(archives[0], name), find_volume(archives[1], name)};
  for (const size_t copy : both) {
    if (is_absent(found.at(copy))) {
      found.at(copy).replace_filename(found.at(1 - copy).filename());
    }
  }
  return found;
}

Result<std::vector<std::string>> names_unless_absent(const fs::path& folder) {
  return is_absent(folder) ? std::vector<std::string>() : names_in(folder);
}

bool is_readable(const fs::path& path) {
  return PlainFile::open(path)
      .and_then([](const PlainFile& file) { return file.read({0, file.size()}); })
      .has_value();
}

/// Then no other file can have a blob that a record needs.
bool lacks_nothing(const VolumeManifest& manifest) {
  return manifest.losses.empty() && manifest.has_samples();
}

bool has_blobs(const std::string& file) {
  return kind_of_file(file).value_or(VolumeFileKind::index) != VolumeFileKind::index;
}

std::vector<std::string> names_if_any(const fs::path& folder) {
  return names_in(folder).value_or(std::vector<std::string>());
}

/// Whether the folder has files of blobs, or of pages, and the manifest lists none of them. A namesake of
/// another history may have some of the same files of packs.
bool has_only_other_blobs(std::span<const std::string> names, const VolumeManifest& manifest) {
  const auto has_only_other = [&](auto is_of_kind) {
    auto files = names | std::views::filter(is_of_kind);
    return !files.empty() && std::ranges::none_of(files, [&](const std::string& name) {
      return std::ranges::count(manifest.files, name, &VolumeFile::name) > 0;
    });
  };
  return has_only_other(has_blobs) ||
         has_only_other([](const std::string& name) { return kind_of_file(name) == VolumeFileKind::pages; });
}

void discard(const fs::path& file) {
  std::error_code ignored;
  fs::remove(file, ignored);
}

void note_held(BlobSet& held, const SoundFile& sound) {
  for (const BlobEntry& entry : sound.entries) {
    held.insert(entry.id);
  }
}

/// Files that were written together on two new disks have the same inode numbers and times, as one file has
/// through two mounts. Touching one of them changes both only in the second case.
void set_times_apart(std::array<CopyOnDisk, 2>& copies) {
  // Some file systems count only seconds.
  for (const Duration pause : {20ms, 2000ms}) {
    std::set<std::pair<uint32_t, Duration>> stamps;
    for (const auto& [path, state] : copies[0].files) {
      stamps.insert(state.stamp());
    }
    const auto has_twin = [&](const auto& file) { return stamps.contains(file.second.stamp()); };
    if (std::ranges::none_of(copies[1].files, has_twin)) {
      return;
    }
    std::this_thread::sleep_for(pause);
    for (const auto& [path, state] : copies[1].files | std::views::filter(has_twin)) {
      utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
    }
    for (CopyOnDisk& copy : copies) {
      for (auto& [path, state] : copy.files) {
        state = state_of_file(path).value_or(state);
      }
    }
  }
}

}  // namespace

Result<FileState> see_file(const fs::path& folder, const VolumeFile& file) {
  Result<FileState> state = state_of_file(folder / file.name);
  if (state && state->bytes != file.size) {
    return failure("{} shows {} of its {} bytes", (folder / file.name).native(), state->bytes, file.size);
  }
  return state;
}

VolumePair::VolumePair(const Folders& archives, const VolumeName& name)
    : whole_(find_both(archives, name)),
      name_(name),
      folders_(whole_),
      copies_{{{folders_[0]}, {folders_[1]}}} {}

bool VolumePair::is_drafted(size_t copy) const {
  return is_draft(folders_.at(copy));
}

Result<> VolumePair::make_folders() const {
  for (const size_t copy : both) {
    if (is_drafted(copy)) {
      PLUCK_TRY(make_folder(folders_.at(copy).parent_path()));
      PLUCK_TRY(make_folder(folders_.at(copy)));
    }
  }
  return {};
}

Result<bool> VolumePair::load_manifests() {
  std::optional<Error> unreadable;
  for (const size_t copy : both) {
    Result<VolumeManifest> manifest = load_manifest_in(folders_.at(copy));
    if (manifest && manifest->name != name_) {
      return failure("{} has another volume, which belongs in {}; move it away", folders_.at(copy).native(),
                     volume_path({}, manifest->name, manifest->format).native());
    }
    if (manifest) {
      manifests_.at(copy) = std::move(*manifest);
    } else if (!is_lost(manifest)) {
      if (is_readable(folders_.at(copy) / manifest_file_name)) {
        return tl::unexpected(manifest.error());
      }
      unreadable = manifest_damage_.at(copy) = manifest.error();
    } else if (!is_absent(folders_.at(copy) / manifest_file_name)) {
      manifest_damage_.at(copy) = manifest.error();
    }
  }
  for (const size_t copy : both) {
    if (!manifests_.at(copy)) {
      manifests_.at(copy) = manifests_.at(1 - copy);
    }
  }
  // It may be sound, so only one that lists all that it could may take its place.
  if (const std::optional<VolumeManifest>& other = manifests_[0];
      unreadable && !(other && lacks_nothing(*other))) {
    return tl::unexpected(*unreadable);
  }
  for (const size_t copy : both) {
    PLUCK_TRY(check_may_replace_manifest(copy));
    // What killed attempts have left may be all that fills the disk. One that lives fails, and loses nothing.
    for (const std::string& name : names_if_any(folders_.at(copy))) {
      if (is_draft(name)) {
        discard(folders_.at(copy) / name);
      }
    }
  }
  return was_whole_ = manifests_[0].has_value();
}

/// A damaged or missing manifest does not say whose the folder is, so the files must.
Result<> VolumePair::check_may_replace_manifest(size_t copy) const {
  const std::optional<Error>& damage = manifest_damage_.at(copy);
  const fs::path path = folders_.at(copy) / manifest_file_name;
  if (!manifests_.at(copy) || !(damage || (!is_drafted(copy) && is_absent(path)))) {
    return {};
  }
  const Result<std::vector<std::string>> names = names_unless_absent(folders_.at(copy));
  PLUCK_TRY(names);
  if (has_only_other_blobs(*names, manifest(copy))) {
    return failure("{}, and the files beside it may be another volume's; move {} away",
                   damage ? damage->message : path.native() + " is missing", folders_.at(copy).native());
  }
  return {};
}

void VolumePair::set_manifest(VolumeManifest manifest) {
  manifest.format =
      whole_[0].filename() == volume_path({}, name_).filename() ? volume_format : first_archive_format;
  manifests_ = {manifest, manifest};
}

Result<std::vector<VolumeFile>> VolumePair::take_over_files(HeldBlobs& held) const {
  std::vector<VolumeFile> files;
  std::set<std::string> taken;
  for (const fs::path& folder : folders_) {
    const Result<std::vector<std::string>> names = names_unless_absent(folder);
    PLUCK_TRY(names);
    for (const std::string& name : *names) {
      if (!has_blobs(name) || taken.contains(name)) {
        continue;
      }
      const Result<SoundFile> sound = inspect_volume_file(folder / name);
      if (is_lost(sound)) {
        continue;
      }
      PLUCK_TRY(sound);
      note_held(held[0], *sound);
      note_held(held[1], *sound);
      taken.insert(name);
      files.push_back(sound->file);
    }
  }
  return files;
}

void VolumePair::build_in(const Folders& drafts) {
  folders_ = drafts;
  copies_ = {{{drafts[0]}, {drafts[1]}}};
}

void VolumePair::build_absent_in(const Folders& drafts) {
  const auto place = [&](size_t copy) {
    return (names_unless_absent(folders_.at(copy)) == std::vector<std::string>() ? drafts : folders_)
        .at(copy);
  };
  build_in({place(0), place(1)});
}

void VolumePair::rely_on(std::span<const VolumeFile> files) {
  std::ranges::transform(files, std::inserter(read_by_others_, read_by_others_.end()), &VolumeFile::name);
}

Result<> VolumePair::check_share(std::vector<VolumeFile> files, HeldBlobs& held, const OnNote& on_mended) {
  set_manifest({.files = std::move(files)});
  const auto [first, second] = check_both(held, {on_mended});
  for (const size_t copy : both) {
    std::ranges::for_each(mended_.at(copy), on_mended);
  }
  return first ? second : first;
}

Result<> VolumePair::list_blobs(HeldBlobs& held) const {
  HeldBlobs listed = held;
  for (const size_t copy : both) {
    for (const VolumeFile& file : manifest(copy).files) {
      if (file.kind == VolumeFileKind::index) {
        continue;
      }
      Result<BlobIndex> index = read_blob_index(folders_.at(copy) / file.name, file.size, file.blobs);
      PLUCK_TRY(index);
      if (index->damaged > 0) {
        return loss("the index of {} is damaged", file.name);
      }
      note_held(listed.at(copy), {file, std::move(index->entries)});
    }
  }
  held = std::move(listed);
  return {};
}

std::array<Result<>, 2> VolumePair::check_both(HeldBlobs& held, const Observer& observer) {
  std::atomic<uint64_t> bytes = 0;
  std::array<std::future<Result<>>, 2> checks;
  for (const size_t copy : both) {
    checks.at(copy) =
        std::async(std::launch::async, [&, copy] { return check_files(copy, held.at(copy), bytes); });
  }
  std::array<Result<>, 2> results;
  for (const size_t copy : both) {
    while (checks.at(copy).wait_for(100ms) != std::future_status::ready) {
      observer.on_progress(bytes);
    }
    results.at(copy) = checks.at(copy).get();
  }
  return results;
}

Result<> VolumePair::make_whole(HeldBlobs& held, const Observer& observer) {
  std::array<Result<>, 2> results = check_both(held, observer);
  for (const size_t copy : both) {
    results.at(copy) = results.at(copy).and_then([&] { return publish_manifest(copy); });
    std::ranges::for_each(mended_.at(copy), observer.on_mended);
  }
  PLUCK_TRY(results[0]);
  PLUCK_TRY(results[1]);
  for (const size_t copy : both) {
    remove_leftovers(copy);
  }
  return {};
}

Result<> VolumePair::check_files(size_t copy, BlobSet& held, std::atomic<uint64_t>& bytes) {
  Result<> all;
  for (const VolumeFile& file : manifest(copy).files) {
    if (Result<> checked = check_file(copy, file, held); all) {
      all = std::move(checked);
    }
    bytes += file.size;
  }
  return all;
}

Result<> VolumePair::check_file(size_t copy, const VolumeFile& file, BlobSet& held) {
  const fs::path path = folders_.at(copy) / file.name;
  if (read_by_others_.contains(file.name)) {
    return see_file(folders_.at(copy), file).map([&](const FileState& state) {
      copies_.at(copy).files[path] = state;
    });
  }
  const auto check = [&]() -> Result<> {
    const Result<FileState> before = state_of_file(path);
    const Result<SoundFile> sound = check_volume_file(path, file);
    PLUCK_TRY(sound);
    PLUCK_TRY(before);
    copies_.at(copy).files[path] = *before;
    note_held(held, *sound);
    return {};
  };
  const Result<> first = check();
  if (first) {
    return {};
  }
  // Whatever the fault, it does no harm to put the same bytes there.
  const std::string fault = is_absent(path) ? path.native() + " is missing" : first.error().message;
  if (const Result<> mended = mend_volume_file(file, folders_, folders_.at(copy)).and_then(check); !mended) {
    return tl::unexpected(
        Error{mended.error().kind, fmt::format("{}, and is not mended: {}", fault, mended.error().message)});
  }
  mended_.at(copy).push_back(fault);
  return {};
}

Result<> VolumePair::publish_manifest(size_t copy) {
  const fs::path path = folders_.at(copy) / manifest_file_name;
  const std::string text = volume_manifest_text(manifest(copy));
  if (const std::optional<Error>& damage = manifest_damage_.at(copy)) {
    PLUCK_TRY(write_text(path, text, DraftFiles::Existing::is_replaced));
    mended_.at(copy).push_back(damage->message);
  } else if (is_absent(path)) {
    PLUCK_TRY(write_text(path, text, DraftFiles::Existing::stays));
    if (was_whole_) {
      mended_.at(copy).push_back(path.native() + " is missing");
    }
  }
  const Result<FileState> state = state_of_file(path);
  PLUCK_TRY(state);
  copies_.at(copy).files[path] = *state;
  PLUCK_TRY(sync_path(path));
  drop_from_cache(path);
  const Result<VolumeManifest> written = load_manifest_in(folders_.at(copy));
  PLUCK_TRY(written);
  if (volume_manifest_text(*written) != text) {
    return failure("another `pluck archive` has written {} meanwhile; repeat this", path.native());
  }
  return {};
}

/// A whole volume gains no file, so one that neither manifest lists is of an attempt that came to nothing.
/// Beside a loss it may have what is lost.
void VolumePair::remove_leftovers(size_t copy) const {
  const bool has_all = lacks_nothing(manifest(0)) && lacks_nothing(manifest(1));
  std::set<std::string_view> listed;
  for (const size_t each : both) {
    for (const VolumeFile& file : manifest(each).files) {
      listed.insert(file.name);
    }
  }
  for (const std::string& name : names_if_any(folders_.at(copy))) {
    if ((has_all && kind_of_file(name) && !listed.contains(name)) ||
        (!read_by_others_.empty() && is_draft(name))) {
      discard(folders_.at(copy) / name);
    }
  }
}

Result<> VolumePair::check_two_copies(const Config& config, bool same_filesystem) {
  for (const CopyOnDisk& copy : copies_) {
    PLUCK_TRY(check_unchanged(copy));
    PLUCK_TRY(make_lasting(config, copy));
  }
  set_times_apart(copies_);
  return check_separate(copies_[0], copies_[1], same_filesystem);
}

Result<> VolumePair::publish() {
  for (const size_t copy : both) {
    if (!is_drafted(copy)) {
      continue;
    }
    const fs::path& whole = whole_.at(copy);
    std::error_code error;
    fs::rename(folders_.at(copy), whole, error);
    if (error) {
      return failure("cannot create {}: {}", whole.native(), error.message());
    }
    PLUCK_TRY(sync_path(whole.parent_path()));
    folders_.at(copy) = whole;
    for (const auto& [drafted, state] : std::exchange(copies_.at(copy), {whole}).files) {
      const fs::path path = whole / drafted.filename();
      // Some mounts derive a file's identity from its path.
      copies_.at(copy).files[path] = state_of_file(path).value_or(state);
    }
    // Only now can a host whose share was dealt again add nothing more.
    remove_leftovers(copy);
  }
  return {};
}

}  // namespace pluck
