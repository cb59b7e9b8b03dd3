#include "client/batch_samples.h"

namespace pluck {

Result<> BatchSamples::read(const RunInfo& run, std::span<const Record> records, SampleSink& sink,
                            Losses& losses) {
  PLUCK_TRY(check_not_released(run));
  if (std::exchange(run_, run.number) != run.number || !samples_) {
    samples_ = SampleReader::create(reader_.blobs_of(run), run.settings.detector);
  }
  Result<> delivered = reader_.deliver_all(*samples_, sink, [&] {
    for (; !records.empty() && samples_->has_room(); records = records.subspan(1)) {
      samples_->add(records.front());
    }
    return records.empty();
  });
  const Losses found = samples_->losses();
  if (!delivered || !found.empty()) {
    samples_.reset();
  }
  if (is_lost(delivered) || !found.empty()) {
    PLUCK_TRY(reader_.check_still_stored(run));
  }
  losses.add(found);
  return delivered;
}

}  // namespace pluck
