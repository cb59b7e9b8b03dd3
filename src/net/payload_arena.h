#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "core/bytes.h"
#include "core/range.h"

namespace pluck {

/// How another process of the same machine and user finds an arena.
struct ArenaName {
  uint32_t process = 0;
  uint32_t descriptor = 0;
  uint64_t token = 0;  ///< Random, so that no other file passes for it.
};

/// Memory for large payloads that a process of the same machine can map, so that they need not pass through a
/// socket. It is a file without a name, which goes with the last process that has it. Any thread may call it.
class PayloadArena {
 public:
  static constexpr uint64_t size = 128U << 20;

  /// Until then current() is null.
  static void enable();
  /// The process's arena, or null if it can have none.
  static std::shared_ptr<PayloadArena> current();
  /// All of another process's arena, to read. Empty if it is not to be had.
  static Bytes map(const ArenaName& name);

  PayloadArena(const PayloadArena&) = delete;
  PayloadArena& operator=(const PayloadArena&) = delete;
  ~PayloadArena();

  const ArenaName& name() const { return name_; }
  /// Nothing if the bytes lie elsewhere.
  std::optional<ByteRange> place_of(ByteView bytes) const;

  /// The first free pages that have room, so that few are ever touched. Empty if there are none.
  std::span<std::byte> allocate(size_t bytes);
  /// Frees all but the pages with the first `kept` bytes, and returns those.
  std::span<std::byte> shrink(std::span<std::byte> block, size_t kept);
  /// Gives its memory back to the system if it has been empty since the last call.
  void trim();
  /// For when another process may go on reading it for any time. Nothing that is freed is used or trimmed
  /// again, and current() is a new one.
  void retire();

 private:
  PayloadArena();
  bool grow_to(uint64_t end);

  ArenaName name_;
  int descriptor_ = -1;
  std::span<std::byte> memory_;

  std::mutex mutex_;
  RangeSet<uint64_t> free_{{{0, size}}};
  uint64_t backed_ = 0;  ///< The pages before this exist, so that touching them cannot fail.
  bool was_used_ = false;
  bool is_retired_ = false;
};

}  // namespace pluck
