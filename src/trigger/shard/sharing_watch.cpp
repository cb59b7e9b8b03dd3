#include "trigger/shard/sharing_watch.h"

#include "trigger/planning/coverage.h"

namespace pluck {

SharingWatch::SharingWatch(const Config& config, BlobStore& blobs)
    : blobs_(blobs),
      oldest_shared_(2 * Coverage::length(config)),
      settled_doubt_(blobs.last_doubt()),
      examined_doubt_(settled_doubt_),
      has_pack_(config.nodes_of(Role::storage).size()) {}

void SharingWatch::on_report(const ShardReport& report) {
  const auto note_copy = [this](StorageId node) {
    blobs_.doubt_if_unheard(node);
    if (node.value < has_pack_.size()) {
      has_pack_[node.value] = true;
    }
  };
  for (const FinishedJob& job : report.jobs) {
    for (const Part& part : job.parts) {
      if (const BlobRef& pack = part.pack.blob; pack.size > 0) {
        note_copy(pack.first_copy);
        note_copy(pack.second_copy);
      }
    }
  }
  examined_doubt_ = settled_doubt_;
  reported_until_ = report.made_at;
  for (const ByClass<JobBacklog>& backlogs : report.backlogs) {
    for (const JobClass job_class : all_classes) {
      reported_until_ = std::min(reported_until_, backlogs[job_class].since);
    }
  }
  unrecorded_ -= std::ranges::count(report.pieces, SharedLinks{}, &RecordPiece::awaited);
  const bool is_stuck = unrecorded_ > 0 && report.pieces.empty();
  while (!is_stuck && !forgotten_at_.empty() && forgotten_at_.front() + oldest_shared_ < report.made_at) {
    forgotten_at_.pop_front();
  }
}

bool SharingWatch::shares_doubted() {
  const Instant latest = blobs_.last_doubt();
  if (latest == examined_doubt_) {
    return false;
  }
  for (StorageId node; node.value < has_pack_.size(); ++node) {
    if (has_pack_[node.value] && blobs_.doubted_at(node) > settled_doubt_) {
      return true;
    }
  }
  examined_doubt_ = latest;
  if (reported_until_ > latest) {
    settled_doubt_ = latest;
  }
  return false;
}

void SharingWatch::on_forgotten(bool is_for_doubt, Instant now) {
  if (std::exchange(has_planned_, false) && is_for_doubt) {
    forgotten_at_.push_back(now);
  }
  settled_doubt_ = examined_doubt_ = blobs_.last_doubt();
  has_pack_.assign(has_pack_.size(), false);
}

Instant SharingWatch::on_planned(Instant now) {
  has_planned_ = true;
  ++unrecorded_;
  return settled_doubt_ == blobs_.last_doubt() ? now : std::max(now - oldest_shared_, settled_doubt_ + 1ns);
}

}  // namespace pluck
