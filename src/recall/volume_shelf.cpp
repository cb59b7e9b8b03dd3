#include "recall/volume_shelf.h"

#include <numeric>
#include <ranges>

#include "archive/path_facts.h"
#include "recall/bad_blocks.h"

namespace pluck {
namespace {

constexpr size_t max_open_volumes = 16;
constexpr size_t max_shelves = 64;
/// A scan reads its pages ahead of its packs, and a record may be saved in the next volume's pages.
constexpr size_t near_volumes = 2;

/// Zeros if it is not there.
std::array<int64_t, 4> state_of_folder(const std::filesystem::path& folder) {
  const PathFacts facts = look_at(folder);
  return {static_cast<int64_t>(facts.device), static_cast<int64_t>(facts.inode),
          static_cast<int64_t>(facts.changed_ns)};
}

}  // namespace

std::optional<size_t> last_begun_by(PageNumber page, size_t count,
                                    absl::FunctionRef<std::optional<PageNumber>(size_t)> beginning_of) {
  std::optional<size_t> last;
  for (Range<size_t> left{0, count}; !left.empty();) {
    const size_t middle = std::midpoint(left.begin, left.end);
    size_t next = middle;
    std::optional<PageNumber> beginning;
    while (!beginning && next < left.end) {
      beginning = beginning_of(next++);
    }
    if (beginning && *beginning <= page) {
      last = next - 1;
      left.begin = next;
    } else {
      left.end = middle;
    }
  }
  return last;
}

void VolumeShelf::turn_to(const std::shared_ptr<const RunPlace>& place) {
  const std::array<int64_t, 4> state = state_of_folder(run_path(folder_, place->run));
  const bool has_changed = std::exchange(listed_as_, state) != state;
  if (!std::exchange(trouble_, std::nullopt) && place == place_ && !has_changed) {
    return;
  }
  std::vector<Volume> earlier = std::exchange(all_, {});
  if (place_ && place_->as_of.era != place->as_of.era) {
    earlier.clear();
  }
  place_ = place;
  open_.clear();
  std::vector<VolumeName> names;
  std::ranges::transform(place->loose, std::back_inserter(names), &FoundVolume::name);
  if (names.empty()) {
    names = volumes_of(folder_, place->run)
                .map_error([this](const Error& error) { trouble_ = error; })
                .value_or(names);
  }
  std::ranges::stable_sort(names, {}, &VolumeName::number);
  for (const VolumeName& name : names) {
    if (all_.empty() || all_.back().number() != name.number) {
      all_.emplace_back();
    }
    all_.back().names.push_back(name);
  }
  volumes_ = {all_.begin(), std::ranges::lower_bound(all_, first_dump_volume, {}, &Volume::number)};
  dumps_ = std::span(all_).subspan(volumes_.size());
  for (Volume& known : earlier) {
    const auto same = std::ranges::lower_bound(all_, known.number(), {}, &Volume::number);
    if (known.outline && same != all_.end() && same->names == known.names) {
      *same = std::move(known);
    }
  }
}

std::vector<FoundVolume> VolumeShelf::load(const Volume& volume) {
  std::vector<FoundVolume> found;
  std::ranges::copy_if(place_->loose, std::back_inserter(found),
                       [&](const FoundVolume& each) { return each.name.number == volume.number(); });
  for (const VolumeName& name : found.empty() ? volume.names : std::span<const VolumeName>()) {
    found.emplace_back(folder_, find_volume(folder_, name), name, load_volume_manifest(folder_, name));
    if (const Result<VolumeManifest>& manifest = found.back().manifest; !manifest && !is_lost(manifest)) {
      const std::filesystem::path file = found.back().path / manifest_file_name;
      if (!place_->bad_blocks || !place_->bad_blocks->pass_over(file, manifest.error())) {
        trouble_ = manifest.error();
      }
    }
  }
  std::erase_if(found, [this](const FoundVolume& each) { return !each.manifest || !place_->is_own(each); });
  return found;
}

VolumeShelf::Outline VolumeShelf::outline_of(std::span<const FoundVolume> found) {
  const VolumeManifest& first = *found.front().manifest;
  Outline outline{first.pages, first.run.head, first.is_last()};
  for (const FoundVolume& volume : found) {
    outline.is_ambiguous = outline.is_ambiguous || volume.name.era != first.name.era;
    outline.pages.begin = std::min(outline.pages.begin, volume.manifest->pages.begin);
    outline.dumps.add(volume.manifest->dumps);
    for (const VolumeFile& file : volume.manifest->files) {
      for (const BlobSpan& span : file.spans) {
        Range<uint64_t>& all = outline.serials.try_emplace(span.writer, span.first, span.first).first->second;
        all = {std::min(all.begin, span.first), std::max(all.end, span.last + 1)};
      }
    }
  }
  return outline;
}

FolderReader& VolumeShelf::open(Volume& volume) {
  if (const auto known = std::ranges::find(open_, volume.number(), &OpenVolume::number);
      known != open_.end()) {
    open_.splice(open_.begin(), open_, known);
    return known->reader;
  }
  std::vector<FoundVolume> found = load(volume);
  volume.was_read = true;
  volume.outline = found.empty() ? std::nullopt : std::optional(outline_of(found));
  if (open_.size() == max_open_volumes) {
    open_.pop_back();
  }
  return open_.emplace_front(volume.number(), std::move(found), files_, place_->bad_blocks.get()).reader;
}

const std::optional<VolumeShelf::Outline>& VolumeShelf::outline(Volume& volume) {
  if (!volume.was_read) {
    open(volume);
  }
  return volume.outline;
}

std::optional<size_t> VolumeShelf::volume_with(PageNumber page) {
  return last_begun_by(page, volumes_.size(), [this](size_t place) {
    const std::optional<Outline>& known = outline(volumes_[place]);
    return known ? std::optional(known->pages.begin) : std::nullopt;
  });
}

/// Any earlier one may have it then, since a volume ends only once its last record is saved.
bool VolumeShelf::lacks_volume_with(PageNumber page) {
  const std::optional<size_t> place = volume_with(page);
  const std::optional<Outline>* known = place ? &outline(volumes_[*place]) : nullptr;
  return known != nullptr && *known && !(*known)->is_last && page >= (*known)->pages.end;
}

bool VolumeShelf::any_holder(const Sought& sought, absl::FunctionRef<bool(FolderReader&)> is_enough) {
  const BlobId& id = sought.ref.id;
  const auto has_it = [&](Volume& volume) {
    const std::optional<Outline>& known = outline(volume);
    return known && known->serials.contains(id.writer) && known->serials.at(id.writer).contains(id.serial) &&
           is_enough(open(volume));
  };
  if (DumpSeries::of(id) || volumes_.empty()) {
    return std::ranges::any_of(dumps_, has_it);
  }
  const size_t nearest = sought.near == PageNumber{} ? volumes_.size() : volume_with(sought.near).value_or(0);
  const bool is_thorough =
      sought.is_thorough || (sought.near != PageNumber{} && lacks_volume_with(sought.near));
  const auto does = [&](size_t place, size_t distance) {
    return place < volumes_.size() && (volumes_[place].was_read || distance <= near_volumes || is_thorough) &&
           has_it(volumes_[place]);
  };
  for (size_t distance = 0; distance <= volumes_.size(); ++distance) {
    if ((distance <= nearest && does(nearest - distance, distance)) ||
        (distance > 0 && does(nearest + distance, distance))) {
      return true;
    }
  }
  return sought.is_thorough && std::ranges::any_of(dumps_, has_it);
}

Result<Bytes> VolumeShelf::read(const Sought& sought) {
  const BlobRef& ref = sought.ref;
  const bool is_part = sought.range != ByteRange{0, ref.size};
  const BlobSource::Read read = is_part ? BlobSource::Read{sought.range, [](const Bytes&) { return true; }}
                                        : BlobSource::Read::whole(ref);
  Result<Bytes> best = loss("the archive has no good copy");
  any_holder(sought, [&](FolderReader& reader) {
    const Result<> whole = is_part && sought.checks_whole ? reader.check_whole(ref) : Result<>();
    if (Result<Bytes> bytes = whole.and_then([&] { return reader.read(ref, read); }); !is_lost(bytes)) {
      best = std::move(bytes);
    }
    return best.has_value();
  });
  return is_lost(best) && trouble_ ? tl::unexpected(*trouble_) : best;
}

Result<Page> VolumeShelf::read_page(const BlobRef& ref, PageNumber number) {
  return read({ref, {0, ref.size}, number}).and_then(std::bind_front(parse_page, ref));
}

bool VolumeShelf::lists(const Sought& sought) {
  return any_holder(sought, [&](FolderReader& reader) { return reader.lists(sought.ref); }) || trouble_;
}

Result<std::optional<Page>> VolumeShelf::newest_page(Range<PageNumber> pages) {
  std::optional<Page> newest;
  const std::optional<size_t> last = pages.empty() ? std::nullopt : volume_with(pages.end - 1);
  const bool is_thorough = last && lacks_volume_with(pages.end - 1);
  for (Volume& volume : std::span(volumes_).first(last ? *last + 1 : 0) | std::views::reverse) {
    const std::optional<Outline>& known = outline(volume);
    if (known && known->pages.end <= pages.begin) {
      if (is_thorough) {
        continue;
      }
      break;
    }
    Result<std::optional<Page>> found = open(volume).newest_page(pages);
    PLUCK_TRY(found);
    if (std::optional<Page>& page = *found) {
      pages.begin = page->header.number + 1;
      newest = std::move(page);
    }
  }
  return trouble_ ? tl::unexpected(*trouble_) : Result<std::optional<Page>>(std::move(newest));
}

Result<std::vector<Page>> VolumeShelf::dump_pages(const RangeSet<uint64_t>& numbers) {
  std::vector<Page> pages;
  for (Volume& volume : dumps_) {
    const std::optional<Outline>& known = outline(volume);
    for (auto left = known && known->dumps.overlaps(numbers) ? known->pages : Range<PageNumber>();
         !left.empty();) {
      Result<std::optional<Page>> found = open(volume).newest_page(left);
      PLUCK_TRY(found);
      std::optional<Page>& page = *found;
      left.end = page ? page->header.number : left.begin;
      if (page && page->header.contents.saved.contains(trigger_id(place_->run, 0))) {
        pages.push_back(std::move(*page));
      }
    }
  }
  return pages.empty() && trouble_ ? tl::unexpected(*trouble_) : Result<std::vector<Page>>(std::move(pages));
}

Result<std::optional<LabelledBlob>> VolumeShelf::find_forerunner(const BlobId& head) {
  std::vector<BlobEntry> entries;
  const auto rank = [&](const BlobEntry& entry) { return rank_as_forerunner(head, entry.id); };
  for (Volume& volume : dumps_) {
    if (const std::optional<Outline>& known = outline(volume);
        !known || !known->serials.contains(head.writer)) {
      continue;
    }
    open(volume);
    for (const RunVolumes::File& file : open_.front().pooled.files()) {
      if (std::ranges::count(file.listed->spans, head.writer, &BlobSpan::writer) == 0) {
        continue;
      }
      const Result<std::vector<BlobEntry>> its =
          files_.entries(file, [](const Error& error) { return error.kind == Error::Kind::lost; });
      PLUCK_TRY(its);
      std::ranges::copy_if(*its, std::back_inserter(entries),
                           [&](const BlobEntry& entry) { return rank(entry) > 0; });
    }
  }
  std::ranges::sort(entries, std::greater(), rank);
  for (const BlobEntry& entry : entries) {
    const BlobRef ref{entry.id, entry.size, entry.checksum};
    if (const Result<Bytes> bytes = read({ref, {0, ref.size}}); !is_lost(bytes)) {
      return bytes.map([&](const Bytes& /*sound*/) { return std::optional(LabelledBlob{ref}); });
    }
  }
  return trouble_ ? tl::unexpected(*trouble_) : Result<std::optional<LabelledBlob>>();
}

std::optional<PageNumber> VolumeShelf::first_page() {
  for (Volume& volume : volumes_) {
    if (const std::optional<Outline>& known = outline(volume)) {
      return known->pages.begin;
    }
  }
  return std::nullopt;
}

std::optional<VolumeShelf::Sought> VolumeShelf::last_page_if_beside(PageNumber page) {
  // Another cluster or history may have volumes with higher numbers.
  const auto newest_first = volumes_ | std::views::reverse;
  const auto own =
      std::ranges::find_if(newest_first, [this](Volume& each) { return outline(each).has_value(); });
  if (own == newest_first.end()) {
    return std::nullopt;
  }
  const std::optional<Outline>& first = outline(volumes_.front());
  const std::optional<Outline>& last = outline(*own);
  const bool is_before = volumes_.front().number() == 1 && first && page < first->pages.begin;
  if (!last || last->is_ambiguous || !(is_before || (last->is_last && page >= last->pages.end))) {
    return std::nullopt;
  }
  return Sought{last->head, {0, last->head.size}, last->pages.end - 1};
}

VolumeShelf& Shelves::of(const std::shared_ptr<const RunPlace>& place) {
  if (shelves_.size() == max_shelves && !shelves_.contains(place->run)) {
    shelves_.clear();
  }
  VolumeShelf& shelf = shelves_.try_emplace(place->run, folder_, files_).first->second;
  shelf.turn_to(place);
  return shelf;
}

}  // namespace pluck
