#include "storage/locator.h"

namespace pluck {

void Locator::locate(const BlobId& id, Done done) {
  const std::optional<SegmentId> holder = inventory_.segment_of(id);
  if (!holder) {
    done(std::nullopt);
    return;
  }
  const Segment& segment = *inventory_.find_segment(*holder);
  if (segment.places) {
    done(segment.place_of(id));
    return;
  }
  const ByteRange slice = segment.footer.value().slice_for(id);
  const FooterCache::Key key{*holder, slice.begin};
  const bool is_cached = cache_.contains(key);
  if (const std::optional<StoredCopy> copy = is_cached ? cache_.find(key, id, world_.now()) : std::nullopt) {
    done(copy);
    return;
  }
  Askers& askers = is_cached ? scan(*holder) : read_slice(key, segment.name, slice);
  askers.emplace_back(id, std::move(done));
  ++waiting_;
}

Locator::Askers& Locator::read_slice(const FooterCache::Key& key, const SegmentName& name, ByteRange slice) {
  const auto [reading, is_new] = readings_.try_emplace(key);
  if (is_new) {
    disk_.read(name.file(), slice, [this, key, slice, salt = name.salt](const Result<Bytes>& bytes) {
      const bool is_whole = bytes && bytes->size() == slice.size();
      const auto entries = is_whole ? decode_headers(bytes->view(), salt) : std::nullopt;
      // A bad slice lists nothing, which leads to a scan.
      cache_.add(key, entries ? std::span(*entries) : std::span<const SegmentEntry>(), world_.now());
      ask_again(std::move(readings_.extract(key).mapped()), std::nullopt);
    });
  }
  return reading->second;
}

Locator::Askers& Locator::scan(SegmentId segment) {
  auto scan = scans_.find(segment);
  if (scan == scans_.end()) {
    scan = scans_.emplace(segment, Scan{{disk_, inventory_, segment, SegmentCheck::Mode::open, true}}).first;
    scan->second.check.keep_going();
  }
  return scan->second.askers;
}

void Locator::ask_again(Askers askers, const std::optional<Error>& error) {
  waiting_ -= askers.size();
  for (auto& [id, done] : askers) {
    if (error && !inventory_.segment_of(id)) {
      done(tl::unexpected(*error));
    } else {
      locate(id, std::move(done));
    }
  }
}

void Locator::step() {
  for (auto next = scans_.begin(); next != scans_.end();) {
    if (const auto scan = next++; !scan->second.check.keep_going()) {
      auto finished = scans_.extract(scan);
      ask_again(std::move(finished.mapped().askers), finished.mapped().check.error());
    }
  }
  cache_.forget_unused(world_.now());
}

}  // namespace pluck
