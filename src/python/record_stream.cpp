#include "python/record_stream.h"

#include <spdlog/spdlog.h>

#include "core/free_memory.h"
#include "core/wording.h"

namespace pluck {
namespace {

constexpr size_t batch_records = 4096;
/// A batch ends with the record that takes it past this.
constexpr uint64_t batch_bytes = 64U << 20;
constexpr Duration ask_for_head_every = 50ms;

RecordQuery for_stream(RecordQuery query, RecordStream::Options options) {
  query.unsaved = options.follow ? RecordQuery::Unsaved::stop : RecordQuery::Unsaved::skip;
  query.with_packs = options.with_samples;
  query.as_saved = options.with_samples && !query.incomplete;  // Reading the samples finds any loss.
  return query;
}

/// Its array would be allocated all the same, and the kernel would kill the process once it is half filled.
Result<> check_fits_memory(const Record& record, const Geometry& detector) {
  const uint64_t bytes = record.sample_bytes(detector);
  if (const uint64_t limit = bytes > batch_bytes ? available_memory() / 2 : bytes; bytes > limit) {
    return bad_input(
        "record {} of run {} would take {:.0f} MB, and half of the free memory is {:.0f} MB. Read a part "
        "with links= and between=, or go through it in short stretches(){}",
        record.number(), run_of(record.accepted.trigger), megabytes(bytes), megabytes(limit),
        record.is_dump() ? ", or leave dumps out with Query(dump=False)" : "");
  }
  return {};
}

class BatchOfRecords {
 public:
  /// `fits` gets the error for the first record that is left out.
  BatchOfRecords(const Geometry& detector, bool with_samples, Result<>& fits)
      : detector_(detector), with_samples_(with_samples), fits_(fits) {}

  bool has_room() const { return records_.size() < batch_records && bytes_ < batch_bytes; }
  void add(Record record) {
    if (const Result<> fits = with_samples_ ? check_fits_memory(record, detector_) : Result<>(); !fits) {
      spdlog::warn("{}", fits.error().message);
      fits_ = fits_ ? fits : fits_;
      return;
    }
    bytes_ += footprint(record) + (with_samples_ ? record.sample_bytes(detector_) : 0);
    records_.push_back(std::move(record));
  }
  std::vector<Record> take() { return std::move(records_); }

 private:
  Geometry detector_;
  bool with_samples_;
  Result<>& fits_;
  std::vector<Record> records_;
  uint64_t bytes_ = 0;
};

}  // namespace

RecordStream::RecordStream(std::shared_ptr<ReadTarget> target, RunNumber run, RecordQuery query,
                           Options options)
    : target_(std::move(target)),
      options_(options),
      client_(interruptible_reader(*target_)),
      watch_(options.follow ? std::optional(or_raise(RunWatch::open(*client_, run))) : std::nullopt),
      run_(watch_ ? watch_->run() : or_raise(client_->find_run(run))),
      query_(for_stream(std::move(query), options)),
      scan_(client_->blobs_of(run_), query_.as_saved ? run_ : or_raise(client_->with_all_suspects(run_)),
            query_) {
  or_raise(query_.check_fits(run_));
  if (options.with_samples) {
    or_raise(check_not_released(run_));
  }
}

std::vector<StreamedRecord> RecordStream::next_batch() {
  std::vector<Record> batch = gather();
  while (batch.empty() && watch_ && (!watch_->has_stopped() || !scan_.entries().awaited_dumps().empty())) {
    await_later_head();
    batch = gather();
  }
  if (batch.empty()) {
    losses_.add(scan_.entries().take_losses());
    note_lost_tail();
    or_raise(scan_.has_missed_packs() ? client_->check_still_stored(run_) : Result<>());
    or_raise(check_whole(run_, losses_));
    or_raise(Result<>(fits_));
    or_raise(Result<>(has_all_gaps_));
  }
  for (const Record& record : batch) {
    has_all_gaps_ = has_all_gaps_.and_then([&] { return check_has_all_gaps(run_, record); });
  }
  const ReadSamples read = [this](std::span<const Record> records, SampleSink& sink) {
    return samples_.read(run_, records, sink, losses_);
  };
  return as_streamed(std::move(batch), detector(), options_.with_samples ? read : nullptr);
}

void RecordStream::note_lost_tail() {
  if (!watch_ && run_.is_cut_short) {
    watch_.emplace(or_raise(RunWatch::open(*client_, run_.number)));
  }
  if (watch_) {
    // The scan has noted what is lost among the earlier triggers.
    losses_.add(or_raise(watch_->lost_tail(watch_->least_triggers() + 1, query_.numbers)));
  }
}

std::optional<Record> RecordStream::next_part() {
  std::optional<Record> part = rest_ ? std::exchange(rest_, std::nullopt) : scan_.next();
  if (part && options_.stretch > 0ns && part->stretch().size() > options_.stretch) {
    const DetectorTime cut = part->stretch().begin + options_.stretch;
    rest_.emplace(*part).excerpt.between.begin = cut;
    part->excerpt.between.end = cut;
    or_raise(check_fits_memory(*part, detector()));
  }
  return part;
}

std::vector<Record> RecordStream::gather() {
  BatchOfRecords batch(detector(), options_.with_samples, fits_);
  client_->work_until([&] {
    for (std::optional<Record> record; batch.has_room() && (record = next_part());) {
      batch.add(std::move(*record));
    }
    return !batch.has_room() || scan_.finished();
  });
  std::vector<Record> records = batch.take();
  if (records.empty() && scan_.error()) {
    throw Failure(*scan_.error());
  }
  return records;
}

void RecordStream::await_later_head() {
  or_raise(watch_->check_can_follow());
  const Instant ask_at = deadline_after(ask_for_head_every);
  client_->work_until([&] { return std::chrono::steady_clock::now() >= ask_at; });
  or_raise(watch_->refresh());
  scan_.entries().continue_to(watch_->run().head);
}

FollowStream::FollowStream(std::shared_ptr<ReadTarget> target, RecordQuery query, FollowOptions options,
                           bool with_samples)
    : target_(std::move(target)),
      with_samples_(with_samples),
      client_(interruptible_reader(*target_)),
      follower_(
          or_raise(RecordFollower::open(*client_, for_stream(std::move(query), {with_samples}), options))) {}

std::vector<StreamedRecord> FollowStream::next_batch() {
  const ReadSamples read = std::bind_front(&RecordFollower::read_samples, &follower_);
  std::vector<StreamedRecord> records;
  while (records.empty()) {
    if (waiting_.empty()) {
      std::ranges::move(or_raise(follower_.next()), std::back_inserter(waiting_));
    }
    if (waiting_.empty()) {
      or_raise(Result<>(fits_));
      break;
    }
    BatchOfRecords batch(detector(), with_samples_, fits_);
    for (; batch.has_room() && !waiting_.empty(); waiting_.pop_front()) {
      batch.add(std::move(waiting_.front()));
    }
    records = as_streamed(batch.take(), detector(), with_samples_ ? read : nullptr);
  }
  return records;
}

}  // namespace pluck
