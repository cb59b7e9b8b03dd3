#include "records/later_losses.h"

#include "log/damaged_volumes.h"

namespace pluck {
namespace {

constexpr size_t max_held_bytes = 32U << 20;

bool has_any(const LaterLosses& later) {
  return later.doubts_all || !later.suspects.empty();
}

bool has_packs(const RunInfo& run) {
  return !run.released && (!run.archive || run.archive->has_volumes);
}

RecordQuery for_entries(RecordQuery query, const LaterLosses& later, bool opens_packs) {
  query.incomplete = query.incomplete && !has_any(later);
  query.with_packs = query.with_packs || opens_packs;
  return query;
}

void list_all_as_lost(Record& record, const Geometry& detector) {
  const SampleRange window = detector.samples_in(record.window());
  std::vector<Gap> missing = record.missing;
  for (const ModuleId module : record.accepted.modules) {
    const LinkRange links = detector.links_of(module);
    for (LinkId link = links.begin; link < links.end; ++link) {
      for (const SampleRange span : spans_between(window, record.missing_on(link))) {
        missing.push_back({link, span, GapReason::lost});
      }
    }
  }
  merge_gaps(missing);
  record.missing = std::move(missing);
}

}  // namespace

LaterLosses later_losses_of(const Head& head, RunNumber run) {
  const LogState& state = head.state;
  const DamagedRecords left = damaged_of(state, run);
  RangeSet<TriggerId> suspects = left.exact;
  suspects.add(left.rough);
  const bool is_stored = !state.released.contains(run);
  if (is_stored) {
    suspects.add(head.suspects.value_or(RangeSet<TriggerId>()));
    suspects.add(state.damaged.exact);
    suspects.add(state.damaged.rough);
  }
  // A log of format 5 knows that these volumes lack something, but not what.
  const bool has_lacking_volumes = state.volumes.lacking().overlaps(volumes_of(run)) ||
                                   state.volumes.freeable.accepted.overlaps(volumes_of(run));
  return {.suspects = numbers_in(suspects, run),
          .damaged = numbers_in(left.exact, run),
          .is_monitor_unasked = is_stored && !head.suspects,
          .are_manifests_unread = has_lacking_volumes && !is_released(state, run)};
}

CheckedScan::CheckedScan(BlobSource& blobs, const RunInfo& run, const RecordQuery& query)
    : detector_(run.settings.detector),
      later_(query.as_saved ? LaterLosses() : run.later_losses),
      wants_gaps_(query.incomplete),
      wants_packs_(query.with_packs),
      reader_(has_any(later_) && has_packs(run) ? SampleReader::create(blobs, detector_) : nullptr),
      scan_(blobs, run, for_entries(query, later_, reader_ != nullptr)),
      sink_([this](Record&& record) { found_.push_back(std::move(record.missing)); }, quick_survey_bytes) {}

std::optional<Record> CheckedScan::next() {
  if (!has_any(later_)) {
    return scan_.next();
  }
  while (!error_) {
    if (held_.empty() || (is_checked(held_.front()) && found_.empty())) {
      if (!read_ahead()) {
        break;
      }
      continue;
    }
    Record record = std::move(held_.front());
    held_.pop_front();
    held_bytes_ -= footprint(record);
    if (is_checked(record)) {
      record.missing = std::move(found_.front());
      found_.pop_front();
    }
    if (std::optional<Record> wanted = finish(std::move(record))) {
      return wanted;
    }
  }
  return std::nullopt;
}

bool CheckedScan::is_checked(const Record& record) const {
  return reader_ && record.saved && (record.is_suspect || later_.doubts_all);
}

bool CheckedScan::read_ahead() {
  const size_t before = held_.size();
  for (std::optional<Record> record;
       held_bytes_ < max_held_bytes && (!reader_ || reader_->has_room()) && (record = scan_.next());) {
    if (is_checked(*record)) {
      Record whole = *record;
      whole.excerpt = {};
      reader_->add(std::move(whole));
    }
    held_bytes_ += footprint(held_.emplace_back(std::move(*record)));
  }
  const Result<bool> got_further = reader_ ? reader_->deliver(sink_) : false;
  if (!got_further) {
    error_ = got_further.error();
  }
  return held_.size() > before || got_further.value_or(false);
}

std::optional<Record> CheckedScan::finish(Record record) const {
  if (!reader_ && record.saved && later_.damaged.contains(record.number())) {
    list_all_as_lost(record, detector_);
  }
  if (!wants_packs_) {
    record.packs.clear();
  }
  // One that nothing can clear stays, so that whoever looks for gaps hears of the doubt.
  const bool is_in_doubt = !reader_ && record.is_suspect;
  return wants_gaps_ && record.saved && record.complete() && !is_in_doubt ? std::nullopt
                                                                          : std::optional(std::move(record));
}

}  // namespace pluck
