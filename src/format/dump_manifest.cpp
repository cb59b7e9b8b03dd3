#include "format/dump_manifest.h"

#include "format/codec.h"

namespace pluck {
namespace {

constexpr uint64_t top_bit = uint64_t{1} << 63;
constexpr uint64_t most_readouts = DumpSeries::max_readouts;
constexpr uint64_t most_series = top_bit / most_readouts;

uint64_t first_writer(DumpSeries series) {
  return series.code % most_series * most_readouts;
}

void widen(SampleRange& hull, SampleRange range) {
  hull = hull.empty() ? range : SampleRange{std::min(hull.begin, range.begin), std::max(hull.end, range.end)};
}

template <class T>
bool is_sound(const RangeSet<T>& set) {
  const auto touch = [](Range<T> a, Range<T> b) { return b.begin <= a.end; };
  return std::ranges::none_of(set.ranges, &Range<T>::empty) &&
         std::ranges::adjacent_find(set.ranges, touch) == set.ranges.end();
}
bool is_sound(SampleRange range) {
  return range.begin.value >= 0 && !range.empty() && range.end.value <= nanoseconds(end_of_time);
}
bool is_sound(const LinkStretch& stretch) {
  return !stretch.links.empty() && is_sound(stretch.links) && is_sound(stretch.range);
}
bool is_sound(const EarlierManifest& earlier) {
  return is_sound(earlier.range) && earlier.blob.size <= max_blob_bytes;
}
bool is_sound(const DumpPack& entry) {
  const PackRef& pack = entry.pack;
  return is_sound(entry.stretch) && pack.index_size <= pack.blob.size && pack.blob.size <= max_blob_bytes;
}
bool is_sound(const Gap& gap) {
  return is_sound(gap.range);
}

template <class T>
bool are_sound(const std::vector<T>& list) {
  return std::ranges::all_of(list, [](const T& each) { return is_sound(each); });
}

}  // namespace

SampleRange DumpManifest::own_range() const {
  SampleRange hull;
  for (const DumpPack& entry : packs) {
    widen(hull, entry.stretch.range);
  }
  for (const Gap& gap : gaps) {
    widen(hull, gap.range);
  }
  return hull;
}

ManifestRef DumpManifest::as_head(const BlobRef& blob) const {
  ManifestRef head{.blob = blob};
  for (const LinkStretch& stretch : covered) {
    head.links.add(stretch.links);
    widen(head.samples, stretch.range);
  }
  return head;
}

Result<DumpManifest> parse_dump_manifest(ByteView bytes) {
  uint32_t format = 0;
  Decoder(bytes).get(format);
  if (format > dump_manifest_format) {
    return failure("a dump's manifest has format {}, which needs a later Pluck", format);
  }
  std::optional<DumpManifest> manifest = decode<DumpManifest>(bytes, stored_version);
  if (!manifest || format == 0 || !are_sound(manifest->earlier) || !are_sound(manifest->covered) ||
      !is_sound(manifest->blobs) || !are_sound(manifest->packs) || !are_sound(manifest->gaps)) {
    return failure("a dump's manifest is malformed");
  }
  return std::move(*manifest);
}

uint64_t rank_as_forerunner(const BlobId& head, const BlobId& other) {
  constexpr uint64_t counts = DumpSeries::max_count;
  if (other.writer != head.writer || !DumpSeries::is_manifest(other) ||
      DumpSeries::count_of(other) >= DumpSeries::count_of(head)) {
    return 0;
  }
  return 1 + DumpSeries::count_of(other) + (other.serial / counts == head.serial / counts ? counts : 0);
}

std::optional<BlobRef> twin_after(std::span<const ManifestRef> heads, const BlobId& head) {
  const auto found =
      std::ranges::adjacent_find(heads, [&](const ManifestRef& first, const ManifestRef& next) {
        return first.blob.id == head && first.blob.checksum == next.blob.checksum;
      });
  return found == heads.end() ? std::nullopt : std::optional(std::next(found)->blob);
}

DumpSeries DumpSeries::of(VolumeId volume, RunId run_id) {
  const std::array<uint64_t, 2> facts{volume.value, run_id.value};
  return {static_cast<uint64_t>(checksum(std::as_bytes(std::span(facts)))) % most_series};
}

std::optional<DumpSeries> DumpSeries::of(const BlobId& id) {
  return id.serial < top_bit ? std::nullopt : std::optional(DumpSeries{id.writer % top_bit / most_readouts});
}

bool DumpSeries::is_manifest(const BlobId& id) {
  return of(id) && id.writer < top_bit;
}

BlobId DumpSeries::manifest(uint32_t readout, uint64_t drawn, uint32_t count) const {
  PLUCK_CHECK(readout < most_readouts && count + 1 < max_count);
  return {first_writer(*this) + readout, top_bit | (drawn * max_count) | count};
}

BlobId DumpSeries::pack(uint32_t readout, uint64_t drawn, uint32_t count) const {
  const BlobId id = manifest(readout, drawn, count);
  return {top_bit | id.writer, id.serial};
}

Range<BlobId> DumpSeries::manifests_of(uint32_t readout) const {
  const uint64_t writer = first_writer(*this) + readout % most_readouts;
  return {{writer, top_bit}, {writer, UINT64_MAX}};
}

Range<BlobId> DumpSeries::manifests() const {
  return {manifests_of(0).begin, manifests_of(most_readouts - 1).end};
}

Range<BlobId> DumpSeries::packs() const {
  return {packs_of(0).begin, packs_of(most_readouts - 1).end};
}

Range<BlobId> DumpSeries::packs_of(uint32_t readout) const {
  const auto [begin, end] = manifests_of(readout);
  return {{top_bit | begin.writer, begin.serial}, {top_bit | end.writer, end.serial}};
}

}  // namespace pluck
