#include "tables/hdf5_basics.h"

#include <cerrno>
#include <cstring>

namespace pluck {
namespace {

/// Objects are touched once, and evicting them is quickest while they are still in the processor's cache.
/// With less, the 64 KiB blocks of the root's list of names would push everything else out.
constexpr size_t metadata_cache_bytes = 128U << 10;

}  // namespace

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

bool holds_text(hid_t attribute, hid_t type, const char* wanted) {
  char* text = nullptr;
  const bool is_equal = H5Aread(attribute, type, static_cast<void*>(&text)) >= 0 && text != nullptr &&
                        std::strcmp(text, wanted) == 0;
  H5Dvlen_reclaim(type, *Hdf5Id(H5Screate(H5S_SCALAR)), H5P_DEFAULT, static_cast<void*>(&text));
  return is_equal;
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

}  // namespace pluck
