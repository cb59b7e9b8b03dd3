#include <cstring>

#include "export/hdf5_tree.h"

namespace pluck {
namespace {

class Hdf5Comparer final : public Hdf5Tree {
 public:
  Hdf5Comparer(const std::filesystem::path& file, bool may_lack) : may_lack_(may_lack) {
    enter(file, H5Fopen(file.c_str(), H5F_ACC_RDONLY, file_access()));
  }

  void enter_group(const std::string& name, uint64_t members) override {
    if (!failed()) {
      enter(name, H5Gopen2(current(), name.c_str(), H5P_DEFAULT));
      expect_members(members);
    }
  }

  void enter_dataset(const std::string& name, Shape shape) override {
    reenter_dataset(name, shape);
    if (!failed() && (!has_shape(shape) || H5Tequal(*Hdf5Id(H5Dget_type(current())), H5T_STD_U16LE) <= 0)) {
      fail(fmt::format("it is not {} by {} values of uint16", shape.samples, shape.channels));
    }
  }

  void attribute(const char* name, const AttributeValue& value) override {
    const bool is_open =
        may_lack_ && (std::strcmp(name, "complete") == 0 || std::strcmp(name, "missing") == 0);
    if (!failed() && !is_open && !has_attribute(name, value)) {
      fail(fmt::format("its attribute {} is not that of the stored run", name));
    }
  }

  void later_attribute(const char* name, const AttributeValue& value) override {
    if (!failed() && checked(H5Aexists(current(), name)) > 0) {
      attribute(name, value);
    }
  }

  void remark(const char* /*name*/, const AttributeValue& /*value*/) override {}

  void rows(uint64_t first, ByteView values) override {
    if (failed()) {
      return;
    }
    const RowSpaces spaces = select_rows(first, values);
    checked(
        H5Dread(current(), H5T_STD_U16LE, *spaces.memory, *spaces.file, H5P_DEFAULT, room(values.size())));
    if (std::memcmp(found_.data(), values.data(), values.size()) != 0 && !(may_lack_ && only_lacks(values))) {
      fail("its samples differ from the stored ones");
    }
  }

  void close(uint64_t members) override {
    expect_members(members);
    leave();
  }

 private:
  std::byte* room(size_t bytes) {
    found_.resize(std::max(found_.size(), bytes));
    return found_.data();
  }

  /// Whether the values that were read differ from these only where they are missing.
  bool only_lacks(ByteView values) const {
    for (size_t at = 0; at < values.size(); at += sizeof missing_value) {
      if (std::memcmp(&found_[at], &values[at], sizeof missing_value) != 0 &&
          std::memcmp(&found_[at], &missing_value, sizeof missing_value) != 0) {
        return false;
      }
    }
    return true;
  }

  void expect_members(uint64_t members) {
    H5G_info_t info{};
    if (!failed() && checked(H5Gget_info(current(), &info)) >= 0 && info.nlinks != members) {
      fail(fmt::format("it has {} members, and should have {}", info.nlinks, members));
    }
  }

  bool has_shape(Shape shape) const {
    std::array<hsize_t, H5S_MAX_RANK> sizes{};
    return H5Sget_simple_extent_dims(*Hdf5Id(H5Dget_space(current())), sizes.data(), nullptr) == 2 &&
           sizes[0] == shape.samples && sizes[1] == shape.channels;
  }

  bool has_attribute(const char* name, const AttributeValue& value) {
    const Encoded wanted = encode_value(value);
    const hsize_t count = wanted.count.value_or(1);
    const Hdf5Id attribute(H5Aopen(current(), name, H5P_DEFAULT));
    if (*attribute < 0 ||
        std::cmp_not_equal(H5Sget_simple_extent_npoints(*Hdf5Id(H5Aget_space(*attribute))), count)) {
      return false;
    }
    if (std::holds_alternative<std::string>(value)) {
      return holds_text(*attribute, wanted.type, static_cast<const char*>(wanted.data));
    }
    const size_t bytes = count * H5Tget_size(wanted.type);
    return H5Aread(*attribute, wanted.type, room(bytes)) >= 0 &&
           std::memcmp(found_.data(), wanted.data, bytes) == 0;
  }

  bool may_lack_;
  std::vector<std::byte> found_;
};

}  // namespace

std::unique_ptr<ObjectTree> ObjectTree::comparer(const std::filesystem::path& file, bool may_lack) {
  return std::make_unique<Hdf5Comparer>(file, may_lack);
}

}  // namespace pluck
