#include "storage/surplus_sweeper.h"

#include "format/original_messages.h"

namespace pluck {
namespace {

/// After one that has freed nothing.
constexpr Duration inquiry_interval = 1s;
constexpr Duration evidence_lifetime = 1min;
/// Once the first is confirmed, so a node that is still out costs the reading of one pack.
constexpr size_t packs_at_once = 8;

}  // namespace

Instant SurplusSweeper::step() {
  if (!inquiry_ && world_.now() >= next_inquiry_) {
    begin();
  }
  if (!inquiry_) {
    return never;  // The node steps several times a second anyway.
  }
  Inquiry& inquiry = *inquiry_;
  while (inquiry.refused == 0 && inquiry.asked < inquiry.packs.size() &&
         inquiry.asked - inquiry.confirmed < (inquiry.confirmed == 0 ? 1 : packs_at_once)) {
    inquire(inquiry.packs[inquiry.asked++]);
  }
  if (inquiry.asked > inquiry.confirmed + inquiry.refused) {
    return never;
  }
  conclude();
  return next_inquiry_;
}

bool SurplusSweeper::may_go(SegmentId id) const {
  const Segment* segment = inventory_.find_segment(id);
  return segment != nullptr && segment->name.has_substitutes() && segment->is_known_whole() &&
         !writer_.is_open(id) && orders_.is_confirmed();
}

std::vector<BlobId> SurplusSweeper::packs_in(SegmentId id) {
  std::vector<BlobId> packs;
  inventory_.for_each_in(id, [&](const BlobId& pack) { packs.push_back(pack); });
  return packs;
}

void SurplusSweeper::begin() {
  next_inquiry_ = world_.now() + inquiry_interval;
  const auto& segments = inventory_.segments();
  const auto next = std::find_if(segments.upper_bound(last_tried_), segments.end(),
                                 [this](const auto& entry) { return may_go(entry.first); });
  last_tried_ = next == segments.end() ? SegmentId{} : next->first;
  if (next != segments.end() && next->second.copies > 0) {
    inquiry_ = {last_tried_, packs_in(last_tried_), orders_.current().retired, world_.now()};
  }
}

/// The node that sent the substitute knows whose place it took. That node keeps this one as its partner until
/// the other has answered.
void SurplusSweeper::inquire(const BlobId& pack) {
  reader_.read_checked(pack, [this](const Result<std::optional<CopyReader::Checked>>& copy) {
    const std::optional<CopyReader::Checked> sound = copy.value_or(std::nullopt);
    if (!sound) {
      ++inquiry_.value().refused;
      return;
    }
    const SegmentEntry own = sound->entry;
    ask(own.partner, own, std::nullopt, [this, own](StorageId returned) {
      ask(returned, own, own.partner, [this, own, returned](StorageId /*written_with*/) {
        ask(own.partner, own, returned, [this](StorageId /*written_with*/) { ++inquiry_.value().confirmed; });
      });
    });
  });
}

void SurplusSweeper::ask(StorageId node, const SegmentEntry& pack, std::optional<StorageId> partner,
                         std::function<void(StorageId)> go_on) {
  const auto on_answer = [this, go_on = std::move(go_on)](const std::optional<OriginalHeld>& held,
                                                          const Bytes& /*payload*/) {
    if (held && held->written_with) {
      go_on(*held->written_with);
    } else {
      ++inquiry_.value().refused;
    }
  };
  if (node == inventory_.self() || node == partner || node.value >= nodes_) {
    on_answer(std::nullopt, {});
  } else {
    const AskOriginal question{0, orders_.current().position().era, pack.id, pack.checksum, partner};
    calls_.call<OriginalHeld>(node, question, {}, on_answer);
  }
}

void SurplusSweeper::conclude() {
  const Inquiry inquiry = std::exchange(inquiry_, std::nullopt).value();
  const bool is_surplus = inquiry.confirmed == inquiry.packs.size() &&
                          world_.now() < inquiry.began + evidence_lifetime &&
                          inquiry.retired == orders_.current().retired && may_go(inquiry.segment) &&
                          inquiry.packs == packs_in(inquiry.segment);
  if (is_surplus) {
    inventory_.shed(inquiry.segment);
  }
  next_inquiry_ = world_.now() + (is_surplus ? 0s : inquiry_interval);
}

}  // namespace pluck
