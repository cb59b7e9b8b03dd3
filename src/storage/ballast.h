#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <mutex>

#include "storage/disk.h"
#include "storage/loans.h"
#include "storage/promised_room.h"
#include "storage/spare_names.h"

namespace pluck {

/// Files that hold bytes and inodes, so that even if something else fills the filesystem, the last accepted
/// triggers can be saved and the run stopped and released. Packs get a part only. Any thread may call.
///
/// Beside those of a fixed size, there are the PromisedRoom and the SpareNames.
///
/// Blocks that are freed may never come back: whatever filled the filesystem may take them, and they go to
/// root's reserve if that has been used. So files are lent to new segments by a change of name. If none is
/// left that fits, they shrink by no more than one write needs. There are spare files too, which are empty
/// but own a few blocks, and can become any new file.
class Ballast {
 public:
  static constexpr uint64_t spare_file_bytes = 32U << 10;
  /// A full folder may need two more blocks for one more name, and the filesystem one for itself.
  static constexpr uint64_t folder_growth_bytes = 3 * block_bytes;

  explicit Ballast(std::filesystem::path folder)
      : folder_(std::move(folder)), promised_(folder_), names_(folder_), loans_(folder_) {}

  /// Makes up for what is missing, if there is room. Returns the bytes that packs could get.
  uint64_t replenish(const Disk::Space& space);
  /// Resizes the promised room, as far as the filesystem allows.
  void keep(uint64_t bytes);
  uint64_t kept_bytes();
  /// The files may be gone, as with their folder.
  void distrust();

  /// Whether a write has found no room, and hardly any has been seen since.
  bool is_cramped() const { return is_cramped_; }
  void note_no_room() { is_cramped_ = true; }
  /// Until then the folder may be another cluster's, and only a write that needs room takes a loan back.
  void note_written() { has_been_written_ = true; }
  /// Whether lend() would find a file with so many bytes.
  bool can_lend(uint64_t bytes, Disk::Lane lane);
  Loans& loans() { return loans_; }

  /// These say whether there was any to give up.
  bool free_bytes(uint64_t bytes, Disk::Lane lane);
  bool lend(const std::string& segment, uint64_t bytes, Disk::Lane lane);
  /// If the folder has no room for the name, it gives up the spare names instead, or else some bytes.
  bool give_spare_file(const std::filesystem::path& name, Disk::Lane lane);

 private:
  std::filesystem::path file(uint32_t number) const;
  std::vector<std::filesystem::path> heavy_files(Disk::Lane lane) const;
  std::optional<std::filesystem::path> file_to_lend(uint64_t bytes, Disk::Lane lane);
  bool give_up_bytes(uint64_t bytes, Disk::Lane lane);
  bool make_file(uint32_t number) const;

  const std::filesystem::path folder_;
  std::mutex mutex_;
  uint32_t whole_files_ = 0;
  PromisedRoom promised_;
  SpareNames names_;
  Loans loans_;
  std::atomic<bool> is_cramped_ = false;
  std::atomic<bool> has_been_written_ = false;
  std::chrono::steady_clock::time_point roomy_since_;
};

/// Frees up to so many of its bytes. Says whether the file had anything to give.
bool shrink_ballast_file(const std::filesystem::path& file, uint64_t bytes);

}  // namespace pluck
