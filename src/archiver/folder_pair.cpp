#include "archiver/folder_pair.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <ranges>

#include "archive/archive_folder.h"
#include "archive/draft_files.h"
#include "core/mounts.h"
#include "export/separate_copies.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// It keeps symbolic links, which a site may point elsewhere later.
Result<fs::path> absolute_folder(const fs::path& folder) {
  std::error_code error;
  const fs::path real = fs::canonical(folder, error);
  if (error) {
    return failure("cannot use {}: {}; make the folder, or mount its disk", folder.native(), error.message());
  }
  PLUCK_TRY(names_in(folder));
  const fs::path plain = (fs::absolute(folder) / "").lexically_normal().parent_path();
  return fs::equivalent(plain, real, error) ? plain : real;
}

/// The identity of the folder that was last used at this path.
std::optional<uint64_t> logged_id(const fs::path& folder, std::span<const ArchivePlace> known) {
  for (const ArchivePlace& place : known | std::views::reverse) {
    if (const auto same = std::ranges::find(place.folders, folder.native(), &ArchiveFolder::path);
        same != place.folders.end()) {
      return same->id;
    }
  }
  return std::nullopt;
}

Result<uint64_t> mark_folder(const fs::path& folder, std::span<const ArchivePlace> known, bool is_new,
                             const OnNote& on_note) {
  Result<uint64_t> id = read_mark(folder);
  if (!is_lost(id)) {
    return id;
  }
  std::error_code ignored;
  const bool is_damaged = fs::exists(folder / mark_file_name, ignored);
  const std::optional<uint64_t> logged = is_new ? std::nullopt : logged_id(folder, known);
  // What is written to a bare mount point is out of sight once the disk is back.
  if (logged && !is_damaged && archived_runs(folder).value_or(std::vector<RunNumber>()).empty()) {
    return failure(
        "runs were archived in {0}, and now it has neither them nor its mark. Mount its disk; if that was "
        "replaced or emptied, give --new-folder {0}",
        folder.native());
  }
  PLUCK_TRY(write_text(folder / mark_file_name, mark_text(logged.value_or(random_id())),
                       is_damaged ? DraftFiles::Existing::is_replaced : DraftFiles::Existing::stays));
  if (is_damaged || logged) {
    on_note(mended_note(id.error().message));
  }
  return read_mark(folder);
}

}  // namespace

Result<Folders> check_folders(const Config& config, const Folders& folders, bool same_filesystem) {
  Folders absolute;
  for (size_t i = 0; i < folders.size(); ++i) {
    Result<fs::path> path = absolute_folder(folders.at(i));
    PLUCK_TRY(path);
    PLUCK_TRY(check_lasting(config, {*path}));
    absolute.at(i) = std::move(*path);
  }
  PLUCK_TRY(check_separate({absolute[0]}, {absolute[1]}, same_filesystem));
  const Folders real{fs::canonical(absolute[0]), fs::canonical(absolute[1])};
  if (lies_in(real[0], real[1]) || lies_in(real[1], real[0])) {
    return failure("one of {} and {} lies in the other, so deleting one could delete both",
                   absolute[0].native(), absolute[1].native());
  }
  return absolute;
}

Result<std::vector<ArchiveFolder>> mark_folders(const Folders& folders, std::span<const ArchivePlace> known,
                                                std::span<const fs::path> new_folders,
                                                const OnNote& on_note) {
  std::vector<ArchiveFolder> marked;
  for (const fs::path& folder : folders) {
    const bool is_new = std::ranges::any_of(new_folders, [&](const fs::path& named) {
      std::error_code ignored;
      return fs::equivalent(named, folder, ignored);
    });
    const Result<uint64_t> id = mark_folder(folder, known, is_new, on_note);
    PLUCK_TRY(id);
    marked.push_back({*id, folder});
  }
  if (marked[0].id == marked[1].id) {
    return failure("{} and {} have the same mark; if one is a copy of the other, delete the copy's {}",
                   marked[0].path, marked[1].path, mark_file_name);
  }
  std::ranges::sort(marked, {}, &ArchiveFolder::id);
  return marked;
}

Result<> check_marks(const Folders& folders, std::span<const ArchiveFolder> marks) {
  for (const fs::path& folder : folders) {
    const auto logged = std::ranges::find(marks, folder.native(), &ArchiveFolder::path);
    if (logged == marks.end()) {
      return failure("the log has no mark for {}; every host needs the same paths in [archive]",
                     folder.native());
    }
    const Result<uint64_t> id = read_mark(folder);
    if (is_lost(id)) {
      return failure(
          "{}. Mount the folder's disk; if that was replaced or the mark is damaged, see `pluck archive "
          "--new-folder`",
          id.error().message);
    }
    PLUCK_TRY(id);
    if (*id != logged->id) {
      return failure("{} has another mark than the log, so on this host it is not the archive's folder",
                     folder.native());
    }
  }
  return {};
}

std::optional<uint64_t> room_in(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  return error || space.capacity == 0 ? std::nullopt : std::optional(space.available);
}

Result<> make_folder(const fs::path& folder) {
  std::error_code error;
  fs::create_directory(folder, error);
  return error ? failure("cannot create {}: {}", folder.native(), error.message()) : Result<>();
}

Result<std::unique_ptr<RunLock>> RunLock::take(std::span<const ArchiveFolder> folders, RunNumber run,
                                               const OnNote& on_note) {
  // In one order, or two could wait for each other.
  PLUCK_CHECK(std::ranges::is_sorted(folders, {}, &ArchiveFolder::id));
  std::unique_ptr<RunLock> lock(new RunLock);
  for (const ArchiveFolder& folder : folders) {
    const fs::path path = run_path(folder.path, run);
    PLUCK_TRY(make_folder(path));
    const int descriptor = lock->descriptors_.emplace_back(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      on_note(fmt::format("Waiting for another `pluck archive` that is at work in {}.", path.native()));
      flock(descriptor, LOCK_EX);
    }
  }
  return lock;
}

RunLock::~RunLock() {
  std::ranges::for_each(descriptors_, close);
}

}  // namespace pluck
