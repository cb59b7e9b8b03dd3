#include "storage/rack_spread.h"

#include <random>

namespace pluck {
namespace {

/// At ten plans a second, more than repair can move.
constexpr size_t blobs_per_plan = 1024;
/// These can wait, and lie on the nodes that every commit waits for.
constexpr size_t safe_pages_per_plan = 128;

}  // namespace

void RackSpread::Round::set(const BlobId& id, bool belongs) {
  if (belongs) {
    blobs.insert(id);
  } else if (blobs.erase(id)) {
    missed.erase(id);
  }
}

std::vector<BlobId> RackSpread::Round::take(size_t count) {
  std::vector<BlobId> ids = blobs.list(next, highest_blob_id, count);
  next = ids.size() < count ? BlobId{} : ids.back();
  return ids;
}

std::vector<StorageId> RackSpread::holders_of(const BlobId& id, bool with_lacking) const {
  std::vector<StorageId> nodes = inventory_.partners_of(id);
  std::erase_if(nodes, [&](StorageId node) { return !with_lacking && inventory_.pairing(node).lacks(id); });
  nodes.push_back(inventory_.self());
  return nodes;
}

void RackSpread::consider(const BlobId& id) {
  if (!racks_.matter() || !inventory_.segment_of(id)) {
    in_one_rack_.set(id, false);
    pages_in_two_racks_.set(id, false);
    return;
  }
  const std::vector<StorageId> planned = holders_of(id, true);
  const bool has_mate = racks_.count(planned) < planned.size();
  const size_t racks = racks_.count(holders_of(id, false));
  // A pack that is being moved has lost its partner in the rack, and counts until the new one has it.
  in_one_rack_.set(id, racks == 1 && (has_mate || in_one_rack_.blobs.contains(id)));
  PLUCK_CHECK(racks == 1 || !has_mate || inventory_.is_page(id));
  pages_in_two_racks_.set(id, racks == 2 && has_mate);
}

void RackSpread::miss(const BlobId& id) {
  for (Round* round : {&in_one_rack_, &pages_in_two_racks_}) {
    if (round->blobs.contains(id)) {
      round->missed.insert(id);
    }
  }
}

void RackSpread::on_answer(StorageId node, const BlobId& id, bool has_it) {
  if (!has_it) {
    miss(id);
  } else if (inventory_.segment_of(id)) {
    inventory_.pair_with(id, node);
  }
  answered_.push_back(id);
}

/// All packs of one pair go to one node, so a node's partners do not grow with the cluster.
std::optional<StorageId> RackSpread::node_for_packs(StorageId mate, Prospects prospect_of) const {
  const StorageId self = inventory_.self();
  std::vector<StorageId> nodes;
  for (StorageId node; node.value < duties_.size(); ++node) {
    if (!racks_.share(node, self) && duties_[node.value] != LogDuty::control) {
      nodes.push_back(node);
    }
  }
  std::mt19937_64 draw(uint64_t{std::min(self, mate).value} << 32 | std::max(self, mate).value);
  for (; !nodes.empty(); nodes.pop_back()) {
    std::swap(nodes[draw() % nodes.size()], nodes.back());
    if (prospect_of(nodes.back()) != Prospect::none) {
      return nodes.back();
    }
  }
  return std::nullopt;
}

RackSpread::Plan RackSpread::plan(Prospects prospect_of) {
  std::vector<BlobId> ids = std::exchange(answered_, {});
  std::ranges::copy(in_one_rack_.take(blobs_per_plan), std::back_inserter(ids));
  std::ranges::copy(pages_in_two_racks_.take(safe_pages_per_plan), std::back_inserter(ids));
  std::map<StorageId, std::optional<StorageId>> nodes_for_packs;
  Plan plan;
  for (const BlobId& id : ids) {
    consider(id);
    if (!inventory_.segment_of(id)) {
      continue;
    }
    const std::vector<StorageId> holders = holders_of(id, true);
    if (racks_.count(holders) >= std::min<size_t>(holders.size(), 3)) {
      continue;
    }
    std::optional<StorageId> to;
    if (inventory_.is_page(id)) {
      to = find_third(duties_, id.writer + id.serial, [&](StorageId node) {
        return racks_.is_new(node, holders) && prospect_of(node) != Prospect::none;
      });
    } else {
      const auto [known, is_new] = nodes_for_packs.try_emplace(holders.front());
      to = known->second = is_new ? node_for_packs(holders.front(), prospect_of) : known->second;
    }
    const Prospect prospect = to ? prospect_of(*to) : Prospect::none;
    if (!to || prospect == Prospect::silent) {
      miss(id);
    } else if (!in_one_rack_.missed.contains(id) && !pages_in_two_racks_.missed.contains(id)) {
      plan.questions.push_back({id, *to});
    } else if (prospect == Prospect::now) {
      plan.copies.push_back({id, *to});
    }
  }
  return plan;
}

}  // namespace pluck
