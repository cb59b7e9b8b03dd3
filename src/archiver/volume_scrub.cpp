#include "archiver/volume_scrub.h"

#include <set>

#include "archive/archive_folder.h"
#include "archive/file_check.h"
#include "archive/volume_writer.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

void scrub_file(const VolumeFile& file, const fs::path& folder, const Folders& both, ScrubFindings& found) {
  const fs::path path = folder / file.name;
  const Result<SoundFile> sound = check_volume_file(path, file);
  if (sound) {
    return;
  }
  if (is_absent(path)) {
    found.missing.push_back(path);
    return;
  }
  const Result<SoundFile> mended =
      mend_volume_file(file, both, folder).and_then([&] { return check_volume_file(path, file); });
  if (mended) {
    found.mended.push_back(mended_note(sound.error().message));
  } else if (!is_absent(path)) {
    found.damaged.push_back(
        fmt::format("{}, and is not mended: {}", sound.error().message, mended.error().message));
  }
}

}  // namespace

ScrubFindings scrub_volume(const Folders& archives, const VolumeName& name) {
  ScrubFindings found;
  const Folders both{find_volume(archives[0], name), find_volume(archives[1], name)};
  for (size_t copy = 0; copy < both.size(); ++copy) {
    const fs::path& folder = both.at(copy);
    if (const Result<VolumeManifest> manifest = load_volume_manifest(archives.at(copy), name)) {
      for (const VolumeFile& file : manifest->files) {
        scrub_file(file, folder, both, found);
      }
    } else if (!is_absent(folder / manifest_file_name)) {
      found.damaged.push_back(manifest.error().message);
    } else {
      found.missing.push_back(folder / manifest_file_name);
    }
    // A site may keep the manifest and the index of what is on tape.
    const auto has_blobs = [](const std::string& file) {
      return kind_of_file(file).value_or(VolumeFileKind::index) != VolumeFileKind::index;
    };
    if (std::ranges::none_of(names_in(folder).value_or(std::vector<std::string>()), has_blobs)) {
      std::erase_if(found.missing, [&](const fs::path& file) { return file.parent_path() == folder; });
    }
  }
  return found;
}

Result<std::vector<VolumeName>> volumes_to_scrub(const Folders& archives, ClusterId cluster) {
  std::set<VolumeName> all;
  for (const fs::path& archive : archives) {
    const Result<std::vector<RunNumber>> runs = archived_runs(archive);
    PLUCK_TRY(runs);
    for (const RunNumber run : *runs) {
      // If this copy cannot be listed, the other's names lead to its error.
      for (const VolumeName& name : volumes_of(archive, run).value_or(std::vector<VolumeName>())) {
        if (name.cluster == cluster || name.cluster == ClusterId{}) {
          all.insert(name);
        }
      }
    }
  }
  return std::vector(all.begin(), all.end());
}

}  // namespace pluck
