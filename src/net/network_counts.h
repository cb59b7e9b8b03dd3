// What a node has sent and received. Its SocketWorld counts and answers, so no role sees the question.
#pragma once

#include "format/message.h"
#include "net/thread_times.h"

namespace pluck {

struct AskNetworkCounts {
  static constexpr MessageKind kind = 7;

  Since<4> version_4;
  bool wants_threads = false;
};

/// Since the process started.
struct NetworkCounts {
  static constexpr MessageKind kind = 8;
  uint64_t process = 0;  ///< Random, so that a restart shows.
  Duration age{};
  uint64_t messages_sent = 0;
  uint64_t messages_received = 0;
  /// To and from other hosts, with the frames' headers and without those of TCP.
  uint64_t remote_bytes_sent = 0;
  uint64_t remote_bytes_received = 0;
  uint64_t connections = 0;  ///< Open now.

  Since<4> version_4;
  std::vector<ThreadTime> threads;  ///< Only if they were asked for.
};

}  // namespace pluck
