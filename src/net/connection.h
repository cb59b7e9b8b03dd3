#pragma once

#include "net/frame_reader.h"
#include "net/send_queue.h"
#include "net/tcp.h"

namespace pluck {

/// An authenticated socket and its messages in both directions. No call blocks, and each moves a bounded
/// number of bytes, so that one busy connection cannot keep a thread from the others.
class Connection {
 public:
  enum class Outcome : uint8_t {
    done,     ///< Read: a turn's worth, or all there was. Write: nothing is left.
    blocked,  ///< Write: call again once the socket is writable.
    ended,    ///< The other end has gone.
    rejected  ///< Read: a frame was malformed, or `deliver` said to stop.
  };

  explicit Connection(Tcp::socket socket) : socket_(std::move(socket)) {}

  Tcp::socket& socket() { return socket_; }
  SendQueue& unsent() { return unsent_; }
  Packets packets() const { return segment_bytes_ <= small_segment_bytes ? Packets::small : Packets::large; }

  /// Afterwards the socket counts as readable only once the rest of a large message has come.
  Outcome read(FrameReader::Room scratch, const FrameReader::Deliver& deliver);
  Outcome write();
  /// Puts the socket under another event loop, which ends all waits on it. If that fails, it is closed.
  void move_to(asio::io_context& io);
  /// As clamp_window().
  void limit_window(uint64_t bytes);
  /// Whether the last read() may have left bytes behind.
  bool has_used_up_turn() const { return has_used_up_turn_; }

 private:
  static constexpr size_t largest_low_water = 1U << 20;

  Outcome read_turn(FrameReader::Room scratch, const FrameReader::Deliver& deliver);

  Tcp::socket socket_;
  size_t segment_bytes_ = segment_bytes(socket_);
  FrameReader reader_;
  SendQueue unsent_;
  size_t low_water_ = 1;
  /// To suit a low-water mark the kernel may raise a window's limit.
  size_t most_low_water_ = largest_low_water;
  bool has_used_up_turn_ = false;
};

}  // namespace pluck
