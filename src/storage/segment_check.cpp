#include "storage/segment_check.h"

namespace pluck {
namespace {

/// Enough for the footers of most segments of large packs.
constexpr uint64_t first_tail_bytes = 64U << 10;

/// While the node itself adds to a file, a listing must not take the growth for somebody else's.
void append_to_end(Disk& disk, Inventory& inventory, SegmentId id, const Bytes& bytes, Disk::Lane lane,
                   std::function<void(Segment*)> done) {
  Segment& segment = *inventory.find_segment(id);
  const bool was_finished = std::exchange(segment.is_finished, false);
  disk.append(segment.file, segment.size, {bytes}, lane,
              [&inventory, id, was_finished, offset = segment.size, end = segment.size + bytes.size(),
               done = std::move(done)](const Result<>& appended) {
                Segment* same = inventory.find_segment(id);
                const bool has_grown = appended && same != nullptr && same->size == offset;
                if (same != nullptr) {
                  same->is_finished = was_finished || has_grown;
                }
                if (has_grown) {
                  inventory.resize_segment(id, end);
                }
                done(has_grown ? same : nullptr);
              });
}

uint64_t without_last_zeros(ByteView bytes) {
  return bytes.rend() -
         std::find_if(bytes.rbegin(), bytes.rend(), [](std::byte each) { return each != std::byte{0}; });
}

}  // namespace

void append_footer(Disk& disk, Inventory& inventory, SegmentId segment, std::vector<SegmentEntry> entries,
                   Disk::Lane lane) {
  std::ranges::sort(entries, {}, [](const SegmentEntry& entry) { return std::pair(entry.id, entry.offset); });
  const Segment& open = inventory.segments().at(segment);
  const Bytes footer = encode_footer(entries, open.size, open.name.salt);
  append_to_end(disk, inventory, segment, footer, lane, [entries = std::move(entries)](Segment* closed) {
    if (closed != nullptr) {
      closed->rely_on_footer(entries);
    }
  });
}

void void_footer(Disk& disk, Inventory& inventory, SegmentId segment, std::function<void()> done) {
  static constexpr std::array<std::byte, block_bytes> zeros{};
  // The log's lane has room even on a full disk.
  append_to_end(disk, inventory, segment, {nullptr, zeros}, Disk::Lane::log,
                [done = std::move(done)](Segment* voided) {
                  if (voided != nullptr) {
                    voided->ends_in_footer = false;
                  }
                  done();
                });
}

SegmentCheck::SegmentCheck(Disk& disk, Inventory& inventory, SegmentId segment, Mode mode, bool fresh)
    : disk_(disk),
      inventory_(inventory),
      id_(segment),
      name_(inventory.segments().at(segment).name),
      size_(inventory.segments().at(segment).size),
      copies_(inventory.segments().at(segment).copies),
      mode_(mode),
      fresh_(fresh),
      stage_(mode == Mode::load ? Stage::footer : Stage::scan),
      tail_bytes_(std::min(first_tail_bytes, size_)),
      scanner_(name_.salt, size_) {}

bool SegmentCheck::keep_going() {
  if (!is_finished() && !waiting_) {
    advance();
  }
  return !is_finished();
}

bool SegmentCheck::is_regaining() const {
  const Segment* segment = inventory_.find_segment(id_);
  return !is_finished() && segment != nullptr &&
         (mode_ == Mode::load || (segment->unreadable && readable_bytes_ > segment->readable_bytes));
}

uint64_t SegmentCheck::advance() {
  PLUCK_CHECK(!is_finished() && !waiting_);
  if (inventory_.find_segment(id_) == nullptr) {
    stage_ = Stage::finished;
    return 0;
  }
  if (stage_ == Stage::scan && scanner_.wanted().empty()) {
    finish_scan();
    return 0;
  }
  waiting_ = true;
  if (stage_ == Stage::sync) {
    // An earlier process may have died between its last write and the sync.
    disk_.sync(name_.file(), [this](const Result<>& synced) {
      waiting_ = false;
      error_ = synced ? std::nullopt : std::optional(synced.error());
      stage_ = Stage::scan;
    });
    return 0;
  }
  return stage_ == Stage::footer ? read({size_ - tail_bytes_, size_}, &SegmentCheck::take_tail)
                                 : read(scanner_.wanted(), &SegmentCheck::take_window);
}

uint64_t SegmentCheck::read(ByteRange range, void (SegmentCheck::*take)(const Result<Bytes>&)) {
  disk_.read(name_.file(), range, [this, take](const Result<Bytes>& bytes) {
    waiting_ = false;
    (this->*take)(bytes);
  });
  return range.size();
}

void SegmentCheck::take_tail(const Result<Bytes>& tail) {
  const ByteView bytes = tail ? tail->view() : ByteView{};
  if (const auto size = footer_size(bytes, size_, name_.salt); size > tail_bytes_) {
    tail_bytes_ = *size;
  } else if (const auto entries = decode_footer(bytes, size_, name_.salt)) {
    finish_with_footer(*entries);
  } else {
    stage_ = Stage::sync;
  }
}

void SegmentCheck::take_window(const Result<Bytes>& bytes) {
  if (bytes) {
    readable_bytes_ = error_ ? readable_bytes_ : scanner_.wanted().end;
    if (const uint64_t filled = mode_ == Mode::load ? without_last_zeros(bytes->view()) : 0; filled > 0) {
      zeros_from_ = std::max(zeros_from_, scanner_.wanted().begin + filled);
    }
    scanner_.feed(bytes->view());
  } else {
    error_ = bytes.error();
    scanner_.skip();
  }
}

void SegmentCheck::finish_with_footer(std::span<const SegmentEntry> entries) {
  stage_ = Stage::finished;
  Segment* segment = inventory_.find_segment(id_);
  if (segment == nullptr) {
    return;
  }
  segment->rely_on_footer(entries);
  segment->suspect = false;
  for (const SegmentEntry& entry : entries) {
    adopt(entry);
  }
}

void SegmentCheck::finish_scan() {
  stage_ = Stage::finished;
  Segment& segment = *inventory_.find_segment(id_);
  const std::vector<SegmentEntry>& entries = scanner_.entries();
  const bool was_cut = scanner_.size() < size_;
  const bool has_grown = !was_cut && segment.size > size_;
  // A footer that has led to a bad copy would lead there again, though the scan has found a good one.
  if (segment.footer && !has_grown && (mode_ == Mode::open || segment.damaged)) {
    fill_places(segment);
  }
  segment.suspect = false;
  segment.unreadable = error_.has_value();
  segment.readable_bytes = readable_bytes_;
  drop_lost(segment, has_grown);
  if (!has_grown) {
    segment.newest_page.reset();
  }
  for (const SegmentEntry& entry : entries) {
    adopt(entry);
    segment.newest_page = std::max(segment.newest_page, PageRank::of(entry));
  }
  // A footer would hide such a page from the next start, and it may be the last of the log.
  const bool has_damaged_end =
      scanner_.damaged_page() && inventory_.note_damaged_page(*scanner_.damaged_page());
  if (was_cut) {
    segment.damaged = true;
    segment.ends_in_footer = false;
    inventory_.resize_segment(id_, scanner_.size());
    if (scanner_.size() == 0) {
      inventory_.forget_segment(id_);
    }
  } else if (mode_ == Mode::load && !fresh_ && !error_ && !has_damaged_end) {
    due_footer_ = {id_, entries, size_, used_size()};
  }
}

/// A blob may end in zeros. And one block of them counts as used, since that may be what voids a footer.
uint64_t SegmentCheck::used_size() const {
  uint64_t end = zeros_from_;
  for (const SegmentEntry& entry : scanner_.entries()) {
    end = std::max<uint64_t>(end, entry.end());
  }
  return std::min(round_up(end, block_bytes) + block_bytes, size_);
}

void SegmentCheck::fill_places(Segment& segment) const {
  segment.footer.reset();
  auto& places = segment.places.emplace();
  for (const SegmentEntry& entry : scanner_.entries()) {
    places[entry.id] = {id_, entry.offset, entry.size};
  }
}

void SegmentCheck::adopt(const SegmentEntry& entry) {
  if (inventory_.is_freed(name_, entry.id)) {
    return;
  }
  // Only a load counts the freed ones, or each round of the scrub would.
  if (inventory_.freed().has(entry.label) && mode_ != Mode::load &&
      inventory_.find_segment(id_)->freed_pages > 0) {
    return;
  }
  // A blob is written again when its earlier copy is damaged, so of two the later is the better bet.
  const std::optional<SegmentId> holder = inventory_.segment_of(entry.id);
  if (holder == id_ && mode_ == Mode::load) {
    // To add it again would forget that its partner lacks it.
    if (auto& places = inventory_.find_segment(id_)->places) {
      (*places)[entry.id] = {id_, entry.offset, entry.size};
    }
  } else if (!holder ||
             (mode_ == Mode::load && inventory_.find_segment(*holder)->name.number <= name_.number)) {
    inventory_.add(id_, entry, fresh_);
    if (!holder && !inventory_.freed().has(entry.label)) {
      inventory_.count_find();
    }
  }
}

void SegmentCheck::drop_lost(Segment& segment, bool has_grown) {
  BlobSet good;
  for (const SegmentEntry& entry : scanner_.entries()) {
    if (inventory_.segment_of(entry.id) == id_) {
      good.insert(entry.id);
    }
  }
  if (!has_grown && good.size() < segment.copies) {
    inventory_.lose_all_but(id_, good);
  } else if (has_grown && good.size() < copies_) {
    // What is lost cannot be told from what came after the scan. It stops growing, and the next scan decides.
    segment.damaged = true;
    segment.suspect = true;
  }
}

}  // namespace pluck
