#include "format/decision.h"

#include <array>

#include "format/codec.h"

namespace pluck {
namespace {

/// Reads a string without copying it. The decoder is left at its start.
std::string_view text_at(Decoder& decoder) {
  size_t size = 0;
  decoder.get(size);
  return {reinterpret_cast<const char*>(decoder.rest().data()), size};
}

}  // namespace

std::string_view type_in(ByteView decision) {
  Decoder decoder(decision);
  const size_t key_size = text_at(decoder).size();
  decoder = Decoder(decoder.rest().subspan(key_size));
  DetectorTime t;
  Duration before{};
  Duration after{};
  decoder.get(t);
  decoder.get(before);
  decoder.get(after);
  return text_at(decoder);
}

std::string_view name_of(RefusalReason reason) {
  constexpr std::array names{"invalid",   "conflict", "no_run", "paused",
                             "too_large", "too_late", "busy",   "prescaled"};
  return names.at(static_cast<size_t>(reason));
}

}  // namespace pluck
