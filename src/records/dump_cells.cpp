#include "records/dump_cells.h"

#include "format/writer_overlaps.h"

namespace pluck {
namespace {

/// It takes a module of one of slices_of(), and fits the smallest cache of a SampleReader.
constexpr uint64_t max_cell_bytes = 24U << 20;
constexpr size_t cells_ahead = 64;

/// Those that the manifests list on these links, less what a second writer has stored. Any of them may have
/// the gaps of another's packs, so that counts only if all could be read.
std::vector<Gap> gaps_in(std::span<const ManifestCache::Held> entries, size_t heads, LinkRange links,
                         SampleRange samples) {
  const bool has_all =
      std::ranges::all_of(entries, [](const auto& entry) { return entry->outcome->has_value(); });
  std::vector<Gap> gaps;
  for (const ManifestCache::Held& entry : entries) {
    if (const Result<DumpManifest>& manifest = entry->outcome.value()) {
      std::ranges::copy_if(manifest->gaps, std::back_inserter(gaps), [&](const Gap& gap) {
        return links.contains(gap.link) && gap.range.overlaps(samples);
      });
    }
  }
  for (const ManifestCache::Held& head : entries.first(has_all && !gaps.empty() ? heads : 0)) {
    WriterOverlaps overlaps(head->blob.id, head->outcome->value());
    for (const ManifestCache::Held& entry : entries) {
      overlaps.visit(entry->blob.id, entry->outcome->value());
    }
    take_out_stored(gaps, overlaps.stored());
  }
  return gaps_within(samples, gaps);
}

}  // namespace

bool DumpCells::Pending::has_all() {
  while (arrived < manifests.size() && manifests[arrived]->outcome) {
    ++arrived;
  }
  return arrived == manifests.size();
}

std::optional<DumpCells::Cell> DumpCells::next() {
  while (pending_.size() < cells_ahead && (cutting_ || !dumps_.empty())) {
    cut_next();
  }
  for (; opened_ < pending_.size() && has_heads(pending_[opened_]); ++opened_) {
    open_earlier(pending_[opened_]);
  }
  if (opened_ == 0 || !pending_.front().has_all()) {
    return std::nullopt;
  }
  name_packs(pending_.front());
  std::optional<Cell> cell = std::move(pending_.front().cell);
  pending_.pop_front();
  --opened_;
  return cell;
}

void DumpCells::cut_next() {
  Pending& next = pending_.emplace_back();
  next.cell.is_first = !cutting_;
  if (!cutting_) {
    cutting_ = std::make_shared<const Record>(std::move(dumps_.front()));
    dumps_.pop_front();
    uncut_links_ = cutting_->links(detector_);
    std::ranges::reverse(uncut_links_);
    uncut_from_ = detector_.sample_from(cutting_->stretch().begin);
  }
  const SampleRange all = detector_.samples_in(cutting_->stretch());
  next.samples = all;
  if (!uncut_links_.empty()) {
    LinkRange& links = uncut_links_.back();
    next.links = links;
    if (detector_.module_bytes(all) > max_cell_bytes) {
      const auto most = static_cast<int64_t>(max_cell_bytes / detector_.sample_bytes());
      next.links.end = links.begin + 1;
      next.samples = all & SampleRange{uncut_from_, uncut_from_ + most};
    }
    const bool ends_links = next.samples.end == all.end;
    uncut_from_ = ends_links ? all.begin : next.samples.end;
    links.begin = ends_links ? next.links.end : links.begin;
    if (links.empty()) {
      uncut_links_.pop_back();
    }
  }
  std::optional<Checksum> last;
  for (const ManifestRef& head : cutting_->dump->manifests) {
    const bool is_twin = std::exchange(last, head.blob.checksum) == head.blob.checksum;
    if (!is_twin && head.samples.overlaps(next.samples) && head.links.overlaps(next.links)) {
      next.manifests.push_back(manifests_.open(head.blob));
    }
  }
  next.cell.record = record_of(next.links, next.samples);
  next.cell.is_last = uncut_links_.empty();
  next.cell.whole = next.cell.is_last ? std::exchange(cutting_, nullptr) : cutting_;
}

Record DumpCells::record_of(LinkRange links, SampleRange samples) const {
  Record record{.accepted = {.trigger = cutting_->accepted.trigger}, .saved = true};
  record.accepted.decision.t = detector_.time_of(samples.begin);
  record.accepted.decision.after = detector_.sample_period * samples.size();
  record.excerpt.links.add(links);
  if (!links.empty()) {
    record.accepted.modules = {detector_.module_of(links.begin)};
  }
  for (LinkId link = links.begin; link < links.end; ++link) {
    std::ranges::copy(gaps_within(samples, cutting_->missing_on(link)), std::back_inserter(record.missing));
  }
  return record;
}

/// A twin takes the place of a head that is lost. If that is lost too, its forerunner is awaited.
bool DumpCells::has_heads(Pending& pending) {
  const auto is_gone = [](const ManifestCache::Held& head) {
    return head->outcome && is_lost(*head->outcome);
  };
  bool has_all = true;
  for (ManifestCache::Held& head : pending.manifests) {
    if (is_gone(head)) {
      const std::optional<BlobRef> twin = twin_after(pending.cell.whole->dump->manifests, head->blob.id);
      head = twin ? manifests_.open(*twin) : head;
    }
    has_all = (is_gone(head) ? manifests_.open_forerunner(*head) : head)->outcome && has_all;
  }
  return has_all;
}

void DumpCells::open_earlier(Pending& pending) {
  pending.heads = pending.manifests.size();
  for (ManifestCache::Held head : std::vector(pending.manifests)) {
    if (head->forerunner) {
      head = pending.manifests.emplace_back(head->forerunner);
    }
    const Result<DumpManifest>& manifest = head->outcome.value();
    for (const EarlierManifest& earlier : manifest ? manifest->earlier : std::span<const EarlierManifest>()) {
      if (earlier.range.overlaps(pending.samples)) {
        pending.manifests.push_back(manifests_.open(earlier.blob));
      }
    }
  }
}

void DumpCells::name_packs(Pending& pending) {
  Record& record = pending.cell.record;
  for (const ManifestCache::Held& entry : pending.manifests) {
    const Result<DumpManifest>& manifest = entry->outcome.value();
    if (!manifest) {
      // It stands in for its packs, which are then as lost, or as far out of reach, as it is.
      record.packs.push_back({entry->blob, entry->blob.size, entry->blob.checksum});
      pending.cell.lacks_manifest = true;
      if (!is_lost(manifest)) {
        pending.cell.out_of_reach = manifest.error();
      }
      continue;
    }
    for (const DumpPack& listed : manifest->packs) {
      if (listed.stretch.range.overlaps(pending.samples) && listed.stretch.links.overlaps(pending.links)) {
        record.packs.push_back(listed.pack);
      }
    }
  }
  if (pending.cell.whole->dump->has_more_gaps) {
    std::ranges::copy(gaps_in(pending.manifests, pending.heads, pending.links, pending.samples),
                      std::back_inserter(record.missing));
  }
  merge_gaps(record.missing);
}

}  // namespace pluck
