#include "export/hdf5_tree.h"

#include <bit>

namespace pluck {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(ModuleId) == sizeof(uint32_t));

Hdf5Id make_missing_type() {
  Hdf5Id type(H5Tcreate(H5T_COMPOUND, sizeof(MissingRow)));
  H5Tinsert(*type, "first", offsetof(MissingRow, first), H5T_STD_I64LE);
  H5Tinsert(*type, "count", offsetof(MissingRow, count), H5T_STD_I64LE);
  H5Tinsert(*type, "reason", offsetof(MissingRow, reason), *make_text_type(sizeof(MissingRow::reason)));
  return type;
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
