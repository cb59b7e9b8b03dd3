#include "hits/run.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "core/private_folder.h"
#include "hits/finder_node.h"
#include "hits/slice_store.h"
#include "net/socket_world.h"
#include "note/note_file.h"
#include "ring/ring_files.h"

namespace pluck {
namespace {

constexpr Duration note_interval = 250ms;
constexpr int lowest_priority = 19;
constexpr Duration session_retry_interval = 50ms;

/// The kernel may share the processors between sessions first, and a supervisor gives each node its own. A
/// session that has other programs is left as it is. Ordinary users may lower only one session of the whole
/// machine in each 100 ms, so finders that start together take turns.
void lower_own_session() {
  const int file = ::getsid(0) == ::getpid() ? ::open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC) : -1;
  if (file < 0) {
    return;
  }
  const std::string nice = std::to_string(lowest_priority);
  while (::write(file, nice.data(), nice.size()) < 0 && errno == EAGAIN) {
    std::this_thread::sleep_for(session_retry_interval);
  }
  ::close(file);
}

/// Any other thread that wakes then takes the processor at once.
void run_only_when_idle() {
  if (thread_local bool is_set = false; !std::exchange(is_set, true)) {
    const sched_param none{};
    ::sched_setscheduler(0, SCHED_IDLE, &none);
  }
}

/// It stays mapped until the process ends. The node's lock makes this its only user.
Result<Memory> map_slices(const Config& config, const Node& node) {
  const std::filesystem::path path = shared_memory_dir(config) / (node.name + ".slices");
  PLUCK_TRY(make_private_folder(path.parent_path()));
  const auto size = static_cast<off_t>(SliceLayout(config, node.index).size);
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR);
  const absl::Cleanup closer = [file] { ::close(file); };
  const bool has_room =
      file >= 0 && ::ftruncate(file, size) == 0 && TEMP_FAILURE_RETRY(::fallocate(file, 0, 0, size)) == 0;
  void* const address =
      has_room ? ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : MAP_FAILED;
  if (address == MAP_FAILED) {
    return failure("cannot reserve {} MB of shared memory for {}: {}", size / 1'000'000, path.native(),
                   std::generic_category().message(errno));
  }
  return Memory(static_cast<std::byte*>(address), size);
}

/// Rings that are deleted are let go at once, since their successors need the memory.
void follow_rings(const std::stop_token& stop, const Config& config, uint32_t readout, CurrentRings& rings) {
  for (std::shared_ptr<const SharedFile> file; !stop.stop_requested();
       std::this_thread::sleep_for(ring_check_interval)) {
    if (!file || !file->is_current()) {
      file = SharedFile::map_to_read(config, readout, rings.layout());
      rings.replace({.memory = file ? file->memory() : Memory(), .owner = file});
    }
  }
}

/// On a thread of its own, since the disk may hang.
class NotedExclusions {
 public:
  explicit NotedExclusions(std::filesystem::path note) : note_(std::move(note)) {}

  RangeSet<LinkId> latest() const {
    const std::lock_guard lock(mutex_);
    return links_;
  }

 private:
  void follow(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(note_interval)) {
      if (std::optional<HostNote> note = read_note(note_).value_or(std::nullopt)) {
        const std::lock_guard lock(mutex_);
        links_ = std::move(note->excluded);
      }
    }
  }

  std::filesystem::path note_;
  mutable std::mutex mutex_;
  RangeSet<LinkId> links_;
  std::jthread thread_{[this](const std::stop_token& stop) { follow(stop); }};
};

}  // namespace

Result<> run_finder(const Config& config, const Node& node) {
  const Result<Memory> slices = map_slices(config, node);
  PLUCK_TRY(slices);
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  ::setpriority(PRIO_PROCESS, 0, lowest_priority);
  std::thread(lower_own_session).detach();  // A node ends without unwinding, so nothing would join it.
  CurrentRings rings(RingLayout(config, node.index));
  const std::jthread follower(follow_rings, std::cref(config), node.index, std::ref(rings));
  const NotedExclusions exclusions(note_path(config, node.host));
  const std::unique_ptr<Machine> finder = make_finder(**world, config, node, *slices,
                                                      {.rings = [&] { return rings.lease(); },
                                                       .excluded = [&] { return exclusions.latest(); },
                                                       .before_search = run_only_when_idle});
  (*world)->run(*finder);
  return {};
}

}  // namespace pluck
