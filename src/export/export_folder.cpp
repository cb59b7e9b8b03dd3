#include "export/export_folder.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <set>

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// The files and drafts in the folder that bear this run's names.
std::vector<fs::path> data_files(const fs::path& folder, RunNumber run) {
  const std::string prefix = file_prefix(run);
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    uint64_t index = 0;
    if (name.starts_with(prefix) &&
        absl::SimpleAtoi(name.substr(prefix.size(), name.find('.') - prefix.size()), &index) &&
        (name == file_name(run, index) || name == draft_of(file_name(run, index)))) {
      found.push_back(entry.path());
    }
  }
  return found;
}

Result<Manifest> resume(const fs::path& folder, const RunInfo& run, const Manifest& fresh) {
  Result<Manifest> manifest = load_manifest(folder, run.number);
  PLUCK_TRY(manifest);
  if (!manifest->is_of(run)) {
    return bad_input("{} holds run {} of another cluster or history; choose another folder", folder.native(),
                     run.number);
  }
  if (manifest->selection != fresh.selection) {
    return bad_input("{} holds another selection from run {}, {}; choose another folder", folder.native(),
                     run.number, manifest->selection);
  }
  if (manifest->layout != fresh.layout) {
    return bad_input("{} holds run {} with --layout {}; give that, or choose another folder", folder.native(),
                     run.number, manifest->layout == ExportLayout::tables ? "tables" : "groups");
  }
  return manifest;
}

Result<Manifest> begin(const fs::path& folder, const Manifest& manifest) {
  if (!data_files(folder, manifest.run).empty()) {
    return bad_input("{} has files of run {} but no {}; move them away, or choose another folder",
                     folder.native(), manifest.run, manifest_name(manifest.run));
  }
  PLUCK_TRY(save_manifest(folder, manifest));
  PLUCK_TRY(sync_folder_and_parents(folder));
  return manifest;
}

/// Moves a file, if it is there, to a name that no export uses or deletes.
Result<> set_aside(const fs::path& file) {
  if (!fs::exists(file)) {
    return {};
  }
  fs::path aside;
  for (int number = 1; aside.empty() || fs::exists(aside); ++number) {
    aside = fs::path(file).replace_extension(fmt::format(".replaced-{}", number));
  }
  if (std::error_code error; fs::rename(file, aside, error), error) {
    return failure("cannot rename {}: {}", file.native(), error.message());
  }
  spdlog::warn("{} was written again. The old file may have what the new one lacks, and is kept as {}",
               file.native(), aside.filename().native());
  return sync_path(file.parent_path());
}

}  // namespace

Result<ExportFolder> ExportFolder::open(const fs::path& folder, const RunInfo& run,
                                        const RecordQuery& selection, ExportLayout layout,
                                        std::string livetime) {
  if (std::error_code error; fs::create_directories(folder, error), error) {
    return failure("cannot make the folder {}: {}", folder.native(), error.message());
  }
  Result<ProcessLock> lock = ProcessLock::take(folder / (file_prefix(run.number) + "export.lock"));
  PLUCK_TRY(lock);
  const Manifest fresh{.run = run.number,
                       .started_at = run.started_at,
                       .configuration = configuration_json(run.settings),
                       .selection = selection_json(selection),
                       .livetime = std::move(livetime),
                       .run_id = run.id,
                       .read_at = run.position(),
                       .layout = layout};
  Result<Manifest> manifest =
      fs::exists(folder / manifest_name(run.number)) ? resume(folder, run, fresh) : begin(folder, fresh);
  PLUCK_TRY(manifest);
  return ExportFolder(folder, std::move(*manifest), std::move(*lock));
}

void ExportFolder::add(ExportFile file, bool may_be_of_other_history) {
  manifest_.losses.records.remove({file.first_trigger, file.last_trigger + 1});
  note(file.losses);
  const bool keeps_old = may_be_of_other_history || !file.losses.empty();
  drafts_.push_back({std::move(file), keeps_old});
}

void ExportFolder::review_losses(bool keeps_livetime) {
  PLUCK_CHECK(drafts_.empty());
  const Losses old = manifest_.losses;
  Losses& left = manifest_.losses = {.settings = old.settings};
  for (const ExportFile& file : manifest_.files) {
    left.add(file.losses);
  }
  if (keeps_livetime || left.settings || !left.records.empty()) {
    left.pages = old.pages;
  }
}

Result<> ExportFolder::commit(std::string livetime, bool finished) {
  std::vector<ExportFile>& files = manifest_.files;
  for (auto& [file, keeps_old] : std::exchange(drafts_, {})) {
    PLUCK_TRY(keeps_old ? set_aside(path_of(file)) : Result<>());
    PLUCK_TRY(publish_draft(path_of(file)));
    PLUCK_CHECK(file.index <= files.size());
    const Result<FileState> state = state_of_file(path_of(file));
    PLUCK_TRY(state);
    seen_[file.index] = *state;
    file.bytes = state->bytes;
    manifest_.awaited_dumps.remove({file.first_trigger, file.last_trigger + 1});
    (file.index == files.size() ? files.emplace_back() : files[file.index]) = file;
  }
  PLUCK_TRY(sync_path(folder_));
  manifest_.livetime = std::move(livetime);
  manifest_.finished = finished;
  return save_manifest(folder_, manifest_);
}

std::vector<ExportFile> ExportFolder::take_unchecked() {
  std::vector<ExportFile> unchecked;
  for (const ExportFile& file : manifest_.files) {
    const Result<FileState> state = state_of_file(path_of(file));
    if (const FileState before = std::exchange(seen_[file.index], state.value_or(FileState{}));
        !state || *state != before) {
      unchecked.push_back(file);
    }
  }
  return unchecked;
}

void ExportFolder::remove_strays() const {
  std::set<fs::path> kept;
  for (const ExportFile& file : manifest_.files) {
    kept.insert(path_of(file));
  }
  for (const Added& added : drafts_) {
    kept.insert(draft_of(path_of(added.file)));
  }
  for (const fs::path& file : data_files(folder_, manifest_.run)) {
    if (std::error_code ignored; !kept.contains(file)) {
      fs::remove(file, ignored);
    }
  }
}

void ExportFolder::discard_drafts() {
  drafts_.clear();
  for (const ExportFile& file : manifest_.files) {
    std::error_code ignored;
    fs::remove(draft_of(path_of(file)), ignored);
  }
}

}  // namespace pluck
