// What writing and comparing HDF5 files have in common. Only their sources include this.
#pragma once

#include <optional>
#include <vector>

#include "export/object_tree.h"
#include "tables/hdf5_basics.h"

namespace pluck {

class Hdf5Tree : public ObjectTree {
 public:
  void reenter_dataset(const std::string& name, Shape shape) final;
  void leave() override;
  Result<> status() const final { return status_; }

 protected:
  /// An attribute's value as HDF5 takes it.
  struct Encoded {
    hid_t type = H5I_INVALID_HID;
    std::optional<hsize_t> count;  ///< Nothing for a scalar.
    const void* data = nullptr;    ///< For a string, its characters.
  };
  /// Some rows of the current dataset, in memory and in the file.
  struct RowSpaces {
    Hdf5Id memory{H5S_ALL};
    Hdf5Id file{H5S_ALL};
  };

  Hdf5Tree();

  bool failed() const { return !status_; }
  /// Names the current object in the error.
  void fail(std::string_view cause);
  /// Passes on what an HDF5 call returned, and fails if that is an error.
  hid_t checked(hid_t returned);

  hid_t file_access() const { return *file_access_; }
  hid_t current() const { return open_.back().id; }
  void enter(const std::string& name, hid_t object, Shape shape = {});
  Encoded encode_value(const AttributeValue& value) const;
  RowSpaces select_rows(uint64_t first, ByteView values) const;
  static Hdf5Id space_of(Shape shape);

 private:
  struct Object {
    std::string name;
    hid_t id = H5I_INVALID_HID;
    Shape shape;
  };

  Result<> status_;
  std::vector<Object> open_;  ///< From the file down. They stay open after a failure, when closing may crash.
  Hdf5Id file_access_;
  Hdf5Id text_type_;
  Hdf5Id missing_type_;
};

}  // namespace pluck
