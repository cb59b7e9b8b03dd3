#include "storage/inventory.h"

namespace pluck {
namespace {

constexpr size_t blobs_per_release = 8192;
/// A page is looked for among all partners.
constexpr size_t pages_per_release = 1024;
constexpr size_t remembered_emptied = 4096;

}  // namespace

std::optional<PageRank> PageRank::of(const SegmentEntry& entry) {
  if (entry.label.kind == BlobKind::page) {
    return PageRank{entry.label.epoch, entry.label.page, entry.id};
  }
  return std::nullopt;
}

std::optional<StoredCopy> Segment::place_of(const BlobId& id) const {
  return places && places->contains(id) ? std::optional(places->at(id)) : std::nullopt;
}

void Segment::rely_on_footer(std::span<const SegmentEntry> entries) {
  ends_in_footer = true;
  if (FooterIndex index(entries, size); !may_be_misled_by(index)) {
    footer = std::move(index);
    places.reset();
  }
}

bool Pairing::insert(const BlobId& id) {
  const bool is_new = blobs.insert(id);
  if (is_new && unjudged) {
    unjudged->insert(id);
  }
  return is_new;
}

bool Pairing::erase(const BlobId& id) {
  if (!blobs.erase(id)) {
    return false;
  }
  fresh.erase(id);
  note_shown(id);
  if (unjudged) {
    unjudged->erase(id);
  }
  return true;
}

SegmentId Inventory::add_segment(const SegmentName& name, uint64_t size) {
  const SegmentId id = ++next_segment_;
  segments_.emplace(id, Segment{.name = name, .known_since = orders_.commands});
  resize_segment(id, size);
  next_segment_number_ = std::max(next_segment_number_, name.number + 1);
  return id;
}

Segment* Inventory::find_segment(SegmentId id) {
  const auto found = segments_.find(id);
  return found == segments_.end() ? nullptr : &found->second;
}

void Inventory::resize_segment(SegmentId id, uint64_t size) {
  Segment& segment = segments_.at(id);
  const uint64_t growth = size - std::exchange(segment.size, size);
  stored_bytes_ += growth;
  dump_bytes_ += is_dump_volume(segment.name.volume) ? growth : 0;
}

void Inventory::forget_segment(SegmentId id) {
  PLUCK_CHECK(segments_.at(id).copies == 0);
  resize_segment(id, 0);
  segments_.erase(id);
}

void Inventory::add(SegmentId segment, const SegmentEntry& entry, bool fresh) {
  if (segment_of(entry.id)) {
    drop(entry.id);
  }
  Segment& holder = segments_.at(segment);
  if (freed_.has(entry.label)) {
    ++holder.freed_pages;
    return;
  }
  ++holder.copies;
  holder.newest_page = std::max(holder.newest_page, PageRank::of(entry));
  if (holder.places) {
    (*holder.places)[entry.id] = {segment, entry.offset, entry.size};
  }
  copies_.insert(entry.id, segment);

  size_t partners = 0;
  for (const StorageId node : {entry.partner, entry.second_partner.value_or(self_)}) {
    if (node != self_ && node.value < pairings_.size() && pairing(node).insert(entry.id)) {
      ++partners;
      if (fresh) {
        pairing(node).fresh.emplace(entry.id, 0);
      }
    }
  }
  if (partners == 0) {
    pairing(self_).blobs.insert(entry.id);
  }
  if (entry.label.kind != BlobKind::pack) {
    note_partners(entry.id, partners);
    highest_page_ = std::max(highest_page_, entry.label.page);
    newest_ever_ = std::max(newest_ever_, PageRank::of(entry));
    highest_epoch_ = std::max(highest_epoch_, entry.label.epoch);
    pages_.add(entry.id, entry.label);
  }
}

bool Inventory::note_damaged_page(LogPlace place) {
  newest_damaged_ = std::max(newest_damaged_, std::optional(place));
  return !newest_ever_ || LogPlace{newest_ever_->epoch, newest_ever_->number} < place;
}

void Inventory::lose(const BlobId& id) {
  if (const std::optional<SegmentId> segment = segment_of(id)) {
    Segment& holder = segments_.at(*segment);
    holder.damaged = true;
    segments_with_losses_ += std::exchange(holder.has_lost_copies, true) ? 0 : 1;
    drop(id);
    ++losses_;
  }
}

void Inventory::lose_all_but(SegmentId segment, const BlobSet& good) {
  for_each_in(segment, [&](const BlobId& id) {
    if (!good.contains(id)) {
      lose(id);
    }
  });
}

bool Inventory::is_freed(const SegmentName& name, const BlobId& id) const {
  const std::optional<VolumeId> volume = name.holds();
  return volume && orders_.frees(*volume, name.run_id, id);
}

bool Inventory::was_looked_at(const Segment& segment) const {
  const std::optional<VolumeId> volume = segment.name.holds();
  const AcceptedLoss& last = orders_.freed.last_accepted;
  return volume && run_of(*volume) == last.run && orders_.has_accepted_loss(*volume, segment.name.run_id) &&
         segment.known_since.value_or(UINT64_MAX) <= last.commands_before;
}

RangeSet<RunNumber> Inventory::returned_runs() const {
  RangeSet<RunNumber> runs;
  if (orders_.freed.accepted.empty()) {
    return runs;
  }
  for (const auto& [id, segment] : segments_) {
    const std::optional<VolumeId> volume = segment.name.holds();
    if (volume && segment.copies > 0 && orders_.has_accepted_loss(*volume, segment.name.run_id) &&
        !was_looked_at(segment)) {
      runs.add({run_of(*volume), run_of(*volume) + 1});
    }
  }
  return runs;
}

/// A pass that is under way is not begun again for new orders, which may come faster than passes end.
bool Inventory::release(const StorageOrders& orders) {
  needs_pass_ = needs_pass_ || orders.freed != orders_.freed;
  orders_ = orders;
  if (orders.freed.lossy.empty() && orders.freed.accepted.empty()) {
    sifted_out_.clear();
  }
  absl::btree_set<SegmentId> whole;
  absl::btree_set<SegmentId> lossy;
  for (auto& [id, segment] : segments_) {
    segment.known_since = segment.known_since ? segment.known_since : orders.commands;
    const std::optional<VolumeId> volume = segment.name.holds();
    if ((volume && orders.frees(*volume, segment.name.run_id)) || was_looked_at(segment)) {
      whole.insert(id);
    } else if (volume && orders.freed.lossy.contains(*volume) &&
               orders.means(run_of(*volume), segment.name.run_id)) {
      lossy.insert(id);
    }
  }
  if (!release_from_ && (std::exchange(needs_pass_, false) || !whole.empty())) {
    release_from_ = BlobId{};
  }
  if (whole.empty() && lossy.empty()) {
    release_from_.reset();
  } else if (release_from_) {
    const auto visit = [&](const BlobId& id) {
      if (lossy.empty() || whole.contains(segment_of(id).value()) ||
          is_freed(segments_.at(segment_of(id).value()).name, id)) {
        drop(id);
      }
    };
    release_from_ =
        copies_.for_each_in([&](SegmentId id) { return whole.contains(id) || lossy.contains(id); }, visit,
                            *release_from_, blobs_per_release);
  }
  bool is_done = !release_from_ && !needs_pass_;
  for (const SegmentId id : whole) {
    if (const Segment& segment = segments_.at(id); segment.copies == 0) {
      if (was_looked_at(segment)) {
        sifted_out_.insert(segment.name.salt);
      }
      forget_segment(id);
    } else {
      is_done = false;
    }
  }
  for (const SegmentId id : lossy) {
    // Only a footer tells all that a file holds. One without may be half copied.
    if (const Segment& segment = segments_.at(id); segment.copies == 0 && segment.ends_in_footer &&
                                                   !segment.suspect && !segment.unreadable &&
                                                   !segment.damaged) {
      sifted_out_.insert(segment.name.salt);
      forget_segment(id);
    }
  }
  return is_done;
}

bool Inventory::free_pages(FreedPages freed) {
  freed_ = std::move(freed);
  return freed_.pages.empty() || pages_.take(freed_, pages_per_release, [this](const BlobId& id) {
    if (const std::optional<SegmentId> segment = segment_of(id); segment && is_page(id)) {
      ++segments_.at(*segment).freed_pages;
      drop(id);
    }
  });
}

void Inventory::shed(SegmentId id) {
  PLUCK_CHECK(segments_.at(id).name.has_substitutes());
  for_each_in(id, [this](const BlobId& pack) { drop(pack); });
  forget_emptied(id);
  ++shed_segments_;
}

void Inventory::forget_emptied(SegmentId id) {
  if (emptied_.size() == remembered_emptied) {
    emptied_.pop_front();
  }
  emptied_.push_back(segments_.at(id).name.salt);
  forget_segment(id);
}

void Inventory::pair_with(const BlobId& id, StorageId partner) {
  Pairing& partners = pairing(partner);
  if (partners.blobs.contains(id)) {
    partners.fresh.erase(id);
    partners.note_shown(id);
  } else if (is_page(id)) {
    partners.insert(id);
    note_partners(id, partners_of(id).size());
  } else {
    unpair(id);
    partners.insert(id);
  }
}

std::optional<BlobId> Inventory::first_pack() const {
  size_t pages = 0;
  for (const auto& [id, segment] : segments_) {
    pages += segment.name.run ? 0 : segment.copies;
  }
  std::optional<BlobId> first;
  for (const Pairing& pairing : pairings_) {
    for (const BlobId& id : pairing.blobs.list({}, highest_blob_id, pages + 1)) {
      if (!is_page(id)) {
        first = std::min(first.value_or(id), id);
      }
    }
  }
  return first;
}

bool Inventory::is_page(const BlobId& id) const {
  return !segments_.at(segment_of(id).value()).name.run;
}

std::vector<StorageId> Inventory::partners_of(const BlobId& id) const {
  std::vector<StorageId> nodes;
  for (StorageId node; node.value < pairings_.size(); ++node) {
    if (node != self_ && pairings_[node.value].blobs.contains(id)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void Inventory::unpair_page(const BlobId& id, StorageId partner) {
  pairing(partner).erase(id);
  const std::vector<StorageId> others = partners_of(id);
  for (const StorageId other : others) {
    if (pairing(other).fresh.erase(id) > 0) {
      pairing(other).lacking.insert(id);
    }
  }
  note_partners(id, others.size());
}

void Inventory::note_partners(const BlobId& page, size_t count) {
  const auto set_membership = [&](BlobSet& set, bool is_member) {
    return is_member ? set.insert(page) : set.erase(page);
  };
  set_membership(pairing(self_).blobs, count == 0);
  set_membership(pages_with_one_partner_, count == 1);
}

Result<std::optional<BlobId>> Inventory::newest_page() {
  const auto newest =
      std::ranges::max_element(segments_, {}, [](const auto& entry) { return entry.second.newest_page; });
  const std::optional<PageRank> page = newest == segments_.end() ? std::nullopt : newest->second.newest_page;
  if (!page || is_freed(*page)) {
    return std::nullopt;
  }
  if (!segment_of(page->id)) {
    newest->second.suspect = true;
    return failure("the newest page has been lost");
  }
  return page->id;
}

void Inventory::drop(const BlobId& id) {
  unpair(id);
  --segments_.at(segment_of(id).value()).copies;
  copies_.erase(id);
}

void Inventory::unpair(const BlobId& id) {
  const bool has_one_partner = !is_page(id) || pages_with_one_partner_.erase(id);
  for (Pairing& partners : pairings_) {
    if (partners.erase(id) && has_one_partner) {
      return;
    }
  }
}

}  // namespace pluck
