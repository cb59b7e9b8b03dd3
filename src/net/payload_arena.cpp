#include "net/payload_arena.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <random>

#include "net/frame_reader.h"

namespace pluck {
namespace {

struct ProcessArena {
  std::mutex mutex;
  bool is_enabled = false;
  std::shared_ptr<PayloadArena> arena;
};

ProcessArena& of_process() {
  static ProcessArena own;
  return own;
}

std::string file_name(uint64_t token) {
  return fmt::format("pluck-payloads-{:016x}", token);
}

bool leads_to_arena(const std::string& path, uint64_t token) {
  std::error_code unreadable;
  return std::filesystem::read_symlink(path, unreadable).native().starts_with("/memfd:" + file_name(token));
}

std::span<std::byte> map_arena(int descriptor, int protection) {
  void* const start = ::mmap(nullptr, PayloadArena::size, protection, MAP_SHARED, descriptor, 0);
  return {static_cast<std::byte*>(start), start == MAP_FAILED ? 0 : PayloadArena::size};
}

size_t whole_pages(size_t bytes) {
  return (bytes + payload_page_bytes - 1) / payload_page_bytes * payload_page_bytes;
}

}  // namespace

void PayloadArena::enable() {
  const std::scoped_lock lock(of_process().mutex);
  of_process().is_enabled = true;
}

std::shared_ptr<PayloadArena> PayloadArena::current() {
  ProcessArena& own = of_process();
  const std::scoped_lock lock(own.mutex);
  if (own.is_enabled && !own.arena) {
    own.arena.reset(new PayloadArena());
    own.arena = own.arena->memory_.empty() ? nullptr : own.arena;
  }
  return own.arena;
}

PayloadArena::PayloadArena() {
  std::random_device device;
  const uint64_t token = std::uniform_int_distribution<uint64_t>()(device);
  descriptor_ = ::memfd_create(file_name(token).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING);
  if (::ftruncate(descriptor_, size) == 0 && ::fcntl(descriptor_, F_ADD_SEALS, F_SEAL_SHRINK) == 0) {
    name_ = {static_cast<uint32_t>(::getpid()), static_cast<uint32_t>(descriptor_), token};
    memory_ = map_arena(descriptor_, PROT_READ | PROT_WRITE);
  }
}

PayloadArena::~PayloadArena() {
  if (!memory_.empty()) {
    ::munmap(memory_.data(), size);
  }
  ::close(descriptor_);
}

Bytes PayloadArena::map(const ArenaName& name) {
  const std::string path = fmt::format("/proc/{}/fd/{}", name.process, name.descriptor);
  if (!leads_to_arena(path, name.token)) {
    return {};
  }
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  const absl::Cleanup closer = [descriptor] { ::close(descriptor); };
  if (!leads_to_arena(fmt::format("/proc/self/fd/{}", descriptor), name.token) ||
      ::lseek(descriptor, 0, SEEK_END) != size) {
    return {};
  }
  const std::span<std::byte> memory = map_arena(descriptor, PROT_READ);
  const auto unmap = [](std::byte* start) { ::munmap(start, size); };
  return memory.empty() ? Bytes() : Bytes(std::shared_ptr<std::byte>(memory.data(), unmap), memory);
}

std::optional<ByteRange> PayloadArena::place_of(ByteView bytes) const {
  const uint64_t offset =
      reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(memory_.data());
  return offset < size ? std::optional(ByteRange{offset, offset + bytes.size()}) : std::nullopt;
}

std::span<std::byte> PayloadArena::allocate(size_t bytes) {
  bytes = whole_pages(bytes);
  const std::scoped_lock lock(mutex_);
  const auto gap = std::ranges::find_if(free_.ranges, [&](ByteRange range) { return range.size() >= bytes; });
  if (is_retired_ || gap == free_.ranges.end() || !grow_to(gap->begin + bytes)) {
    return {};
  }
  const uint64_t begin = gap->begin;
  free_.remove({begin, begin + bytes});
  was_used_ = true;
  return memory_.subspan(begin, bytes);
}

bool PayloadArena::grow_to(uint64_t end) {
  if (backed_ < end &&
      ::fallocate(descriptor_, 0, static_cast<off_t>(backed_), static_cast<off_t>(end - backed_)) == 0) {
    backed_ = end;
  }
  return backed_ >= end;
}

std::span<std::byte> PayloadArena::shrink(std::span<std::byte> block, size_t kept) {
  kept = whole_pages(kept);
  if (kept < block.size()) {
    const ByteRange freed = place_of(block.subspan(kept)).value();
    const std::scoped_lock lock(mutex_);
    PLUCK_CHECK(!free_.overlaps(freed));
    free_.add(freed);
  }
  return block.first(kept);
}

void PayloadArena::trim() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(was_used_, length_of(free_) < size) && !is_retired_ && backed_ > 0) {
    ::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size);
    backed_ = 0;
  }
}

void PayloadArena::retire() {
  std::shared_ptr<PayloadArena> kept;
  const std::scoped_lock lock(of_process().mutex, mutex_);
  is_retired_ = true;
  if (of_process().arena.get() == this) {
    kept = std::exchange(of_process().arena, nullptr);
  }
}

}  // namespace pluck
