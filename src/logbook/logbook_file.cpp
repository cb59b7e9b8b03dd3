#include "logbook/logbook_file.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <fstream>

#include "core/files.h"
#include "format/envelope.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// No UTF-8 text has its first byte.
constexpr std::string_view record_mark = "\xFFPLB";
constexpr size_t max_record_bytes = max_entry_text_bytes + 2 * max_entry_label_bytes + 128;
constexpr size_t max_file_bytes = 2 * max_logbook_entries * max_record_bytes;
/// The file's time of change says until when it was in use. Setting that needs no room on the disk.
constexpr Duration touch_every = 1s;

/// Commit 25d54eaa wrote the entries of version 5, and called them version 4.
std::optional<LogbookEntry> open_entry(ByteView record) {
  const std::optional<Envelope> envelope = sound_envelope(record);
  if (!envelope) {
    return std::nullopt;
  }
  const ByteView contents = envelope->contents.view();
  std::optional<LogbookEntry> entry = decode<LogbookEntry>(contents, envelope->version);
  return !entry && envelope->version == 4 ? decode<LogbookEntry>(contents, 5) : entry;
}

}  // namespace

fs::path logbook_path(const Config& config, const Node& node) {
  return config.dir / "history" / node.name;
}

std::string logbook_records(std::span<const LogbookEntry> entries) {
  std::string records;
  for (const LogbookEntry& entry : entries) {
    records.append(record_mark).append(in_envelope(entry).text());
  }
  return records;
}

bool parse_logbook(std::string_view records, Logbook& into) {
  bool is_any_sound = false;
  for (size_t place = 0; (place = records.find(record_mark, place)) != std::string_view::npos;) {
    place += record_mark.size();
    const std::string_view record = records.substr(place, max_record_bytes);
    if (std::optional<LogbookEntry> entry = open_entry(std::as_bytes(std::span(record)))) {
      into.merge(std::move(*entry));
      is_any_sound = true;
    }
  }
  return is_any_sound;
}

Result<> read_logbook(const fs::path& path, Logbook& into) {
  return read_if_there(path, max_file_bytes).map([&](const std::string& text) {
    if (!parse_logbook(text, into) && !text.empty()) {
      spdlog::warn("the copy of the history in {} is damaged, and none of it can be read", path.native());
    }
  });
}

LogbookFile::LogbookFile(fs::path path, Logbook& book) : path_(std::move(path)), book_(book) {
  has_read_ = read_logbook(path_, book).has_value();
  std::error_code error;
  if (const fs::file_time_type changed = fs::last_write_time(path_, error); !error) {
    last_used_ = saved_at_ = std::chrono::file_clock::to_sys(changed);
  }
}

LogbookFile::~LogbookFile() {
  thread_.join();
  if (const std::vector<LogbookEntry> changed = take_changes(); !changed.empty()) {
    write(changed, saved_at_);
  }
}

std::vector<LogbookEntry> LogbookFile::take_changes() {
  std::vector<LogbookEntry> changed;
  while (taken_ < book_.changes()) {
    ChangedEntries some = book_.changed_after(taken_);
    taken_ = some.through;
    std::ranges::move(some.entries, std::back_inserter(changed));
  }
  return changed;
}

void LogbookFile::save(DetectorTime now) {
  const bool is_due = taken_ < book_.changes() || std::chrono::abs(now - saved_at_) >= touch_every;
  if (is_due && !is_writing_.exchange(true)) {
    saved_at_ = now;
    boost::asio::post(thread_, [this, changed = take_changes(), now] {
      write(changed, now);
      is_writing_ = false;
    });
  }
}

void LogbookFile::write(const std::vector<LogbookEntry>& changed, DetectorTime now) {
  for (const LogbookEntry& entry : changed) {
    stored_.merge(entry);
  }
  appended_ += changed.size();
  const Result<> written = is_whole_ && appended_ <= max_logbook_entries ? append(changed) : rewrite();
  is_whole_ = written.has_value();
  if (!std::exchange(has_warned_, !written) && !written) {
    spdlog::warn("the history is kept in memory alone for now: {}", written.error().message);
  }
  if (written) {
    std::error_code error;
    fs::last_write_time(path_, std::chrono::file_clock::from_sys(now), error);
    is_whole_ = error != std::errc::no_such_file_or_directory;
  }
}

Result<> LogbookFile::append(std::span<const LogbookEntry> changed) {
  if (changed.empty()) {
    return {};
  }
  // A file that has been deleted is not made again with these entries alone.
  std::fstream file(path_, std::ios::in | std::ios::out | std::ios::ate | std::ios::binary);
  if (!(file << logbook_records(changed) << std::flush)) {
    return failure("cannot write {}: {}", path_.native(), std::generic_category().message(errno));
  }
  return sync_path(path_);
}

/// It reads first, so that a file which could not be read at the start is not lost.
Result<> LogbookFile::rewrite() {
  if (!has_read_) {
    PLUCK_TRY(read_logbook(path_, stored_));
    has_read_ = true;
  }
  std::error_code ignored;
  if (fs::create_directory(path_.parent_path(), ignored)) {
    PLUCK_TRY(sync_path(path_.parent_path().parent_path()));
  }
  appended_ = 0;
  const Result<> replaced = replace_file(path_, logbook_records(stored_.entries()));
  if (!replaced) {
    fs::remove(draft_of(path_), ignored);
  }
  return replaced;
}

}  // namespace pluck
