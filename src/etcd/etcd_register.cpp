// A swap is one transaction that contains a put. etcd therefore orders it through its log whether or not the
// comparison holds, and a deposed leader, a learner or a removed member can only fail to answer. The key is
// never deleted, and neither revisions nor watches are used.
#include "etcd/etcd_register.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "etcd/gateway.h"
#include "etcd/nearest_member.h"
#include "net/tcp.h"

namespace pluck {
namespace {

using Json = Gateway::Json;
using Outcome = Register::Reply::Outcome;

/// A frozen member never answers, so calls give up soon. The limit grows only while etcd is slow, and
/// gently: a call that was lost in an election costs the whole of it.
constexpr Duration least_limit = 150ms;
constexpr Duration most_limit = 1s;
/// Keeps a caller from spinning while every member refuses connections.
constexpr Duration failure_pause = 20ms;

std::string key() {
  return absl::Base64Escape("pluck");
}

Json swap_request(const std::string& expected, const std::string& desired) {
  // No comparison of values holds for a missing key. Its version is 0.
  const Json compare =
      expected.empty() ? Json{{"key", key()}, {"result", "EQUAL"}, {"target", "VERSION"}, {"version", "0"}}
                       : Json{{"key", key()},
                              {"result", "EQUAL"},
                              {"target", "VALUE"},
                              {"value", absl::Base64Escape(expected)}};
  const Json put{{"request_put", {{"key", key()}, {"value", absl::Base64Escape(desired)}}}};
  const Json range{{"request_range", {{"key", key()}}}};
  return {{"compare", Json::array({compare})},
          {"success", Json::array({put})},
          {"failure", Json::array({range})}};
}

Register::Reply parse_range(const Json& reply, const std::string& range) {
  Register::Reply seen{Outcome::seen};
  const bool understood =
      has(reply, range) &&
      absl::Base64Unescape(text_at(reply, range + "/kvs/0/value").value_or(""), &seen.value);
  return understood ? seen : Register::Reply{};
}

Register::Reply parse_read(const Json& reply) {
  return parse_range(reply, "");
}

Register::Reply parse_swap(const Json& reply) {
  if (flag_at(reply, "/succeeded")) {
    return {Outcome::swapped};
  }
  return parse_range(reply, "/responses/0/response_range");
}

class EtcdRegister final : public Register {
 public:
  EtcdRegister(SocketWorld& world, std::unique_ptr<Gateway> gateway, const Config& config, std::string host)
      : world_(world),
        gateway_(std::move(gateway)),
        members_(config.nodes_of(Role::etcd).size()),
        member_(world.random() % members_),
        nearest_(world, *gateway_, config, std::move(host), [this](uint32_t member) { member_ = member; }) {}

  void read(Callback done) override { call("/v3/kv/range", {{"key", key()}}, parse_read, std::move(done)); }

  void swap(std::string expected, std::string desired, Callback done) override {
    PLUCK_CHECK(!desired.empty());
    nearest_.before_write([this, request = swap_request(expected, desired), done = std::move(done)] {
      call("/v3/kv/txn", request, parse_swap, [this, done, start = world_.now()](Reply reply) {
        nearest_.note_write(world_.now() - start, reply.outcome == Outcome::swapped);
        done(std::move(reply));
      });
    });
  }

  void avoid_own_host() override { nearest_.give_way(world_.now()); }

 private:
  void call(std::string path, const Json& request, Reply (*parse)(const Json&), Callback done) {
    auto finish = [this, parse, done = std::move(done), member = member_,
                   start = world_.now()](const std::optional<Json>& json) {
      Reply reply = json ? parse(*json) : Reply{};
      if (reply.outcome == Outcome::unknown) {
        fail(member, world_.now() - start, done);
        return;
      }
      failures_ = 0;
      limit_ = std::clamp<Duration>(3 * (world_.now() - start), least_limit, most_limit);
      done(std::move(reply));
    };
    gateway_->call(member_, std::move(path), request, limit_, std::move(finish));
  }

  void fail(uint32_t member, Duration took, const Callback& done) {
    if (member == member_) {
      member_ = (member_ + 1) % members_;
    }
    if (++failures_ < members_) {
      done({});
      return;
    }
    if (took >= limit_) {
      limit_ = std::min(limit_ * 5 / 4, most_limit);
    }
    const auto timer = std::make_shared<asio::steady_timer>(world_.io(), failure_pause - took);
    timer->async_wait([timer, &world = world_, report = lifetime_.guard([done] { done({}); })](ErrorCode) {
      world.post(report);
    });
  }

  SocketWorld& world_;
  std::unique_ptr<Gateway> gateway_;
  uint32_t members_;
  uint32_t member_;        ///< It is kept for as long as it answers, and no nearer one is found.
  uint64_t failures_ = 0;  ///< In a row.
  Duration limit_ = least_limit;
  NearestMember nearest_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Register>> connect_etcd(SocketWorld& world, const Config& config, std::string host) {
  Result<std::unique_ptr<Gateway>> gateway = Gateway::create(world, config);
  PLUCK_TRY(gateway);
  return std::make_unique<EtcdRegister>(world, std::move(*gateway), config, std::move(host));
}

}  // namespace pluck
