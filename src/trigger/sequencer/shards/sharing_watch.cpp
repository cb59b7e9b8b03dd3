#include "trigger/sequencer/shards/sharing_watch.h"

#include "trigger/shard/planning/coverage.h"

namespace pluck {

SharingWatch::SharingWatch(const Config& config, BlobStore& blobs, const ReadoutGroups& groups,
                           std::span<const uint32_t> own)
    : blobs_(blobs),
      groups_(groups),
      own_(own),
      oldest_shared_(2 * Coverage::length(config)),
      sharers_(groups.size()),
      settled_doubt_(blobs.last_doubt()),
      examined_doubt_(settled_doubt_) {
  for (const uint32_t group : own) {
    sharers_[group] = {settled_doubt_, std::vector<bool>(config.nodes_of(Role::storage).size())};
  }
}

void SharingWatch::on_report(const ShardReport& report) {
  for (const FinishedJob& job : report.jobs) {
    const auto note_copy = [this, &has_pack = sharers_[job.group].has_pack](StorageId node) {
      blobs_.doubt_if_unheard(node);
      if (node.value < has_pack.size()) {
        has_pack[node.value] = true;
      }
    };
    for (const Part& part : job.parts) {
      if (const BlobRef& pack = part.pack.blob; pack.size > 0) {
        note_copy(pack.first_copy);
        note_copy(pack.second_copy);
      }
    }
  }
  examined_doubt_ = settled_doubt_;
  for (size_t place = 0; place < own_.size(); ++place) {
    Instant& until = sharers_[own_[place]].reported_until = report.made_at;
    for (const JobClass job_class : all_classes) {
      until = std::min(until, report.backlogs.at(place)[job_class].since);
    }
  }
  unrecorded_ -= report.records.final_pieces();
  const bool is_stuck = unrecorded_ > 0 && report.records.pieces.empty();
  for (const uint32_t group : own_) {
    std::deque<Instant>& times = sharers_[group].forgotten_at;
    while (!is_stuck && !times.empty() && times.front() + oldest_shared_ < report.made_at) {
      times.pop_front();
    }
  }
}

bool SharingWatch::shares_doubted(const Sharer& group) const {
  for (StorageId node; node.value < group.has_pack.size(); ++node) {
    if (group.has_pack[node.value] && blobs_.doubted_at(node) > group.settled_doubt) {
      return true;
    }
  }
  return false;
}

RangeSet<uint32_t> SharingWatch::take_doubted(Instant now) {
  const Instant latest = settled_doubt_ = examined_doubt_ = blobs_.last_doubt();
  RangeSet<uint32_t> doubted;
  for (const uint32_t index : own_) {
    Sharer& group = sharers_[index];
    if (group.settled_doubt != latest && shares_doubted(group)) {
      on_forgotten(group, true, now);
      doubted.add({index, index + 1});
    } else if (group.reported_until > latest) {
      group.settled_doubt = latest;
    }
    settled_doubt_ = std::min(settled_doubt_, group.settled_doubt);
  }
  return doubted;
}

RangeSet<uint32_t> SharingWatch::take_all(bool is_for_doubt, Instant now) {
  RangeSet<uint32_t> all;
  for (const uint32_t group : own_) {
    on_forgotten(sharers_[group], is_for_doubt, now);
    all.add({group, group + 1});
  }
  settled_doubt_ = examined_doubt_ = blobs_.last_doubt();
  return all;
}

void SharingWatch::on_forgotten(Sharer& group, bool is_for_doubt, Instant now) const {
  if (std::exchange(group.forgotten_plans, plans_) != plans_ && is_for_doubt) {
    group.forgotten_at.push_back(now);
  }
  group.settled_doubt = blobs_.last_doubt();
  group.has_pack.assign(group.has_pack.size(), false);
}

void SharingWatch::on_planned(size_t triggers) {
  plans_ += triggers;
  unrecorded_ += triggers;
}

Instant SharingWatch::packs_since(std::span<const ModuleId> modules, Instant now) const {
  const Instant latest = blobs_.last_doubt();
  Instant settled = latest;
  for (const ModuleId module : is_settled() ? std::span<const ModuleId>() : modules) {
    settled = std::min(settled, sharers_[groups_.of(module)].settled_doubt);
  }
  return settled == latest ? now : std::max(now - oldest_shared_, settled + 1ns);
}

size_t SharingWatch::recent_doubts() const {
  size_t most = 0;
  for (const uint32_t group : own_) {
    most = std::max(most, sharers_[group].forgotten_at.size());
  }
  return most;
}

}  // namespace pluck
