#include "dump/dump_share.h"

#include <spdlog/spdlog.h>

#include "dump/share_gaps.h"
#include "format/writer_overlaps.h"

namespace pluck {
namespace {

constexpr Duration review_interval = 25ms;
constexpr Duration quick_census = 100ms;
constexpr Duration slow_census = 400ms;
/// Copies that have not advanced for this long may be on other nodes, or lost.
constexpr Duration standstill = 1s;
constexpr Duration trouble_after = 10s;
/// Older ones pass for those of earlier rings, which can only make a record incomplete.
constexpr size_t most_writers = 64;

uint64_t count_of(const RangeSet<BlobId>& blobs) {
  uint64_t count = 0;
  for (const Range<BlobId> names : blobs.ranges) {
    count += names.end.serial - names.begin.serial;
  }
  return count;
}

}  // namespace

DumpShare::DumpShare(DumpTools tools, const StandingShare& known)
    : tools_(tools),
      name_(known.name),
      began_(tools.world.now()),
      clock_(tools, known.schedule),
      census_(tools.world, tools.stores, DumpSeries::of(name_.volume, name_.run_id), name_.readout),
      writer_(std::in_place, tools, census_, clock_, name_, ManifestChain{}, known.synced.value_or(0)),
      writers_(known.writers),
      copied_at_(began_) {
  note_writer();
  if (known.synced != 0U) {
    search_ = {SamplesByLink(known.unwritten), SamplesByLink(known.written), !known.synced};
  }
  // The standing orders may have had no room for the list.
  if (!search_ || !known.written.empty()) {
    synced_ = known.synced;
  }
}

void DumpShare::note_writer() {
  writers_.push_back(writer_->mark());
  if (writers_.size() > most_writers) {
    writers_.erase(writers_.begin());
  }
}

void DumpShare::order(Terms terms, Duration ends_in) {
  if (terms != terms_) {
    terms_ = std::move(terms);
    clock_.order(terms_.has_rings ? terms_.wanted : SamplesByLink{}, ends_in);
    if (search_ && terms_.has_rings) {
      const int64_t buffer = tools_.config.buffer / tools_.config.detector.sample_period;
      for (const auto& [link, samples] : terms_.wanted.sets()) {
        search_->oldest[link] = tools_.source.ring_of(link).written() - buffer;
      }
      for (const LinkStretch& claimed : unwritten_.stretches()) {
        search_->unwritten.add(claimed);
      }
    }
    follow_writer();
  }
}

/// A gap would hide an earlier writer's samples. So during a search it leaves out what is known to be
/// written. If there may be more, it also leaves out whatever these rings cannot give. No clock has a say in
/// that (T5).
SamplesByLink DumpShare::to_write() const {
  if (!terms_.has_rings || !search_) {
    return terms_.has_rings ? terms_.wanted : SamplesByLink{};
  }
  if (synced_) {
    return terms_.wanted - search_->written;
  }
  SamplesByLink in_doubt = search_->written;
  for (const auto& [link, samples] : terms_.wanted.sets()) {
    const auto [used, newest] = tools_.source.ring_of(link).course();
    SampleSet unused;
    unused.add({SampleIndex{0}, newest > SampleIndex{0} ? newest : samples.ranges.back().end});
    unused = unused - used;
    unused.add({SampleIndex{0}, search_->oldest.at(link)});
    for (const SampleRange range : unused.ranges) {
      in_doubt.add(link, range);
    }
  }
  return terms_.wanted - (in_doubt - search_->unwritten);
}

SamplesByLink DumpShare::written() const {
  SamplesByLink all = search_ ? search_->written : SamplesByLink{};
  for (const LinkStretch& stretch : writer_->chain().covered().stretches()) {
    all.add(stretch);
  }
  return all;
}

/// The samples that a search has put off, and that their links may yet deliver.
SamplesByLink DumpShare::awaited() const {
  SamplesByLink samples;
  const SamplesByLink put_off =
      search_ && terms_.has_rings ? terms_.wanted - to_write() - written() : samples;
  for (const auto& [link, set] : put_off.sets()) {
    for (const SampleSet open = set - clock_.settled(link); const SampleRange range : open.ranges) {
      samples.add(link, range);
    }
  }
  return samples;
}

bool DumpShare::is_covered() const {
  return (terms_.wanted - writer_->chain().covered()).empty();
}

/// A manifest that is yet to be found may have what the chain lacks, or what it lists as a gap.
bool DumpShare::awaits_search() const {
  return search_ &&
         (!is_covered() || (terms_.has_rings && !synced_ && contents_ && !contents_->gaps.empty()));
}

std::vector<LinkStretch> DumpShare::windows() const {
  return terms_.windows.empty() ? terms_.wanted.stretches() : terms_.windows;
}

/// For a new writer, a new head, new terms, or the end of the search.
void DumpShare::follow_writer() {
  const ManifestChain& chain = writer_->chain();
  followed_head_ = chain.head() ? std::optional(chain.head()->blob.id) : std::nullopt;
  if ((!search_ || synced_) && followed_head_) {
    synced_ = std::max(synced_.value_or(0), DumpSeries::count_of(*followed_head_) + 1);
  }
  follow_links();
  has_changed_ = true;
  copied_at_ = tools_.world.now();
  contents_.reset();
  walk_.reset();
}

/// A link may start, leap, or return to the times that it has leapt over.
void DumpShare::follow_links() {
  const SamplesByLink wanted = to_write();
  writer_->want(wanted);
  SamplesByLink unwritten = wanted - writer_->chain().covered();
  SamplesByLink claimed = clock_.worth_claiming(unwritten);
  has_changed_ = has_changed_ || unwritten != unwritten_ || claimed != claimed_;
  unwritten_ = std::move(unwritten);
  claimed_ = std::move(claimed);
}

Instant DumpShare::step() {
  const Instant now = tools_.world.now();
  if (now >= next_review_) {
    next_review_ = now + review_interval;
    review();
  }
  const Instant next = std::min(next_review_, writer_->step());
  if (const std::optional<Head>& head = writer_->chain().head(); head && head->blob.id != followed_head_) {
    follow_writer();
  }
  return std::min(next, census_.step(search_ || writer_->is_idle() ? quick_census : slow_census));
}

void DumpShare::review() {
  writer_->blobs().review();
  follow_links();
  if (search_) {
    clock_.look();
    search();
  }
  store_marks();
  if (writer_->is_idle() && (!search_ || is_covered())) {
    watch_copies();
    if (!contents_ && !walk_) {
      writer_->chain().lacks_twin() ? writer_->store_twin() : list_contents();
    }
    walk();
  }
}

void DumpShare::read(const BlobId& id, const std::function<void(Head)>& done) {
  if (!std::exchange(is_reading_, true)) {
    census_.read_manifest(id, [this, done](std::optional<std::pair<BlobRef, DumpManifest>> got) {
      is_reading_ = false;
      if (got) {
        done({got->first, std::move(got->second)});
      }
    });
  }
}

void DumpShare::search() {
  for (const BlobId& id : census_.heads()) {
    if (!writer_->has_written(id) && !search_->joined.contains(id) &&
        !writer_->chain().blobs().contains(id)) {
      read(id, [this](const Head& head) {
        if (search_) {
          join(head);
        }
      });
      return;
    }
  }
  const bool has_found_all = synced_ && (search_->written - writer_->chain().covered()).empty();
  if (!has_found_all && census_.first_unaccounted()) {
    if (!(terms_.wanted - unwritten_ - writer_->chain().covered()).empty() ||
        (contents_ && awaits_search())) {
      census_.widen();
    }
  } else if (!writer_->chain().awaits_joining()) {
    search_.reset();
    follow_writer();
  }
}

bool DumpShare::is_own(Range<BlobId> blobs) const {
  return std::ranges::count(writers_, WriterOverlaps::mark_of(blobs.begin)) > 0;
}

/// Only the blobs' names tell, since these rings may have had the same times.
bool DumpShare::is_of_others(const Head& found) const {
  return search_->is_first && !is_own(only(found.blob.id)) &&
         !std::ranges::all_of(found.manifest.blobs.ranges, std::bind_front(&DumpShare::is_own, this));
}

bool DumpShare::is_of_earlier_rings(const Head& found) const {
  return terms_.has_rings && is_of_others(found);
}

void DumpShare::join(const Head& found) {
  const bool is_earlier = is_of_earlier_rings(found);
  const bool is_another_pass =
      is_earlier && !(SamplesByLink(found.manifest.covered) - search_->of_earlier_rings).empty();
  if (!writer_->join(found, is_another_pass)) {
    return;
  }
  search_->joined.insert(found.blob.id);
  if (is_of_others(found)) {
    note_splice(found);
  }
  if (is_earlier) {
    note_spent(found.manifest);
    for (const LinkStretch& stretch : found.manifest.covered) {
      search_->of_earlier_rings.add(stretch);
    }
    store_marks();
  }
}

/// A writer that finds an earlier one's chain goes on from it, and stores the marks. So two chains with no
/// blob in common, and with the same samples, are of a clock's two passes, unless both writers were on one
/// memory.
void DumpShare::note_splice(const Head& found) {
  const SamplesByLink covered(found.manifest.covered);
  for (const auto& [blobs, samples] : search_->of_others) {
    if (!blobs.overlaps(found.manifest.blobs)) {
      for (const LinkStretch& stretch : (covered - (covered - samples)).stretches()) {
        spliced_.add(stretch);
      }
    }
  }
  search_->of_others.emplace_back(found.manifest.blobs, covered).first.add(only(found.blob.id));
}

/// Earlier rings may have written while no leader heard of it.
void DumpShare::note_spent(const DumpManifest& found) {
  // A twin, or a stand-in's manifest, may name blobs of both.
  const bool has_own = std::ranges::any_of(found.blobs.ranges, std::bind_front(&DumpShare::is_own, this));
  const SamplesByLink own = has_own ? search_->written : SamplesByLink{};
  SampleSet times;
  for (const LinkStretch& stretch : (SamplesByLink(found.covered) - own).stretches()) {
    times.add(stretch.range);
  }
  tools_.source.add_from_earlier_rings(times);
}

void DumpShare::watch_copies() {
  const RangeSet<BlobId>& blobs = writer_->chain().blobs();
  const uint64_t copied = count_of(blobs & census_.with_two_copies());
  if (std::exchange(copied_blobs_, copied) != copied || copied == count_of(blobs)) {
    copied_at_ = tools_.world.now();
  } else if (tools_.world.now() - copied_at_ > standstill) {
    census_.widen();
    const RangeSet<BlobId> lost = census_.lost(blobs, writer_->blobs().synced_at());
    // A mending may be waiting for a twin that the chain does not name.
    const auto is_lost = [&](const BlobRef& blob) {
      return blobs.contains(blob.id) ? lost.contains(blob.id)
                                     : !census_.lost({{only(blob.id)}}, writer_->blobs().synced_at()).empty();
    };
    if (!search_ && !lost.empty() && (!walk_ || std::ranges::any_of(walk_->left, is_lost))) {
      mend(lost);
    }
  }
}

void DumpShare::mend(const RangeSet<BlobId>& lost) {
  spdlog::error("{} blobs of a dump of run {} were lost before they had a second copy", count_of(lost),
                run_of(name_.volume));
  const auto chain = std::make_shared<ManifestChain>();
  // A manifest that was once the head has left a twin. That has its count and its bytes.
  const auto originals = std::make_shared<std::map<Checksum, BlobRef>>();
  const auto visit = [this, chain, lost, originals](const BlobRef& blob, const DumpManifest& manifest) {
    if (writer_->chain().blobs().contains(blob.id)) {
      chain->salvage(blob, manifest, lost);
    } else if (const auto original = originals->extract(checksum(encode(manifest, stored_version).view()))) {
      chain->salvage(original.mapped(), manifest, lost);
    }
  };
  walk_ = {.visit = visit, .on_end = [this, chain] {
             writer_.emplace(tools_, census_, clock_, name_, std::move(*chain), writer_->next_count());
             marks_ = {};
             note_writer();
             follow_writer();
           }};
  for (const EarlierManifest& earlier : writer_->chain().head().value().manifest.earlier) {
    if (!lost.contains(earlier.blob.id)) {
      walk_->left.push_back(earlier.blob);
      continue;
    }
    originals->emplace(earlier.blob.checksum, earlier.blob);
    for (const BlobId& id : census_.heads()) {
      if (DumpSeries::count_of(id) == DumpSeries::count_of(earlier.blob.id) &&
          !writer_->chain().blobs().contains(id)) {
        walk_->left.push_back({.id = id});
      }
    }
  }
}

void DumpShare::list_contents() {
  const auto contents = std::make_shared<ShareContents>();
  const std::optional<Head>& head = writer_->chain().head();
  const auto overlaps = std::make_shared<WriterOverlaps>(head ? WriterOverlaps(head->blob.id, head->manifest)
                                                              : WriterOverlaps());
  const auto on_end = [this, contents, overlaps] {
    // If the list is cut, readers add the manifests' own, less what another writer has stored.
    if (!contents->has_more_gaps) {
      unlist_stored(*contents, overlaps->stored(), windows());
    } else if (overlaps->has_contested()) {
      leave_only_marks(*contents, windows());
    }
    // No manifest lists these, so they may not be left out.
    const SamplesByLink unreached = terms_.wanted - writer_->chain().covered();
    for (const auto& [link, set] : unreached.sets()) {
      for (const SampleRange range : set.ranges) {
        contents->gaps.push_back({link, range, GapReason::readout_unreachable});
      }
    }
    merge_gaps(contents->gaps);
    contents_ = std::move(*contents);
  };
  walk_ = {.visit =
               [this, contents, overlaps](const BlobRef& blob, const DumpManifest& each) {
                 add_gaps(*contents, each.gaps, terms_.wanted);
                 shorten_gaps(*contents, terms_.most_gaps, terms_.windows);
                 if (!contents->has_more_gaps) {
                   overlaps->visit(blob.id, each);
                 }
               },
           .on_end = on_end};
  if (head) {
    contents->manifests = {head->manifest.as_head(head->blob),
                           head->manifest.as_head(writer_->chain().twin().value())};
    contents->stored_bytes = head->manifest.stored_bytes;
    for (const EarlierManifest& earlier : head->manifest.earlier) {
      if (earlier.has_gaps || overlaps->is_contested(earlier.blob.id, earlier.range)) {
        walk_->left.push_back(earlier.blob);
      }
    }
  }
}

/// The head comes last, from memory.
void DumpShare::walk() {
  if (walk_ && walk_->left.empty()) {
    const Walk ended = *std::exchange(walk_, std::nullopt);
    if (const std::optional<Head>& head = writer_->chain().head()) {
      ended.visit(head->blob, head->manifest);
    }
    ended.on_end();
  } else if (walk_) {
    read(walk_->left.front().id, [this](const Head& got) {
      if (walk_ && !walk_->left.empty() && walk_->left.front().id == got.blob.id) {
        walk_->visit(walk_->left.front(), got.manifest);
        walk_->left.pop_front();
        walk();
      }
    });
  }
}

/// The wanted times that two rings have had, once that is known.
std::optional<SamplesByLink> DumpShare::had_twice() const {
  const std::optional<SampleSet> spent = tools_.source.spent_by_earlier_rings();
  if (!spent) {
    return std::nullopt;
  }
  SamplesByLink twice = spliced_;
  for (const auto& [link, wanted] : terms_.wanted.sets()) {
    for (const SampleSet used = tools_.source.ring_of(link).course().used;
         const SampleRange stretch : used.ranges) {
      const SampleSet near{
          {{std::max(stretch.begin, tools_.source.ring_of(link).started()) - 1, stretch.end + 1}}};
      for (const SampleSet both = near & *spent & wanted; const SampleRange range : both.ranges) {
        twice.add(link, range);
      }
    }
  }
  return twice;
}

/// Later rings cannot tell what these have had, so the marks go into the manifests, no later than the packs.
void DumpShare::store_marks() {
  const std::optional<SamplesByLink> twice = terms_.has_rings ? had_twice() : std::nullopt;
  if (!twice || twice->empty()) {
    return;
  }
  const std::vector<Gap> stored = marks_.gaps;
  mark_windows(marks_, *twice, windows());
  for (const Gap& mark : marks_.gaps) {
    if (std::ranges::count(stored, mark) == 0) {
      writer_->add_mark(mark);
    }
  }
}

/// A window with such times is not complete (R2).
std::optional<ShareContents> DumpShare::marked_contents() const {
  if (!contents_) {
    return std::nullopt;
  }
  const std::optional<SamplesByLink> twice = terms_.has_rings ? had_twice() : spliced_;
  if (!twice) {
    return std::nullopt;
  }
  ShareContents contents = *contents_;
  mark_windows(contents, *twice, windows());
  return contents;
}

ShareReport DumpShare::report() const {
  const uint64_t left = (to_write() - writer_->chain().covered()).samples() + awaited().samples();
  ShareReport report{.share = name_, .is_written = left == 0};
  const Instant now = tools_.world.now();
  const RangeSet<BlobId>& blobs = writer_->chain().blobs();
  const uint64_t single = count_of(blobs - census_.with_two_copies());
  report.written_bytes = (terms_.wanted.samples() - left) * tools_.config.detector.sample_bytes();
  report.copied_bytes = single == 0 ? report.written_bytes
                                    : report.written_bytes / count_of(blobs) * (count_of(blobs) - single);
  if (!writer_->is_idle()) {
    report.trouble = tools_.stores.is_stuck() ? "no storage node takes it" : "";
  } else if (awaits_search()) {
    if (const std::optional<StorageId> node = census_.first_unaccounted();
        node && now - began_ > standstill) {
      report.trouble = fmt::format("storage-{} may have some of it, and does not answer", *node);
    }
  } else if (single == 0) {
    report.contents = marked_contents();
  } else if (now - copied_at_ > trouble_after) {
    report.trouble = "its second copy makes no progress, so a storage node is down or full";
  }
  return report;
}

}  // namespace pluck
