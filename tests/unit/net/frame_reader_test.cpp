#include "net/frame_reader.h"

#include <gtest/gtest.h>

#include <random>

#include "net/send_queue.h"

namespace pluck {
namespace {

/// Moves up to `limit` bytes, as one write and one read would.
size_t carry(SendQueue& queue, const std::array<FrameReader::Room, 3>& rooms, size_t limit) {
  size_t moved = 0;
  for (FrameReader::Room room : rooms) {
    while (!room.empty() && moved < limit && queue.bytes() > 0) {
      std::array<iovec, 1> vectors{};
      const iovec next = queue.front(vectors).front();
      const size_t count = std::min({next.iov_len, room.size(), limit - moved});
      std::memcpy(room.data(), next.iov_base, count);
      queue.pop(count);
      room = room.subspan(count);
      moved += count;
    }
  }
  return moved;
}

TEST(FrameReader, RebuildsMessagesWhereverTheStreamIsCut) {
  std::mt19937 random(1);
  const auto some_bytes = [&] {
    std::string text(random() % 3 * (random() % 40), '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random()); });
    return Bytes::copy_of(text);
  };
  SendQueue queue;
  std::deque<Message> expected;
  for (MessageKind kind = 0; kind < 5000; ++kind) {
    const std::array payload{some_bytes(), some_bytes()};
    expected.push_back({kind, some_bytes(), Bytes::join(payload)});
    ASSERT_TRUE(queue.push(kind, expected.back().body, payload));
  }
  const auto deliver = [&](const Message& message) {
    EXPECT_EQ(message.kind, expected.front().kind);
    EXPECT_EQ(message.body.text(), expected.front().body.text());
    EXPECT_EQ(message.payload.text(), expected.front().payload.text());
    expected.pop_front();
    return true;
  };
  FrameReader reader;
  std::array<std::byte, 200> scratch{};
  while (queue.bytes() > 0) {
    const size_t count = carry(queue, reader.rooms(scratch), 1 + random() % (1U << random() % 9));
    ASSERT_TRUE(reader.take(count, scratch, deliver));
  }
  EXPECT_TRUE(expected.empty());
}

TEST(FrameReader, DeliversNoMessageWithAnyBitOfItsHeaderOrBodyFlipped) {
  const Bytes body = Bytes::copy_of("the ranges of a job");
  const size_t size = sizeof(FrameHeader) + body.size();
  for (size_t bit = 0; bit < 8 * size; ++bit) {
    SendQueue queue;
    ASSERT_TRUE(queue.push(30, body, {}));
    FrameReader reader;
    std::array<std::byte, 200> scratch{};
    ASSERT_EQ(carry(queue, reader.rooms(scratch), size), size);
    scratch[bit / 8] ^= std::byte{1} << bit % 8;
    const auto deliver = [&](const Message& /*message*/) {
      ADD_FAILURE() << "bit " << bit;
      return true;
    };
    EXPECT_FALSE(reader.take(size, scratch, deliver)) << "bit " << bit;
  }
}

}  // namespace
}  // namespace pluck
