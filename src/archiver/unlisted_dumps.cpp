#include "archiver/unlisted_dumps.h"

#include "client/run_dumps.h"

namespace pluck {
namespace {

void add_dump(std::map<VolumeId, LoggedVolume>& volumes, const RunInfo& run, const Record& record) {
  const PageNumber page = record.dump->saved_in;
  const LoggedVolume alone{.id = volume_id(run.number, record.dump->volume),
                           .first_page = page,
                           .triggers = {record.number(), record.number()},
                           .end = VolumeEnd{.position = run.lineage.position({.page = page})}};
  LoggedVolume& volume = volumes.try_emplace(alone.id, alone).first->second;
  PageNumber& last_page = volume.end.value().position.place.page;
  volume.first_page = std::min(volume.first_page, page);
  last_page = std::max(last_page, page);
  volume.triggers.end = record.number() + 1;
}

}  // namespace

Result<> UnlistedDumps::plan(const RunInfo& run) {
  const Result<std::vector<Record>> dumps = find_saved_dumps(client_, run);
  PLUCK_TRY(dumps);
  std::map<VolumeId, LoggedVolume> wanted;
  for (const Record& record : *dumps) {
    if (is_wanted_(volume_id(run.number, record.dump->volume))) {
      add_dump(wanted, run, record);
    } else {
      accounted_for_.add({record.number(), record.number() + 1});
    }
  }
  for (const auto& [id, volume] : wanted) {
    Result<VolumePlan> plan = plan_volume(client_, run, volume);
    PLUCK_TRY(plan);
    // The record of another of its dumps may have come back.
    if (const auto known = volumes_.find(id);
        known != volumes_.end() && known->second.planned().triggers != volume.triggers) {
      volumes_.erase(known);
    }
    volumes_.try_emplace(id, config_, options_, client_, state_, run, std::move(*plan), hosts_);
  }
  return {};
}

Result<> UnlistedDumps::complete(const RunInfo& run) {
  accounted_for_ = {};
  PLUCK_TRY(plan(run));
  Result<> all;
  for (auto& [id, volume] : volumes_) {
    if (Result<> whole = volume.complete(); whole) {
      accounted_for_.add(volume.planned().dumps);
    } else if (all) {
      all = std::move(whole);
    }
  }
  return all;
}

Result<> UnlistedDumps::check_two_copies() {
  for (auto& [id, volume] : volumes_) {
    PLUCK_TRY(volume.check_two_copies());
  }
  return {};
}

}  // namespace pluck
