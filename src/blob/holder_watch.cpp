#include "blob/holder_watch.h"

namespace pluck {
namespace {

/// A host that loses its power closes no connection.
constexpr Duration longest_silence = 1s;
constexpr Duration review_interval = 50ms;

}  // namespace

HolderWatch::HolderWatch(World& world, const StorageView& view, std::function<void(StorageId)> on_doubt)
    : world_(world),
      view_(view),
      on_doubt_(std::move(on_doubt)),
      began_at_(world.now()),
      holders_(view.size(), {std::nullopt, began_at_}),
      domains_(view.domains().begin(), view.domains().end()) {}

void HolderWatch::doubt(StorageId node) {
  last_doubt_ = holders_[node.value].doubted_at = world_.now();
  on_doubt_(node);
}

bool HolderWatch::may_have_missed_doubts() const {
  return std::ranges::any_of(view_.all(), [this, missed = view_.missed()](StorageId node) {
    return view_.is_overlooked(node, missed) && holders_[node.value].mishaps;
  });
}

std::vector<StorageId> HolderWatch::unheard() const {
  std::vector<StorageId> nodes;
  std::ranges::remove_copy_if(view_.all(), std::back_inserter(nodes),
                              [this](StorageId node) { return holders_[node.value].mishaps.has_value(); });
  return nodes;
}

Instant HolderWatch::heard_at(StorageId node) const {
  return node.value < holders_.size() && holders_[node.value].mishaps ? holders_[node.value].heard_at
                                                                      : Instant::min();
}

void HolderWatch::doubt_if_unheard(StorageId node) {
  if (node.value < holders_.size() && !holders_[node.value].mishaps) {
    last_doubt_ = holders_[node.value].doubted_at = world_.now();
  }
}

void HolderWatch::on_state(StorageId node, const StorageState& state) {
  const std::optional<uint64_t> earlier = std::exchange(holders_[node.value].mishaps, state.mishaps);
  holders_[node.value].heard_at = world_.now();
  if (!earlier) {
    last_doubt_ = holders_[node.value].doubted_at = world_.now();
  } else if (*earlier != state.mishaps) {
    doubt(node);
  }
}

void HolderWatch::on_close(StorageId node) {
  if (std::exchange(holders_[node.value].mishaps, std::nullopt)) {
    doubt(node);
  }
}

void HolderWatch::step() {
  review_retirements();
  if (world_.now() < next_review_) {
    return;
  }
  next_review_ = world_.now() + review_interval;
  for (const StorageId node : view_.all()) {
    if (view_.silence(node) < longest_silence) {
      continue;
    }
    on_close(node);
    // One that has never answered may have packs that an earlier leader has handed down.
    if (doubted_at(node) == began_at_) {
      doubt(node);
    }
  }
}

void HolderWatch::review_retirements() {
  if (view_.orders().retired == retired_) {
    return;
  }
  const std::vector<StorageId> earlier = std::exchange(retired_, view_.orders().retired);
  for (const StorageId node : view_.all()) {
    const uint32_t domain = view_.domains()[node.value];
    const bool has_joined_another =
        std::exchange(domains_[node.value], domain) != domain && domain != node.value;
    if (has_joined_another || (view_.orders().is_retired(node) && std::ranges::count(earlier, node) == 0)) {
      doubt(node);
    }
  }
}

}  // namespace pluck
