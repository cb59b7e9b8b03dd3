#include "export/hdf5_tree.h"

namespace pluck {
namespace {

/// A dataset up to this size lies in its own header, which saves a write.
constexpr uint64_t max_compact_bytes = 8192;
/// Enough for a record's attributes to lie in its group's header.
constexpr unsigned max_compact_attributes = 16;
/// Up to this many links lie there too. More get an index, since the header is searched from its start.
constexpr unsigned max_compact_links = 64;
constexpr unsigned usual_link_name_bytes = 9;
/// A header that grows is slow, and the only way to reserve room is to announce more links.
constexpr unsigned attributes_in_links = 33;

Hdf5Id make_group_creation() {
  Hdf5Id creation(H5Pcreate(H5P_GROUP_CREATE));
  H5Pset_obj_track_times(*creation, false);
  H5Pset_attr_phase_change(*creation, max_compact_attributes, max_compact_attributes);
  return creation;
}

Hdf5Id make_dataset_creation(H5D_layout_t layout) {
  Hdf5Id creation(H5Pcreate(H5P_DATASET_CREATE));
  H5Pset_obj_track_times(*creation, false);
  H5Pset_dset_no_attrs_hint(*creation, true);
  H5Pset_layout(*creation, layout);
  return creation;
}

class Hdf5Writer final : public Hdf5Tree {
 public:
  explicit Hdf5Writer(const std::filesystem::path& file) {
    enter(file, H5Fcreate(file.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, file_access()));
  }

  void enter_group(const std::string& name, uint64_t members) override {
    if (failed()) {
      return;
    }
    const unsigned compact_links = members <= max_compact_links ? members : 0;
    H5Pset_link_phase_change(*group_creation_, compact_links, 0);
    H5Pset_est_link_info(*group_creation_, compact_links + attributes_in_links, usual_link_name_bytes);
    enter(name, H5Gcreate2(current(), name.c_str(), H5P_DEFAULT, *group_creation_, H5P_DEFAULT));
  }

  void enter_dataset(const std::string& name, Shape shape) override {
    if (failed()) {
      return;
    }
    const bool is_small = shape.samples * shape.channels * sizeof(uint16_t) <= max_compact_bytes;
    const hid_t creation = is_small ? *compact_creation_ : *contiguous_creation_;
    // It outlives the check, since closing it would clear the library's error.
    const Hdf5Id space = space_of(shape);
    const hid_t dataset =
        H5Dcreate2(current(), name.c_str(), H5T_STD_U16LE, *space, H5P_DEFAULT, creation, H5P_DEFAULT);
    enter(name, dataset, shape);
  }

  void attribute(const char* name, const AttributeValue& value) override {
    if (failed()) {
      return;
    }
    const Encoded encoded = encode_value(value);
    const Hdf5Id list(encoded.count ? H5Screate_simple(1, &*encoded.count, nullptr) : H5I_INVALID_HID);
    const hid_t attribute = checked(H5Acreate2(current(), name, encoded.type,
                                               encoded.count ? *list : *scalar_, H5P_DEFAULT, H5P_DEFAULT));
    const bool is_text = std::holds_alternative<std::string>(value);
    if (!failed() &&
        checked(H5Awrite(attribute, encoded.type,
                         is_text ? static_cast<const void*>(&encoded.data) : encoded.data)) >= 0) {
      checked(H5Aclose(attribute));
    }
  }

  void remark(const char* name, const AttributeValue& value) override { attribute(name, value); }

  void rows(uint64_t first, ByteView values) override {
    if (!failed()) {
      const RowSpaces spaces = select_rows(first, values);
      checked(H5Dwrite(current(), H5T_STD_U16LE, *spaces.memory, *spaces.file, H5P_DEFAULT, values.data()));
    }
  }

  void close(uint64_t /*members*/) override { leave(); }

 private:
  Hdf5Id scalar_{H5Screate(H5S_SCALAR)};
  Hdf5Id group_creation_ = make_group_creation();
  Hdf5Id compact_creation_ = make_dataset_creation(H5D_COMPACT);
  Hdf5Id contiguous_creation_ = make_dataset_creation(H5D_CONTIGUOUS);
};

}  // namespace

std::unique_ptr<ObjectTree> ObjectTree::writer(const std::filesystem::path& file) {
  return std::make_unique<Hdf5Writer>(file);
}

}  // namespace pluck
