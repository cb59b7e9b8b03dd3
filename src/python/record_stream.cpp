#include "python/record_stream.h"

#include <cstring>

namespace pluck {
namespace {

constexpr size_t batch_records = 4096;
/// A batch ends with the record that takes it past this.
constexpr uint64_t batch_bytes = 64U << 20;
constexpr Duration ask_for_head_every = 50ms;

RecordQuery for_stream(RecordQuery query, RecordStream::Options options) {
  query.unsaved = options.follow ? RecordQuery::Unsaved::stop : RecordQuery::Unsaved::skip;
  query.with_packs = options.with_samples;
  return query;
}

}  // namespace

RecordStream::RecordStream(std::shared_ptr<ReadTarget> target, RunNumber run, RecordQuery query,
                           Options options)
    : target_(std::move(target)),
      options_(options),
      client_(interruptible_reader(*target_)),
      watch_(options.follow ? std::optional(or_raise(RunWatch::open(*client_, run))) : std::nullopt),
      run_(watch_ ? watch_->run() : or_raise(client_->find_run(run))),
      numbers_(query.numbers),
      scan_(client_->blobs_of(run_), run_, for_stream(std::move(query), options)) {
  if (options.with_samples) {
    or_raise(check_not_released(run_));
    reader_ = SampleReader::create(client_->blobs_of(run_), detector());
  }
}

std::vector<StreamedRecord> RecordStream::next_batch() {
  gather();
  while (batch_.empty() && watch_ && !watch_->has_stopped()) {
    await_later_head();
    gather();
  }
  if (batch_.empty()) {
    losses_.add(scan_.take_losses());
    note_lost_tail();
    or_raise(check_whole(run_, losses_));
  } else if (options_.with_samples) {
    or_raise(again_after_loss([this] { return read_samples(); }));
  }
  return std::exchange(batch_, {});
}

void RecordStream::note_lost_tail() {
  if (!watch_ && run_.is_cut_short) {
    watch_.emplace(or_raise(RunWatch::open(*client_, run_.number)));
  }
  if (watch_) {
    // The scan has noted what is lost among the earlier triggers.
    losses_.add(or_raise(watch_->lost_tail(watch_->least_triggers() + 1, numbers_)));
  }
}

void RecordStream::gather() {
  uint64_t bytes = 0;
  const auto has_room = [&] { return batch_.size() < batch_records && bytes < batch_bytes; };
  client_->work_until([&] {
    for (std::optional<Record> record; has_room() && (record = scan_.next());) {
      bytes += footprint(*record) + (options_.with_samples ? sample_bytes_of(*record) : 0);
      batch_.push_back({std::move(*record)});
    }
    return !has_room() || scan_.finished();
  });
  if (batch_.empty() && scan_.error()) {
    throw Failure(*scan_.error());
  }
}

void RecordStream::await_later_head() {
  or_raise(watch_->check_can_follow());
  const Instant ask_at = deadline_after(ask_for_head_every);
  client_->work_until([&] { return std::chrono::steady_clock::now() >= ask_at; });
  or_raise(watch_->refresh());
  scan_.continue_to(watch_->run().head);
}

Result<> RecordStream::read_samples() {
  for (StreamedRecord& each : batch_) {
    // One byte more, since calloc may answer a request for none with null.
    each.samples.reset(static_cast<std::byte*>(std::calloc(sample_bytes_of(each.record) + 1, 1)));
    if (!each.samples) {
      throw std::bad_alloc();
    }
  }
  filling_ = prepared_ = 0;
  size_t added = 0;
  Result<> result = client_->deliver_all(*reader_, *this, [&] {
    for (; added < batch_.size() && reader_->has_room(); ++added) {
      reader_->add(batch_[added].record);
    }
    return added == batch_.size();
  });
  const Losses known = losses_;
  losses_.add(reader_->losses());
  if (!result) {
    reader_ = SampleReader::create(client_->blobs_of(run_), detector());
  }
  return losses_ == known ? result : client_->check_still_stored(run_).and_then([&] { return result; });
}

std::vector<Record> RecordStream::prepare(Record record) {
  batch_.at(prepared_++).record = record;
  return slices_of(std::move(record), detector());
}

void RecordStream::on_samples(const Record& slice, LinkId link, SampleRange range, ByteView samples) {
  while (batch_.at(filling_).record.number() != slice.number()) {
    ++filling_;
  }
  const StreamedRecord& into = batch_[filling_];
  const ModuleList& modules = into.record.accepted.modules;
  const ModuleId module = detector().module_of(link);
  const uint64_t row =
      (std::ranges::lower_bound(modules, module) - modules.begin()) * detector().links_per_module +
      (link - detector().links_of(module).begin);
  const SampleRange window = detector().samples_in(into.record.window());
  const uint64_t offset = (row * window.size() + (range.begin - window.begin)) * detector().sample_bytes();
  PLUCK_CHECK(offset + samples.size() <= sample_bytes_of(into.record));
  std::memcpy(into.samples.get() + offset, samples.data(), samples.size());
}

uint64_t RecordStream::sample_bytes_of(const Record& record) const {
  return record.accepted.modules.size() * detector().module_bytes(detector().samples_in(record.window()));
}

}  // namespace pluck
