#include "logbook/logbook_keeper.h"

#include "logbook/logbook_file.h"

namespace pluck {

std::vector<const Node*> logbook_keepers(const Config& config) {
  std::vector<const Node*> keepers;
  for (const Role role : {Role::monitor, Role::trigger}) {
    for (const Node& node : config.nodes_of(role)) {
      keepers.push_back(&node);
    }
  }
  return keepers;
}

LogbookKeeper::LogbookKeeper(World& world, const Config& config, const Node& self)
    : world_(world), file_(std::make_unique<LogbookFile>(logbook_path(config, self), book_)) {
  if (book_.size() == 0) {
    book_.merge(first_entry(world.clock()));
  }
}

LogbookKeeper::~LogbookKeeper() = default;

LogbookKeeper& LogbookKeeper::beside(Machine& node) {
  node_ = &node;
  return *this;
}

std::optional<DetectorTime> LogbookKeeper::last_ran() const {
  return file_->last_used();
}

bool LogbookKeeper::on_message(Peer peer, const Message& message) {
  if (message.kind != TradeEntries::kind) {
    return node_->on_message(peer, message);
  }
  return dispatch<TradeEntries>(message, [&](TradeEntries trade) {
    for (LogbookEntry& entry : trade.entries) {
      book_.merge(std::move(entry));
    }
    world_.send(peer, book_.changed_after(trade.after));
  });
}

Instant LogbookKeeper::step() {
  const Instant due = node_->step();
  file_->save(world_.clock());
  return due;
}

}  // namespace pluck
