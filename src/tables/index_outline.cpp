#include "tables/index_outline.h"

#include <optional>

#include "tables/hdf5_basics.h"

namespace pluck {
namespace {

constexpr hsize_t rows_at_once = 1U << 20;

std::optional<int64_t> attribute_of(hid_t file, const char* name) {
  const Hdf5Id attribute(H5Aopen(file, name, H5P_DEFAULT));
  int64_t value = 0;
  return H5Sget_simple_extent_npoints(*Hdf5Id(H5Aget_space(*attribute))) == 1 &&
                 H5Aread(*attribute, H5T_NATIVE_INT64, &value) >= 0
             ? std::optional(value)
             : std::nullopt;
}

std::optional<RangeSet<uint64_t>> numbers_in_column(hid_t file, const char* path) {
  const Hdf5Id column(H5Dopen2(file, path, H5P_DEFAULT));
  const Hdf5Id space(H5Dget_space(*column));
  hsize_t rows = 0;
  if (H5Sget_simple_extent_ndims(*space) != 1 || H5Sget_simple_extent_dims(*space, &rows, nullptr) < 0) {
    return std::nullopt;
  }
  RangeSet<uint64_t> numbers;
  std::vector<uint64_t> cells;
  for (hsize_t first = 0; first < rows; first += cells.size()) {
    const hsize_t count = std::min(rows - first, rows_at_once);
    cells.resize(count);
    if (H5Sselect_hyperslab(*space, H5S_SELECT_SET, &first, nullptr, &count, nullptr) < 0 ||
        H5Dread(*column, H5T_NATIVE_UINT64, *Hdf5Id(H5Screate_simple(1, &count, nullptr)), *space,
                H5P_DEFAULT, cells.data()) < 0) {
      return std::nullopt;
    }
    for (const uint64_t number : cells) {
      if (number == 0 || number > max_trigger_number) {
        return std::nullopt;
      }
      numbers.add({number, number + 1});
    }
  }
  return numbers;
}

}  // namespace

Result<IndexOutline> read_index_outline(const std::filesystem::path& path) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const Hdf5Id file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, *make_file_access()));
  const std::optional<int64_t> run = attribute_of(*file, "run");
  const std::optional<int64_t> is_open = attribute_of(*file, "livetime_open");
  const std::optional<int64_t> end = attribute_of(*file, "livetime_end");
  const std::optional<int64_t> lacks_pages = attribute_of(*file, "livetime_lacks_pages");
  std::optional<RangeSet<uint64_t>> records = numbers_in_column(*file, "records/trigger");
  const std::optional<RangeSet<uint64_t>> lost = numbers_in_column(*file, "lost/first_trigger");
  if (!run || !is_open || !end || !lacks_pages || !records || !lost) {
    return failure("{} cannot be read as an index", path.native());
  }
  return IndexOutline{RunNumber{static_cast<uint32_t>(*run)}, std::move(*records),
                      !lost->empty() || *lacks_pages != 0, *is_open != 0, detector_time(*end)};
}

}  // namespace pluck
