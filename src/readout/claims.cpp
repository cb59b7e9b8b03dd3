#include "readout/claims.h"

#include "readout/keep_assembler.h"

namespace pluck {

Claims::Claims(const HoldLayout& layout, Memory memory)
    : counters_(layout.counters.in(memory).data()),
      keep_copies_{layout.keeps[0].in(memory), layout.keeps[1].in(memory)},
      keep_offsets_{layout.keeps[0].offset, layout.keeps[1].offset},
      queue_(layout.fetch_claims.in(memory)),
      modules_(layout.modules),
      links_(layout.links),
      dump_frames_(links_.size()),
      dump_claims_(layout.dump_claims.in(memory).data()) {
  for (size_t place = 0; place < modules_.size(); ++place) {
    frames_.push_back(ClaimedFrames::by_keep(layout, memory, place));
  }
  for (size_t index = 0; index < links_.size(); ++index) {
    dump_lists_.push_back(ClaimedFrames::by_dumps(layout, memory, index));
  }
  const size_t copy = counters_->keeps & 1;
  keep_ = decode<Keep>(keep_copies_[copy].first(counters_->keep_size[copy]), stored_keep_version)
              .value_or(Keep{});
  // A crash in drop_superseded() may have left the queue's spare place taken, by a double of its first claim.
  if (std::cmp_equal(fetch_claims(), queue_.size())) {
    ++counters_->first_claim;
  }
  drop_superseded();
  summarise();
}

bool Claims::is_outdated(const Keep& keep) const {
  return std::pair(keep.epoch, keep.serial) < std::pair(keep_.epoch, keep_.serial);
}

std::optional<Keep> Claims::replace(Keep keep) {
  PLUCK_CHECK(!keep.changes);
  const Bytes encoded = encode(keep, stored_keep_version);
  const int64_t number = counters_->keeps + 1;
  const size_t copy = number & 1;
  if (encoded.size() > keep_copies_[copy].size()) {
    return std::nullopt;
  }
  std::copy_n(encoded.data(), encoded.size(), keep_copies_[copy].data());
  counters_->keep_size[copy] = std::ssize(encoded);
  counters_->keep_offset[copy] = static_cast<int64_t>(keep_offsets_[copy]);
  prepare_frames(keep);
  counters_->keeps = number;

  Keep before = std::exchange(keep_, std::move(keep));
  drop_superseded();
  summarise();
  return before;
}

/// For the rings' writers.
void Claims::prepare_frames(const Keep& keep) {
  std::vector<std::vector<SampleRange>> ranges(modules_.size());
  for (const ModuleRanges& claim : keep.claims) {
    const auto found = std::ranges::lower_bound(modules_, claim.module);
    if (found != modules_.end() && *found == claim.module) {
      add_whole_frames(claim.ranges, ranges[found - modules_.begin()]);
    }
  }
  for (size_t place = 0; place < modules_.size(); ++place) {
    frames_[place].prepare(union_of(std::move(ranges[place])));
  }
}

/// The lists are written even with no change, since they may be an earlier process's.
bool Claims::claim_for_dumps(const std::map<LinkId, SampleSet>& samples) {
  std::vector<SampleSet> frames(links_.size());
  for (size_t index = 0; index < links_.size(); ++index) {
    if (const auto found = samples.find(links_[index]); found != samples.end()) {
      for (const SampleRange range : found->second.ranges) {
        frames[index].add(whole_frames(range));
      }
    }
    frames[index].coarsen(dump_lists_[index].most_ranges());
    dump_lists_[index].prepare(frames[index]);
  }
  ++*dump_claims_;
  if (frames == dump_frames_) {
    return false;
  }
  dump_frames_ = std::move(frames);
  summarise();
  return true;
}

Keep Claims::start_over(Epoch epoch) {
  counters_->first_claim = counters_->end_claim.load();
  return replace(Keep{.epoch = epoch}).value();
}

void Claims::add(const FetchClaim& claim) {
  if (is_superseded(claim)) {
    return;
  }
  if (std::cmp_greater_equal(fetch_claims() + 1, queue_.size())) {
    ++dropped_;
    return;
  }
  append(claim);
  note(claim.range);
}

bool Claims::is_superseded(const FetchClaim& claim) const {
  return std::pair(claim.epoch, claim.last_trigger) <= std::pair(keep_.epoch, keep_.through);
}

void Claims::append(const FetchClaim& claim) {
  const int64_t end = counters_->end_claim;
  queued(end) = claim;
  counters_->end_claim.store(end + 1, std::memory_order_release);
  // What is written next must not be moved ahead of that store, which a crash would show.
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

/// Takes each claim off the front, having first put it at the back if it lives on. The queue has a spare
/// place for that.
void Claims::drop_superseded() {
  for (int64_t place = counters_->first_claim, end = counters_->end_claim; place < end; ++place) {
    if (!is_superseded(queued(place))) {
      append(queued(place));
    }
    counters_->first_claim.store(place + 1, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

void Claims::summarise() {
  oldest_.reset();
  end_ = {};
  for (const ModuleRanges& claim : keep_.claims) {
    for (const SampleRange range : claim.ranges) {
      note(range);
    }
  }
  for_each_fetch_claim([this](const FetchClaim& claim) { note(claim.range); });
  for (const SampleSet& samples : dump_frames_) {
    std::ranges::for_each(samples.ranges, [this](SampleRange range) { note(range); });
  }
}

void Claims::note(SampleRange range) {
  oldest_ = std::min(oldest_.value_or(range.begin), range.begin);
  end_ = std::max(end_, range.end);
}

}  // namespace pluck
