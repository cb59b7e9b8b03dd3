#include "archiver/folder_pair.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <ranges>
#include <set>
#include <thread>

#include "archive/archive_folder.h"
#include "archive/draft_files.h"
#include "archive/folder_rights.h"
#include "core/mounts.h"
#include "export/separate_copies.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// With a folder that was used earlier, and may hang.
constexpr Duration patience = 3s;
constexpr Duration try_lock_every = 100ms;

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

bool are_one(const fs::path& one, const fs::path& other) {
  std::error_code ignored;
  return fs::equivalent(one, other, ignored);
}

/// The marks that can be read in time.
std::set<uint64_t> marks_in(const std::set<fs::path>& folders) {
  std::vector<std::future<Result<uint64_t>>> answers;
  for (const fs::path& folder : folders) {
    std::packaged_task<Result<uint64_t>()> task([folder] { return read_mark(folder); });
    answers.push_back(task.get_future());
    std::thread(std::move(task)).detach();
  }
  const Instant deadline = std::chrono::steady_clock::now() + patience;
  std::set<uint64_t> marks;
  for (std::future<Result<uint64_t>>& answer : answers) {
    if (answer.wait_until(deadline) == std::future_status::ready) {
      answer.get().map([&](uint64_t id) { marks.insert(id); });
    }
  }
  return marks;
}

/// The log's folders whose marks show neither at any of its paths nor in `folders`. The last used come first.
std::vector<ArchiveFolder> unseen_folders(const Folders& folders, std::span<const ArchivePlace> known) {
  std::vector<ArchiveFolder> unseen;
  std::set<fs::path> paths(folders.begin(), folders.end());
  for (const ArchivePlace& place : known | std::views::reverse) {
    for (const ArchiveFolder& folder : place.folders) {
      paths.insert(unseen.emplace_back(folder).path);
    }
  }
  std::erase_if(unseen,
                [seen = marks_in(paths)](const ArchiveFolder& each) { return seen.contains(each.id); });
  return unseen;
}

/// What is written to a bare mount point is out of sight once the disk is back. Neither its path nor its
/// contents tell one: a path has many spellings, and an archiver may have been at work when the disk went.
Result<uint64_t> mark_folder(const fs::path& folder, const Folders& both, std::span<const ArchivePlace> known,
                             bool is_new, const OnNote& on_note) {
  // In this order, so that a mark which another has written meanwhile is not taken for damaged.
  std::error_code ignored;
  const bool has_file = fs::exists(folder / mark_file_name, ignored);
  Result<uint64_t> id = read_mark(folder);
  if (!is_lost(id)) {
    return id;
  }
  const std::vector<ArchiveFolder> unseen = unseen_folders(both, known);
  const auto own = std::ranges::find_if(unseen, std::bind_front(are_one, folder), &ArchiveFolder::path);
  if (!is_new && !has_file && !unseen.empty()) {
    return failure(
        "{0} has no mark, and that of the archive in {1} cannot be found. Mount its disk; if {0} is not a "
        "bare "
        "mount point, give `pluck archive` --new-folder {0}",
        folder.native(), (own != unseen.end() ? *own : unseen.front()).path);
  }
  const bool is_the_same =
      own != unseen.end() && (has_file || !archived_runs(folder).value_or(std::vector<RunNumber>()).empty());
  PLUCK_TRY(write_text(folder / mark_file_name, mark_text(is_the_same ? own->id : random_id()),
                       has_file ? DraftFiles::Existing::is_replaced : DraftFiles::Existing::stays));
  if (has_file || is_the_same) {
    on_note(mended_note(id.error().message));
  }
  return read_mark(folder);
}

tl::unexpected<Error> same_marks(const Folders& folders) {
  return failure("{} and {} have the same mark; if one is a copy of the other, delete the copy's {}",
                 folders[0].native(), folders[1].native(), mark_file_name);
}

Result<uint64_t> known_mark(const fs::path& folder, std::span<const ArchiveFolder> marks) {
  if (std::ranges::count(marks, folder.native(), &ArchiveFolder::path) == 0) {
    return failure("the log has no mark for {}; every host needs the same paths in [archive]",
                   folder.native());
  }
  Result<uint64_t> id = read_mark(folder);
  if (is_lost(id)) {
    return failure(
        "{}. Mount the folder's disk; if that was replaced or the mark is damaged, see `pluck archive "
        "--new-folder`",
        id.error().message);
  }
  if (id && std::ranges::count(marks, *id, &ArchiveFolder::id) == 0) {
    return failure("{} has another mark than the log, so on this host it is not the archive's folder",
                   folder.native());
  }
  return id;
}

bool is_still_at(const fs::path& file, int descriptor) {
  struct stat opened{};
  struct stat named{};
  return fstat(descriptor, &opened) == 0 && lstat(file.c_str(), &named) == 0 && opened.st_ino == named.st_ino;
}

/// -1 if the folder cannot be written.
int open_lock_file(const fs::path& file) {
  for (;;) {
    if (const int made = create_in_archive(file, S_IRUSR | S_IWUSR); made >= 0 || errno != EEXIST) {
      return made;
    }
    if (const int found = open(file.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
        found >= 0 || errno != ENOENT) {
      return found;
    }
  }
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
    const bool is_new = std::ranges::any_of(new_folders, std::bind_front(are_one, folder));
    const Result<uint64_t> id = mark_folder(folder, folders, known, is_new, on_note);
    PLUCK_TRY(id);
    marked.push_back({*id, folder});
  }
  if (marked[0].id == marked[1].id) {
    return same_marks(folders);
  }
  std::ranges::sort(marked, {}, &ArchiveFolder::id);
  return marked;
}

Result<> check_marks(const Folders& folders, std::span<const ArchiveFolder> marks) {
  const Result<uint64_t> first = known_mark(folders[0], marks);
  const Result<uint64_t> second = known_mark(folders[1], marks);
  if (!first && !second) {
    return failure("{}. Also, {}", first.error().message, second.error().message);
  }
  PLUCK_TRY(first);
  PLUCK_TRY(second);
  return *first == *second ? same_marks(folders) : Result<>();
}

std::optional<uint64_t> room_in(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  return error || space.capacity == 0 ? std::nullopt : std::optional(space.available);
}

Result<std::unique_ptr<RunLock>> RunLock::take(std::span<const ArchiveFolder> folders, RunNumber run,
                                               const OnNote& on_note) {
  // In one order, or two could wait for each other.
  PLUCK_CHECK(std::ranges::is_sorted(folders, {}, &ArchiveFolder::id));
  std::unique_ptr<RunLock> all(new RunLock);
  for (const ArchiveFolder& folder : folders) {
    const fs::path path = run_path(folder.path, run);
    PLUCK_TRY(make_folder(path));
    const fs::path first = run_path(folders[0].path, run);
    if (std::error_code ignored; path != first && fs::equivalent(path, first, ignored)) {
      return failure("{} and {} are one folder, so they hold only one copy; remove the link between them",
                     first.native(), path.native());
    }
    all->lock(path, on_note);
  }
  return all;
}

void RunLock::lock(const fs::path& run_folder, const OnNote& on_note) {
  const fs::path file = run_folder.parent_path() / fmt::format(".{}.lock", run_folder.filename().native());
  for (int descriptor = 0; (descriptor = open_lock_file(file)) >= 0; close(descriptor)) {
    Duration waited{};
    for (; flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK; waited += try_lock_every) {
      // So the wait is not taken for a folder that hangs.
      if (waited % 1min == 0s) {
        on_note(
            fmt::format("Waiting for another `pluck archive` that is at work in {}.", run_folder.native()));
      }
      std::this_thread::sleep_for(try_lock_every);
    }
    if (waited == 0s || is_still_at(file, descriptor)) {
      held_.emplace_back(file, descriptor);
      return;
    }
  }
}

RunLock::~RunLock() {
  for (const auto& [file, descriptor] : held_ | std::views::reverse) {
    unlink(file.c_str());
    close(descriptor);
  }
}

}  // namespace pluck
