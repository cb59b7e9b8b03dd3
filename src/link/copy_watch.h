#pragma once

#include <vector>

#include "core/bytes.h"
#include "core/range.h"

namespace pluck {

/// Tells copies of a link's latest packets from new ones, while neither the ring nor the sorter has those.
/// By timestamps and arrivals alone, a run of copies looks like a step back of the link's clock.
class CopyWatch {
 public:
  /// Remembers the packet, and says whether just the same one has come before.
  bool is_copy(SampleRange range, ByteView samples);

 private:
  struct Print {
    SampleRange range;
    Checksum values{};

    friend bool operator==(const Print&, const Print&) = default;
  };

  std::vector<Print> prints_;  ///< By the packet's number, modulo their count. Empty until the first.
  Checksum latest_values_{};
};

}  // namespace pluck
