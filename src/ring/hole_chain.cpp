#include "ring/hole_chain.h"

namespace pluck {
namespace {

Stamp before_first_hole(int64_t word) {
  return Stamp::from_word(word < 0 ? ~word : word);
}

}  // namespace

Stamp HoleChain::load() const {
  const int64_t word = word_->load(std::memory_order_acquire);
  Stamp stamp = before_first_hole(word);
  if (word >= 0) {
    return stamp;
  }
  const SampleIndex first = stamp.samples().begin;
  for (bool has_next = true; has_next && stamp.count < frame_samples;) {
    const Note note = note_at(stamp.count).load(std::memory_order_acquire);
    // The bytes may be damaged, or be a newer frame's samples by now.
    if (note.hole_end <= stamp.count || note.samples_end <= note.hole_end ||
        note.samples_end > frame_samples) {
      break;
    }
    stamp.holes |= bits_of({first + stamp.count, first + note.hole_end});
    stamp.count = note.samples_end;
    has_next = note.has_next != 0;
  }
  const int64_t later = word_->load(std::memory_order_acquire);
  return later == word ? stamp : Stamp{before_first_hole(later).frame};
}

void HoleChain::store(Stamp stamp) const {
  int64_t end = stamp.count;
  for (FrameBits holes = stamp.holes; holes != 0;) {
    const int hole_end = std::bit_width(holes);
    const int hole_begin = hole_end - std::countl_one(holes << (frame_samples - hole_end));
    const Note note{.hole_end = static_cast<uint8_t>(hole_end),
                    .samples_end = static_cast<uint8_t>(end),
                    .has_next = end < stamp.count};
    note_at(hole_begin).store(note, std::memory_order_release);
    holes &= (FrameBits{1} << hole_begin) - 1;
    end = hole_begin;
  }
  const int64_t word = Stamp{stamp.frame, end}.word();
  word_->store(stamp.holes == 0 ? word : ~word, std::memory_order_release);
}

}  // namespace pluck
