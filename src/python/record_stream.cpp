#include "python/record_stream.h"

#include <cstring>

namespace pluck {
namespace {

constexpr size_t batch_records = 4096;
/// A batch ends with the record that takes it past this.
constexpr uint64_t batch_bytes = 64U << 20;
constexpr Duration ask_for_head_every = 50ms;

RecordQuery for_following(RecordQuery query, bool follow) {
  query.unsaved = follow ? RecordQuery::Unsaved::stop : RecordQuery::Unsaved::skip;
  return query;
}

}  // namespace

RecordStream::RecordStream(SharedTarget target, RunNumber run, RecordQuery query, Options options)
    : target_(std::move(target)),
      options_(options),
      client_(interruptible_client(*target_)),
      watch_(options.follow ? std::optional(or_raise(RunWatch::open(*client_, target_->config, run)))
                            : std::nullopt),
      run_(watch_ ? watch_->run() : or_raise(client_->find_run(run))),
      scan_(client_->blobs(), run_, for_following(std::move(query), options.follow)) {
  if (options.with_samples) {
    or_raise(check_not_released(run_));
    reader_ = SampleReader::create(client_->blobs(), detector());
  }
}

std::vector<StreamedRecord> RecordStream::next_batch() {
  gather();
  while (batch_.empty() && watch_ && !watch_->has_stopped()) {
    await_later_head();
    gather();
  }
  if (options_.with_samples) {
    read_samples();
  }
  return std::exchange(batch_, {});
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
  const Instant ask_at = deadline_after(ask_for_head_every);
  client_->work_until([&] { return std::chrono::steady_clock::now() >= ask_at; });
  or_raise(watch_->refresh());
  scan_.continue_to(watch_->run().head);
}

void RecordStream::read_samples() {
  std::deque<Record> slices;
  for (StreamedRecord& each : batch_) {
    // One byte more, since calloc may answer a request for none with null.
    each.samples.reset(static_cast<std::byte*>(std::calloc(sample_bytes_of(each.record) + 1, 1)));
    if (!each.samples) {
      throw std::bad_alloc();
    }
    std::ranges::move(slices_of(each.record, detector()), std::back_inserter(slices));
  }
  filling_ = 0;
  or_raise(client_->deliver_all(*reader_, *this, [&] {
    for (; !slices.empty() && reader_->has_room(); slices.pop_front()) {
      reader_->add(std::move(slices.front()));
    }
    return slices.empty();
  }));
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
