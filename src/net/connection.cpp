#include "net/connection.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

namespace pluck {
namespace {

/// A turn is limited by the bytes that pass through the scratch memory, which are mostly small messages and
/// cost the machine far more each, and by all bytes.
constexpr size_t turn_scratch_bytes = 64U << 10;
constexpr size_t turn_bytes = 2U << 20;
constexpr size_t turn_bytes_in_small_packets = 128U << 10;
/// Less than this comes in a packet or two, so waiting for it all saves nothing.
constexpr size_t least_low_water = 64U << 10;

size_t total_length(std::span<const iovec> vectors) {
  size_t total = 0;
  for (const iovec& vector : vectors) {
    total += vector.iov_len;
  }
  return total;
}

std::span<iovec> first_bytes(std::span<iovec> vectors, size_t bytes) {
  size_t used = 0;
  for (; used < vectors.size() && bytes > 0; ++used) {
    vectors[used].iov_len = std::min(vectors[used].iov_len, bytes);
    bytes -= vectors[used].iov_len;
  }
  return vectors.first(used);
}

bool should_wait() {
  return errno == EAGAIN || errno == EINTR;
}

}  // namespace

void Connection::move_to(asio::io_context& io) {
  ErrorCode error;
  const Tcp protocol = socket_.local_endpoint(error).protocol();
  const int descriptor = socket_.release();
  socket_ = Tcp::socket(io);
  if (socket_.assign(protocol, descriptor, error)) {
    ::close(descriptor);
  }
}

void Connection::limit_window(uint64_t bytes) {
  clamp_window(socket_, bytes);
  most_low_water_ = std::min<uint64_t>(bytes, largest_low_water);
}

Connection::Outcome Connection::read(FrameReader::Room scratch, const FrameReader::Deliver& deliver) {
  const Outcome outcome = read_turn(scratch, deliver);
  const size_t awaited = std::min(reader_.lacking(), most_low_water_);
  const size_t low_water = awaited >= least_low_water ? awaited : 1;
  if (outcome == Outcome::done && std::exchange(low_water_, low_water) != low_water) {
    set_low_water(socket_, low_water);
  }
  return outcome;
}

Connection::Outcome Connection::read_turn(FrameReader::Room scratch, const FrameReader::Deliver& deliver) {
  size_t scratch_bytes = 0;
  size_t all_bytes = 0;
  has_used_up_turn_ = false;
  while (scratch_bytes < turn_scratch_bytes && all_bytes < turn_bytes) {
    std::array<iovec, 3> vectors{};
    std::ranges::transform(reader_.rooms(scratch), vectors.begin(),
                           [](FrameReader::Room room) { return iovec{room.data(), room.size()}; });
    msghdr request{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = ::recvmsg(socket_.native_handle(), &request, MSG_DONTWAIT);
    if (result <= 0) {
      return result < 0 && should_wait() ? Outcome::done : Outcome::ended;
    }
    const auto count = static_cast<size_t>(result);
    if (!reader_.take(count, scratch, deliver)) {
      return Outcome::rejected;
    }
    if (count < total_length(vectors)) {
      return Outcome::done;
    }
    scratch_bytes += vectors.back().iov_len;
    all_bytes += count;
  }
  has_used_up_turn_ = true;
  return Outcome::done;
}

/// Small packets are written one by one. The kernel would otherwise join them for a device to cut up again,
/// and a virtual one passes them on joined.
Connection::Outcome Connection::write() {
  const bool is_small = packets() == Packets::small;
  const size_t most = is_small ? turn_bytes_in_small_packets : turn_bytes;
  const int flags = MSG_DONTWAIT | MSG_NOSIGNAL | (is_small ? MSG_EOR : 0);
  std::array<iovec, IOV_MAX> room;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t written = 0; unsent_.bytes() > 0 && written < most;) {
    const std::span<iovec> vectors =
        is_small ? first_bytes(unsent_.front(std::span(room).first(64)), segment_bytes_)
                 : unsent_.front(room);
    const msghdr request{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = ::sendmsg(socket_.native_handle(), &request, flags);
    if (result < 0) {
      return should_wait() ? Outcome::blocked : Outcome::ended;
    }
    const auto count = static_cast<size_t>(result);
    unsent_.pop(count);
    written += count;
    if (count < total_length(vectors)) {
      break;
    }
  }
  return unsent_.bytes() == 0 ? Outcome::done : Outcome::blocked;
}

}  // namespace pluck
