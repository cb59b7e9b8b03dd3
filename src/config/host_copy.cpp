#include "config/host_copy.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <fstream>
#include <sstream>

#include "config/parse.h"
#include "core/files.h"
#include "core/private_folder.h"
#include "format/codec.h"
#include "format/configuration.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view in_force_suffix = ".copy";
constexpr std::string_view ended_suffix = ".down";
/// The package's cluster.dir. Its service cannot leave a link beside its file in /etc, and leaves it here.
constexpr std::string_view packaged_dir = "/var/lib/pluck";
constexpr std::string_view links_in_home = ".local/state/pluck";

struct Contents {
  ConfigSource source;
  std::string file;  ///< What it is a copy of.
  std::string dir;   ///< Where it was stored.
  Standing standing = Standing::first_proposal;
  std::vector<NodePlace> settled;

  Since<4> version_4;
  uint64_t folder_number = 0;

  Since<5> version_5;
  Checksum machine{};
};

struct Envelope {
  FormatVersion version = 0;  ///< The cluster's format, as far as the host knows.
  Checksum sum{};
  Bytes contents;
};

/// It is empty, so it needs no room on the disk.
fs::path kept_run_note(const fs::path& dir) {
  return copies_dir(dir) / "run-kept";
}

std::vector<fs::path> all_copies(const fs::path& dir) {
  std::error_code absent;
  std::vector<fs::path> copies{fs::directory_iterator(copies_dir(dir), absent), fs::directory_iterator()};
  std::erase_if(copies, [](const fs::path& copy) {
    return copy.extension() != in_force_suffix && copy.extension() != ended_suffix;
  });
  return copies;
}

struct Stored : Contents {
  FormatVersion version = 0;
};

std::optional<Stored> read_contents(const fs::path& path) {
  const std::ifstream stream(path, std::ios::binary);
  if (!stream) {
    return std::nullopt;
  }
  const std::string bytes = (std::ostringstream() << stream.rdbuf()).str();
  const std::optional<Envelope> envelope = decode<Envelope>(std::as_bytes(std::span(bytes)));
  if (!envelope || checksum(envelope->contents.view()) != envelope->sum) {
    spdlog::warn("{} is damaged, and is not used", path.native());
    return std::nullopt;
  }
  std::optional<Contents> contents = decode<Contents>(envelope->contents.view(), envelope->version);
  return contents ? std::optional(Stored{std::move(*contents), envelope->version}) : std::nullopt;
}

std::optional<HostCopy> open_copy(Stored contents, const fs::path& dir, const fs::path& file) {
  // A copy that has moved with its cluster must not lead back to the folders that it left.
  const fs::path origin = contents.dir == dir ? fs::path(contents.file) : file;
  Result<Config> config = parse_source(contents.source, origin, dir);
  if (!config) {
    spdlog::warn("the copy in {} is not used: {}", copies_dir(dir).native(), config.error().message);
    return std::nullopt;
  }
  config->standing = contents.standing;
  config->format = std::clamp(contents.version, oldest_spoken_version, newest_version);
  return HostCopy{std::move(*config),
                  std::move(contents.settled),
                  {contents.file, contents.dir, contents.folder_number, contents.machine}};
}

/// Where the file's hidden link may lie, in the order in which they are tried.
std::vector<fs::path> links_of(const fs::path& file) {
  const std::string name = fmt::format(".{}.in-force", file.filename().native());
  std::vector<fs::path> links{file.parent_path() / name, fs::path(packaged_dir) / name};
  if (const char* home = std::getenv("HOME"); home != nullptr && fs::path(home).is_absolute()) {
    links.push_back(fs::path(home) / links_in_home /
                    fs::path(full_path_of(file)).parent_path().relative_path() / name);
  }
  return links;
}

void leave_link(const fs::path& file, const fs::path& dir) {
  const auto make = [&](const fs::path& link) {
    std::error_code error;
    if (fs::read_symlink(link, error) != copies_dir(dir)) {
      if (link.parent_path() != packaged_dir) {
        fs::create_directories(link.parent_path(), error);
      }
      fs::remove(link, error);
      fs::create_directory_symlink(copies_dir(dir), link, error);
    }
    return !error;
  };
  if (std::ranges::none_of(links_of(file), make)) {
    spdlog::warn(
        "neither the folder of {} nor $HOME can be written, so no later start can tell if cluster.dir "
        "has been changed without moving {}",
        file.native(), dir.native());
  }
}

/// Where the copy may be, judging by the links.
std::vector<fs::path> linked_dirs(const fs::path& file) {
  std::vector<fs::path> dirs;
  for (const fs::path& link : links_of(file)) {
    std::error_code absent;
    if (const fs::path copies = fs::read_symlink(link, absent); !absent) {
      dirs.push_back(copies.parent_path());
    }
  }
  dirs.emplace_back(packaged_dir);
  return dirs;
}

fs::path link_to(const fs::path& dir, const fs::path& file) {
  for (const fs::path& link : links_of(file)) {
    if (std::error_code absent; fs::read_symlink(link, absent) == copies_dir(dir)) {
      return link;
    }
  }
  return {};
}

/// Where the copy may be, judging also by any line that sets a `dir`. No other folder is looked into, since
/// it may hang.
std::vector<fs::path> likely_dirs(const fs::path& file, const std::string& text) {
  std::vector<fs::path> dirs = linked_dirs(file);
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<std::string> parts = absl::StrSplit(line, absl::ByAnyChar("\"'"));
    if (parts.size() > 2 && absl::StrReplaceAll(parts[0], {{" ", ""}, {"\t", ""}}).ends_with("dir=")) {
      dirs.push_back(file.parent_path() / parts[1]);
    }
  }
  return dirs;
}

/// On a full disk, an ended copy of the same source can still be put back in force.
bool revive(const fs::path& copy, const ConfigSource& source) {
  const fs::path ended = fs::path(copy).replace_extension(ended_suffix);
  const std::optional<Stored> contents = read_contents(ended);
  return contents && checksum_of(contents->source) == checksum_of(source) &&
         rename(ended.c_str(), copy.c_str()) == 0;
}

/// Several hosts may share a machine and a folder.
Result<> with_copies_locked(const fs::path& dir, absl::FunctionRef<Result<>()> work) {
  const fs::path file = copies_dir(dir) / "lock";
  int lock = open_private_lock(file);
  // Without inodes it cannot be made, and the host must still go down and come up.
  if (lock < 0) {
    lock = open(copies_dir(dir).c_str(), O_RDONLY | O_CLOEXEC);
  }
  const absl::Cleanup unlock = [lock] { close(lock); };
  if (lock < 0 || flock(lock, LOCK_EX) != 0) {
    return failure("cannot lock {}: {}", file.native(), std::strerror(errno));
  }
  return work();
}

}  // namespace

fs::path copies_dir(const fs::path& dir) {
  return dir / "in-force";
}

fs::path copy_path(const fs::path& dir, const fs::path& file) {
  return copies_dir(dir) / file.filename().concat(in_force_suffix);
}

uint64_t folder_number(const fs::path& dir) {
  struct stat folder{};
  return stat(copies_dir(dir).c_str(), &folder) == 0 ? folder.st_ino : 0;
}

Checksum machine_identity() {
  constexpr size_t most_bytes = 256;
  // Machines that were made from one image may share the first.
  const std::string names = read_if_there("/etc/machine-id", most_bytes).value_or("") +
                            read_if_there("/proc/sys/kernel/hostname", most_bytes).value_or("");
  return checksum(std::as_bytes(std::span(names)));
}

std::string full_path_of(const fs::path& config_file) {
  std::error_code ignored;
  const fs::path folder = fs::absolute(config_file, ignored).parent_path();
  const fs::path resolved = fs::weakly_canonical(folder, ignored);
  return (resolved.empty() ? folder : resolved) / config_file.filename();
}

std::optional<HostCopy> copy_in_force(const fs::path& dir, const fs::path& file) {
  std::optional<Stored> contents = read_contents(copy_path(dir, file));
  return contents ? open_copy(std::move(*contents), dir, file) : std::nullopt;
}

std::optional<HostCopy> trace_copy_in_force(const fs::path& file, const std::string& text) {
  const std::string full_path = full_path_of(file);
  for (const fs::path& dir : likely_dirs(full_path, text)) {
    std::optional<Stored> contents = read_contents(copy_path(dir, file));
    if (std::error_code ignored;
        contents && contents->file == full_path && fs::weakly_canonical(dir, ignored) == contents->dir) {
      const fs::path found = contents->dir;
      return open_copy(std::move(*contents), found, file);
    }
  }
  return std::nullopt;
}

std::vector<HostCopy> copies_in_force(const fs::path& dir) {
  std::vector<HostCopy> copies;
  for (const fs::path& path : all_copies(dir)) {
    if (std::optional<HostCopy> copy =
            path.extension() == in_force_suffix ? copy_in_force(dir, path.stem()) : std::nullopt) {
      copies.push_back(std::move(*copy));
    }
  }
  return copies;
}

std::optional<HostCopy> latest_copy(const fs::path& dir, const fs::path& file) {
  std::vector<fs::path> copies = all_copies(dir);
  const auto written = [](const fs::path& copy) {
    std::error_code ignored;
    return fs::last_write_time(copy, ignored);
  };
  const auto latest = std::ranges::max_element(copies, {}, written);
  std::optional<Stored> contents = latest != copies.end() ? read_contents(*latest) : std::nullopt;
  return contents ? open_copy(std::move(*contents), dir, file) : std::nullopt;
}

std::optional<LinkedCopy> linked_copy(const fs::path& file, const fs::path& present_dir) {
  for (const fs::path& linked : linked_dirs(file)) {
    // `mv` puts the folder inside the new one, if that exists.
    for (const fs::path& dir : {linked, present_dir / linked.filename()}) {
      for (const std::string_view suffix : {in_force_suffix, ended_suffix}) {
        const fs::path path = copy_path(dir, file).replace_extension(suffix);
        std::optional<Stored> contents = read_contents(path);
        if (!contents || contents->file != full_path_of(file)) {
          continue;
        }
        std::optional<HostCopy> copy = open_copy(std::move(*contents), dir, file);
        const fs::path lead = linked == packaged_dir ? path : link_to(linked, file);
        return copy ? std::optional(LinkedCopy{std::move(copy->config), lead}) : std::nullopt;
      }
    }
  }
  return std::nullopt;
}

std::optional<BrokenLink> broken_link(const fs::path& file) {
  for (const fs::path& link : links_of(full_path_of(file))) {
    std::error_code absent;
    if (const fs::path copies = fs::read_symlink(link, absent); !absent) {
      return fs::exists(copies, absent) ? std::nullopt
                                        : std::optional(BrokenLink{link, copies.parent_path()});
    }
    // It would have been left here, so a later one is another file's.
    if (access(link.parent_path().c_str(), W_OK) == 0) {
      break;
    }
  }
  return std::nullopt;
}

Result<> check_copy_is_readable(const fs::path& dir, const fs::path& file) {
  struct stat folder{};
  const fs::path copy = copy_path(dir, file);
  if (stat(dir.c_str(), &folder) == 0 && folder.st_uid == geteuid() && access(copy.c_str(), R_OK) != 0 &&
      errno == EACCES) {
    return failure("cannot read the configuration in force, {}: {}; give it to the owner of {}",
                   copy.native(), std::strerror(EACCES), dir.native());
  }
  return {};
}

Result<> store_copy(const Config& config, const fs::path& file) {
  std::error_code ignored;
  fs::create_directories(copies_dir(config.dir), ignored);
  return with_copies_locked(config.dir, [&]() -> Result<> {
    Contents contents{config.source, full_path_of(file), config.dir, config.standing, config.source.places};
    contents.folder_number = folder_number(config.dir);
    contents.machine = machine_identity();
    if (config.standing != Standing::in_force) {
      contents.settled = latest_copy(config.dir, file).value_or(HostCopy{}).settled;
    }
    const Bytes bytes = encode(contents, format_of(config));
    const Envelope envelope{format_of(config), checksum(bytes.view()), bytes};
    const fs::path path = copy_path(config.dir, file);
    if (Result<> written = replace_file(path, encode(envelope, stored_version).text());
        !written && !revive(path, config.source)) {
      return written;
    }
    fs::remove(fs::path(path).replace_extension(ended_suffix), ignored);
    leave_link(file, config.dir);
    return sync_folder_and_parents(config.dir);
  });
}

Result<> end_copies(const fs::path& dir, bool keeps_run) {
  if (all_copies(dir).empty()) {
    return {};
  }
  return with_copies_locked(dir, [&]() -> Result<> {
    if (std::error_code ignored; !keeps_run) {
      fs::remove(kept_run_note(dir), ignored);
    } else if (!std::ofstream(kept_run_note(dir))) {
      spdlog::warn("cannot create a note in {}, so the next `pluck up` may take up an edit",
                   copies_dir(dir).native());
    }
    for (const fs::path& copy : all_copies(dir)) {
      std::error_code error;
      if (fs::rename(copy, fs::path(copy).replace_extension(ended_suffix), error); error) {
        return failure("cannot rename {}: {}", copy.native(), error.message());
      }
    }
    return sync_path(copies_dir(dir));
  });
}

bool was_run_kept(const fs::path& dir) {
  std::error_code ignored;
  return fs::exists(kept_run_note(dir), ignored);
}

}  // namespace pluck
