#include "sim/manifest_trail.h"

namespace pluck::sim {

void ManifestTrail::add(const DumpSaved& dump) {
  for (const ManifestRef& head : dump.manifests) {
    unread_.push_back({head.blob, true});
  }
}

std::optional<BlobRef> ManifestTrail::next() const {
  return unread_.empty() ? std::nullopt : std::optional(unread_.back().blob);
}

void ManifestTrail::take(const Bytes* bytes) {
  const auto [blob, is_head] = unread_.back();
  unread_.pop_back();
  packs_.push_back({blob});
  const Result<DumpManifest> manifest =
      bytes != nullptr ? parse_dump_manifest(bytes->view()) : failure("lost");
  if (!manifest) {
    lost_.insert(blob.checksum);
  }
  if (!manifest || !read_.insert(blob.checksum).second) {
    return;
  }
  std::ranges::transform(manifest->packs, std::back_inserter(packs_), &DumpPack::pack);
  for (const EarlierManifest& earlier : is_head ? manifest->earlier : std::vector<EarlierManifest>()) {
    unread_.push_back({earlier.blob});
  }
}

}  // namespace pluck::sim
