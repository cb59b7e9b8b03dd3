#include "ring/ring_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "core/private_folder.h"
#include "ring/mappings.h"
#include "ring/stored_keep.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// The speed of copying into memory that has never been touched.
constexpr double cold_bytes_per_second = 200e6;
/// Pages are mapped in short calls, since each one holds up the process's other changes to its address space.
constexpr size_t chunk_bytes = 2U << 20;
constexpr int chunks_per_check = 64;

/// What a lock on a byte of a file means, by its offset. The kernel drops a process's locks when it dies.
enum class Lock : int64_t { in_use, writer, writing, first_reader };

/// A readout node's address picks its byte, so it can be recognised in a file of any layout and folder.
Lock reader_lock(const Node& readout) {
  const std::string address = fmt::format("{}:{}", readout.address, readout.port);
  const auto hash = static_cast<uint64_t>(checksum(std::as_bytes(std::span(address))));
  return Lock{static_cast<int64_t>(Lock::first_reader) + static_cast<int64_t>(hash >> 2)};
}

struct flock describe(Lock lock, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lock), .l_len = 1};
}

bool try_lock(int descriptor, Lock lock) {
  struct flock request = describe(lock, lock == Lock::writer || lock == Lock::writing ? F_WRLCK : F_RDLCK);
  return ::fcntl(descriptor, F_OFD_SETLK, &request) == 0;
}

bool is_locked_by_another(int descriptor, Lock lock) {
  struct flock holder = describe(lock, F_WRLCK);
  return ::fcntl(descriptor, F_OFD_GETLK, &holder) == 0 && holder.l_type != F_UNLCK;
}

bool is_locked(const fs::path& path, Lock lock) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) {
    return false;
  }
  const absl::Cleanup closer = [&] { ::close(descriptor); };
  return is_locked_by_another(descriptor, lock);
}

/// It throws nothing if the folder is being deleted.
std::vector<fs::path> sorted_entries(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    entries.push_back(entry->path());
  }
  std::ranges::sort(entries);
  return entries;
}

/// A signpost is named for its file, with its process's number as a further extension. Once that process has
/// ended, it leads nowhere, or to some file of a later process.
bool is_live_signpost(const fs::path& signpost) {
  std::error_code ignored;
  const fs::path file = signpost.parent_path() / signpost.stem();
  return fs::read_symlink(fs::read_symlink(signpost, ignored), ignored) == file.native() + " (deleted)";
}

/// The name by which a file can be opened: its own, unless that is gone and a signpost leads to it.
fs::path locate(const fs::path& path) {
  if (::access(path.c_str(), F_OK) != 0) {
    for (const fs::path& other : sorted_entries(path.parent_path())) {
      if (other.stem() == path.filename() && is_live_signpost(other)) {
        return other;
      }
    }
  }
  return path;
}

/// Whether a process that opened `path` would get this file. Nothing, if it would find none.
std::optional<bool> leads_to(const fs::path& path, int descriptor) {
  struct stat own{};
  struct stat found{};
  if (::fstat(descriptor, &own) != 0 || ::stat(locate(path).c_str(), &found) != 0) {
    return std::nullopt;
  }
  return own.st_dev == found.st_dev && own.st_ino == found.st_ino;
}

tl::unexpected<Error> system_failure(std::string_view action, const fs::path& path) {
  return failure("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

fs::path file_path(const Config& config, uint32_t readout, std::string_view kind, Checksum identity) {
  return shared_memory_dir(config) / "rings" / std::to_string(readout) /
         fmt::format("{:016x}.{}", static_cast<uint64_t>(identity), kind);
}

Result<> make_private_dirs(const fs::path& node_dir) {
  const fs::path rings = node_dir.parent_path();
  for (const fs::path& dir : {rings.parent_path(), rings, node_dir}) {
    PLUCK_TRY(make_private_folder(dir));
  }
  return {};
}

fs::path holds_path(const Config& config, uint32_t readout, const HoldLayout& layout,
                    std::string_view cluster) {
  return file_path(config, readout, "holds", checksum(std::as_bytes(std::span(cluster)), layout.identity));
}

/// Whether a file of claims may name samples that an accepted trigger or a dump needs.
bool has_claims(const fs::path& file, const HoldLayout& layout) {
  const std::optional<Keep> keep = read_stored_keep(file, &layout).value_or(std::nullopt);
  return !keep || claims_samples(*keep) || read_dump_epoch(file) != Epoch{};
}

bool has_claims_beside(const fs::path& path, const HoldLayout& layout) {
  return std::ranges::any_of(sorted_entries(path.parent_path()), [&](const fs::path& other) {
    return other.extension() == ".holds" && other != path && has_claims(other, layout);
  });
}

void remove_unused_siblings(const fs::path& path, const HoldLayout& holds) {
  const bool may_be_needed = has_claims_beside(path, holds);
  std::error_code ignored;
  for (const fs::path& other : sorted_entries(path.parent_path())) {
    if (fs::is_symlink(other, ignored) ? !is_live_signpost(other)
                                       : !may_be_needed && other.extension() == path.extension() &&
                                             other != path && !is_locked(other, Lock::in_use)) {
      fs::remove(other, ignored);
    }
  }
}

}  // namespace

uint64_t ring_memory_bytes(const Config& config, uint32_t readout) {
  const RingLayout rings(config, readout);
  return rings.size + HoldLayout(config, rings).size;
}

bool outruns_cold_memory(const RingLayout& layout) {
  const uint64_t bytes = layout.links.size() * layout.geometry.sample_bytes();
  return static_cast<double>(bytes) / seconds(layout.geometry.sample_period) > cold_bytes_per_second * 3 / 4;
}

bool link_is_writing(const Config& config, uint32_t readout) {
  return is_locked(locate(file_path(config, readout, "rings", RingLayout(config, readout).identity)),
                   Lock::writing);
}

bool wait_for_lock(absl::FunctionRef<bool()> try_to_take) {
  const Instant deadline = std::chrono::steady_clock::now() + 3s;
  while (!try_to_take()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

bool rings_exist(const Config& config, uint32_t readout, const RingLayout& layout) {
  return ::access(locate(file_path(config, readout, "rings", layout.identity)).c_str(), F_OK) == 0;
}

Result<> check_reader(const Config& config, uint32_t readout, const RingLayout& layout) {
  const Node& node = config.nodes_of(Role::readout)[readout];
  const fs::path own = file_path(config, readout, "rings", layout.identity);
  const fs::path own_cluster = shared_memory_dir(config);
  if (is_locked(locate(own), reader_lock(node))) {
    return {};
  }
  for (const fs::path& cluster : sorted_entries(own_cluster.parent_path())) {
    for (const fs::path& file : sorted_entries(cluster / own.parent_path().lexically_relative(own_cluster))) {
      if (file.native().starts_with(own.native()) || !is_locked(file, reader_lock(node))) {
        continue;
      }
      if (cluster == own_cluster) {
        return bad_input("{} runs with another configuration or version of Pluck, and reads other rings",
                         node.name);
      }
      return bad_input(
          "{} runs with another cluster.dir than {}, and reads other rings: use the configuration "
          "file that it was started with, not a copy in another folder",
          node.name, config.dir.native());
    }
  }
  return {};
}

Result<> check_no_other_claims(const Config& config, uint32_t readout, std::string_view cluster) {
  const HoldLayout layout(config, RingLayout(config, readout));
  if (has_claims_beside(holds_path(config, readout, layout, cluster), layout)) {
    return failure(
        "readout-{} has left samples of accepted triggers in shared memory, under another version of Pluck, "
        "configuration or credentials. Run `pluck up` with those, so that they are saved, or `pluck down "
        "--force` to lose them.",
        readout);
  }
  return {};
}

Result<std::unique_ptr<SharedFile>> SharedFile::open(const Config& config, uint32_t readout,
                                                     const RingLayout& layout) {
  return open(file_path(config, readout, "rings", layout.identity), HoldLayout(config, layout), layout.size,
              layout.size);
}

Result<std::unique_ptr<SharedFile>> SharedFile::open(const Config& config, uint32_t readout,
                                                     const HoldLayout& layout, std::string_view cluster) {
  PLUCK_TRY(check_no_other_claims(config, readout, cluster));
  return open(holds_path(config, readout, layout, cluster), layout, layout.size, layout.samples.offset);
}

Result<std::unique_ptr<SharedFile>> SharedFile::open(const fs::path& path, const HoldLayout& holds,
                                                     uint64_t size, uint64_t reserved) {
  std::unique_ptr<SharedFile> file(new SharedFile(path));
  PLUCK_TRY(file->open_and_mark(holds));
  if (::ftruncate(file->descriptor_, static_cast<off_t>(size)) != 0) {
    return system_failure("open", path);
  }
  PLUCK_TRY(file->reserve_first(reserved));
  PLUCK_TRY(file->map(size));
  return file;
}

std::unique_ptr<SharedFile> SharedFile::find(const Config& config, uint32_t readout,
                                             const RingLayout& layout) {
  std::unique_ptr<SharedFile> file(new SharedFile(file_path(config, readout, "rings", layout.identity)));
  file->descriptor_ = ::open(locate(file->path_).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  return file->descriptor_ >= 0 ? std::move(file) : nullptr;
}

std::unique_ptr<SharedFile> SharedFile::map_to_read(const Config& config, uint32_t readout,
                                                    const RingLayout& layout) {
  std::unique_ptr<SharedFile> file = find(config, readout, layout);
  return file && file->has_identity(layout.identity) && file->map(layout.size, false) ? std::move(file)
                                                                                      : nullptr;
}

Result<> SharedFile::map(uint64_t size, bool may_write) {
  void* const address =
      ::mmap(nullptr, size, PROT_READ | (may_write ? PROT_WRITE : 0), MAP_SHARED, descriptor_, 0);
  if (address == MAP_FAILED) {
    return system_failure("map", path_);
  }
  memory_ = {static_cast<std::byte*>(address), size};
  note_mapping(memory_);
  return {};
}

Result<> SharedFile::open_and_mark(const HoldLayout& holds) {
  PLUCK_TRY(make_private_dirs(path_.parent_path()));
  // With the folder locked, nobody removes the file between its opening and its being marked as in use.
  const int folder = ::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const absl::Cleanup unlocker = [&] { ::close(folder); };
  if (folder < 0 || ::flock(folder, LOCK_EX) != 0) {
    return system_failure("lock", path_.parent_path());
  }
  remove_unused_siblings(path_, holds);
  const fs::path name = locate(path_);
  const int flags = O_RDWR | O_CLOEXEC | (name == path_ ? O_CREAT | O_NOFOLLOW : 0);
  descriptor_ = ::open(name.c_str(), flags, S_IRUSR | S_IWUSR);
  if (descriptor_ < 0 || !try_lock(descriptor_, Lock::in_use)) {
    return system_failure("open", path_);
  }
  return {};
}

bool SharedFile::is_reserved() const {
  struct stat status{};
  return ::fstat(descriptor_, &status) == 0 && status.st_blocks * S_BLKSIZE >= status.st_size;
}

// This clears no page yet, and so takes far less time than a first touch.
Result<> SharedFile::reserve_first(uint64_t bytes) const {
  if (is_reserved()) {
    return {};
  }
  if (TEMP_FAILURE_RETRY(::fallocate(descriptor_, 0, 0, static_cast<off_t>(bytes))) != 0) {
    return system_failure(fmt::format("reserve {} MB of shared memory for", bytes / 1'000'000), path_);
  }
  return {};
}

SharedFile::~SharedFile() {
  if (!memory_.empty()) {
    forget_mapping(memory_);
    ::munmap(memory_.data(), memory_.size());
  }
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

bool SharedFile::is_current() const {
  return leads_to(path_, descriptor_).value_or(false);
}

bool SharedFile::has_name() const {
  return ::access(path_.c_str(), F_OK) == 0;
}

bool SharedFile::keep_current() const {
  if (!has_name() && make_private_dirs(path_.parent_path())) {
    std::error_code is_there;
    fs::create_symlink(fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor_),
                       fmt::format("{}.{}-{}", path_.native(), ::getpid(), descriptor_), is_there);
  }
  // If there is nothing to find, the folder is still being emptied, and no other file has taken this one's
  // place.
  return leads_to(path_, descriptor_).value_or(true);
}

bool SharedFile::keep_with_holds() {
  follow_holds();
  if (holds_) {
    holds_->keep_current();
  }
  return keep_current();
}

bool SharedFile::keep_if_claimed(const HoldLayout& layout) {
  follow_holds();
  if (!holds_ || (has_name() && holds_->has_name())) {
    return is_current();
  }
  return has_claims(fmt::format("/proc/self/fd/{}", holds_->descriptor_), layout) ? keep_with_holds()
                                                                                  : is_current();
}

void SharedFile::offer_holds(const RingLayout& rings, CurrentHolds& holds) {
  struct stat status{};
  if (holds_ && holds_->memory_.empty() && ::fstat(holds_->descriptor_, &status) == 0) {
    // An outside source may have been started with another `hold_s` than its readout node has now.
    const auto layout =
        std::make_shared<const HoldLayout>(HoldLayout::of_size(static_cast<uint64_t>(status.st_size), rings));
    if (holds_->has_identity(layout->identity) && holds_->is_reserved() && holds_->map(layout->size)) {
      holds.replace({.memory = holds_->memory_, .owner = holds_, .layout = layout});
    }
  }
  if (holds_ && outruns_cold_memory(rings)) {
    size_t& at = holds_->populated_;
    for (int chunk = 0; chunk < chunks_per_check && at < holds_->memory_.size(); ++chunk, at += chunk_bytes) {
      holds_->populate(at);
    }
  }
}

/// A file gets its whole size before it is marked with the identity.
bool SharedFile::has_identity(Checksum wanted) const {
  Checksum identity{};
  return ::pread(descriptor_, &identity, sizeof identity, 0) == sizeof identity && identity == wanted;
}

/// The file's name depends on credentials that a source may lack, so it is known by its readout node's lock.
/// A writer that starts while that node is dead takes the one that was left.
void SharedFile::follow_holds() {
  if (holds_ && is_locked_by_another(holds_->descriptor_, Lock::writer)) {
    return;
  }
  std::error_code ignored;
  for (const fs::path& entry : sorted_entries(path_.parent_path())) {
    const fs::path path = fs::is_symlink(entry, ignored) ? entry.parent_path() / entry.stem() : entry;
    if (path.extension() != ".holds") {
      continue;
    }
    std::unique_ptr<SharedFile> file(new SharedFile(path));
    file->descriptor_ = ::open(locate(path).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC);
    const bool is_in_use = is_locked_by_another(file->descriptor_, Lock::writer);
    if (is_in_use && holds_ && leads_to(path, holds_->descriptor_).value_or(false)) {
      return;
    }
    if (is_in_use || (!holds_ && file->descriptor_ >= 0)) {
      drop_holds();
      holds_ = std::move(file);
    }
    if (is_in_use) {
      return;
    }
  }
}

/// Writers may have its addresses for long yet, and should not keep its memory from the system.
void SharedFile::drop_holds() {
  if (holds_ && !holds_->memory_.empty()) {
    holds_->release();
  }
  holds_.reset();
}

bool SharedFile::is_shared() const {
  return is_locked_by_another(descriptor_, Lock::in_use);
}

void SharedFile::release() {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
  forget_mapping(memory_);
  PLUCK_CHECK(::mmap(memory_.data(), memory_.size(), PROT_READ | PROT_WRITE, flags, -1, 0) == memory_.data());
  ::close(std::exchange(descriptor_, -1));
  drop_holds();
}

Result<> SharedFile::announce_reading(const Node& readout) {
  if (!try_lock(descriptor_, reader_lock(readout))) {
    return system_failure("lock", path_);
  }
  return {};
}

bool SharedFile::is_read_by(const Node& readout) const {
  return is_locked_by_another(descriptor_, reader_lock(readout));
}

Result<> SharedFile::become_writer() {
  if (!wait_for_lock([&] { return try_lock(descriptor_, Lock::writer); })) {
    return failure("another process is writing {}: is this node already running?", path_.string());
  }
  return {};
}

Result<> SharedFile::announce_writing() {
  if (!try_lock(descriptor_, Lock::writing)) {
    return system_failure("lock", path_);
  }
  return {};
}

/// False if there is no room. A kernel before 5.14 says EINVAL, and provides the pages as they are written.
bool SharedFile::populate(size_t at) const {
  return ::madvise(&memory_[at], std::min(chunk_bytes, memory_.size() - at), MADV_POPULATE_READ) == 0 ||
         errno == EINVAL;
}

Result<> SharedFile::fault_in(unsigned threads) const {
  std::atomic<size_t> next = 0;
  std::atomic<bool> no_room = false;
  const auto work = [&] {
    for (size_t at = next.fetch_add(chunk_bytes); at < memory_.size(); at = next.fetch_add(chunk_bytes)) {
      if (!populate(at)) {
        no_room = true;
        return;
      }
    }
  };
  std::vector<std::jthread> helpers;
  for (unsigned i = 1; i < threads; ++i) {
    helpers.emplace_back(work);
  }
  work();
  helpers.clear();
  if (no_room) {
    return failure("no room in shared memory for the {} MB of {}", memory_.size() / 1'000'000,
                   path_.string());
  }
  return {};
}

}  // namespace pluck
