#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "format/storage_messages.h"
#include "net/world.h"
#include "storage/disk.h"

namespace pluck {

/// Whose a storage folder is: the node's number, and the last orders that it obeyed there.
struct FolderStamp {
  StorageId node;
  StorageOrders orders;
};

/// The good ones in a folder of blobs. It blocks, and is for programs other than the node.
std::vector<FolderStamp> read_stamps(const std::filesystem::path& folder);

/// Reads the stamps that turn up in a folder, and keeps one file there with the latest.
///
/// Files cannot be rewritten, so each stamp has a name of its own, and the older ones go once it is synced.
class StampFile {
 public:
  StampFile(World& world, Disk& disk) : world_(world), disk_(disk) {}

  /// Starts reading the stamp files that are new.
  void on_listed(std::span<const Disk::File> files);
  bool is_reading() const { return reading_ > 0; }
  /// The good stamps of the last listing.
  std::vector<FolderStamp> found() const;
  const std::set<std::string>& unreadable() const { return unreadable_; }

  /// Writes the stamp, unless the last listing showed it. Call it again after each listing.
  void keep(const FolderStamp& stamp);
  /// The place of the last stamp that this process has synced.
  LogPlace synced() const { return synced_; }
  /// Has the next keep() write it anew.
  void distrust() { file_.clear(); }

 private:
  void read(const Disk::File& file);
  void write();

  World& world_;
  Disk& disk_;
  std::map<std::string, std::optional<FolderStamp>> read_;  ///< By file. Nothing: it is damaged.
  std::vector<std::string> listed_;                         ///< With the files of version 1's orders.
  std::set<std::string> unreadable_;
  size_t reading_ = 0;
  FolderStamp wanted_;
  LogPlace synced_;
  std::string file_;  ///< The one that holds `wanted_`, if any does.
  std::optional<std::string> writing_;
};

}  // namespace pluck
