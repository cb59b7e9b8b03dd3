#include "format/piece_store.h"

#include <gtest/gtest.h>

#include <random>

#include "format/sample_codec.h"

namespace pluck {
namespace {

/// Each channel has its own pedestal, which may be so high that the noise wraps round.
Bytes noise(size_t values, uint32_t channels, unsigned bits) {
  std::mt19937 random(values);
  std::vector<uint16_t> all(values);
  for (size_t i = 0; i < values; ++i) {
    all[i] = static_cast<uint16_t>(65530 + i % channels * 997 + random() % (1U << bits));
  }
  return Bytes::copy_of(std::as_bytes(std::span(all)));
}

std::vector<std::byte> compressed(const Bytes& samples, uint32_t channels) {
  std::vector<std::byte> bytes(compression_room(samples.size()));
  bytes.resize(compress_samples(samples.view(), channels, bytes));
  return bytes;
}

TEST(SampleCodec, GivesBackNoiseOfEveryWidthAndLength) {
  for (const uint32_t channels : {1, 2, 3, 7, 8, 9, 64}) {
    for (unsigned bits = 0; bits <= 16; ++bits) {
      for (size_t values = 0; values < 150; ++values) {
        const Bytes samples = noise(values, channels, bits);
        const std::vector<std::byte> bytes = compressed(samples, channels);
        Buffer back(samples.size());
        ASSERT_TRUE(expand_samples(bytes, channels, back.span()));
        ASSERT_EQ(back.share().text(), samples.text()) << channels << " channels, " << bits << " bits";
      }
    }
  }
}

TEST(SampleCodec, TakesLittleMoreThanTheNoiseWhateverThePedestals) {
  for (const uint32_t channels : {1, 3, 64}) {
    EXPECT_LT(compressed(noise(96'000, channels, 4), channels).size() * 8, 96'000 * 5.3);
  }
}

TEST(SampleCodec, DoesNotExceedItsBestRatio) {
  const Bytes flat = noise(1'000'000, 1, 0);
  EXPECT_GE(compressed(flat, 1).size() * max_compression, flat.size());
}

TEST(SampleCodec, RefusesEveryOtherLength) {
  const Bytes samples = noise(200, 2, 5);
  const std::vector<std::byte> whole = compressed(samples, 2);
  Buffer back(samples.size());
  for (size_t size = 0; size < 2 * whole.size(); ++size) {
    std::vector<std::byte> bytes = whole;
    bytes.resize(size);
    EXPECT_EQ(expand_samples(bytes, 2, back.span()), size == whole.size()) << size;
  }
}

/// A quiet piece, a random one, a tiny one and another quiet one.
class PieceStore : public testing::Test {
 protected:
  PieceStore() {
    for (const Bytes& own : samples) {
      const Piece piece{{LinkId{0}, LinkId{1}}, {{SampleIndex{0}, SampleIndex{std::ssize(own.view()) / 4}}}};
      pieces.push_back({piece, {.size = own.size(), .checksum = piece_checksum(piece, {}, own.view())}});
    }
    stored = store_pieces(pieces, samples, detector);
  }

  Geometry detector{1, 1, 2, 1us};
  PieceCoding coding = PieceCoding::of(detector);
  std::vector<Bytes> samples{noise(200, 2, 5), noise(200, 2, 16), noise(4, 2, 0), noise(104, 2, 3)};
  std::vector<StoredPiece> pieces;
  Bytes stored;
};

TEST_F(PieceStore, CompressesOnlyThePiecesThatGain) {
  EXPECT_LT(pieces[0].stored_size, samples[0].size() / 2);
  EXPECT_EQ(stored.slice(pieces[0].stored_size, pieces[1].stored_size).text(), samples[1].text());
  EXPECT_EQ(pieces[2].stored_size, samples[2].size());
  EXPECT_EQ(restore_pieces(pieces, stored.view(), coding).value().text(), Bytes::join(samples).text());
}

TEST_F(PieceStore, RestoresAPieceByItself) {
  const ByteView last = stored.view().last(pieces[3].stored_size);
  EXPECT_EQ(restore_pieces(std::span(pieces).last(1), last, coding).value().text(), samples[3].text());
}

TEST_F(PieceStore, NoticesEveryFlippedBit) {
  for (size_t bit = 0; bit < stored.size() * 8; ++bit) {
    std::vector<std::byte> damaged(stored.view().begin(), stored.view().end());
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(restore_pieces(pieces, damaged, coding)) << bit;
  }
}

TEST_F(PieceStore, RefusesTooFewBytesAndTooMany) {
  EXPECT_FALSE(restore_pieces(pieces, stored.view().first(stored.size() - 1), coding));
  EXPECT_FALSE(restore_pieces(std::span(pieces).first(3), stored.view(), coding));
}

/// One piece of 64 channels, whose value for a link, sample and channel is `value`'s.
struct WidePiece {
  template <class Value>
  WidePiece(uint32_t links, int64_t length, Value value) {
    std::vector<uint16_t> all;
    for (uint32_t i = 0; i < links * length * 64; ++i) {
      all.push_back(static_cast<uint16_t>(value(i / 64 / length, i / 64 % length, i % 64)));
    }
    samples = Bytes::copy_of(std::as_bytes(std::span(all)));
    const Piece piece{{LinkId{0}, LinkId{links}}, {{SampleIndex{0}, SampleIndex{length}}}};
    pieces[0] = {piece, {.size = samples.size(), .checksum = piece_checksum(piece, {}, samples.view())}};
    stored = store_pieces(pieces, {&samples, 1}, detector);
    EXPECT_EQ(restore(stored.view()).value().text(), samples.text());
  }

  std::optional<Bytes> restore(ByteView bytes) const {
    return restore_pieces(pieces, bytes, PieceCoding::of(detector));
  }
  size_t size_in_format_1() const { return compressed(samples, 64).size(); }

  Geometry detector{1, 10, 64, 1us};
  Bytes samples;
  std::array<StoredPiece, 1> pieces;
  Bytes stored;
};

class WidePieces : public testing::Test {
 protected:
  std::mt19937 random{1};
};

TEST_F(WidePieces, ANoisyWireCostsItsNeighboursNothing) {
  const WidePiece piece(1, 78,
                        [&](auto, auto, auto channel) { return random() % (channel % 16 ? 4 : 1000); });
  EXPECT_LT(piece.stored.size() * 2, piece.size_in_format_1());
}

TEST_F(WidePieces, EachLinkMayHavePedestalsOfItsOwn) {
  const auto value = [&](auto link, auto, auto channel) {
    return (link * 64 + channel) * 997 + random() % 8;
  };
  EXPECT_LT(WidePiece(10, 78, value).stored.size(), WidePiece(1, 78, value).stored.size() * 10.2);
}

TEST_F(WidePieces, PulsesOnAllChannelsAtOnceCostNoMoreThanInFormat1) {
  const WidePiece piece(1, 200,
                        [&](auto, auto sample, auto) { return random() % 4 + (sample % 40 == 20) * 900; });
  EXPECT_LE(piece.stored.size(), piece.size_in_format_1() + 2);
}

TEST_F(WidePieces, NoneIsStoredLargerThanItCame) {
  for (int64_t length = 0; length < 40; ++length) {
    for (const unsigned spread : {1, 16, 65536}) {
      const WidePiece piece(3, length, [&](auto, auto, auto) { return random() % spread; });
      EXPECT_LE(piece.stored.size(), piece.samples.size());
      EXPECT_LE(piece.samples.size(), piece.stored.size() * max_compression);
    }
  }
}

TEST_F(WidePieces, ALinkMayBeLongerThanTheLongestRun) {
  const WidePiece piece(1, 66'000, [](auto, auto sample, auto channel) { return channel + sample % 2; });
  EXPECT_LT(piece.stored.size() * 5, piece.samples.size());
}

/// Some bits only pad a byte, and their flips change nothing.
TEST_F(WidePieces, NoFlippedBitGivesOtherSamples) {
  const WidePiece piece(1, 20, [&](auto, auto, auto) { return random() % 16; });
  for (size_t bit = 0; bit < piece.stored.size() * 8; ++bit) {
    std::vector<std::byte> damaged(piece.stored.view().begin(), piece.stored.view().end());
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_EQ(piece.restore(damaged).value_or(piece.samples).text(), piece.samples.text()) << bit;
  }
}

TEST(PieceWriter, StartsAfreshAfterPiecesThatWereGivenUp) {
  const Geometry detector{1, 1, 64, 1us};
  const Piece piece{{LinkId{0}, LinkId{1}}};
  PieceWriter writer(detector);
  for (const size_t length : {20, 300, 50}) {
    const Bytes samples = noise(length * 64, 64, 4);
    writer.start(samples.size());
    writer.add(piece, samples.view());
    writer.start(samples.size());
    const uint64_t size = writer.add(piece, samples.view());
    std::array alone{StoredPiece{piece}};
    EXPECT_EQ(writer.finish().text(), store_pieces(alone, {&samples, 1}, detector).text());
    EXPECT_EQ(size, alone[0].stored_size);
  }
}

}  // namespace
}  // namespace pluck
