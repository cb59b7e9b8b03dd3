#pragma once

#include <filesystem>

#include "core/bytes.h"
#include "core/range.h"

namespace pluck {

class FolderWorker;

/// An open file of an archive. Errors name it, and are of the kind `lost` only if it is missing or too
/// short. A file that cannot be read may be sound, as when its server is out for a moment.
class PlainFile {
 public:
  /// Memory and offsets that are multiples of this let reads and writes pass by the cache.
  static constexpr uint64_t block_bytes = 4096;
  /// The part of the memory that begins at such a multiple.
  static std::span<std::byte> aligned(Buffer& memory);
  /// What this process has read and written so far, which tells slow work from hanging work.
  static uint64_t moved_bytes();

  static Result<PlainFile> open(const std::filesystem::path& path);
  /// Syncs it, so that what is read comes from the disk, and will still be there after a crash. A disk
  /// that has gone read-only is read as it is.
  static Result<PlainFile> open_past_cache(const std::filesystem::path& path);
  /// Fails if it exists.
  static Result<PlainFile> create(const std::filesystem::path& path);

  PlainFile(PlainFile&& other) noexcept;
  PlainFile& operator=(PlainFile&&) = delete;
  ~PlainFile();

  const std::filesystem::path& path() const { return path_; }
  /// When it was opened.
  uint64_t size() const { return size_; }

  Result<Bytes> read(ByteRange range) const;
  /// The same into memory of the caller's, which needs room for three blocks more than the range.
  Result<Bytes> read(ByteRange range, Buffer& memory) const;
  Result<> append(ByteView bytes) const;
  /// Brings size() up to date.
  Result<> measure();
  Result<> sync() const;
  /// For one that was created.
  Result<> close();

 private:
  PlainFile(std::filesystem::path path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {}
  static Result<PlainFile> open_in(std::shared_ptr<FolderWorker> worker, const std::filesystem::path& path,
                                   bool past_cache);
  /// Says whether that has changed anything. Not every file system can, and none can at every offset.
  bool pass_by_cache(bool passes) const;
  tl::unexpected<Error> error(std::string_view verb) const;

  std::filesystem::path path_;
  int descriptor_;
  uint64_t size_ = 0;
  std::shared_ptr<FolderWorker> worker_;  ///< If that has it open, in place of this process.
  uint64_t number_there_ = 0;
};

}  // namespace pluck
