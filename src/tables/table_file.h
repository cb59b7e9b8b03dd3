// An HDF5 file of tables. A table is a group, and each of its columns a dataset with a row for each of the
// table's.
//
// Columns are compressed with the two filters that every HDF5 library has, shuffle and deflate. Each keeps
// one chunk in memory, however long it grows.
#pragma once

#include <cstring>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/bytes.h"
#include "core/range.h"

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
  enum class Mode : uint8_t {
    write,   ///< The file must not exist.
    compare  ///< It exists, and must have exactly what it is told, though it may have other columns too.
  };

  class Column {
   public:
    template <std::integral Cell>
    void add(Cell value) {
      PLUCK_CHECK(type_.kind != CellType::Kind::text && sizeof value == type_.bytes);
      std::memcpy(&cells_[open_cells_ * sizeof value], &value, sizeof value);
      end_cell(sizeof value);
    }
    /// It must fit a cell, and is padded with NULs.
    void add(std::string_view text) {
      PLUCK_CHECK(type_.kind == CellType::Kind::text && text.size() <= type_.bytes);
      std::copy_n(reinterpret_cast<const std::byte*>(text.data()), text.size(),
                  &cells_[open_cells_ * type_.bytes]);
      end_cell(text.size());
    }
    /// Whole rows of a grid.
    void add_rows(std::span<const uint16_t> cells);

   private:
    friend TableFile;
    Column(TableFile& file, std::string path, CellType type, std::optional<size_t> width);
    size_t row_cells() const { return width_.value_or(1); }
    void end_cell(size_t bytes) {
      widest_ = std::max(widest_, bytes);
      if (++open_cells_ == chunk_cells_) {
        file_->end_chunk(*this);
      }
    }
    /// The open chunk: each cell's first byte, then each second.
    std::vector<std::byte> shuffled() const;

    TableFile* file_;
    std::string path_;
    CellType type_;
    std::optional<size_t> width_;
    size_t chunk_cells_;
    std::vector<std::byte> cells_;  ///< The open chunk.
    size_t widest_ = 0;             ///< Further bytes of its cells are 0.
    size_t open_cells_ = 0;
    uint64_t written_rows_ = 0;
    int64_t dataset_ = -1;
  };

  explicit TableFile(const std::filesystem::path& path, Mode mode = Mode::write);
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
  /// A dataset of two dimensions.
  Column& grid(std::string path, size_t width) {
    return add_column(std::move(path), {CellType::Kind::unsigned_integer, sizeof(uint16_t)}, width);
  }
  /// Of the file itself.
  void attribute(const char* name, int64_t value);
  void attribute(const char* name, const std::string& text);

  Mode mode() const { return mode_; }
  const Result<>& status() const { return status_; }
  /// Writes what is left. It does not sync the file.
  Result<> close();

 private:
  Column& add_column(std::string path, CellType type, std::optional<size_t> width = {});
  /// `same` says whether the attribute that it gets has the value.
  void add_attribute(const char* name, int64_t type, const void* value,
                     const std::function<bool(int64_t)>& same);
  void create_dataset(Column& column);
  void end_chunk(Column& column);
  void write_chunk(Column& column, Range<uint64_t> rows);
  bool has_chunk(Column& column, Range<uint64_t> rows) const;
  void expect(bool is_same, std::string_view what);
  /// Passes on what an HDF5 call returned, and fails if that is an error.
  int64_t checked(int64_t returned);

  std::filesystem::path path_;
  Mode mode_;
  Result<> status_;
  int64_t file_ = -1;  ///< It and the datasets stay open after a failure, when closing may crash.
  std::deque<Column> columns_;
};

}  // namespace pluck
