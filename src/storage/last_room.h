#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "storage/disk.h"

namespace pluck {

/// The bytes and inodes that only Disk::Lane::freeing gets, once all the Ballast is gone.
///
/// Unlike the ballast, it does not wait for plenty of room to come back. It takes the first that there is,
/// ahead of any other write of the node. Any thread may call.
class LastRoom {
 public:
  explicit LastRoom(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Makes its files, if they are not there and the disk can spare the room.
  void replenish(const Disk::Space& space);
  /// Takes back what it has given, as far as that is free. It costs nothing while all is there.
  void take_back();
  uint64_t bytes() const { return bytes_; }

  /// These say whether there was that much to give.
  bool give_bytes(uint64_t bytes);
  bool give_file(const std::filesystem::path& name);

 private:
  /// The first has all the bytes, and the others are empty.
  std::filesystem::path file(uint32_t number) const;
  void fill();

  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<bool> may_be_short_ = true;
};

}  // namespace pluck
