#include "dump/share_writer.h"

namespace pluck {
namespace {

constexpr Duration longest_slice = 250ms;
constexpr Duration look_interval = 5ms;
constexpr Duration manifest_interval = 1s;
/// For samples that are about to leave the ring, and would be copied to the hold area for their claim's sake.
constexpr Duration urgent_manifest_interval = 100ms;
/// At ten links of 200 MB/s, they last for a sync of 0.1 s.
constexpr size_t most_in_hand = 48;
/// A writer that is in no danger goes this much faster than its links, so that other packs do not queue
/// behind its own. No disk notices the least rate, in bytes a second.
constexpr double catching_up = 1.25;
constexpr double least_rate = 256e6;

}  // namespace

ShareWriter::ShareWriter(DumpTools tools, ShareCensus& census, ShareClock& clock, const ShareName& name,
                         ManifestChain chain, uint32_t count)
    : tools_(tools),
      clock_(clock),
      readout_(name.readout),
      series_(DumpSeries::of(name.volume, name.run_id)),
      blobs_(tools, census,
             {.run = run_of(name.volume), .run_id = name.run_id, .volume = number_of(name.volume)}),
      chain_(std::move(chain)),
      drawn_(tools.world.random()),
      manifests_(count),
      slice_samples_(std::clamp<int64_t>(
          std::min(longest_slice, tools.config.buffer / 4) / tools.config.detector.sample_period, 1,
          most_pack_samples(tools.config.detector))) {}

void ShareWriter::want(const SamplesByLink& wanted) {
  if (wanted == wanted_) {
    return;
  }
  wanted_ = wanted;
  to_do_ = wanted - chain_.taken() - SamplesByLink(in_hand_);
  next_look_ = {};
}

bool ShareWriter::join(const ManifestChain::Head& other, bool is_another_pass) {
  if (is_storing_manifest_) {
    return false;
  }
  chain_.join(other, is_another_pass);
  manifests_ = std::max(manifests_, DumpSeries::count_of(other.blob.id) + 1);
  to_do_ = to_do_ - chain_.taken();
  manifest_due_ = {};
  return true;
}

void ShareWriter::add_mark(const Gap& mark) {
  chain_.add(std::nullopt, {&mark, 1});
  manifest_due_ = {};
}

bool ShareWriter::is_idle() const {
  return !blobs_.is_storing_again() && to_do_.empty() && in_hand_.empty() && !is_storing_manifest_ &&
         !chain_.needs_manifest();
}

/// A window may begin long before the rings. Slice by slice, that part would outlast the samples behind it.
void ShareWriter::list_what_is_gone() {
  const Config& config = tools_.config;
  const SampleIndex oldest =
      config.detector.sample_from(std::max(tools_.source.clock() - config.ring_length(), DetectorTime{}));
  std::vector<Gap> gaps;
  for (const auto& [link, set] : to_do_.sets()) {
    if (oldest - set.ranges.front().begin <= slice_samples_) {
      continue;
    }
    for (const SampleSet parts = set & clock_.settled(link); SampleRange part : parts.ranges) {
      part.end = std::min(part.end, oldest);
      for (std::optional<Gap> gap;
           part.size() > slice_samples_ && (gap = tools_.source.leading_gap(link, part));
           part.begin = gap->range.end) {
        gaps.push_back(*gap);
      }
    }
  }
  for (const Gap& gap : gaps) {
    const LinkStretch stretch{{{{gap.link, gap.link + 1}}}, gap.range};
    to_do_.remove(stretch);
    finish(stretch, std::nullopt, {&gap, 1});
  }
}

std::optional<LinkStretch> ShareWriter::oldest_ready() const {
  const int64_t most_samples = most_pack_samples(tools_.config.detector);
  std::optional<LinkStretch> oldest;
  int64_t samples = 0;
  for (const auto& [link, set] : to_do_.sets()) {
    const SampleRange slice = clock_.first_settled(link, set, slice_samples_).value_or(SampleRange{});
    if (slice.empty() || (oldest && slice > oldest->range)) {
      continue;
    }
    if (!oldest || slice < oldest->range) {
      oldest = {{}, slice};
      samples = 0;
    }
    samples += slice.size();
    if (samples <= most_samples) {
      oldest->links.add({link, link + 1});
    }
  }
  return oldest;
}

Instant ShareWriter::step() {
  const Instant now = tools_.world.now();
  if (now >= next_look_ && !to_do_.empty()) {
    clock_.look();
    list_what_is_gone();
  }
  while (now >= next_look_ && in_hand_.size() < most_in_hand && tools_.packer.has_room() &&
         !chain_.is_full()) {
    if (const std::optional<LinkStretch> stretch = oldest_ready()) {
      begin(*stretch);
      next_look_ = std::max(next_look_, now - look_interval) + time_for(*stretch);
    } else {
      next_look_ = now + std::max(look_interval, slice_samples_ * tools_.config.detector.sample_period / 8);
    }
  }
  if (is_manifest_due()) {
    store_manifest();
  }
  // Whatever else holds it up ends with an event.
  const bool awaits_manifest = chain_.needs_manifest() && !is_storing_manifest_;
  return std::min(to_do_.empty() || now >= next_look_ ? never : next_look_,
                  awaits_manifest ? manifest_due_ : never);
}

/// Samples in the last eighth of the buffer are not paced.
Duration ShareWriter::time_for(const LinkStretch& stretch) const {
  const Geometry& detector = tools_.config.detector;
  const int64_t behind =
      tools_.source.ring_of(stretch.links.ranges.front().begin).written() - stretch.range.begin;
  if (behind > tools_.config.buffer * 7 / 8 / detector.sample_period) {
    return 0s;
  }
  const double rate =
      std::max(catching_up * static_cast<double>(wanted_.sets().size()) / seconds(detector.sample_period),
               least_rate / static_cast<double>(detector.sample_bytes()));
  return from_seconds(static_cast<double>(length_of(stretch.links) * stretch.range.size()) / rate);
}

void ShareWriter::begin(const LinkStretch& stretch) {
  to_do_.remove(stretch);
  in_hand_.push_back(stretch);
  tools_.packer.pack(stretch, [this, stretch, alive = std::weak_ptr(alive_)](PackedStretch packed) {
    if (!alive.expired()) {
      store(stretch, std::move(packed));
    }
  });
}

void ShareWriter::store(const LinkStretch& stretch, PackedStretch packed) {
  if (packed.parts.empty()) {
    finish(stretch, std::nullopt, packed.gaps);
    return;
  }
  if (packs_ == DumpSeries::max_count / 2) {
    drawn_ = tools_.world.random();
    packs_ = 0;
  }
  std::vector<Bytes> parts = std::exchange(packed.parts, {});
  const Checksum sum = packed.pack.blob.checksum;
  blobs_.put(series_.pack(readout_, drawn_, packs_++), std::move(parts), sum, stretch,
             [this, stretch, packed = std::move(packed)](const BlobRef& ref) {
               finish(stretch, DumpPack{stretch, {ref, packed.pack.index_size, packed.pack.index_checksum}},
                      packed.gaps);
             });
}

void ShareWriter::finish(const LinkStretch& stretch, std::optional<DumpPack> pack,
                         std::span<const Gap> gaps) {
  std::erase(in_hand_, stretch);
  chain_.add(std::move(pack), gaps);
  const Config& config = tools_.config;
  const Duration age = tools_.world.clock() - config.detector.time_of(stretch.range.begin);
  const Duration wait = std::clamp(config.buffer / 2 - age, urgent_manifest_interval, manifest_interval);
  manifest_due_ = std::min(manifest_due_, tools_.world.now() + wait);
}

bool ShareWriter::is_manifest_due() const {
  return !is_storing_manifest_ && chain_.needs_manifest() &&
         (tools_.world.now() >= manifest_due_ || chain_.is_full() || (to_do_.empty() && in_hand_.empty()));
}

void ShareWriter::store_manifest() {
  is_storing_manifest_ = true;
  DumpManifest manifest = chain_.draft();
  manifest_due_ = chain_.needs_manifest() ? Instant{} : never;
  const Bytes bytes = encode(manifest, stored_version);
  blobs_.put(series_.manifest(readout_, drawn_, manifests_++), {bytes}, checksum(bytes.view()), bytes,
             [this, manifest = std::move(manifest)](const BlobRef& ref) {
               chain_.go_on_from({ref, manifest});
               is_storing_manifest_ = false;
             });
}

/// It has the head's count, so a search may go on from either.
void ShareWriter::store_twin() {
  PLUCK_CHECK(is_idle());
  is_storing_manifest_ = true;
  const ManifestChain::Head& head = chain_.head().value();
  const Bytes bytes = encode(head.manifest, stored_version);
  const auto on_synced = [this](const BlobRef& ref) {
    chain_.set_twin(ref);
    is_storing_manifest_ = false;
  };
  blobs_.put(series_.manifest(readout_, tools_.world.random(), DumpSeries::count_of(head.blob.id)), {bytes},
             checksum(bytes.view()), bytes, on_synced, head.blob);
}

}  // namespace pluck
