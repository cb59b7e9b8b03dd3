#include "logbook/logbook_trade.h"

namespace pluck {
namespace {

constexpr uint32_t logbook_line = most_lines - 1;
constexpr Duration trade_every = 1s;
constexpr Duration patience = 10s;

}  // namespace

LogbookTrade::LogbookTrade(World& world, Logbook& book, std::span<const Node* const> nodes, Way way)
    : world_(world), book_(book), way_(way), progressed_at_(world.now()) {
  for (const Node* node : nodes) {
    const Peer peer = peer_of(node->id, logbook_line);
    partners_.try_emplace(peer);
    world_.keep_open(peer);
  }
}

std::vector<NodeId> LogbookTrade::unheard() const {
  std::vector<NodeId> nodes;
  for (const auto& [peer, partner] : partners_) {
    if (!partner.is_heard) {
      nodes.push_back(dialled_node(peer));
    }
  }
  return nodes;
}

void LogbookTrade::on_close(Peer peer) {
  Partner& partner = partners_.at(peer);
  partner = {.is_heard = partner.is_heard};
}

bool LogbookTrade::on_message(Peer peer, const Message& message) {
  return dispatch<ChangedEntries>(message, [&](ChangedEntries changed) {
    for (LogbookEntry& entry : changed.entries) {
      book_.merge(std::move(entry));
    }
    Partner& partner = partners_.at(peer);
    const bool is_level = !changed.has_more && !partner.has_more_to_give;
    progressed_at_ = partner.is_heard ? progressed_at_ : world_.now();
    partner.is_heard = partner.is_heard || is_level;
    partner.taken = changed.through;
    partner.is_asked = false;
    partner.due = world_.now() + (is_level ? trade_every : 0s);
  });
}

Instant LogbookTrade::step() {
  Instant due = never;
  for (auto& [peer, partner] : partners_) {
    if (!world_.is_open(peer)) {
      continue;
    }
    const bool has_news = way_ == Way::give_and_take && partner.given < book_.changes();
    if (partner.is_asked && world_.now() >= partner.due) {
      world_.close(peer);
      continue;
    }
    if (!partner.is_asked && (has_news || world_.now() >= partner.due)) {
      ChangedEntries news = book_.changed_after(has_news ? partner.given : book_.changes());
      world_.send(peer, TradeEntries{std::move(news.entries), partner.taken});
      partner.given = news.through;
      partner.has_more_to_give = news.has_more;
      partner.is_asked = true;
      partner.due = world_.now() + patience;
    }
    due = std::min(due, partner.due);
  }
  return due;
}

}  // namespace pluck
