#include "dump/manifest_chain.h"

#include "core/limit.h"
#include "format/share_messages.h"

namespace pluck {
namespace {

/// Of packs, and of gaps. Such a manifest has about 20 MB at most.
constexpr Limit most_entries{"entries of a manifest", 1U << 18, 4};

template <class T>
std::vector<T> take_some(std::vector<T>& list) {
  const auto end = list.begin() + static_cast<ptrdiff_t>(std::min(list.size(), most_entries()));
  std::vector<T> taken(std::make_move_iterator(list.begin()), std::make_move_iterator(end));
  list.erase(list.begin(), end);
  return taken;
}

SamplesByLink with(SamplesByLink covered, std::span<const DumpPack> packs, std::span<const Gap> gaps) {
  for (const DumpPack& entry : packs) {
    covered.add(entry.stretch);
  }
  for (const Gap& gap : gaps) {
    covered.add(gap.link, gap.range);
  }
  return covered;
}

void count_in(DumpManifest& totals, const BlobRef& blob) {
  totals.blobs.add(only(blob.id));
  totals.stored_bytes += blob.size;
}

void count_in(DumpManifest& totals, std::span<const DumpPack> packs, std::span<const Gap> gaps) {
  totals.covered = with(SamplesByLink(totals.covered), packs, gaps).stretches();
  for (const DumpPack& entry : packs) {
    count_in(totals, entry.pack.blob);
  }
}

}  // namespace

SamplesByLink ManifestChain::taken() const {
  return with(SamplesByLink(base_.covered), packs_, gaps_);
}

void ManifestChain::add(std::optional<DumpPack> pack, std::span<const Gap> gaps) {
  if (pack) {
    packs_.push_back(std::move(*pack));
  }
  gaps_.insert(gaps_.end(), gaps.begin(), gaps.end());
}

bool ManifestChain::is_full() const {
  return std::max(packs_.size(), gaps_.size()) >= most_entries() / 2;
}

DumpManifest ManifestChain::draft() {
  DumpManifest manifest = base_;
  merge_gaps(gaps_);
  manifest.gaps = take_some(gaps_);
  // A pack's stretch is covered only once its gaps are listed.
  if (gaps_.empty()) {
    manifest.packs = take_some(packs_);
  }
  count_in(manifest, manifest.packs, manifest.gaps);
  base_.covered = manifest.covered;
  is_rebuilt_ = false;
  return manifest;
}

void ManifestChain::go_on_from(Head head) {
  const DumpManifest& manifest = head.manifest;
  base_ = {.earlier = manifest.earlier,
           .covered = manifest.covered,
           .blobs = manifest.blobs,
           .stored_bytes = manifest.stored_bytes};
  name(head.blob, manifest);
  covered_ = SamplesByLink(manifest.covered);
  blobs_ = manifest.blobs;
  blobs_.add(only(head.blob.id));
  head_ = std::move(head);
  twin_.reset();
  awaits_joining_ = false;
}

void ManifestChain::set_twin(const BlobRef& twin) {
  PLUCK_CHECK(lacks_twin());
  twin_ = twin;
  blobs_.add(only(twin.id));
}

void ManifestChain::join(Head other, bool is_another_pass) {
  const SamplesByLink own = taken();
  if (own.empty()) {
    go_on_from(std::move(other));
    return;
  }
  const DumpManifest& manifest = other.manifest;
  SamplesByLink covered(manifest.covered);
  if ((covered - own).empty() && (!is_another_pass || (manifest.blobs - base_.blobs).empty())) {
    return;
  }
  for (const LinkStretch& stretch : base_.covered) {
    covered.add(stretch);
  }
  base_.covered = covered.stretches();
  std::ranges::copy_if(manifest.earlier, std::back_inserter(base_.earlier),
                       [this](const EarlierManifest& each) { return !base_.blobs.contains(each.blob.id); });
  base_.blobs.add(manifest.blobs);
  base_.stored_bytes += manifest.stored_bytes;
  name(other.blob, manifest);
  is_rebuilt_ = awaits_joining_ = true;
}

void ManifestChain::name(const BlobRef& blob, const DumpManifest& manifest) {
  if (const SampleRange range = manifest.own_range(); !range.empty()) {
    base_.earlier.push_back({range, blob, !manifest.gaps.empty()});
    count_in(base_, blob);
  }
}

void ManifestChain::salvage(const BlobRef& blob, const DumpManifest& manifest, const RangeSet<BlobId>& lost) {
  PLUCK_CHECK(!head_);
  const auto is_left = [&](const DumpPack& entry) { return !lost.contains(entry.pack.blob.id); };
  if (!lost.contains(blob.id) && std::ranges::all_of(manifest.packs, is_left)) {
    count_in(base_, manifest.packs, manifest.gaps);
    name(blob, manifest);
    is_rebuilt_ = !base_.earlier.empty();
  } else {
    std::ranges::copy_if(manifest.packs, std::back_inserter(packs_), is_left);
    add(std::nullopt, manifest.gaps);
  }
}

}  // namespace pluck
