#include "client/reader.h"

#include <spdlog/spdlog.h>

#include "client/known_losses.h"
#include "recall/run_place.h"
#include "records/dump_gap_search.h"
#include "records/later_losses.h"

namespace pluck {
namespace {

/// So that the network is served now and then, and storage nodes are not taken for slow.
constexpr size_t records_at_once = 4096;
/// A follower reads many times a second, and a silent monitor holds up each question.
constexpr Duration ask_monitor_every = 10s;

RangeSet<uint64_t> damaged_by_manifests(const RunPlace& volumes) {
  RangeSet<uint64_t> damaged;
  const RunVolumes stock = volumes.take_stock();
  const FoundVolume* last = nullptr;
  for (const RunVolumes::File& file : stock.files()) {
    if (std::exchange(last, file.volume) != file.volume) {
      damaged.add(file.volume->manifest->losses.damaged);
    }
  }
  return damaged;
}

}  // namespace

BlobSource& Reader::blobs_of(const RunInfo& run) {
  RunBlobs& blobs = run_blobs_.try_emplace(run.number, storage_nodes(), folders_).first->second;
  blobs.use(run.archive);
  blobs.note_head(run.head.id, run.head_place.page);
  return blobs;
}

bool Reader::read_from_folders() {
  return folders_.step();
}

Result<> Reader::without_threads(const std::function<Result<>()>& work) {
  folders_.rest();
  return work();
}

void Reader::look() const {
  if (while_waiting_) {
    while_waiting_();
  }
}

void Reader::warn_if_cut_short(const RunInfo& run) {
  if (run.is_cut_short) {
    warn_once(fmt::format("the end of run {} was lost with the end of the log; it may have had more records",
                          run.number));
  }
}

void Reader::warn_once(const std::string& text) {
  if (warnings_.insert(text).second) {
    spdlog::warn("{}", text);
  }
}

Result<RunInfo> Reader::with_all_suspects(RunInfo run) {
  LaterLosses& later = run.later_losses;
  if (std::exchange(later.are_manifests_unread, false) && run.archive &&
      !run.archive->volumes->folders.empty()) {
    if (in_manifests_.first != run.archive) {
      in_manifests_ = {run.archive, damaged_by_manifests(*run.archive->volumes)};
    }
    later.suspects.add(in_manifests_.second);
  }
  if (std::exchange(later.is_monitor_unasked, false)) {
    if (!from_monitor_ || std::chrono::steady_clock::now() >= from_monitor_->first + ask_monitor_every) {
      const Result<std::optional<std::string>> known = find_known_losses(*this);
      PLUCK_TRY(known);
      from_monitor_ = {std::chrono::steady_clock::now(), known->has_value()};
    }
    // Its alarm names no records.
    later.suspects.add({1, from_monitor_->second ? max_trigger_number + 1 : 1});
  }
  return run;
}

Result<> Reader::read_records(const RunInfo& run, RecordQuery query,
                              const std::function<Result<>(Record&&)>& visit, Losses* losses) {
  const Result<RunInfo> known = query.as_saved ? run : with_all_suspects(run);
  PLUCK_TRY(known);
  CheckedScan scan(blobs_of(run), *known, query);
  const auto note_losses = [&] {
    if (losses != nullptr) {
      losses->add(scan.entries().take_losses());
    }
  };
  Result<> result;
  Result<> has_all_gaps;
  work_until([&] {
    size_t visited = 0;
    for (std::optional<Record> record; result && visited < records_at_once && (record = scan.next());
         ++visited) {
      note_losses();
      record->is_suspect = record->is_suspect && !query.as_saved;
      if (losses == nullptr && has_all_gaps) {
        has_all_gaps = check_has_all_gaps(run, *record);
      }
      result = visit(std::move(*record));
    }
    if (visited == records_at_once) {
      work_again();
    }
    return !result || scan.finished();
  });
  note_losses();
  PLUCK_TRY(result);
  if (scan.error()) {
    return tl::unexpected(*scan.error());
  }
  PLUCK_TRY(scan.has_missed_packs() ? check_still_stored(run) : Result<>());
  PLUCK_TRY(scan.entries().status());
  return has_all_gaps;
}

Result<> Reader::read_samples(const RunInfo& run, RecordQuery query, SampleSink& sink, Losses* losses) {
  PLUCK_TRY(check_not_released(run));
  // A sink that has every dump surveyed needs no suspects.
  const Result<RunInfo> known = sink.largest_survey() == UINT64_MAX ? run : with_all_suspects(run);
  PLUCK_TRY(known);
  RecordScan scan(blobs_of(run), *known, std::move(query));
  const std::unique_ptr<SampleReader> reader = SampleReader::create(blobs_of(run), run.settings.detector);
  const Result<> delivered = deliver_all(*reader, sink, [&] {
    for (std::optional<Record> record; reader->has_room() && (record = scan.next());) {
      if (record->saved) {
        reader->add(std::move(*record));
      }
    }
    return scan.finished();
  });
  Losses found = reader->losses();
  if (!found.empty() || is_lost(delivered)) {
    PLUCK_TRY(check_still_stored(run));
  }
  found.add(scan.take_losses());
  if (losses != nullptr) {
    losses->add(std::exchange(found, {}));
  }
  PLUCK_TRY(delivered);
  PLUCK_TRY(scan.status());
  return check_whole(run, found);
}

Result<> Reader::read_pages(const RunInfo& run, PageNumber from, LogScan::Wanted wanted,
                            const std::function<void(const Page&, const PageBody&)>& visit, OnHole on_hole) {
  PatientScan scan(blobs_of(run), run.head, from, std::move(wanted), std::move(on_hole));
  Result<> result;
  work_until([&] {
    for (std::optional<Page> page; result && (page = scan.next());) {
      result = page->body().map([&](const PageBody& body) { visit(*page, body); });
    }
    return !result || scan.finished();
  });
  return scan.error() ? tl::unexpected(*scan.error()) : result;
}

Result<> Reader::deliver_all(SampleReader& reader, SampleSink& sink,
                             const std::function<Result<bool>()>& feed) {
  Result<bool> got_further;
  work_until([&] {
    const Result<bool> fed_all = feed();
    got_further = fed_all.and_then([&](bool) { return reader.deliver(sink); });
    if (got_further.value_or(false)) {
      work_again();
    }
    return !got_further || (*fed_all && reader.idle());
  });
  return got_further.map([](bool) {});
}

}  // namespace pluck
