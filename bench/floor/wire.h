// Messages over TCP on one thread. A message's ballast is sent and received, and means nothing.
#pragma once

#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

inline void require(bool holds, const char* what) {
  if (!holds) {
    std::perror(what);
    std::exit(1);
  }
}

inline double now_ms() {
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

constexpr size_t kBallastBytes = 4 << 20;

inline const char* ballast() {
  static const char* bytes = [] {
    auto* words = static_cast<uint64_t*>(std::aligned_alloc(4096, kBallastBytes));
    std::generate_n(words, kBallastBytes / 8, std::mt19937_64{});
    return reinterpret_cast<const char*>(words);
  }();
  return bytes;
}

constexpr int kMostGroups = 32;
enum class Kind : uint32_t { batch, job, done, fetch, samples, store, stored, freeze };

struct Message {
  Kind kind{};
  uint32_t ballast = 0;
  uint64_t id = 0;
  // A job's orders. `bytes` is the pack's size, or what a fetch asks for, or in `done` what the job sent.
  uint32_t bytes = 0;
  uint16_t lane = 0;
  uint16_t partners = 0;
  uint16_t hedge_ms = 0;
  uint16_t freeze_ms = 0;
  uint16_t answered_by = 0;
  bool first_copy_local = false;
  bool partners_in_group = false;
  uint32_t fetch_from_each[kMostGroups] = {};
  float fetch_ms = 0;
  float store_ms = 0;
  float own_disk_ms = 0;
};

struct Connection {
  int fd = -1;
  std::deque<Message> outbox;
  size_t sent = 0;
  Message incoming;
  size_t received = 0;
};

// Connections are made on first use and kept. Replies go back on the connection that asked.
class Wire {
 public:
  std::function<void(Connection&, const Message&)> on_message;

  // Each address is HOST:PORT.
  explicit Wire(std::vector<std::string> addresses) : addresses_(std::move(addresses)) {}

  const std::string& address(int peer) const { return addresses_.at(peer); }

  void listen_as(int self) {
    sockaddr_in any = resolve(self);
    if (ntohl(any.sin_addr.s_addr) != INADDR_LOOPBACK) {
      any.sin_addr.s_addr = INADDR_ANY;
    }
    listener_ = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    setsockopt(listener_, SOL_SOCKET, SO_REUSEADDR, &kOn, sizeof kOn);
    require(
        bind(listener_, reinterpret_cast<sockaddr*>(&any), sizeof any) == 0 && listen(listener_, 4096) == 0,
        "listen");
    wake_on(listener_);
  }

  void wake_on(int fd) {
    epoll_event event{EPOLLIN | EPOLLET, {}};
    epoll_ctl(epoll_, EPOLL_CTL_ADD, fd, &event);
  }

  // Each channel to a peer is a connection of its own, so that small messages overtake large ones.
  Connection& to(int peer, int channel) {
    Connection*& known = dialled_[{peer, channel}];
    if (known == nullptr || known->fd < 0) {
      sockaddr_in target = resolve(peer);
      known = &adopt(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
      (void)connect(known->fd, reinterpret_cast<sockaddr*>(&target), sizeof target);
    }
    return *known;
  }

  void send(Connection& c, const Message& message) {
    c.outbox.push_back(message);
    flush(c);
  }

  void poll(int timeout_ms) {
    epoll_event events[256];
    const int count = epoll_wait(epoll_, events, 256, timeout_ms);
    for (int i = 0; i < count; ++i) {
      if (auto* c = static_cast<Connection*>(events[i].data.ptr)) {
        flush(*c);
        read_all(*c);
      } else {
        for (int fd; (fd = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
          adopt(fd);
        }
      }
    }
  }

 private:
  static constexpr int kOn = 1;

  sockaddr_in resolve(int peer) const {
    const std::string& text = address(peer);
    const size_t colon = text.rfind(':');
    addrinfo hints{};
    hints.ai_family = AF_INET;
    addrinfo* found = nullptr;
    require(getaddrinfo(text.substr(0, colon).c_str(), text.c_str() + colon + 1, &hints, &found) == 0,
            text.c_str());
    const sockaddr_in resolved = *reinterpret_cast<sockaddr_in*>(found->ai_addr);
    freeaddrinfo(found);
    return resolved;
  }

  Connection& adopt(int fd) {
    Connection& c = connections_.emplace_back();
    c.fd = fd;
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
    epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {&c}};
    epoll_ctl(epoll_, EPOLL_CTL_ADD, fd, &event);
    return c;
  }

  void flush(Connection& c) {
    while (c.fd >= 0 && !c.outbox.empty()) {
      Message& next = c.outbox.front();
      const size_t header_sent = std::min(c.sent, sizeof next);
      const size_t ballast_left = next.ballast - (c.sent - header_sent);
      iovec parts[] = {{reinterpret_cast<char*>(&next) + header_sent, sizeof next - header_sent},
                       {const_cast<char*>(ballast()), std::min(ballast_left, kBallastBytes)}};
      msghdr header{};
      header.msg_iov = parts;
      header.msg_iovlen = 2;
      const ssize_t count = sendmsg(c.fd, &header, MSG_NOSIGNAL);
      if (count <= 0) {
        return;
      }
      c.sent += count;
      if (c.sent == sizeof next + next.ballast) {
        c.outbox.pop_front();
        c.sent = 0;
      }
    }
  }

  void read_all(Connection& c) {
    static char sink[256 << 10];
    while (c.fd >= 0) {
      const ssize_t count =
          c.received < sizeof(Message)
              ? read(c.fd, reinterpret_cast<char*>(&c.incoming) + c.received, sizeof(Message) - c.received)
              : read(c.fd, sink, std::min(sizeof sink, sizeof(Message) + c.incoming.ballast - c.received));
      if (count < 0 && errno == EAGAIN) {
        return;
      }
      if (count <= 0) {
        close(c.fd);
        c.fd = -1;
        return;
      }
      c.received += count;
      if (c.received >= sizeof(Message) && c.received == sizeof(Message) + c.incoming.ballast) {
        c.received = 0;
        on_message(c, c.incoming);
      }
    }
  }

  std::vector<std::string> addresses_;
  int epoll_ = epoll_create1(0);
  int listener_ = -1;
  std::deque<Connection> connections_;
  std::map<std::pair<int, int>, Connection*> dialled_;
};

// The address list has the data hosts first, and then this many control hosts. Ten data hosts in a row are a
// group.
constexpr int kControlHosts = 3;
constexpr int kGroupSize = 10;

inline std::vector<std::string> read_addresses(const char* path) {
  std::vector<std::string> addresses;
  FILE* file = std::fopen(path, "r");
  require(file != nullptr, path);
  for (char line[256]; std::fscanf(file, "%255s", line) == 1;) {
    addresses.emplace_back(line);
  }
  std::fclose(file);
  return addresses;
}
