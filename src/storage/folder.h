#pragma once

#include <filesystem>
#include <mutex>
#include <set>

#include "storage/ballast.h"
#include "storage/disk.h"
#include "storage/last_room.h"
#include "storage/shortage.h"
#include "storage/swap_guard.h"

namespace pluck {

/// What Disk asks for, as blocking system calls. Any thread may call.
///
/// Each call opens its file anew, by name. So a file that was deleted or replaced is noticed, and no open
/// file keeps a filesystem from being remounted. Files bypass the page cache where the filesystem allows it.
/// Reads and syncs wait out a Shortage, and measure() fails meanwhile.
class Folder {
 public:
  explicit Folder(std::filesystem::path path)
      : path_(std::move(path)), ballast_(path_), last_room_(path_), swap_guard_(path_) {}

  Result<> append(const std::string& file, uint64_t offset, std::span<const Bytes> parts, Disk::Lane lane);
  Result<> sync(const std::string& file);
  Result<Bytes> read(const std::string& file, ByteRange range);
  bool is_forbidden(const std::string& file) const;
  bool is_cramped() const { return ballast_.is_cramped(); }
  uint64_t last_room_bytes() const { return last_room_.bytes(); }
  bool reclaim_tail(const std::string& file, uint64_t size) { return ballast_.loans().resume(file, size); }
  Result<> remove(const std::string& file);
  Result<std::vector<Disk::File>> list();
  /// Also replaces the ballast, once there is room.
  Result<Disk::Space> measure();
  void keep(uint64_t bytes) { ballast_.keep(bytes); }
  void stop_waiting() { shortage_.give_up(); }

 private:
  /// These return an errno, or 0. `is_contested`: something else may take the room at any moment.
  int create();
  int try_append(const std::string& file, uint64_t offset, std::span<const Bytes> parts, bool is_contested);
  /// `is_loan`: the file is one of the Loans, and so may be longer than `offset`.
  int write(const std::string& file, uint64_t offset, std::span<const Bytes> parts, bool is_contested,
            bool is_loan);
  int try_sync(const std::string& file) const;
  int try_read(const std::string& file, ByteRange range, Bytes& bytes) const;

  /// Whether the ballast had something to give for an append that found no room. `was_cramped` is as of
  /// its beginning, and `has_tried` says that it has been given something before.
  bool make_room(const std::string& file, uint64_t offset, uint64_t bytes, Disk::Lane lane, bool was_cramped,
                 bool has_tried);
  tl::unexpected<Error> failed(std::string_view verb, const std::string& file, int error) const;

  const std::filesystem::path path_;
  std::mutex mutex_;
  bool created_ = false;
  Ballast ballast_;
  LastRoom last_room_;
  SwapGuard swap_guard_;
  Shortage shortage_;
  mutable std::mutex forbidden_mutex_;  ///< Never held during a system call.
  std::set<std::string> forbidden_;
};

}  // namespace pluck
