#include "tables/table_file.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "tables/hdf5_basics.h"

namespace pluck {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(std::is_same_v<hid_t, int64_t>);

/// A reader expands a whole chunk for one cell, and by default caches 1 MiB of each dataset. It is no power
/// of two, since the planes of a cell would then compete for one set of the processor's cache.
constexpr size_t chunk_bytes = 250'000;

Hdf5Id make_type(CellType cell) {
  if (cell.kind == CellType::Kind::text) {
    Hdf5Id type = make_text_type(cell.bytes);
    H5Tset_strpad(*type, H5T_STR_NULLPAD);
    return type;
  }
  Hdf5Id type(H5Tcopy(cell.kind == CellType::Kind::signed_integer ? H5T_STD_I8LE : H5T_STD_U8LE));
  H5Tset_precision(*type, cell.bytes * CHAR_BIT);
  return type;
}

/// As the deflate filter would. That uses zlib, which is several times slower.
std::vector<uint8_t> deflated(std::span<std::byte> plain) {
  constexpr size_t room_for_headers = 1024;
  std::vector<uint8_t> scratch(ISAL_DEF_LVL1_DEFAULT);
  std::vector<uint8_t> packed(plain.size() + room_for_headers);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_ZLIB;
  stream->end_of_stream = 1;
  stream->level = 1;
  stream->level_buf = scratch.data();
  stream->level_buf_size = scratch.size();
  stream->next_in = reinterpret_cast<uint8_t*>(plain.data());
  stream->avail_in = plain.size();
  stream->next_out = packed.data();
  stream->avail_out = packed.size();
  PLUCK_CHECK(isal_deflate_stateless(stream.get()) == COMP_OK);
  packed.resize(stream->total_out);
  return packed;
}

/// The inner loop has a fixed length, which is what lets compilers vectorise it at -O2.
template <class Cell>
void shuffle(std::span<const std::byte> cells, std::span<std::byte> planes) {
  constexpr size_t block = 32;
  const size_t count = cells.size() / sizeof(Cell);
  for (size_t first = 0; first < count; first += block) {
    const size_t some = std::min(block, count - first);
    std::array<Cell, block> values{};
    std::memcpy(values.data(), &cells[first * sizeof(Cell)], some * sizeof(Cell));
    for (size_t plane = 0; plane < sizeof(Cell); ++plane) {
      std::array<uint8_t, block> bytes;
      for (size_t cell = 0; cell < block; ++cell) {
        bytes[cell] = static_cast<uint8_t>(values[cell] >> (CHAR_BIT * plane));
      }
      if (some == block) {
        std::memcpy(&planes[plane * count + first], bytes.data(), block);
      } else {
        std::memcpy(&planes[plane * count + first], bytes.data(), some);
      }
    }
  }
}

using Sizes = std::array<hsize_t, 2>;

/// A list has a width of 1. Nothing if it has more dimensions than a grid.
std::optional<Sizes> sizes_of(hid_t dataset) {
  std::array<hsize_t, H5S_MAX_RANK> sizes{0, 1};
  const int rank = H5Sget_simple_extent_dims(*Hdf5Id(H5Dget_space(dataset)), sizes.data(), nullptr);
  return rank == 1 || rank == 2 ? std::optional(Sizes{sizes[0], sizes[1]}) : std::nullopt;
}

}  // namespace

TableFile::Column::Column(TableFile& file, std::string path, CellType type, std::optional<size_t> width)
    : file_(&file),
      path_(std::move(path)),
      type_(type),
      width_(width),
      chunk_cells_(std::max<size_t>(1, chunk_bytes / type.bytes / row_cells()) * row_cells()),
      cells_(chunk_cells_ * type.bytes) {}

std::vector<std::byte> TableFile::Column::shuffled() const {
  std::vector<std::byte> planes(cells_.size());
  if (type_.bytes == sizeof(uint64_t)) {
    shuffle<uint64_t>(cells_, planes);
  } else if (type_.bytes == sizeof(uint32_t)) {
    shuffle<uint32_t>(cells_, planes);
  } else if (type_.bytes == sizeof(uint16_t)) {
    shuffle<uint16_t>(cells_, planes);
  } else {
    const size_t bytes = type_.bytes;
    const size_t count = chunk_cells_;
    for (size_t plane = 0; plane < widest_; ++plane) {
      const std::byte* const from = &cells_[plane];
      std::byte* const to = &planes[plane * count];
      for (size_t cell = 0; cell < count; ++cell) {
        to[cell] = from[cell * bytes];
      }
    }
  }
  return planes;
}

void TableFile::Column::add_rows(std::span<const uint16_t> cells) {
  PLUCK_CHECK(width_ && cells.size() % *width_ == 0);
  while (!cells.empty()) {
    const size_t count = std::min(cells.size(), chunk_cells_ - open_cells_);
    std::memcpy(&cells_[open_cells_ * sizeof(uint16_t)], cells.data(), count * sizeof(uint16_t));
    cells = cells.subspan(count);
    open_cells_ += count;
    if (open_cells_ == chunk_cells_) {
      file_->end_chunk(*this);
    }
  }
}

TableFile::TableFile(const std::filesystem::path& path, Mode mode) : path_(path), mode_(mode) {
  H5dont_atexit();  // It would close a file that has failed.
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const Hdf5Id access = make_file_access();
  // The same tables give the same bytes.
  const Hdf5Id creation(H5Pcreate(H5P_FILE_CREATE));
  H5Pset_obj_track_times(*creation, false);
  errno = 0;
  file_ = checked(mode == Mode::write ? H5Fcreate(path.c_str(), H5F_ACC_EXCL, *creation, *access)
                                      : H5Fopen(path.c_str(), H5F_ACC_RDONLY, *access));
}

void TableFile::expect(bool is_same, std::string_view what) {
  if (!is_same && status_) {
    status_ = failure("{}: its {} is not that of the stored run", path_.native(), what);
  }
}

int64_t TableFile::checked(int64_t returned) {
  if (returned < 0 && status_) {
    status_ = failure("cannot {} {}: {}", mode_ == Mode::write ? "write" : "read", path_.native(),
                      last_hdf5_error());
  }
  return returned;
}

TableFile::Column& TableFile::add_column(std::string path, CellType type, std::optional<size_t> width) {
  return columns_.emplace_back(Column(*this, std::move(path), type, width));
}

void TableFile::attribute(const char* name, int64_t value) {
  add_attribute(name, H5T_STD_I64LE, &value, [&](hid_t attribute) {
    int64_t found = 0;
    return H5Aread(attribute, H5T_STD_I64LE, &found) >= 0 && found == value;
  });
}

void TableFile::attribute(const char* name, const std::string& text) {
  const Hdf5Id type = make_text_type(H5T_VARIABLE);
  const char* characters = text.c_str();
  add_attribute(name, *type, static_cast<const void*>(&characters),
                [&](hid_t attribute) { return holds_text(attribute, *type, characters); });
}

void TableFile::add_attribute(const char* name, int64_t type, const void* value,
                              const std::function<bool(int64_t)>& same) {
  if (!status_) {
    return;
  }
  if (mode_ == Mode::compare) {
    const Hdf5Id attribute(H5Aopen(file_, name, H5P_DEFAULT));
    expect(H5Sget_simple_extent_npoints(*Hdf5Id(H5Aget_space(*attribute))) == 1 && same(*attribute),
           fmt::format("attribute {}", name));
    return;
  }
  const Hdf5Id scalar(H5Screate(H5S_SCALAR));
  const hid_t attribute = checked(H5Acreate2(file_, name, type, *scalar, H5P_DEFAULT, H5P_DEFAULT));
  if (status_ && checked(H5Awrite(attribute, type, value)) >= 0) {
    checked(H5Aclose(attribute));
  }
}

void TableFile::create_dataset(Column& column) {
  const int rank = column.width_ ? 2 : 1;
  const Sizes none{0, column.row_cells()};
  const Sizes unlimited{H5S_UNLIMITED, column.row_cells()};
  const Sizes chunk{column.chunk_cells_ / column.row_cells(), column.row_cells()};
  const Hdf5Id space(H5Screate_simple(rank, none.data(), unlimited.data()));
  const Hdf5Id type = make_type(column.type_);
  const Hdf5Id linking(H5Pcreate(H5P_LINK_CREATE));
  H5Pset_create_intermediate_group(*linking, 1);
  if (const std::string table = std::filesystem::path(column.path_).parent_path().relative_path();
      !table.empty() && H5Lexists(file_, table.c_str(), H5P_DEFAULT) <= 0) {
    const Hdf5Id timeless(H5Pcreate(H5P_GROUP_CREATE));
    H5Pset_obj_track_times(*timeless, false);
    const Hdf5Id group(checked(H5Gcreate2(file_, table.c_str(), *linking, *timeless, H5P_DEFAULT)));
  }
  const Hdf5Id creation(H5Pcreate(H5P_DATASET_CREATE));
  H5Pset_obj_track_times(*creation, false);
  H5Pset_chunk(*creation, rank, chunk.data());
  H5Pset_shuffle(*creation);
  H5Pset_deflate(*creation, 1);
  column.dataset_ =
      checked(H5Dcreate2(file_, column.path_.c_str(), *type, *space, *linking, *creation, H5P_DEFAULT));
}

void TableFile::end_chunk(Column& column) {
  const uint64_t first = column.written_rows_;
  column.written_rows_ += std::exchange(column.open_cells_, 0) / column.row_cells();
  if (status_ && mode_ == Mode::write) {
    write_chunk(column, {first, column.written_rows_});
  } else if (status_) {
    expect(has_chunk(column, {first, column.written_rows_}), "column " + column.path_);
  }
  std::ranges::fill(column.cells_, std::byte{0});
  column.widest_ = 0;
}

void TableFile::write_chunk(Column& column, Range<uint64_t> rows) {
  if (column.dataset_ < 0) {
    create_dataset(column);
  }
  const Sizes first{rows.begin, 0};
  const Sizes extent{rows.end, column.row_cells()};
  if (status_ && !rows.empty() && checked(H5Dset_extent(column.dataset_, extent.data())) >= 0) {
    std::vector<std::byte> planes = column.shuffled();
    const std::vector<uint8_t> packed = deflated(planes);
    checked(H5Dwrite_chunk(column.dataset_, H5P_DEFAULT, 0, first.data(), packed.size(), packed.data()));
  }
}

/// It reads through the library's own filters, as users do.
bool TableFile::has_chunk(Column& column, Range<uint64_t> rows) const {
  if (column.dataset_ < 0) {
    column.dataset_ = H5Dopen2(file_, column.path_.c_str(), H5P_DEFAULT);
  }
  const Hdf5Id type = make_type(column.type_);
  const std::optional<Sizes> sizes = sizes_of(column.dataset_);
  const Sizes first{rows.begin, 0};
  const Sizes count{rows.size(), column.row_cells()};
  const hsize_t cells = count[0] * count[1];
  // Only the last chunk is not full.
  if (!sizes || (*sizes)[1] != count[1] || (cells < column.chunk_cells_ && (*sizes)[0] != rows.end) ||
      H5Tequal(*Hdf5Id(H5Dget_type(column.dataset_)), *type) <= 0) {
    return false;
  }
  const size_t bytes = column.type_.bytes;
  std::vector<std::byte> found(cells * bytes);
  const Hdf5Id in_file(H5Dget_space(column.dataset_));
  if (cells > 0 &&
      (H5Sselect_hyperslab(*in_file, H5S_SELECT_SET, first.data(), nullptr, count.data(), nullptr) < 0 ||
       H5Dread(column.dataset_, *type,
               *Hdf5Id(H5Screate_simple(column.width_ ? 2 : 1, count.data(), nullptr)), *in_file, H5P_DEFAULT,
               found.data()) < 0)) {
    return false;
  }
  return cells == 0 || std::memcmp(found.data(), column.cells_.data(), found.size()) == 0;
}

Result<> TableFile::close() {
  for (; status_ && !columns_.empty(); columns_.pop_front()) {
    end_chunk(columns_.front());
    if (status_) {
      checked(H5Dclose(columns_.front().dataset_));
    }
  }
  if (status_ && file_ >= 0) {
    checked(H5Fclose(std::exchange(file_, -1)));
  }
  return status_;
}

}  // namespace pluck
