#pragma once

#include <malloc.h>

#include <cstdint>

namespace pluck {

/// How many more bytes are allocated than when this was made. Under a sanitizer it is always 0.
class HeapGrowth {
 public:
  int64_t bytes() const { return allocated() - before_; }

 private:
  static int64_t allocated() {
    const struct mallinfo2 heap = ::mallinfo2();
    return static_cast<int64_t>(heap.uordblks + heap.hblkhd);
  }

  int64_t before_ = allocated();
};

}  // namespace pluck
