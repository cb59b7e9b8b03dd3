#include "export/hdf5_tree.h"

#include <bit>
#include <cerrno>
#include <cstring>

namespace pluck {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(ModuleId) == sizeof(uint32_t));

/// Objects are touched once, and evicting them is quickest while they are still in the processor's cache.
/// With less, the 64 KiB blocks of the root's list of names would push everything else out.
constexpr size_t metadata_cache_bytes = 128U << 10;

Hdf5Id make_file_access() {
  Hdf5Id access(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_libver_bounds(*access, H5F_LIBVER_V18, H5F_LIBVER_V18);
  H5Pset_file_locking(*access, false, true);
  H5Pset_sieve_buf_size(*access, 0);
  H5AC_cache_config_t cache{.version = H5AC__CURR_CACHE_CONFIG_VERSION};
  H5Pget_mdc_config(*access, &cache);
  cache.set_initial_size = true;
  cache.initial_size = cache.min_size = cache.max_size = metadata_cache_bytes;
  H5Pset_mdc_config(*access, &cache);
  return access;
}

Hdf5Id make_text_type(size_t size) {
  Hdf5Id type(H5Tcopy(H5T_C_S1));
  H5Tset_size(*type, size);
  H5Tset_cset(*type, H5T_CSET_UTF8);
  return type;
}

Hdf5Id make_missing_type() {
  Hdf5Id type(H5Tcreate(H5T_COMPOUND, sizeof(MissingRow)));
  H5Tinsert(*type, "first", offsetof(MissingRow, first), H5T_STD_I64LE);
  H5Tinsert(*type, "count", offsetof(MissingRow, count), H5T_STD_I64LE);
  H5Tinsert(*type, "reason", offsetof(MissingRow, reason), *make_text_type(sizeof(MissingRow::reason)));
  return type;
}

/// HDF5 buries the system's errors in a page of detail.
std::string last_hdf5_error() {
  if (const int error = errno; error == ENOSPC || error == EDQUOT || error == EFBIG || error == EIO) {
    return std::strerror(error);
  }
  std::string innermost = "HDF5 failed";
  const auto take = [](unsigned /*depth*/, const H5E_error2_t* entry, void* text) {
    *static_cast<std::string*>(text) = entry->desc;
    return herr_t{0};
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_DOWNWARD, take, &innermost);
  return innermost;
}

}  // namespace

Hdf5Tree::Hdf5Tree()
    : file_access_(make_file_access()),
      text_type_(make_text_type(H5T_VARIABLE)),
      missing_type_(make_missing_type()) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

void Hdf5Tree::fail(std::string_view cause) {
  if (failed()) {
    return;
  }
  std::string path;
  for (const Object& object : open_) {
    path += (path.empty() ? "" : "/") + object.name;
  }
  status_ = failure("{}: {}", path, cause);
}

hid_t Hdf5Tree::checked(hid_t returned) {
  if (returned < 0) {
    fail(last_hdf5_error());
  }
  return returned;
}

void Hdf5Tree::enter(const std::string& name, hid_t object, Shape shape) {
  open_.push_back({name, object, shape});
  checked(object);
}

void Hdf5Tree::reenter_dataset(const std::string& name, Shape shape) {
  if (!failed()) {
    enter(name, H5Dopen2(current(), name.c_str(), H5P_DEFAULT), shape);
  }
}

void Hdf5Tree::leave() {
  if (!failed()) {
    checked(open_.size() == 1 ? H5Fclose(current()) : H5Oclose(current()));
    open_.pop_back();
  }
}

Hdf5Tree::Encoded Hdf5Tree::encode_value(const AttributeValue& value) const {
  if (const auto* number = std::get_if<int64_t>(&value)) {
    return {H5T_STD_I64LE, std::nullopt, number};
  }
  if (const auto* text = std::get_if<std::string>(&value)) {
    return {*text_type_, std::nullopt, text->c_str()};
  }
  if (const auto* modules = std::get_if<std::span<const ModuleId>>(&value)) {
    return {H5T_STD_U32LE, modules->size(), modules->data()};
  }
  if (const auto* missing = std::get_if<std::span<const MissingRow>>(&value)) {
    return {*missing_type_, missing->size(), missing->data()};
  }
  const ByteView bytes = std::get<ByteView>(value);
  return {H5T_STD_U8LE, bytes.size(), bytes.data()};
}

Hdf5Tree::RowSpaces Hdf5Tree::select_rows(uint64_t first, ByteView values) const {
  const Shape whole = open_.back().shape;
  const Shape part{values.size() / sizeof(uint16_t) / whole.channels, whole.channels};
  PLUCK_CHECK(first + part.samples <= whole.samples);
  if (part.samples == whole.samples) {
    return {};
  }
  RowSpaces spaces{space_of(part), space_of(whole)};
  const std::array<hsize_t, 2> start{first, 0};
  const std::array<hsize_t, 2> count{part.samples, part.channels};
  H5Sselect_hyperslab(*spaces.file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr);
  return spaces;
}

Hdf5Id Hdf5Tree::space_of(Shape shape) {
  const std::array<hsize_t, 2> sizes{shape.samples, shape.channels};
  return Hdf5Id(H5Screate_simple(sizes.size(), sizes.data(), nullptr));
}

}  // namespace pluck
