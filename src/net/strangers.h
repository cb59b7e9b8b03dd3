#pragma once

#include <map>
#include <memory>
#include <optional>

#include "net/tcp.h"

namespace pluck {

size_t limit_on_open_files();
/// How many connections a port may keep open for those who have shown no credentials.
size_t room_for_strangers();

/// Accepted connections that have not yet proved the secret.
///
/// Anybody can open them, so they must neither use up the process's descriptors nor keep out a peer. They get
/// a part of the descriptors, and a new one always gets in. Room is made in the largest crowd, by address and
/// by whether they have greeted: a flood then pushes out only its own kind, and the oldest first.
class Strangers {
 public:
  struct Stranger {
    Tcp::socket socket;
    asio::ip::address origin;
    uint64_t number = 0;  ///< In order of arrival.
    bool has_greeted = false;
  };
  using Ticket = std::shared_ptr<Stranger>;

  /// Hangs up on as many as one more needs. Returns where the last of those came from.
  std::optional<asio::ip::address> make_room();
  Ticket add(Tcp::socket socket);
  // These two do nothing to one that was pushed out.
  void note_greeting(const Ticket& stranger);
  bool remove(const Ticket& stranger);

  size_t size() const { return count_; }

 private:
  void insert(const Ticket& stranger);

  std::map<std::pair<asio::ip::address, bool>, std::map<uint64_t, Ticket>> crowds_;
  size_t count_ = 0;
  uint64_t arrivals_ = 0;
};

}  // namespace pluck
