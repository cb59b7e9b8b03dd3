#include "monitor/run.h"

#include "monitor/access.h"
#include "monitor/site.h"
#include "net/address_book.h"
#include "net/socket_world.h"
#include "note/note_file.h"

namespace pluck {

Result<> run_monitor(const Config& config, const Node& node) {
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  asio::io_context& io = (*world)->io();
  Result<Tcp::acceptor> acceptor =
      listening_address(config, node).and_then([&](const asio::ip::address& address) {
        return listen_at(io, {address, web_port(node)});
      });
  PLUCK_TRY(acceptor);
  const Result<std::string> token = load_web_token(config);
  PLUCK_TRY(token);

  LogbookKeeper keeper(**world, config, node);
  Monitor monitor(**world, config, keeper);
  Site site(config, monitor, *token);
  HttpServer server(io, std::move(*acceptor), std::bind_front(&Site::answer, &site));
  run_with_note(**world, config, node, keeper.beside(monitor));
  return {};
}

}  // namespace pluck
