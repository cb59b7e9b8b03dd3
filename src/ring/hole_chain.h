// Where an outside source's ring keeps a frame's mask of holes: in the holes themselves.
//
// Those rings have no room for a Stamp's second word, because a source of an earlier release cuts their file
// to its own size. A hole has two bytes at least. They say where it ends, where the samples after it end, and
// whether another hole begins there. The slot's word is the complement of the stamp of the samples before the
// first hole. So a frame's mask lives and dies with its samples, and cannot be left over from another.
//
// The samples are written first, then the notes from the last to the first, and then the word. Only one of
// those stores changes what a reader can reach, so the writer may be killed between any two.
//
// To a program of an earlier release such a word names a frame decades ahead. It reads nothing from the slot,
// and stamps it anew before it writes there.
#pragma once

#include <atomic>

#include "ring/frame.h"

namespace pluck {

/// A view of one slot.
class HoleChain {
 public:
  HoleChain(std::atomic<int64_t>& word, std::byte* samples, uint64_t sample_bytes)
      : word_(&word), samples_(samples), sample_bytes_(sample_bytes) {}

  /// If the slot is stamped anew meanwhile, the result has no samples.
  Stamp load() const;
  void store(Stamp stamp) const;

 private:
  /// Places are counted in samples from the start of the frame.
  struct alignas(uint16_t) Note {
    uint8_t hole_end;
    uint8_t samples_end : 7;
    uint8_t has_next : 1;
  };
  static_assert(sizeof(Note) == sizeof(uint16_t));

  std::atomic_ref<Note> note_at(int64_t place) const {
    return std::atomic_ref(*reinterpret_cast<Note*>(samples_ + place * sample_bytes_));
  }

  std::atomic<int64_t>* word_;
  std::byte* samples_;
  uint64_t sample_bytes_;
};

}  // namespace pluck
