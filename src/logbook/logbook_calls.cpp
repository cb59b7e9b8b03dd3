#include "logbook/logbook_calls.h"

#include <spdlog/spdlog.h>

#include "logbook/logbook_file.h"
#include "logbook/logbook_keeper.h"
#include "logbook/logbook_trade.h"
#include "net/socket_world.h"

namespace pluck {
namespace {

constexpr Duration quiet_limit = 1s;
/// Once a node has taken what is given, the others can get it from that one.
constexpr Duration quiet_limit_once_given = 50ms;

class Visit final : public Machine {
 public:
  Visit(SocketWorld& world, LogbookTrade& trade, bool gives) : world_(world), trade_(trade), gives_(gives) {}

  void on_close(Peer peer) override { trade_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override { return trade_.on_message(peer, message); }

  Instant step() override {
    const bool has_given = gives_ && trade_.unheard().size() < nodes_;
    const Instant deadline = trade_.progressed_at() + (has_given ? quiet_limit_once_given : quiet_limit);
    if (trade_.unheard().empty() || world_.now() >= deadline) {
      world_.stop();
    }
    return std::min(deadline, trade_.step());
  }

 private:
  SocketWorld& world_;
  LogbookTrade& trade_;
  bool gives_;
  size_t nodes_ = trade_.unheard().size();
};

struct Visited {
  std::vector<NodeId> silent;
  std::optional<Error> failure;  ///< If all are.
};

Visited visit_keepers(const Config& config, Logbook& book, LogbookTrade::Way way) {
  const std::vector<const Node*> keepers = logbook_keepers(config);
  const Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  Visited visited;
  if (!world) {
    std::ranges::transform(keepers, std::back_inserter(visited.silent), &Node::id);
    visited.failure = world.error();
    return visited;
  }
  LogbookTrade trade(**world, book, keepers, way);
  Visit visit(**world, trade, way == LogbookTrade::Way::give_and_take);
  (*world)->run(visit);
  visited.silent = trade.unheard();
  if (visited.silent.size() == keepers.size()) {
    visited.failure = (*world)->refusal().value_or(Error{.message = "no monitor or trigger node answers"});
  }
  return visited;
}

}  // namespace

Result<GatheredLogbook> gather_logbook(const Config& config) {
  Logbook book;
  Visited visited = visit_keepers(config, book, LogbookTrade::Way::take);
  for (const NodeId node : visited.silent) {
    read_logbook(logbook_path(config, config.node(node)), book).map_error([](const Error& error) {
      spdlog::warn("{}", error.message);
    });
  }
  if (visited.failure && book.size() == 0) {
    return failure("this host has no copy of the history, and {}", visited.failure->message);
  }
  return GatheredLogbook{book.entries(), std::move(visited.silent)};
}

std::optional<Error> offer_command(const Config& config, std::string text) {
  Logbook book;
  book.merge(new_entry("command", std::move(text), detector_now(config.links.clock_offset)));
  return visit_keepers(config, book, LogbookTrade::Way::give_and_take).failure;
}

void enter_command(const Config& config, std::string text) {
  if (const std::optional<Error> error = offer_command(config, std::move(text))) {
    spdlog::warn("this command is missing from the history: {}", error->message);
  }
}

}  // namespace pluck
