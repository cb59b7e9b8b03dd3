#include "storage/page_sweeper.h"

#include "log/freed_pages.h"

namespace pluck {
namespace {

constexpr Duration sweep_interval = 250ms;
constexpr Duration pause_within_sweep = 5ms;
/// They share their syncs with the pages that commits wait for.
constexpr size_t pages_moved_at_once = 4;
/// A process may be short-lived, and has by then to give back the inodes that it took.
constexpr size_t pages_merged_at_once = 64;
constexpr uint64_t always_moved_bytes = 128U << 10;
/// So a start writes at most about this much again.
constexpr uint64_t most_merged_bytes = 16U << 20;

}  // namespace

/// One that ends in a damaged page has no footer, and stays as evidence of that page.
bool PageSweeper::is_merged(const Segment& segment) const {
  return is_short_of_inodes_ && !segment.name.run && segment.ends_in_footer && !segment.damaged &&
         segment.size <= most_merged_bytes;
}

bool PageSweeper::is_swept(const Segment& segment) const {
  return (segment.freed_pages > 0 || is_merged(segment)) && segment.is_known_whole();
}

Instant PageSweeper::step(bool is_short_of_inodes, absl::FunctionRef<bool(uint64_t)> has_room) {
  is_short_of_inodes_ = is_short_of_inodes;
  const StorageOrders& orders = orders_.current();
  if (!orders_.is_confirmed() || orders_.stamped().page < whole_from(orders)) {
    return never;
  }
  if (world_.now() < next_sweep_) {
    return next_sweep_;
  }
  const bool is_done =
      inventory_.free_pages({orders.as_of.epoch, freed_pages(orders) - orders.freed.given_up_pages});
  if (whole_from(orders) == PageNumber{} && !is_short_of_inodes) {
    return never;
  }
  first_sweep_ = std::min(first_sweep_, world_.now());
  if (is_done && moving_ == 0) {
    if (to_move_.empty()) {
      forget_empty_segments();
      choose_pages_to_move(has_room);
    }
    const size_t at_once = is_short_of_inodes ? pages_merged_at_once : pages_moved_at_once;
    for (size_t begun = 0; begun < at_once && !to_move_.empty(); ++begun) {
      const BlobId page = to_move_.front();
      to_move_.pop_front();
      move(page);
    }
  }
  // The segments of the last process get their footers, and so can be merged, just after the first sweep.
  const bool is_merging = is_short_of_inodes && (moving_ > 0 || world_.now() < first_sweep_ + sweep_interval);
  next_sweep_ =
      world_.now() + (is_done && to_move_.empty() && !is_merging ? sweep_interval : pause_within_sweep);
  return next_sweep_;
}

void PageSweeper::forget_empty_segments() {
  std::vector<SegmentId> empty;
  for (const auto& [id, segment] : inventory_.segments()) {
    if (is_swept(segment) && segment.copies == 0 && !writer_.is_open(id)) {
      empty.push_back(id);
    }
  }
  for (const SegmentId id : empty) {
    inventory_.forget_emptied(id);
    on_emptied_();
  }
}

void PageSweeper::choose_pages_to_move(absl::FunctionRef<bool(uint64_t)> has_room) {
  uint64_t chosen_bytes = 0;
  for (const auto& [id, segment] : inventory_.segments()) {
    if (!is_swept(segment) || writer_.is_open(id)) {
      continue;
    }
    const uint64_t kept = segment.size * segment.copies / (segment.copies + segment.freed_pages);
    if ((is_merged(segment) || kept <= std::max(segment.size / 2, always_moved_bytes)) &&
        has_room(chosen_bytes + kept)) {
      inventory_.for_each_in(id, [this](const BlobId& page) { to_move_.push_back(page); });
      chosen_bytes += kept;
      if (!is_short_of_inodes_ || chosen_bytes >= most_merged_bytes) {
        return;
      }
    }
  }
}

/// The old copy counts until the new one is synced.
void PageSweeper::move(const BlobId& page) {
  ++moving_;
  reader_.read_checked(page, [this](const Result<std::optional<CopyReader::Checked>>& copy) {
    const auto done = [this](bool /*is_stored*/) { --moving_; };
    if (const std::optional<CopyReader::Checked> sound = copy.value_or(std::nullopt)) {
      writer_.write(sound->entry, sound->blob, done);
    } else {
      done(false);
    }
  });
}

}  // namespace pluck
