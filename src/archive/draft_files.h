#pragma once

#include <array>
#include <filesystem>
#include <future>
#include <span>
#include <vector>

#include "archive/plain_file.h"

namespace pluck {

/// Never 0.
uint64_t random_id();

/// A name beside the file's that nobody else uses.
std::filesystem::path new_draft_of(const std::filesystem::path& file);
bool is_draft(const std::filesystem::path& file);

/// One new file, written to several folders at once and past the cache.
///
/// Each copy has a name of its own until it is whole and synced. So a crash leaves no half file under the
/// real name, and a writer that wakes from a freeze cannot touch its successor's. Drafts go with this object.
class DraftFiles {
 public:
  static Result<std::unique_ptr<DraftFiles>> create(std::span<const std::filesystem::path> folders,
                                                    std::string_view name);
  DraftFiles(const DraftFiles&) = delete;
  DraftFiles& operator=(const DraftFiles&) = delete;
  ~DraftFiles();

  Result<> append(ByteView bytes);
  uint64_t size() const { return size_; }
  uint32_t adler32() const { return adler32_; }

  /// For a file whose name follows from its contents.
  void rename_to(std::string_view name);
  enum class Existing : uint8_t { stays, is_replaced };
  /// Gives the copies their name, for good. One that exists already is no error.
  Result<> publish(Existing existing);

 private:
  struct Copy {
    PlainFile draft;
    std::filesystem::path target;
    std::future<Result<>> writing;
  };

  DraftFiles();
  Result<> finish_writes();

  std::array<Buffer, 2> buffers_;  ///< The first is filled while the second is written.
  size_t filled_ = 0;
  std::vector<Copy> copies_;
  uint64_t size_ = 0;
  uint32_t adler32_ = 1;
};

Result<> write_text(const std::filesystem::path& file, std::string_view text, DraftFiles::Existing existing);

}  // namespace pluck
