// The groups, datasets and attributes of one HDF5 file, told in order.
//
// One tree writes what it is told, and the other compares it with a file that exists. So an export's layout
// is spelled out once, and nothing is written that `release` does not check.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <variant>

#include "core/bytes.h"
#include "core/units.h"

namespace pluck {

/// Each channel of a missing sample has this value.
inline constexpr uint16_t missing_value = 0xffff;

struct MissingRow {
  int64_t first = 0;
  int64_t count = 0;
  std::array<char, 24> reason{};
};

/// A string is UTF-8, and ends at its first NUL.
using AttributeValue =
    std::variant<int64_t, std::string, std::span<const ModuleId>, std::span<const MissingRow>, ByteView>;

struct Shape {
  uint64_t samples = 0;
  uint64_t channels = 0;
};

/// It starts in the root group. After a failure every call does nothing, and status() has the first cause.
///
/// Use it in a worker process: the HDF5 library does not recover from a failed write or a damaged file.
class ObjectTree {
 public:
  static std::unique_ptr<ObjectTree> writer(const std::filesystem::path& file);
  /// With `may_lack`, the file's missing samples stand for any.
  static std::unique_ptr<ObjectTree> comparer(const std::filesystem::path& file, bool may_lack = false);
  virtual ~ObjectTree() = default;

  virtual void enter_group(const std::string& name, uint64_t members) = 0;
  /// A dataset of uint16. Each of its rows must be told once.
  virtual void enter_dataset(const std::string& name, Shape shape) = 0;
  /// Goes back into a dataset for more of its rows.
  virtual void reenter_dataset(const std::string& name, Shape shape) = 0;
  virtual void leave() = 0;

  virtual void attribute(const char* name, const AttributeValue& value) = 0;
  /// An attribute that the files of earlier releases lack.
  virtual void later_attribute(const char* name, const AttributeValue& value) { attribute(name, value); }
  /// An attribute that depends on when the file is written, and so is not compared.
  virtual void remark(const char* name, const AttributeValue& value) = 0;
  virtual void rows(uint64_t first, ByteView values) = 0;

  /// Ends the file, whose root has this many members.
  virtual void close(uint64_t members) = 0;
  virtual Result<> status() const = 0;
};

}  // namespace pluck
