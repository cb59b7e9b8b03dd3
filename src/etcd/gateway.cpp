#include "etcd/gateway.h"

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "net/address_book.h"
#include "net/credentials.h"

namespace pluck {
namespace {

namespace http = boost::beast::http;
using Json = Gateway::Json;

/// An exchange goes on after its caller has given up, so that a slow moment does not cost a TLS handshake.
constexpr Duration exchange_limit = 2s;
constexpr int max_exchanges_per_member = 32;

/// Passes on the reply, or nothing if the time runs out first.
class PendingCall : public std::enable_shared_from_this<PendingCall> {
 public:
  PendingCall(SocketWorld& world, Gateway::Callback done)
      : world_(world), done_(std::move(done)), timer_(world.io()) {}

  void give_up_after(Duration limit) {
    timer_.expires_after(limit);
    timer_.async_wait([self = shared_from_this()](ErrorCode) { self->finish(std::nullopt); });
  }
  bool finished() const { return !done_; }
  void finish(std::optional<Json> reply) {
    if (!finished()) {
      timer_.cancel();
      world_.post([done = std::exchange(done_, {}), reply = std::move(reply)] { done(reply); });
    }
  }

 private:
  SocketWorld& world_;
  Gateway::Callback done_;
  asio::steady_timer timer_;
};

Result<std::shared_ptr<asio::ssl::context>> make_tls_context(const Config& config) {
  const Result<Credentials> credentials = load_credentials(config);
  PLUCK_TRY(credentials);
  auto tls = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  ErrorCode error;
  if (tls->set_verify_mode(asio::ssl::verify_peer, error) ||
      tls->add_certificate_authority(asio::buffer(credentials->authority.certificate), error) ||
      tls->use_certificate(asio::buffer(credentials->client.certificate), asio::ssl::context::pem, error) ||
      tls->use_private_key(asio::buffer(credentials->client.key), asio::ssl::context::pem, error)) {
    return failure("cannot use the certificates in {}: {}", credentials_dir(config).native(),
                   error.message());
  }
  return tls;
}

}  // namespace

class Gateway::Member {
 public:
  Member(asio::io_context& io, std::shared_ptr<asio::ssl::context> tls, const Config& config,
         const Node& node)
      : io_(io), tls_(std::move(tls)), node_(node), addresses_(config) {}

  static Async<> serve(std::shared_ptr<Member> member, std::string path, std::string body,
                       std::shared_ptr<PendingCall> call) {
    std::optional<Json> reply;
    if (++member->exchanges_ <= max_exchanges_per_member) {
      std::unique_ptr<Stream> stream = co_await member->take_stream();
      if (stream && call->finished()) {
        member->idle_.push_back(std::move(stream));
      } else if (stream) {
        reply = co_await member->exchange(std::move(stream), std::move(path), std::move(body));
      }
    }
    --member->exchanges_;
    call->finish(std::move(reply));
  }

 private:
  using Stream = asio::ssl::stream<Tcp::socket>;

  Async<std::unique_ptr<Stream>> take_stream() {
    if (!idle_.empty()) {
      std::unique_ptr<Stream> stream = std::move(idle_.back());
      idle_.pop_back();
      co_return stream;
    }
    Tcp::socket socket(io_);
    if (!co_await addresses_.connect(socket, node_.address, etcd_client_port(node_))) {
      co_return nullptr;
    }
    auto stream = std::make_unique<Stream>(std::move(socket), *tls_);
    const Deadline deadline(stream->next_layer(), exchange_limit);
    ErrorCode error;
    co_await stream->async_handshake(Stream::client, noting(error));
    if (error) {
      co_return nullptr;
    }
    co_return stream;
  }

  Async<std::optional<Json>> exchange(std::unique_ptr<Stream> stream, std::string path, std::string body) {
    constexpr unsigned http_1_1 = 11;
    http::request<http::string_body> request(http::verb::post, path, http_1_1, std::move(body));
    request.set(http::field::host, "etcd");
    request.prepare_payload();
    const Deadline deadline(stream->next_layer(), exchange_limit);
    boost::beast::flat_buffer buffer;
    http::response<http::string_body> response;
    ErrorCode error;
    co_await http::async_write(*stream, request, noting(error));
    if (!error) {
      co_await http::async_read(*stream, buffer, response, noting(error));
    }
    if (error) {
      idle_.clear();  // They have probably broken too.
      co_return std::nullopt;
    }
    if (response.keep_alive()) {
      idle_.push_back(std::move(stream));
    }
    Json reply = Json::parse(response.body(), nullptr, false);
    if (response.result() != http::status::ok || !has(reply, "/header")) {
      co_return std::nullopt;
    }
    co_return std::make_optional(std::move(reply));
  }

  asio::io_context& io_;
  std::shared_ptr<asio::ssl::context> tls_;
  Node node_;
  AddressBook addresses_;
  std::vector<std::unique_ptr<Stream>> idle_;
  int exchanges_ = 0;
};

Result<std::unique_ptr<Gateway>> Gateway::create(SocketWorld& world, const Config& config) {
  const auto tls = make_tls_context(config);
  PLUCK_TRY(tls);
  std::unique_ptr<Gateway> gateway(new Gateway(world));
  for (const Node& node : config.nodes_of(Role::etcd)) {
    gateway->members_.push_back(std::make_shared<Member>(world.io(), *tls, config, node));
  }
  return gateway;
}

void Gateway::call(uint32_t index, std::string path, const Json& request, Duration limit, Callback done) {
  const auto call = std::make_shared<PendingCall>(world_, lifetime_.guard(std::move(done)));
  call->give_up_after(limit);
  spawn(world_.io(), Member::serve(members_.at(index), std::move(path), request.dump(), call));
}

bool has(const Json& json, const std::string& pointer) {
  return json.contains(Json::json_pointer(pointer));
}

std::optional<std::string> text_at(const Json& json, const std::string& pointer) {
  const Json::json_pointer place(pointer);
  if (!json.contains(place) || !json[place].is_string()) {
    return std::nullopt;
  }
  return json[place].get<std::string>();
}

bool flag_at(const Json& json, const std::string& pointer) {
  const Json::json_pointer place(pointer);
  return json.contains(place) && json[place] == true;
}

}  // namespace pluck
