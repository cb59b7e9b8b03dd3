// A small HTTP server on the thread of an io_context.
//
// A stranger can cost it little: requests have a short head and no body, each read and write has a deadline,
// and when there are too many connections the oldest is closed, so idle ones cannot lock anybody out.
#pragma once

#include <functional>
#include <list>
#include <string>

#include "net/tcp.h"

namespace pluck {

struct HttpRequest {
  std::string method;  ///< "GET" for HEAD too.
  std::string target;
  std::string authorization;
};

struct HttpResponse {
  unsigned status = 200;
  std::string type;
  std::string body;
};

class HttpServer {
 public:
  using Handler = std::function<Async<HttpResponse>(HttpRequest)>;

  /// The io_context must not run once the server is gone.
  HttpServer(asio::io_context& io, Tcp::acceptor acceptor, Handler handler);

 private:
  Async<> keep_accepting(Tcp::acceptor acceptor);
  Async<> serve(std::shared_ptr<Tcp::socket> socket);
  Async<> converse(Tcp::socket& socket);

  asio::io_context& io_;
  Handler handler_;
  std::list<std::shared_ptr<Tcp::socket>> sockets_;  ///< Oldest first.
};

}  // namespace pluck
