// The Rice codec of each processor beside its model, given any bytes as compressed samples and as samples.
#include "core/simulated_samples.h"
#include "format/sample_codec.h"
#include "fuzz/target.h"
#include "support/rice_model.h"

namespace pluck::fuzz {
namespace {

/// It starts the input.
struct Shape {
  uint8_t samples = 0;
  uint8_t channels_less_one = 0;
  uint8_t run_samples_less_one = 0;
};

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const uint32_t channels : {1, 3, 33}) {
    const Geometry detector{1, 1, channels, 1us};
    std::vector<std::byte> samples(24 * detector.sample_bytes());
    simulate_samples({}, detector, LinkId{0}, {SampleIndex{0}, SampleIndex{24}}, samples);
    all.push_back(Bytes::join(std::array{bytes_of(Shape{24, static_cast<uint8_t>(channels - 1), 19}),
                                         Bytes::copy_of(rice_model::compress(samples, {channels, 20}))}));
  }
  return all;
}

void run(ByteView input) {
  for (const Shape start : structs_in<Shape>(input, 1)) {
    const ByteView bytes = input.subspan(sizeof start);
    const RiceShape shape{start.channels_less_one + 1U, start.run_samples_less_one + 1U};
    const size_t sample_bytes = shape.channels * sizeof(uint16_t);
    const auto expanded = rice_model::expand(bytes, shape, start.samples * sample_bytes);
    const ByteView whole = bytes.subspan(bytes.size() % sample_bytes);
    const std::vector<std::byte> compressed = rice_model::compress(whole, shape);
    for (const RiceCodec& codec : rice_codecs()) {
      std::vector<std::byte> samples(start.samples * sample_bytes);
      PLUCK_CHECK(codec.expand(bytes, shape, samples) == expanded.has_value());
      PLUCK_CHECK(!expanded || (samples == *expanded && samples.size() <= bytes.size() * max_compression));
      std::vector<std::byte> room(rice_room(whole.size()));
      ReadAhead nothing;
      const size_t size = codec.compress(whole, shape, room, nothing).size;
      PLUCK_CHECK(std::ranges::equal(ByteView(room).first(size), compressed));
      std::vector<std::byte> again(whole.size());
      PLUCK_CHECK(codec.expand(compressed, shape, again) && std::ranges::equal(again, whole));
    }
  }
}

}  // namespace

const Target rice_target{seeds, run};

}  // namespace pluck::fuzz
