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

}  // namespace

TableFile::Column::Column(TableFile& file, std::string path, CellType type)
    : file_(&file),
      path_(std::move(path)),
      type_(type),
      chunk_rows_(chunk_bytes / type.bytes),
      planes_(chunk_rows_ * type.bytes) {}

void TableFile::Column::add_bytes(ByteView cell) {
  std::byte* place = planes_.data() + open_rows_;
  const size_t stride = chunk_rows_;
  for (size_t plane = 0; plane < cell.size(); ++plane) {
    place[plane * stride] = cell[plane];
  }
  if (++open_rows_ == chunk_rows_) {
    file_->write_chunk(*this);
  }
}

TableFile::TableFile(const std::filesystem::path& path) : path_(path) {
  H5dont_atexit();  // It would close a file that has failed.
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const Hdf5Id access = make_file_access();
  errno = 0;
  file_ = checked(H5Fcreate(path.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, *access));
}

int64_t TableFile::checked(int64_t returned) {
  if (returned < 0 && status_) {
    status_ = failure("cannot write {}: {}", path_.native(), last_hdf5_error());
  }
  return returned;
}

TableFile::Column& TableFile::add_column(std::string path, CellType type) {
  return columns_.emplace_back(Column(*this, std::move(path), type));
}

void TableFile::attribute(const char* name, int64_t value) {
  if (!status_) {
    return;
  }
  const Hdf5Id scalar(H5Screate(H5S_SCALAR));
  const hid_t attribute = checked(H5Acreate2(file_, name, H5T_STD_I64LE, *scalar, H5P_DEFAULT, H5P_DEFAULT));
  if (status_ && checked(H5Awrite(attribute, H5T_STD_I64LE, &value)) >= 0) {
    checked(H5Aclose(attribute));
  }
}

void TableFile::create_dataset(Column& column) {
  const hsize_t none = 0;
  const hsize_t unlimited = H5S_UNLIMITED;
  const hsize_t chunk = column.chunk_rows_;
  const Hdf5Id space(H5Screate_simple(1, &none, &unlimited));
  const Hdf5Id type = make_type(column.type_);
  const Hdf5Id linking(H5Pcreate(H5P_LINK_CREATE));
  H5Pset_create_intermediate_group(*linking, 1);
  const Hdf5Id creation(H5Pcreate(H5P_DATASET_CREATE));
  H5Pset_obj_track_times(*creation, false);
  H5Pset_chunk(*creation, 1, &chunk);
  H5Pset_shuffle(*creation);
  H5Pset_deflate(*creation, 1);
  column.dataset_ =
      checked(H5Dcreate2(file_, column.path_.c_str(), *type, *space, *linking, *creation, H5P_DEFAULT));
}

void TableFile::write_chunk(Column& column) {
  if (status_ && column.dataset_ < 0) {
    create_dataset(column);
  }
  const hsize_t first = column.written_rows_;
  const hsize_t rows = column.written_rows_ += std::exchange(column.open_rows_, 0);
  if (status_ && rows > first && checked(H5Dset_extent(column.dataset_, &rows)) >= 0) {
    const std::vector<uint8_t> packed = deflated(column.planes_);
    checked(H5Dwrite_chunk(column.dataset_, H5P_DEFAULT, 0, &first, packed.size(), packed.data()));
  }
  std::ranges::fill(column.planes_, std::byte{0});
}

Result<> TableFile::close() {
  for (; status_ && !columns_.empty(); columns_.pop_front()) {
    write_chunk(columns_.front());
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
