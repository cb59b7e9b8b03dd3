#include "trigger/sequencer/admission/disk_room.h"

#include <ranges>

namespace pluck {
namespace {

/// Two earlier classes may each overtake a job, and store its samples again.
constexpr uint64_t overtaking_copies = all_classes.size() - 1;
/// Each node's fixed ballast has more than this for packs, so a run's first small triggers do not wait.
constexpr uint64_t always_allocated = 256U << 10;
/// A waiting trigger has no claim yet, so this is less than the rings' margin. A full disk says so at once.
/// After that a trigger goes by the nodes that answer, since a silent one's disk may have been filled.
constexpr Duration longest_allocation_wait = 300ms;
constexpr Duration least_silence = longest_allocation_wait / 2;
/// A client that holds back while the cluster is busy must get another chance for its smaller triggers.
constexpr Duration refusal_memory = 10s;

int64_t samples_of(const Rows& rows) {
  int64_t samples = 0;
  for (const TriggerRow& row : rows) {
    samples += whole_frames(row.samples).size() * std::ssize(row.modules);
  }
  return samples;
}

}  // namespace

DiskRoom::DiskRoom(const TriggerContext& context, LogWriter& log, Needs& needs, Duration job_interval)
    : context_(context),
      needs_(needs),
      sample_bytes_(context.config.detector.module_bytes({SampleIndex{0}, SampleIndex{1}})),
      overhead_(context.config, job_interval),
      shares_(context.config, log, overhead_),
      askers_(context.config.shares.size() + 1) {}

void DiskRoom::inherit(uint64_t last_taken_bytes) {
  last_taken_bytes_ = last_taken_bytes;
  for (Asker& asker : askers_) {
    asker.last_taken_bytes = last_taken_bytes;
  }
}

void DiskRoom::add(const Rows& rows) {
  const auto bytes_of = [this](const TriggerRow& row) {
    return sample_bytes_ * row.samples.size() * row.modules.size() + row.decision_bytes;
  };
  for (const uint32_t place : askers_.size() > 1 ? rows.set() : RowSet::only(rows.set().back())) {
    const TriggerRow& row = rows[place];
    askers_[row.share].last_taken_bytes = bytes_of(row);
    askers_[row.share].refusing_since = never;
  }
  shares_.charge(rows);
  const int64_t samples = samples_of(rows);
  if (samples > 0) {
    samples_[rows.batch().cohort] += samples;
  }
  last_taken_bytes_ = bytes_of(rows.back());
  const uint64_t overhead = overhead_.bytes();
  overhead_.add(rows, 1);
  need_bound_ += samples_.size() * samples * sample_bytes_ + (overhead_.bytes() - overhead);
  if (awaited_bytes_ > 0 &&
      std::ranges::any_of(rows, [&](const TriggerRow& row) { return bytes_of(row) >= awaited_bytes_; })) {
    awaited_bytes_ = 0;  // It is in the need now.
    if (is_allocated_for(0)) {
      end_wait();
    }
  }
}

void DiskRoom::remove(const Rows& rows) {
  overhead_.add(rows, -1);
  const auto found = samples_.try_emplace(rows.batch().cohort).first;
  found->second -= samples_of(rows);
  if (found->second == 0) {
    samples_.erase(found);
  }
}

uint64_t DiskRoom::need_of(int64_t all) const {
  int64_t samples = 0;
  for (const auto& [cohort, own] : samples_) {
    samples += std::min(own, all);
  }
  return static_cast<uint64_t>(samples) * sample_bytes_ + overhead_.bytes();
}

/// The exact need costs a microsecond for each module, and a bound nearly always settles the question.
bool DiskRoom::need_fits(uint64_t bytes) const {
  if (need_bound_ <= bytes) {
    return true;
  }
  if (bytes < overhead_.bytes()) {
    return false;
  }
  const auto for_each_cohort = static_cast<int64_t>((bytes - overhead_.bytes()) / sample_bytes_ /
                                                    std::max<size_t>(1, samples_.size()));
  return needs_.total_fits(for_each_cohort) || need() <= bytes;
}

uint64_t DiskRoom::allocated() const {
  return std::max(always_allocated, std::min(claim_.to_allocate(), allocated_bytes_));
}

bool DiskRoom::surely_admits(const Sums& sums, Cohort cohort, uint32_t share) {
  const uint64_t free = free_for(share);
  const uint64_t room = std::min(allocated(), (free - std::min(free, least_free_bytes)) / copies);
  const uint64_t overhead = overhead_.most_growth(sums);
  const size_t cohorts = samples_.size() + (samples_.contains(cohort) ? 0 : 1);
  const uint64_t unshared = cohorts * sums.samples * sample_bytes_ + overhead;
  if (need_bound_ + unshared <= room) {
    return true;
  }
  const int64_t all = needs_.most_total_size();
  need_bound_ = std::min(need_bound_, need_of(all));
  // The last one is admitted by its own size, on top of what all the others need.
  const uint64_t shared = (all + 2 * sums.most_shared_samples(context_.config.detector)) * sample_bytes_;
  return need_bound_ + unshared <= room || (cohorts == 1 && shared + overhead_.bytes() + overhead <= room);
}

bool DiskRoom::is_allocated_for(uint64_t bytes) {
  const uint64_t allocated = this->allocated();
  if (need_bound_ + bytes > allocated) {
    const uint64_t most = need_of(needs_.most_total_size());
    need_bound_ = most + bytes <= allocated ? most : need();
  }
  return need_bound_ + bytes <= allocated;
}

bool DiskRoom::awaits_allocation(uint64_t bytes) {
  if (is_allocated_for(bytes)) {
    return false;
  }
  note_room();
  if (is_allocated_for(bytes) || heard_bytes_ || !may_have_room_for(bytes)) {
    return false;
  }
  if (const Instant now = context_.world.now(); awaited_since_ == never) {
    awaited_since_ = now - (std::max(caught_up_at_, now) - now);
  }
  if (bytes > awaited_bytes_) {
    awaited_bytes_ = bytes;
    review_claim();
  }
  return true;
}

bool DiskRoom::is_allocation_late(uint64_t bytes) {
  return heard_bytes_ && !is_allocated_for(bytes) && !fit_with(bytes, *heard_bytes_);
}

bool DiskRoom::is_short(uint64_t further_copies) const {
  return !need_fits(free_for(0) / (copies * (1 + overtaking_copies + further_copies)));
}

bool DiskRoom::admit(uint64_t bytes, uint32_t share) {
  if (!is_allocated_for(bytes)) {
    note_room();  // So that awaits_allocation() learns nothing that would have changed this answer.
  }
  if (has_room_for(bytes, share)) {
    return true;
  }
  askers_[share].refused_bytes = std::min(bytes, askers_[share].refused_bytes.value_or(bytes));
  note_refused(share);
  return false;
}

void DiskRoom::note_refused(uint32_t share) {
  Asker& asker = askers_[share];
  asker.refused_at = context_.world.now();
  asker.refusing_since = std::min(asker.refusing_since, asker.refused_at);
}

bool DiskRoom::refuses_all_that_come(uint32_t share) const {
  const Asker& asker = askers_[share];
  return asker.refused_bytes && context_.world.now() < asker.refused_at + refusal_memory &&
         (asker.last_taken_bytes == 0 || !has_room_for(asker.last_taken_bytes, share));
}

bool DiskRoom::would_fit_if_emptied(uint32_t share) const {
  return shares_.room_if_emptied(share) >
         std::max(least_free_bytes, copies * askers_[share].refused_bytes.value_or(0));
}

bool DiskRoom::lacks_what_is_stored(uint32_t share) const {
  return (refuses_all_that_come(share) || (is_full(share) && askers_[share].refusing_since != never)) &&
         would_fit_if_emptied(share);
}

bool DiskRoom::keeps_refusing(Duration length) const {
  return is_full_for_all() ||
         std::ranges::any_of(std::views::iota(size_t{0}, askers_.size()), [&](size_t share) {
           return lacks_what_is_stored(static_cast<uint32_t>(share)) &&
                  askers_[share].refusing_since <= askers_[share].refused_at - length;
         });
}

std::optional<Instant> DiskRoom::out_of_room_at() const {
  if (is_full_for_all()) {
    return context_.world.now();
  }
  std::optional<Instant> latest;
  for (uint32_t share = 0; share < askers_.size(); ++share) {
    if (lacks_what_is_stored(share)) {
      latest = std::max(latest, std::optional(askers_[share].refused_at));
    }
  }
  return latest;
}

uint64_t DiskRoom::free_if_set_aside(uint64_t bytes, Instant since) const {
  std::optional<uint64_t> most;
  for (uint32_t share = 0; share < askers_.size(); ++share) {
    if ((askers_[share].refused_at > since && would_fit_if_emptied(share)) || lacks_what_is_stored(share)) {
      most = std::max(most.value_or(0), shares_.room_of(share, free_beside(bytes)));
    }
  }
  return most.value_or(free_beside(bytes));
}

uint64_t DiskRoom::free_beside(uint64_t for_dumps) const {
  return std::min(beside_dump_, all_free_bytes_ - std::min(all_free_bytes_, for_dumps));
}

/// While storage is silent its disks are no fuller than before, and the stall is what makes triggers busy.
void DiskRoom::note_room() {
  if (context_.blobs.can_store(BlobKind::page)) {
    all_free_bytes_ = context_.blobs.free_bytes();
    beside_dump_ = context_.blobs.free_bytes_beside_dump();
    const uint64_t allocated = context_.blobs.allocated_bytes();
    // Until all of a new dump's room is there, the triggers go on in what was allocated for them.
    if (!is_allocated_for_dumps() && fit_with(for_dumps_, allocated)) {
      allocated_for_dumps_ = for_dumps_;
    }
    allocated_bytes_ = allocated - std::min(allocated, allocated_for_dumps_);
  }
  set_aside(for_dumps_);
}

void DiskRoom::set_aside(uint64_t bytes) {
  for_dumps_ = bytes;
  allocated_for_dumps_ = std::min(allocated_for_dumps_, bytes);
  free_bytes_ = free_beside(bytes);
}

void DiskRoom::divide(DumpReserve reserve, uint64_t ordinary_bytes) {
  context_.blobs.keep_for_dump(std::move(reserve));
  shares_.set_capacity(ordinary_bytes);
  note_room();
}

void DiskRoom::review_claim() {
  const RoomClaim::Need need{[this](uint64_t bytes) { return fit_with(awaited_bytes_, bytes); },
                             [this] { return this->need() + awaited_bytes_; }};
  const uint64_t claim = claim_.review(need, run_is_open_, context_.world.now());
  context_.blobs.keep_room(claim_.to_allocate() + for_dumps_, claim + for_dumps_);
}

void DiskRoom::end_wait() {
  const Instant now = context_.world.now();
  caught_up_at_ =
      now + std::min<Duration>(now - std::exchange(awaited_since_, never), longest_allocation_wait);
  awaited_bytes_ = 0;
}

void DiskRoom::review_wait() {
  if (awaited_since_ != never &&
      (!run_is_open_ || is_allocated_for(awaited_bytes_) || !may_have_room_for(awaited_bytes_))) {
    end_wait();
  }
  heard_bytes_.reset();
  if (awaited_since_ <= context_.world.now() - longest_allocation_wait) {
    heard_bytes_ = context_.blobs.free_bytes_heard_within(least_silence);
  }
  is_late_ = is_allocation_late(awaited_bytes_);
  late_for_all_since_ = is_allocation_late(last_taken_bytes_) ? std::optional(awaited_since_) : std::nullopt;
}

void DiskRoom::review(bool run_is_open) {
  run_is_open_ = run_is_open;
  note_room();
  shares_.review();
  review_wait();
  review_claim();
  for (uint32_t share = 0; share < askers_.size(); ++share) {
    Asker& asker = askers_[share];
    if (!run_is_open || (asker.refused_bytes ? has_room_for(*asker.refused_bytes, share) : !is_full(share))) {
      asker.refused_bytes.reset();
      asker.refusing_since = never;
    }
  }
}

}  // namespace pluck
