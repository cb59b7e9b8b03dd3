#include "storage/restitution.h"

#include <ranges>

#include "log/freed_pages.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 250ms;
constexpr Duration time_to_answer = 3 * round_interval;
constexpr Duration longest_offer = 10s;
constexpr size_t most_offers = 8;

}  // namespace

void Restitution::hear(const StorageOrders& orders) {
  if (!folder_.refusal() || !present_ || present_->position().era != orders.position().era) {
    present_.reset();
    serving_.clear();
    begun_.clear();
    listed_.clear();
    unreadable_.clear();
    offers_.clear();
    begins_at_ = world_.now() + time_to_answer;
  }
  if (folder_.refusal()) {
    present_ = orders;
  }
}

bool Restitution::is_owed(SegmentId id, const Segment& segment) const {
  const StorageOrders& present = present_.value();
  const SegmentName& name = segment.name;
  if (const auto begun = begun_.find(id); segment.copies <= (begun == begun_.end() ? 0 : begun->second)) {
    return false;
  }
  const bool is_kin = folder_.current().lineage.cluster == present.lineage.cluster;
  if (!name.run) {
    return is_kin;
  }
  const RunNumber run = *name.run;
  const RunId logged = present.lineage.id_of(run);
  return (logged == RunId{} ? is_kin : logged == name.run_id) && run <= present.latest_run &&
         !present.skipped.contains(run) && !present.frees(volume_id(run, name.volume), name.run_id);
}

bool Restitution::is_needed(const SegmentEntry& entry) const {
  const StorageOrders& present = present_.value();
  const BlobLabel& label = entry.label;
  if (label.kind == BlobKind::pack) {
    return !present.frees(volume_id(label.run, label.volume), label.run_id, entry.id);
  }
  const Lineage& own = folder_.current().lineage;
  const LogPlace place{label.epoch, label.page};
  const auto era = std::ranges::find_if(own.eras.rbegin(), own.eras.rend(),
                                        [&](const Era& each) { return each.after < place; });
  return (!freed_pages(present).contains(label.page) || present.freed.given_up_pages.contains(label.page)) &&
         (era == own.eras.rend() || present.lineage.includes({own.cluster, era->id, place}));
}

std::optional<uint64_t> Restitution::owed() const {
  if (!present_) {
    return std::nullopt;
  }
  uint64_t count = listed_.size() + unreadable_.size() + offers_.size();
  for (const auto& [id, segment] : inventory_.segments()) {
    count += is_owed(id, segment) ? segment.copies : 0;
  }
  return count;
}

Instant Restitution::step() {
  if (!present_ || !folder_.refusal()) {
    return never;
  }
  if (world_.now() >= next_round_) {
    next_round_ = world_.now() + round_interval;
    for (const Node& node : owed() > 0 ? nodes_ : std::span<const Node>()) {
      if (const StorageId id{node.index}; id != inventory_.self() && !present_->is_retired(id)) {
        world_.dial_once(peer_for(id));
        world_.send(peer_for(id), AskStorage{});
      }
    }
    std::ranges::copy(std::exchange(unreadable_, {}), std::back_inserter(listed_));
    std::vector<uint64_t> due;
    std::ranges::copy_if(offers_ | std::views::keys, std::back_inserter(due),
                         [this](uint64_t request) { return world_.now() >= offers_.at(request).retry_at; });
    std::ranges::for_each(due, std::bind_front(&Restitution::offer_again, this));
  }
  if (world_.now() >= begins_at_) {
    begin_offers();
  }
  return next_round_;
}

void Restitution::begin_offers() {
  while (offers_.size() < most_offers) {
    if (listed_.empty()) {
      const auto next = std::ranges::find_if(
          inventory_.segments(), [this](const auto& entry) { return is_owed(entry.first, entry.second); });
      if (next == inventory_.segments().end()) {
        begins_at_ = next_round_;
        return;
      }
      begun_[next->first] = next->second.copies;
      inventory_.for_each_in(next->first, [this](const BlobId& id) { listed_.push_back(id); });
    }
    const BlobId id = listed_.at(0);
    listed_.pop_front();
    read(id);
  }
}

void Restitution::read(const BlobId& id) {
  const uint64_t request = next_request_++;
  offers_[request] = {id};
  reader_.read_checked(id, [this, request](const Result<std::optional<CopyReader::Checked>>& copy) {
    const auto offer = offers_.find(request);
    if (offer == offers_.end()) {
      return;
    }
    if (const auto sound = copy.value_or(std::nullopt); sound && is_needed(sound->entry)) {
      offer->second.copy = sound;
      offer_again(request);
      return;
    }
    if (!copy) {
      unreadable_.push_back(offer->second.id);
    }
    offers_.erase(offer);
  });
}

/// It begins with the blob's partner, which most likely has it.
void Restitution::offer_again(uint64_t request) {
  auto entry = offers_.extract(request);
  entry.key() = request = next_request_++;
  Offer& offer = offers_.insert(std::move(entry)).position->second;
  offer.retry_at = world_.now() + (serving_.empty() ? 0s : longest_offer);
  if (!serving_.empty()) {
    const SegmentEntry& blob = offer.copy.value().entry;
    const auto next = offer.node ? serving_.upper_bound(*offer.node) : serving_.lower_bound(blob.partner);
    offer.node = next == serving_.end() ? *serving_.begin() : *next;
    world_.send(peer_for(*offer.node), CheckBlob{request, blob.id, blob.checksum, true});
  }
}

void Restitution::on_answer(StorageId node, uint64_t request, StorageOutcome outcome, bool was_put) {
  const auto offer = offers_.find(request);
  if (offer == offers_.end() || offer->second.node != node) {
    return;
  }
  if (outcome == StorageOutcome::yes || outcome == StorageOutcome::released) {
    offers_.erase(offer);
  } else if (outcome == StorageOutcome::no && !was_put) {
    // As its own partner, the node counts the copy as a single one, and finds another at once.
    const auto& [entry, blob] = offer->second.copy.value();
    PutBlob put{request, entry.id, entry.checksum, entry.label, node};
    put.restores = true;
    world_.send(peer_for(node), put, {&blob, 1});
  } else {
    offer->second.retry_at = world_.now();
  }
}

bool Restitution::on_message(Peer peer, const Message& message) {
  const StorageId node = node_of(peer);
  return dispatch<StorageState, BlobFound, PutDone>(message, [&]<class Body>(const Body& body) {
    if constexpr (std::same_as<Body, BlobFound>) {
      on_answer(node, body.request, body.found, false);
    } else if constexpr (std::same_as<Body, PutDone>) {
      on_answer(node, body.request, body.stored, true);
    } else if (present_ && body.confirmed && !present_->is_retired(node) &&
               body.folder.reached.value_or(LogPosition{}).era == present_->position().era) {
      serving_.insert(node);
    } else {
      serving_.erase(node);
    }
  });
}

}  // namespace pluck
