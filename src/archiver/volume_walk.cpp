#include "archiver/volume_walk.h"

#include "archive/volume_manifest.h"
#include "archiver/blob_fetch.h"
#include "log/volumes.h"
#include "records/dump_blobs.h"
#include "storage/blob_set.h"

namespace pluck {
namespace {

class Walk final : public VolumeWalk {
 public:
  Walk(BlobSource& pages, BlobSource& packs, const RunInfo& run, const VolumeExtent& extent, BlobTaker& taker)
      : pages_(pages),
        packs_(packs),
        run_(run),
        extent_(extent),
        taker_(taker),
        opened_at_(run.started_at),
        scan_(
            pages_, run.head, extent.pages.begin,
            [this](const PageContents& contents) { return contents.pages.overlaps(extent_.pages); },
            [this](const Hole& hole) { walked_.lost_pages.add(hole.contents.pages & extent_.pages); }),
        fetch_(std::bind_front(&BlobTaker::take, &taker)) {}

  Result<bool> advance() override {
    const Result<bool> fetched = fetch_.advance([this]() -> Result<> {
      for (std::optional<Page> page; fetch_.has_room() && (page = next_page());) {
        PLUCK_TRY(page->body().and_then([&](PageBody body) { return note(*page, std::move(body)); }));
      }
      for (std::optional<BlobRef> blob; fetch_.has_room() && (blob = dump_blobs_.next());) {
        taker_.expect(dump_blobs_.stored_bytes());
        if (dump_blobs_.was_lost(blob->id)) {
          walked_.lost_packs.push_back(*blob);
        } else {
          PLUCK_TRY(note_pack(*blob));
        }
        taker_.on_progress(records_);
      }
      const std::optional<Error>& error = dump_blobs_.error();
      return error ? failure("cannot read a dump's manifest: {}", error->message) : Result<>();
    });
    PLUCK_TRY(fetched);
    if (const std::optional<Error> error = scan_.error()) {
      return tl::unexpected(*error);
    }
    return scan_.finished() && extent_.archived_pages.empty() && dump_blobs_.idle() && *fetched;
  }

  WalkedVolume walked() && override {
    RunHistory history(run_.number, opened_at_, run_.settings.detector);
    if (cut_at_) {
      history.add({run_.number, *cut_at_, PhaseChanged{RunPhase::stopping}});
    }
    std::ranges::for_each(events_, [&](const RunEvent& event) { history.add(event); });
    walked_.livetime = history.livetime(opened_at_);
    std::ranges::copy(fetch_.lost_packs(), std::back_inserter(walked_.lost_packs));
    return std::move(walked_);
  }

 private:
  bool is_own(TriggerId trigger) const {
    return run_of(trigger) == run_.number && extent_.triggers.contains(number_of(trigger));
  }

  bool is_of_dumps() const { return is_dump_volume(number_of(extent_.id)); }

  std::optional<Page> next_page() {
    std::map<PageNumber, Page>& archived = extent_.archived_pages;
    std::optional<Page> page = scan_.next();
    if (!page && scan_.finished() && !archived.empty()) {
      page = archived.begin()->second;
      walked_.lost_pages.remove({page->header.number, page->header.number + 1});
    }
    if (page) {
      archived.erase(page->header.number);
    }
    return page;
  }

  /// Leaves the body with the entries that count for this volume.
  void sort_out_dumps(PageBody& body) {
    if (is_of_dumps()) {
      body.accepted.clear();
    }
    for (const RunEvent& event : body.events) {
      const auto* dump = std::get_if<DumpSaved>(&event.what);
      if (dump != nullptr && !is_of_dumps() && is_own(dump->accepted.trigger)) {
        const uint64_t number = number_of(dump->accepted.trigger);
        walked_.saved_dumps.add({number, number + 1});
        walked_.dumps.add({number, number + 1});  // The page that accepted it may be lost.
      }
      if (dump != nullptr && volume_id(run_of(dump->accepted.trigger), dump->volume) == extent_.id) {
        body.accepted.push_back(dump->accepted);
        dump_blobs_.add(extent_.with_packs ? dump->manifests : std::span<const ManifestRef>());
      }
    }
    for (const Accepted& accepted : body.accepted) {
      if (accepted.decision.dump && is_own(accepted.trigger)) {
        walked_.dumps.add({number_of(accepted.trigger), number_of(accepted.trigger) + 1});
      }
    }
    std::erase_if(body.saved, [this](const Saved& saved) {
      return !is_own(saved.trigger) || walked_.dumps.contains(number_of(saved.trigger)) != is_of_dumps();
    });
  }

  Result<> note_pack(const BlobRef& pack) {
    return (is_new(pack) ? taker_.passes_on(pack) : true).map([&](bool is_seen_to) {
      if (!is_seen_to) {
        fetch_.add(packs_, pack, {});
      }
    });
  }

  Result<> note(const Page& page, PageBody body) {
    sort_out_dumps(body);
    count(body);
    if (page.header.state.run > run_.number && !walked_.next_run_from) {
      walked_.next_run_from = std::min(page.header.number, page.header.state.run_page);
    }
    note_times(page.header.state, body);
    if (is_new(page.ref)) {
      fetch_.add(pages_, page.ref, page.header.number);
    }
    for (const uint32_t place : extent_.with_packs ? body.packs_of(run_.number) : std::vector<uint32_t>()) {
      PLUCK_TRY(note_pack(body.packs[place].blob));
    }
    taker_.on_progress(records_);
    return {};
  }

  void count(const PageBody& body) {
    for (const Accepted& accepted : body.accepted) {
      if (is_own(accepted.trigger)) {
        const TimeRange window = accepted.decision.window();
        const TimeRange so_far = walked_.accepted.empty() ? window : walked_.windows;
        walked_.windows = {std::min(so_far.begin, window.begin), std::max(so_far.end, window.end)};
        walked_.accepted.add({number_of(accepted.trigger), number_of(accepted.trigger) + 1});
      }
    }
    for (const Saved& saved : body.saved) {
      if (const uint64_t number = number_of(saved.trigger);
          walked_.accepted.contains(number) && !walked_.saved.contains(number)) {
        walked_.saved.add({number, number + 1});
        walked_.incomplete += saved.missing.empty() ? 0 : 1;
        ++records_;
      }
    }
  }

  void note_times(const LogState& state, PageBody& body) {
    for (const LoggedVolume& volume : state.volumes.waiting) {
      if (volume.id == extent_.id && number_of(volume.id) > 1) {
        opened_at_ = volume.opened_at;
      } else if (volume.id == extent_.id + 1) {
        cut_at_ = volume.opened_at;
      }
    }
    for (RunEvent& event : body.events) {
      if (event.run == run_.number && !is_of_dumps() && !std::holds_alternative<GapPart>(event.what)) {
        events_.push_back(std::move(event));
      }
    }
  }

  bool is_new(const BlobRef& blob) { return !taker_.has(blob.id) && seen_.insert(blob.id); }

  BlobSource& pages_;
  BlobSource& packs_;
  const RunInfo& run_;
  VolumeExtent extent_;
  BlobTaker& taker_;
  WalkedVolume walked_;
  uint64_t records_ = 0;
  DetectorTime opened_at_;
  std::optional<DetectorTime> cut_at_;
  std::vector<RunEvent> events_;
  BlobSet seen_;
  DumpBlobs dump_blobs_{pages_};
  PatientScan scan_;
  BlobFetch fetch_;
};

}  // namespace

std::unique_ptr<VolumeWalk> VolumeWalk::create(BlobSource& pages, BlobSource& packs, const RunInfo& run,
                                               const VolumeExtent& extent, BlobTaker& taker) {
  return std::make_unique<Walk>(pages, packs, run, extent, taker);
}

Result<WalkedVolume> walk_volume(Client& client, const RunInfo& run, const VolumeExtent& extent,
                                 BlobTaker& taker) {
  const auto walk = VolumeWalk::create(client.blobs_of(run), client.stored_blobs(), run, extent, taker);
  Result<bool> finished = false;
  client.work_until([&] { return (finished = walk->advance()).value_or(true); });
  return finished.map([&](bool /*is_finished*/) { return std::move(*walk).walked(); });
}

void count_records(VolumeManifest& manifest, Range<uint64_t> triggers, const WalkedVolume& walked) {
  manifest.records = length_of(walked.saved);
  manifest.incomplete = walked.incomplete;
  manifest.windows = walked.windows;
  manifest.triggers = {triggers.begin,
                       std::max({triggers.begin, manifest.triggers.end,
                                 walked.accepted.empty() ? 0 : walked.accepted.ranges.back().end})};
}

void list_lost_end(VolumeManifest& manifest) {
  if (manifest.run.is_cut_short) {
    manifest.losses.records.add({manifest.triggers.end, max_trigger_number + 1});
  }
}

Result<std::map<PageNumber, Page>> find_archived_pages(Client& client, const RunInfo& run,
                                                       const VolumeExtent& extent) {
  std::map<PageNumber, Page> pages;
  std::optional<Result<>> found;
  const auto take = [&](const Page& page) {
    if (extent.pages.contains(page.header.number)) {
      pages.try_emplace(page.header.number, page);
    }
  };
  client.blobs_of(run).find_dump_pages({{extent.triggers}}, take, [&](const Result<>& all) { found = all; });
  client.work_until([&] { return found.has_value(); });
  return found.value().map([&] { return std::move(pages); });
}

RangeSet<BlobId> packs_to_spare(std::span<const BlobRef> lost_packs) {
  RangeSet<BlobId> spared;
  for (const BlobRef& pack : lost_packs) {
    if (DumpSeries::is_manifest(pack.id)) {  // Nobody knows what it names.
      const DumpSeries series = DumpSeries::of(pack.id).value();
      spared.add(series.manifests());
      spared.add(series.packs());
    }
    add_lost(spared, pack.id);
  }
  return spared;
}

}  // namespace pluck
