#include "archiver/pack_deal.h"

#include <map>
#include <set>

namespace pluck {
namespace {

struct Hand {
  uint32_t archiver = 0;
  uint64_t stored = 0;  ///< Of the volume's bytes, on its host.
  uint64_t dealt = 0;
  bool plays = false;
  std::optional<size_t> share;  ///< The one that is being filled.
  uint64_t share_bytes = 0;
};

class Dealer {
 public:
  explicit Dealer(const Config& config) {
    const std::span<const Node> archivers = config.nodes_of(Role::archiver);
    for (const Node& archiver : archivers) {
      hands_.push_back({archiver.index});
    }
    for (const Node& storage : config.nodes_of(Role::storage)) {
      beside_.push_back(
          &hands_.at(std::ranges::find(archivers, storage.host, &Node::host) - archivers.begin()));
    }
  }

  std::vector<DealtShare> deal(const RangeSet<uint32_t>& fit, std::span<const BlobRef> packs) && {
    choose_players(packs);
    for (BlobRef pack : packs) {
      const auto cost = [this](StorageId copy) { return std::pair(!beside(copy).plays, beside(copy).dealt); };
      if (cost(pack.second_copy) < cost(pack.first_copy)) {
        std::swap(pack.first_copy, pack.second_copy);
      }
      Hand& holder = beside(pack.first_copy);
      give(holder.plays ? holder : *std::ranges::min(players_, {}, &Hand::dealt), pack);
    }
    for (DealtShare& share : shares_) {
      if (!fit.contains(share.archiver)) {
        pass_on(share, fit);
      }
    }
    return std::move(shares_);
  }

 private:
  /// A pack may name a node that has left the configuration.
  Hand& beside(StorageId node) { return node.value < beside_.size() ? *beside_[node.value] : nobody_; }

  void choose_players(std::span<const BlobRef> packs) {
    uint64_t bytes = 0;
    for (const BlobRef& pack : packs) {
      bytes += pack.size;
      beside(pack.first_copy).stored += pack.size;
      beside(pack.second_copy).stored += pack.size;
    }
    for (Hand& hand : hands_) {
      players_.push_back(&hand);
    }
    PLUCK_CHECK(!players_.empty());
    std::ranges::stable_sort(players_, std::greater(), &Hand::stored);
    players_.resize(std::clamp<size_t>(bytes / bytes_for_a_host, 1, players_.size()));
    for (Hand* hand : players_) {
      hand->plays = true;
    }
  }

  /// To the host for which its work so far, and the bytes that it would have to fetch, are least.
  void pass_on(DealtShare& share, const RangeSet<uint32_t>& fit) {
    uint64_t bytes = 0;
    std::map<const Hand*, uint64_t> stored;
    for (const BlobRef& pack : share.packs) {
      bytes += pack.size;
      for (const Hand* holder : std::set{&beside(pack.first_copy), &beside(pack.second_copy)}) {
        stored[holder] += pack.size;
      }
    }
    Hand& next = *std::ranges::min_element(hands_, {}, [&](const Hand& hand) {
      return std::pair(!fit.contains(hand.archiver), hand.dealt + bytes - stored[&hand]);
    });
    PLUCK_CHECK(fit.contains(next.archiver));
    next.dealt += bytes;
    share.archiver = next.archiver;
    for (BlobRef& pack : share.packs) {
      if (&beside(pack.second_copy) == &next) {
        std::swap(pack.first_copy, pack.second_copy);
      }
    }
  }

  void give(Hand& hand, const BlobRef& pack) {
    if (!hand.share || hand.share_bytes + pack.size > max_share_bytes ||
        shares_[*hand.share].packs.size() == max_share_packs) {
      hand.share = shares_.size();
      hand.share_bytes = 0;
      shares_.push_back({hand.archiver});
    }
    shares_[*hand.share].packs.push_back(pack);
    hand.share_bytes += pack.size;
    hand.dealt += pack.size;
  }

  std::vector<Hand> hands_;    ///< By archiver.
  std::vector<Hand*> beside_;  ///< By storage node.
  std::vector<Hand*> players_;
  Hand nobody_;
  std::vector<DealtShare> shares_;
};

}  // namespace

std::vector<DealtShare> deal_packs(const Config& config, const RangeSet<uint32_t>& fit,
                                   std::span<const BlobRef> packs) {
  return Dealer(config).deal(fit, packs);
}

}  // namespace pluck
