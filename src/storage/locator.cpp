#include "storage/locator.h"

namespace pluck {
namespace {

/// About 16 MB, and enough for dozens of readers in different parts of a run.
constexpr size_t max_remembered_places = 64 * full_segment_entries;
/// Beyond this many, a footer must be used often to stay. Otherwise occasional reads would fill all the room.
constexpr size_t max_idle_places = 8 * full_segment_entries;
constexpr Duration idle_after = 2s;

}  // namespace

void Locator::locate(const BlobId& id, Done done) {
  const std::optional<SegmentId> holder = inventory_.segment_of(id);
  if (!holder) {
    done(std::nullopt);
    return;
  }
  Segment& segment = *inventory_.find_segment(*holder);
  if (segment.places) {
    note_use(*holder);
    const std::optional<StoredCopy> copy = segment.place_of(id);
    if (!copy) {
      // A scan found a blob that the footer leaves out. The next one puts it in `places`.
      segment.suspect = true;
      inventory_.lose(id);
    }
    done(copy);
    return;
  }
  auto opening = openings_.find(*holder);
  if (opening == openings_.end()) {
    opening =
        openings_.emplace(*holder, Opening{{disk_, inventory_, *holder, SegmentCheck::Mode::open, true}})
            .first;
    opening->second.check.keep_going();
  }
  opening->second.askers.emplace_back(id, std::move(done));
  ++waiting_;
}

void Locator::step() {
  for (auto next = openings_.begin(); next != openings_.end();) {
    const auto opening = next++;
    if (opening->second.check.keep_going()) {
      continue;
    }
    auto opened = openings_.extract(opening);
    auto& [check, askers] = opened.mapped();
    waiting_ -= askers.size();
    for (auto& [id, done] : askers) {
      if (check.error() && !inventory_.segment_of(id)) {
        done(tl::unexpected(*check.error()));
      } else {
        locate(id, std::move(done));
      }
    }
    remember(opened.key());
  }
  forget_unused();
}

void Locator::remember(SegmentId id) {
  const Segment* segment = inventory_.find_segment(id);
  if (segment != nullptr && segment->places && !remembered_by_segment_.contains(id)) {
    const size_t places = segment->places->size() + 1;
    remembered_by_segment_[id] = remembered_.insert(remembered_.end(), {id, places, world_.now()});
    remembered_places_ += places;
  }
}

void Locator::note_use(SegmentId id) {
  if (const auto found = remembered_by_segment_.find(id); found != remembered_by_segment_.end()) {
    found->second->used_at = world_.now();
    remembered_.splice(remembered_.end(), remembered_, found->second);
  }
}

void Locator::forget_unused() {
  for (; remembered_places_ > max_idle_places; remembered_.pop_front()) {
    const Remembered& oldest = remembered_.front();
    if (remembered_places_ <= max_remembered_places && world_.now() - oldest.used_at < idle_after) {
      return;
    }
    remembered_places_ -= oldest.places;
    remembered_by_segment_.erase(oldest.segment);
    if (Segment* segment = inventory_.find_segment(oldest.segment)) {
      segment->forget_places();
    }
  }
}

}  // namespace pluck
