// A finder's latest slices, and its state after the last of them, in memory that outlives it (H1).
//
// A slice's bytes, its entry and the state go where no slice that counts has anything. One store of a word
// then makes all three count. So a finder may be killed at any point: a slice that anybody has seen is there
// for its successor, which goes on exactly as it would have.
#pragma once

#include "hits/slice_planner.h"

namespace pluck {

struct SliceLayout {
  struct Header {
    SharedWord identity;
    uint64_t series;
    std::atomic<uint64_t> first;
    std::atomic<uint64_t> end;  ///< Its lowest bit says which state counts.
  };
  struct Entry {
    uint64_t offset;  ///< It only grows, and goes round the bytes.
    uint64_t size;
    DetectorTime end;
    Checksum checksum;
  };
  struct State {
    SearchProgress progress;
    Checksum checksum;  ///< With the channels.
  };

  SliceLayout(const Config& config, uint32_t readout);

  Region<Header> header;
  Region<Entry> entries;
  Region<State> states;
  std::array<Region<ChannelState>, 2> channels;
  Region<std::byte> bytes;
  uint64_t size = 0;
  Checksum identity{};
};

class SliceStore {
 public:
  /// If the memory is new, of another layout or damaged, it is emptied, and gets the series `random`.
  SliceStore(const SliceLayout& layout, Memory memory, uint64_t random);

  uint64_t series() const { return header_.series; }
  /// The numbers of the slices that it has.
  Range<uint64_t> kept() const { return {header_.first, header_.end}; }
  /// Valid until the next append().
  ByteView encoded(uint64_t number) const;
  /// The number from which on all slices end after this time.
  uint64_t first_ending_after(DetectorTime time) const;

  /// As they were after the last slice. There are no channels before the first.
  SearchProgress progress() const;
  std::span<const ChannelState> channels() const;

  /// It drops the oldest slices to make room.
  void append(const HitSlice& slice, const SearchProgress& progress, std::span<const ChannelState> channels);

 private:
  SliceLayout::Entry& entry(uint64_t number) const { return entries_[number % entries_.size()]; }
  Checksum checksum_of_state(size_t copy) const;
  bool is_sound() const;

  SliceLayout::Header& header_;
  std::span<SliceLayout::Entry> entries_;
  std::span<SliceLayout::State> states_;
  std::array<std::span<ChannelState>, 2> channels_;
  Memory bytes_;
};

}  // namespace pluck
