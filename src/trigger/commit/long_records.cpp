#include "trigger/commit/long_records.h"

namespace pluck {

void LongRecords::add(TriggerId id, RecordPacks packs, std::vector<Gap> missing) {
  PLUCK_CHECK(missing.size() > max_entry_gaps);
  records_.push_back({id, KeptPacks(packs), std::move(missing)});
  next_page_at_ = log_.after_confirmation();
}

bool LongRecords::step() {
  if (records_.empty() || !log_.has_reached(next_page_at_)) {
    return false;
  }
  next_page_at_ = log_.after_confirmation();
  Record& record = records_.front();
  if (record.missing.size() > 2 * max_entry_gaps) {
    log_.append_gap_part(record.id, record.parts++, record.missing);
    return true;
  }
  std::vector<const PackRef*> own;
  own.reserve(record.packs.own.size());
  for (const PackRef& pack : record.packs.own) {
    own.push_back(&pack);
  }
  const RecordPacks packs{own, record.packs.lists};
  log_.append_with_last_part(record.id, record.parts, packs, record.missing);
  // The vector still has the memory of all the gaps, which takes long to give back.
  world_.offload(Worker::any, [spent = std::make_shared<std::vector<Gap>>(std::move(record.missing))] {
    *spent = std::vector<Gap>();
  });
  on_appended_(record.id, packs);
  records_.pop_front();
  return !records_.empty();
}

}  // namespace pluck
