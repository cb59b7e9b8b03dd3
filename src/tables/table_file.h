// An HDF5 file of tables. A table is a group, and each of its columns a dataset of one dimension.
//
// Columns are compressed with the two filters that every HDF5 library has, shuffle and deflate. Each keeps
// one chunk in memory, however long it grows.
#pragma once

#include <deque>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "core/bytes.h"

namespace pluck {

struct CellType {
  enum class Kind : uint8_t { signed_integer, unsigned_integer, text };
  Kind kind = Kind::signed_integer;
  size_t bytes = 0;
};

/// After a failure every call does nothing, and status() has the first cause. The HDF5 library does not
/// recover from a failed write, so the process should then write no other file with it. Only one thread at a
/// time may use the library.
class TableFile {
 public:
  class Column {
   public:
    template <std::integral Cell>
    void add(Cell value) {
      PLUCK_CHECK(type_.kind != CellType::Kind::text && sizeof value == type_.bytes);
      add_bytes(std::as_bytes(std::span(&value, 1)));
    }
    /// It must fit a cell, and is padded with NULs.
    void add(std::string_view text) {
      PLUCK_CHECK(type_.kind == CellType::Kind::text && text.size() <= type_.bytes);
      add_bytes(std::as_bytes(std::span(text)));
    }

   private:
    friend TableFile;
    Column(TableFile& file, std::string path, CellType type);
    void add_bytes(ByteView cell);

    TableFile* file_;
    std::string path_;
    CellType type_;
    size_t chunk_rows_;
    std::vector<std::byte> planes_;  ///< The open chunk, shuffled: each cell's first byte, then each second.
    size_t open_rows_ = 0;
    uint64_t written_rows_ = 0;
    int64_t dataset_ = -1;
  };

  /// The file must not exist.
  explicit TableFile(const std::filesystem::path& path);
  TableFile(const TableFile&) = delete;
  TableFile& operator=(const TableFile&) = delete;
  ~TableFile() { std::ignore = close(); }

  /// `path` is such as "records/trigger". The column lives as long as the file.
  template <std::integral Cell>
  Column& numbers(std::string path) {
    using enum CellType::Kind;
    return add_column(std::move(path),
                      {std::is_signed_v<Cell> ? signed_integer : unsigned_integer, sizeof(Cell)});
  }
  Column& texts(std::string path, size_t most_bytes) {
    return add_column(std::move(path), {CellType::Kind::text, most_bytes});
  }
  /// Of the file itself.
  void attribute(const char* name, int64_t value);

  const Result<>& status() const { return status_; }
  /// Writes what is left. It does not sync the file.
  Result<> close();

 private:
  Column& add_column(std::string path, CellType type);
  void create_dataset(Column& column);
  void write_chunk(Column& column);
  /// Passes on what an HDF5 call returned, and fails if that is an error.
  int64_t checked(int64_t returned);

  std::filesystem::path path_;
  Result<> status_;
  int64_t file_ = -1;  ///< It and the datasets stay open after a failure, when closing may crash.
  std::deque<Column> columns_;
};

}  // namespace pluck
