// What all users of the HDF5 library need.
#pragma once

#include <hdf5.h>

#include <string>
#include <utility>

namespace pluck {

/// Owns an HDF5 identifier whose closing cannot lose data.
class Hdf5Id {
 public:
  explicit Hdf5Id(hid_t id = H5I_INVALID_HID) : id_(id) {}
  Hdf5Id(Hdf5Id&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  Hdf5Id& operator=(Hdf5Id&& other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~Hdf5Id() {
    if (id_ > 0) {
      H5Idec_ref(id_);
    }
  }

  hid_t operator*() const { return id_; }

 private:
  hid_t id_;
};

/// For files that HDF5 1.8 reads, with a small cache.
Hdf5Id make_file_access();
/// UTF-8 of that many bytes, or of H5T_VARIABLE.
Hdf5Id make_text_type(size_t size);
/// For an attribute with one value. `type` is a text of variable length.
bool holds_text(hid_t attribute, hid_t type, const char* wanted);
/// The cause of the call that has just failed.
std::string last_hdf5_error();

}  // namespace pluck
