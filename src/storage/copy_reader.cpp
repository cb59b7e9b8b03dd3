#include "storage/copy_reader.h"

namespace pluck {
namespace {

constexpr uint64_t max_reading_bytes = 128U << 20;
/// What a read counts for beside its bytes, which bounds the number of small ones.
constexpr uint64_t read_overhead_bytes = 32U << 10;

}  // namespace

bool CopyReader::is_overloaded() const {
  return reading_bytes_ + locator_.waiting() * read_overhead_bytes > max_reading_bytes;
}

template <class T, class Read>
void CopyReader::with_copy(const BlobId& id, Done<T> done, Read read) {
  locator_.locate(id, [this, done = std::move(done), read](const Result<std::optional<StoredCopy>>& copy) {
    if (!copy) {
      done(tl::unexpected(copy.error()));
    } else if (!*copy) {
      done(std::nullopt);
    } else if (reading_bytes_ > max_reading_bytes) {
      // Many may have waited for one footer.
      done(failure("too much is being read"));
    } else {
      read(**copy, done);
    }
  });
}

void CopyReader::read_part(const BlobId& id, ByteRange range, Done<Bytes> done) {
  with_copy(id, std::move(done), [this, id, range](const StoredCopy& copy, const Done<Bytes>& answer) {
    if (range.begin > range.end || range.end > copy.size) {
      answer(std::nullopt);
      return;
    }
    read(copy, {entry_header_bytes + range.begin, entry_header_bytes + range.end},
         [=, this](const Result<Bytes>& bytes) {
           if (bytes && bytes->size() != range.size()) {
             lose(id, copy);
             answer(std::nullopt);
           } else {
             answer(bytes);
           }
         });
  });
}

void CopyReader::read_checked(const BlobId& id, Done<Checked> done) {
  with_copy(id, std::move(done), [this, id](const StoredCopy& copy, const Done<Checked>& answer) {
    const SegmentName name = inventory_.find_segment(copy.segment)->name;
    read(copy, {0, entry_header_bytes + copy.size}, [=, this](const Result<Bytes>& bytes) {
      answer(bytes.map([&](const Bytes& got) -> std::optional<Checked> {
        std::optional<SegmentEntry> entry = decode_entry(got.view(), copy.offset, name.salt);
        if (!entry || entry->id != id) {
          lose(id, copy);
          return std::nullopt;
        }
        entry->label.run_id = name.run_id;
        entry->label.volume = name.volume;
        return Checked{*entry, got.slice(entry_header_bytes, entry->size)};
      }));
    });
  });
}

void CopyReader::read(const StoredCopy& copy, ByteRange range, std::function<void(Result<Bytes>)> done) {
  const uint64_t cost = range.size() + read_overhead_bytes;
  reading_bytes_ += cost;
  disk_.read(inventory_.find_segment(copy.segment)->name.file(),
             {copy.offset + range.begin, copy.offset + range.end},
             [this, cost, id = copy.segment, done = std::move(done)](Result<Bytes> bytes) {
               reading_bytes_ -= cost;
               if (Segment* segment = inventory_.find_segment(id); segment != nullptr && !bytes) {
                 segment->suspect = true;
               }
               done(std::move(bytes));
             });
}

void CopyReader::lose(const BlobId& id, const StoredCopy& copy) {
  // The blob may have been written again, or released, while it was being read.
  Segment* segment = inventory_.find_segment(copy.segment);
  if (inventory_.segment_of(id) == copy.segment && segment->place_of(id).value_or(copy) == copy) {
    segment->suspect = true;
    inventory_.lose(id);
  }
}

}  // namespace pluck
