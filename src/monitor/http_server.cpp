#include "monitor/http_server.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "net/strangers.h"

namespace pluck {
namespace {

namespace http = boost::beast::http;
using Parser = http::request_parser<http::empty_body>;
using Response = http::response<http::string_body>;

constexpr size_t max_connections = 256;
constexpr uint32_t max_head_bytes = 16U << 10;
constexpr Duration transfer_limit = 20s;

/// The policy lets the page run its own scripts and nothing else, even if some text were taken for markup.
Response to_wire(HttpResponse answer, unsigned version, bool keep_alive) {
  Response response;
  response.version(version);
  response.result(answer.status);
  response.keep_alive(keep_alive);
  response.set(http::field::content_type, answer.type);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy",
               "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
               "require-trusted-types-for 'script'");
  response.set("X-Content-Type-Options", "nosniff");
  if (response.result() == http::status::unauthorized) {
    response.set(http::field::www_authenticate, "Bearer");
  }
  response.body() = std::move(answer.body);
  response.prepare_payload();
  return response;
}

Async<ErrorCode> read_request(Tcp::socket& socket, boost::beast::flat_buffer& buffer, Parser& parser) {
  const Deadline deadline(socket, transfer_limit);
  parser.header_limit(max_head_bytes);
  parser.body_limit(0);
  ErrorCode error;
  const size_t size = co_await http::async_read(socket, buffer, parser, noting(error));
  // The parser's own limit leaves out the first line.
  co_return !error && size > max_head_bytes ? ErrorCode(http::error::header_limit) : error;
}

Async<ErrorCode> write_response(Tcp::socket& socket, const Response& response) {
  const Deadline deadline(socket, transfer_limit);
  ErrorCode error;
  co_await http::async_write(socket, response, noting(error));
  co_return error;
}

}  // namespace

HttpServer::HttpServer(asio::io_context& io, Tcp::acceptor acceptor, Handler handler)
    : io_(io), handler_(std::move(handler)) {
  spawn(io_, keep_accepting(std::move(acceptor)));
}

Async<> HttpServer::keep_accepting(Tcp::acceptor acceptor) {
  while (true) {
    Tcp::socket socket = co_await accept_next(acceptor);
    if (sockets_.size() >= std::min(max_connections, room_for_strangers())) {
      hang_up(*sockets_.front());
      sockets_.pop_front();
    }
    spawn(io_, serve(sockets_.emplace_back(std::make_shared<Tcp::socket>(std::move(socket)))));
  }
}

Async<> HttpServer::serve(std::shared_ptr<Tcp::socket> socket) {
  co_await converse(*socket);
  sockets_.remove(socket);
}

Async<> HttpServer::converse(Tcp::socket& socket) {
  boost::beast::flat_buffer buffer(2 * max_head_bytes);
  for (bool goes_on = true; goes_on;) {
    Parser parser;
    const ErrorCode unread = co_await read_request(socket, buffer, parser);
    if (unread && !parser.got_some()) {
      co_return;
    }
    const Parser::value_type& head = parser.get();
    const bool omits_body = head.method() == http::verb::head;
    HttpResponse answer;
    if (unread) {
      answer = {400, "text/plain", fmt::format("bad request: {}\n", unread.message())};
    } else {
      HttpRequest request{omits_body ? "GET" : head.method_string(), head.target(),
                          head[http::field::authorization]};
      answer = co_await handler_(std::move(request));
    }
    Response response = to_wire(std::move(answer), head.version(), !unread && head.keep_alive());
    if (omits_body) {
      response.body().clear();
    }
    const ErrorCode unwritten = co_await write_response(socket, response);
    goes_on = !unwritten && response.keep_alive();
  }
}

}  // namespace pluck
