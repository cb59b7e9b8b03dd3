#include "link/copy_watch.h"

#include <utility>

namespace pluck {
namespace {

constexpr size_t remembered_packets = 1024;

}  // namespace

bool CopyWatch::is_copy(SampleRange range, ByteView samples) {
  prints_.resize(remembered_packets);
  const Print print{range, checksum(samples)};
  const auto number = static_cast<uint64_t>(range.begin.value / std::max<int64_t>(range.size(), 1));
  Print& known = prints_[number % remembered_packets];
  if (known == print) {
    return true;
  }
  // Values that never change are the same after a step back, too.
  if (std::exchange(latest_values_, print.values) != print.values) {
    known = print;
  }
  return false;
}

}  // namespace pluck
