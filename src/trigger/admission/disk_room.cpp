#include "trigger/admission/disk_room.h"

namespace pluck {
namespace {

/// Two earlier classes may each overtake a job, and store its samples again.
constexpr uint64_t overtaking_copies = all_classes.size() - 1;
/// A client that holds back while the cluster is busy must get another chance for its smaller triggers.
constexpr Duration refusal_memory = 10s;

int64_t samples_of(const Trigger& trigger) {
  return whole_frames(trigger.samples).size() * std::ssize(trigger.modules);
}

}  // namespace

DiskRoom::DiskRoom(const TriggerContext& context, const ClaimBook& claims)
    : context_(context),
      claims_(claims),
      sample_bytes_(context.config.detector.module_bytes({SampleIndex{0}, SampleIndex{1}})) {}

void DiskRoom::add(const Trigger& trigger) {
  samples_[trigger.cohort] += samples_of(trigger);
  last_taken_bytes_ = context_.config.detector.module_bytes(trigger.samples) * trigger.modules.size();
}

void DiskRoom::remove(const Trigger& trigger) {
  int64_t& samples = samples_[trigger.cohort];
  samples -= samples_of(trigger);
  if (samples == 0) {
    samples_.erase(trigger.cohort);
  }
}

uint64_t DiskRoom::need() const {
  const int64_t all = claims_.demand().total_size() + claims_.narrowed_size();
  int64_t samples = 0;
  for (const auto& [cohort, own] : samples_) {
    samples += std::min(own, all);
  }
  return static_cast<uint64_t>(samples) * sample_bytes_;
}

/// The exact need costs a microsecond for each module, and a bound nearly always settles the question.
bool DiskRoom::need_fits(uint64_t bytes) const {
  const auto for_each_cohort =
      static_cast<int64_t>(bytes / sample_bytes_ / std::max<size_t>(1, samples_.size()));
  return claims_.demand().total_fits(for_each_cohort - claims_.narrowed_size()) || need() <= bytes;
}

bool DiskRoom::has_room_for(uint64_t bytes) const {
  return bytes <= free_bytes_ / copies && need_fits(free_bytes_ / copies - bytes);
}

bool DiskRoom::is_short() const {
  return !need_fits(free_bytes_ / (copies + overtaking_copies));
}

bool DiskRoom::admit(uint64_t bytes) {
  if (has_room_for(bytes)) {
    return true;
  }
  refused_bytes_ = std::min(bytes, refused_bytes_.value_or(bytes));
  refused_at_ = context_.world.now();
  return false;
}

bool DiskRoom::refuses_all_that_come() const {
  return refuses_large() && context_.world.now() < refused_at_ + refusal_memory &&
         (last_taken_bytes_ == 0 || !has_room_for(last_taken_bytes_));
}

void DiskRoom::review(bool run_is_open) {
  // While storage is silent its disks are no fuller than before, and the stall is what makes triggers busy.
  if (context_.blobs.can_store(BlobKind::page)) {
    free_bytes_ = context_.blobs.free_bytes();
  }
  const RoomClaim::Need need{[this](uint64_t bytes) { return need_fits(bytes); },
                             [this] { return this->need(); }};
  context_.blobs.keep_room(claim_.review(need, run_is_open, context_.world.now()));
  if (refused_bytes_ && (!run_is_open || has_room_for(*refused_bytes_))) {
    refused_bytes_.reset();
  }
}

}  // namespace pluck
