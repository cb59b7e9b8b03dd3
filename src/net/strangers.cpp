#include "net/strangers.h"

#include <sys/resource.h>

#include <algorithm>

namespace pluck {
namespace {

constexpr rlim_t max_strangers = 8192;
/// They get one in this many of the descriptors.
constexpr rlim_t descriptor_share = 4;

}  // namespace

size_t limit_on_open_files() {
  rlimit limit{};
  PLUCK_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

size_t room_for_strangers() {
  return std::clamp<rlim_t>(limit_on_open_files() / descriptor_share, 1, max_strangers);
}

std::optional<asio::ip::address> Strangers::make_room() {
  std::optional<asio::ip::address> origin;
  for (const size_t room = room_for_strangers(); count_ >= room;) {
    const auto largest =
        std::ranges::max_element(crowds_, {}, [](const auto& crowd) { return crowd.second.size(); });
    const Ticket oldest = largest->second.begin()->second;
    remove(oldest);
    hang_up(oldest->socket);
    origin = oldest->origin;
  }
  return origin;
}

Strangers::Ticket Strangers::add(Tcp::socket socket) {
  ErrorCode ignored;
  const asio::ip::address origin = socket.remote_endpoint(ignored).address();
  auto stranger = std::make_shared<Stranger>(Stranger{std::move(socket), origin, arrivals_++});
  insert(stranger);
  return stranger;
}

void Strangers::insert(const Ticket& stranger) {
  crowds_[{stranger->origin, stranger->has_greeted}].emplace(stranger->number, stranger);
  ++count_;
}

void Strangers::note_greeting(const Ticket& stranger) {
  if (remove(stranger)) {
    stranger->has_greeted = true;
    insert(stranger);
  }
}

bool Strangers::remove(const Ticket& stranger) {
  const auto crowd = crowds_.find({stranger->origin, stranger->has_greeted});
  if (crowd == crowds_.end() || crowd->second.erase(stranger->number) == 0) {
    return false;
  }
  if (crowd->second.empty()) {
    crowds_.erase(crowd);
  }
  --count_;
  return true;
}

}  // namespace pluck
