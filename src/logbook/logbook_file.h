// A copy of the logbook on disk: a series of records, each a mark and an entry in an Envelope.
//
// A changed entry is appended again. A reader goes from mark to mark, so a torn or damaged record costs no
// other, and the other nodes' copies bring it back.
#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "core/config.h"
#include "core/result.h"
#include "logbook/logbook.h"

namespace pluck {

/// <cluster dir>/history/NODE
std::filesystem::path logbook_path(const Config& config, const Node& node);

std::string logbook_records(std::span<const LogbookEntry> entries);
/// Whether any record was sound.
bool parse_logbook(std::string_view records, Logbook& into);
/// A file that does not exist has no entries. Nor has one that is damaged throughout, which is logged.
Result<> read_logbook(const std::filesystem::path& path, Logbook& into);

/// Keeps a file up to date, on a thread of its own. A disk that is full or hangs holds up no node: the file
/// stays behind, and catches up afterwards.
class LogbookFile {
 public:
  /// Reads the file into `book`, which must outlive this.
  LogbookFile(std::filesystem::path path, Logbook& book);
  /// Saves what is left.
  ~LogbookFile();

  /// The time that the file's last user gave to save().
  std::optional<DetectorTime> last_used() const { return last_used_; }
  /// Begins to save the book's changes, unless it is still at earlier ones. Call it often.
  void save(DetectorTime now);

 private:
  std::vector<LogbookEntry> take_changes();
  void write(const std::vector<LogbookEntry>& changed, DetectorTime now);
  Result<> append(std::span<const LogbookEntry> changed);
  Result<> rewrite();

  const std::filesystem::path path_;
  const Logbook& book_;
  uint64_t taken_ = 0;  ///< Of the book's changes.
  std::optional<DetectorTime> last_used_;
  DetectorTime saved_at_;
  std::atomic<bool> is_writing_ = false;

  // These belong to the thread.
  Logbook stored_;
  size_t appended_ = 0;  ///< Since the file was written whole.
  bool has_read_ = false;
  bool is_whole_ = false;
  bool has_warned_ = false;

  boost::asio::thread_pool thread_{1};
};

}  // namespace pluck
