#include "fuzz/target.h"

#include "format/codec.h"

namespace pluck::fuzz {

Bytes with_number_changed(const Bytes& body, size_t place, NumberChange change) {
  std::vector<size_t> starts{0};
  for (size_t i = 0; i < body.size(); ++i) {
    if (body.view()[i] < std::byte{0x80}) {
      starts.push_back(i + 1);
    }
  }
  const size_t start = starts[place % std::max<size_t>(starts.size() - 1, 1)];
  Decoder decoder(body.view().subspan(start));
  uint64_t number = 0;
  decoder.get(number);
  return Bytes::join(std::array{body.slice(0, start), encode(change.applied_to(number), newest_version),
                                Bytes::copy_of(decoder.rest())});
}

Bytes change_a_number(const Bytes& input, SimRandom& random) {
  return with_number_changed(input, random.next(), NumberChange::draw(random));
}

}  // namespace pluck::fuzz
