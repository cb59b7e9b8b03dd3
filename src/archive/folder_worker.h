// Reading an archive's folders through a worker process.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "archive/worker_process.h"
#include "core/range.h"

namespace pluck {

/// The hidden command that calls serve_reader(). A library may meet a program of another version, so its
/// number rises whenever the next two structs change.
inline constexpr const char* reading_worker_command = "reading-worker-1";

struct FolderCall {
  enum class Kind : uint8_t { greet, look, list, open, open_past_cache, read, close };
  friend constexpr Kind last_of(Kind /*type*/) { return Kind::close; }

  Kind kind = Kind::greet;
  std::string path;
  uint64_t file = 0;
  ByteRange range;
};

/// A read's bytes follow in a message of their own. A close gets no answer.
struct FolderAnswer {
  std::optional<std::string> error;
  bool is_loss = false;
  std::vector<uint64_t> numbers;  ///< An opened file's number and size, or the fields of PathFacts.
  std::vector<std::string> names;
};

class FolderWorker {
 public:
  FolderWorker(std::unique_ptr<WorkerProcess> process, Duration patience, std::function<void()> look)
      : process_(std::move(process)), patience_(patience), look_(std::move(look)) {}
  /// One that only fails.
  explicit FolderWorker(Error error) : error_(std::move(error)) {}
  FolderWorker(const FolderWorker&) = delete;
  FolderWorker& operator=(const FolderWorker&) = delete;
  ~FolderWorker();

  /// Once a call has had no answer, all later ones fail with its error.
  Result<FolderAnswer> call(const FolderCall& call, std::span<std::byte> room_for_read = {});
  void close(uint64_t file);
  bool has_died() const { return has_died_; }

 private:
  std::unique_ptr<WorkerProcess> process_;
  Duration patience_{};
  std::function<void()> look_;
  std::optional<Error> error_;
  bool has_died_ = false;
};

/// While it lives, a worker does all that this thread reads through plain_file.h, path_facts.h and
/// archive_folder.h. Within another it changes nothing.
class ReadingApart {
 public:
  /// `patience` is for each call. `look` is called many times a second while one waits, and may throw.
  explicit ReadingApart(
      std::string folder, Duration patience = Duration::max(), std::function<void()> look = [] {});
  ReadingApart(const ReadingApart&) = delete;
  ReadingApart& operator=(const ReadingApart&) = delete;
  ~ReadingApart();

  /// Null if this thread reads by itself, as it also does where the library has no `pluck` program.
  static std::shared_ptr<FolderWorker> worker();

 private:
  std::shared_ptr<FolderWorker> start_worker() const;

  std::string folder_;
  Duration patience_;
  std::function<void()> look_;
  std::optional<std::shared_ptr<FolderWorker>> worker_;  ///< Once one has been needed.
};

/// Answers the calls that come on standard input.
Result<> serve_reader();

}  // namespace pluck
