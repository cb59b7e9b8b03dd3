#pragma once

#include <algorithm>
#include <vector>

#include "core/bytes.h"

namespace pluck {

/// Memory that is about to be read, in order. The codec asks for a few lines of it between its steps, so that
/// the next piece arrives in the cache while it works on this one. Asking for all at once would only stall.
///
/// Nothing is ever read through these views, so they may be wrong or outlive their memory.
class ReadAhead {
 public:
  static constexpr size_t cache_line = 64;

  void clear() {
    views_.clear();
    next_ = 0;
    passed_ = 0;
    taken_ = 0;
  }
  void add(ByteView view) { views_.push_back(view); }

  /// The next `bytes` are about to be read, so load() goes on after them.
  void take(size_t bytes) {
    if (taken_ == 0) {
      find_pages(bytes);
    }
    taken_ += bytes;
    advance(taken_ - std::min(taken_, passed_), [](ByteView) {});
    find_pages(bytes);
  }

  void load(size_t bytes) {
    advance(bytes, [](ByteView view) { prefetch(view, cache_line); });
  }

 private:
  static constexpr size_t page = 4096;

  /// To the second-level cache, as the first is too small for two pieces.
  [[gnu::always_inline]] static void prefetch(ByteView view, size_t step) {
    for (size_t offset = 0; offset < view.size(); offset += step) {
      __builtin_prefetch(&view[offset], 0, 2);
      asm volatile("");  // Or GCC finds that the loop has no effect, and drops it.
    }
  }

  /// Asks for one line of each page. Finding a page is slow, and would hold up load()'s requests behind it.
  void find_pages(size_t bytes) const {
    for (size_t i = next_; i < views_.size() && bytes > 0; ++i) {
      const ByteView view = views_[i].first(std::min(bytes, views_[i].size()));
      prefetch(view, page);
      prefetch(view.last(std::min<size_t>(1, view.size())), page);
      bytes -= view.size();
    }
  }

  template <class Visit>
  void advance(size_t bytes, Visit visit) {
    while (bytes > 0 && next_ < views_.size()) {
      ByteView& view = views_[next_];
      const size_t size = std::min(bytes, view.size());
      visit(view.first(size));
      view = view.subspan(size);
      next_ += view.empty() ? 1 : 0;
      passed_ += size;
      bytes -= size;
    }
  }

  std::vector<ByteView> views_;
  size_t next_ = 0;
  size_t passed_ = 0;  ///< Bytes that are no longer in the views.
  size_t taken_ = 0;
};

}  // namespace pluck
