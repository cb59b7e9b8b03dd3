#pragma once

#include <filesystem>
#include <utility>

#include "core/bytes.h"
#include "core/result.h"

namespace pluck {

/// The file of a node's page note. It is one sector, which is written whole or not at all, and is overwritten
/// in place. So a note takes one sync, and needs neither room on the disk nor a free descriptor.
class PageNoteFile {
 public:
  explicit PageNoteFile(std::filesystem::path path) : path_(std::move(path)) {}
  PageNoteFile(const PageNoteFile&) = delete;
  PageNoteFile& operator=(const PageNoteFile&) = delete;
  ~PageNoteFile() { close(); }

  /// Blocks until the disk has this note or, failing that, none.
  Result<> write(ByteView note);

 private:
  bool overwrite(ByteView sector);
  /// An operator may have deleted or replaced it.
  bool has_its_name() const;
  void open();
  void close();

  std::filesystem::path path_;
  int file_ = -1;
  bool has_warned_ = false;
};

}  // namespace pluck
