// The one binary encoding, for messages and stored data alike.
//
// A struct is its fields in order, found by Boost.PFR, so a schema is a plain struct. Integers are LEB128
// varints, zigzagged if signed. Times, sample indices and triggers are written as the difference from the
// previous value of their type, which takes a hit or a range down to a few bytes. An enum is checked against
// `last_of(E)`, which must be declared beside it.
//
// A schema grows at its end: new fields follow a `Since` member (version.h), and new enumerators and
// alternatives follow the old ones.
//
// Decoding trusts nothing: a list cannot claim more elements than there are bytes left, and it grows only as
// its elements turn out to be there.
#pragma once

#include <boost/pfr/core.hpp>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "core/bytes.h"
#include "core/range.h"
#include "core/units.h"
#include "format/version.h"

namespace pluck {
namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Args>
inline constexpr bool is_a<Template<Args...>, Template> = true;

template <class T>
concept List = requires(T list) { list.emplace_back(); };
template <class T>
concept Delta = std::same_as<T, DetectorTime> || std::same_as<T, SampleIndex> || std::same_as<T, TriggerId>;

/// A struct whose encoding depends on nothing round it, so that its bytes can be moved to another message.
template <class T>
concept StandsAlone = T::stands_alone;

/// Calls `visit` with each field of the struct that the version has.
template <class T, class Visit>
void for_each_field(T& value, FormatVersion version, Visit visit) {
  bool exists = true;
  boost::pfr::for_each_field(value, [&]<class Field>(Field& field) {
    if constexpr (requires { Field::added_in; }) {
      exists = version >= Field::added_in;
    } else if (exists) {
      visit(field);
    }
  });
}

constexpr uint64_t zigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}
constexpr int64_t unzigzag(uint64_t value) {
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

/// The previous value of each type that is written as a difference.
struct Previous {
  uint64_t time = 0;
  uint64_t sample = 0;
  uint64_t trigger = 0;

  uint64_t& of(DetectorTime /*type*/) { return time; }
  uint64_t& of(SampleIndex /*type*/) { return sample; }
  uint64_t& of(TriggerId /*type*/) { return trigger; }
};

}  // namespace codec

class Encoder {
 public:
  explicit Encoder(FormatVersion version) : version_(version) {}

  template <class T>
  void put(const T& value) {
    if constexpr (std::same_as<T, Checksum>) {
      put_raw(&value, sizeof value);
    } else if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
      put_varint(static_cast<uint64_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
      put_varint(codec::zigzag(value));
    } else if constexpr (std::same_as<T, double>) {
      put(std::bit_cast<uint64_t>(value));
    } else if constexpr (codec::Delta<T>) {
      const auto bits = std::bit_cast<uint64_t>(value);
      put(static_cast<int64_t>(bits - std::exchange(previous_.of(value), bits)));
    } else if constexpr (std::same_as<T, Duration>) {
      put(value.count());
    } else if constexpr (codec::is_a<T, Ordinal>) {
      put(value.value);
    } else if constexpr (std::same_as<T, std::string> || std::same_as<T, Bytes>) {
      put_varint(value.size());
      put_raw(value.data(), value.size());
    } else if constexpr (codec::is_a<T, std::optional>) {
      put(value.has_value());
      if (value) {
        put(*value);
      }
    } else if constexpr (codec::is_a<T, std::variant>) {
      put_varint(value.index());
      std::visit([this](const auto& held) { put(held); }, value);
    } else if constexpr (std::same_as<T, std::vector<SampleRange>>) {
      put_ranges(value);
    } else if constexpr (codec::List<T>) {
      put_varint(value.size());
      for (const auto& element : value) {
        put(element);
      }
    } else if constexpr (codec::StandsAlone<T>) {
      const codec::Previous outside = std::exchange(previous_, {});
      put_fields(value);
      previous_ = outside;
    } else if constexpr (!std::is_empty_v<T>) {
      put_fields(value);
    }
  }

  /// For a value that is encoded already, and stands alone.
  void put_encoded(ByteView bytes) { put_raw(bytes.data(), bytes.size()); }
  void reserve(size_t length) { room_for(length); }

  size_t size() const { return size_; }
  /// Valid until the next put().
  ByteView view() { return buffer_.span().first(size_); }
  Bytes bytes() const { return buffer_.share(0, size_); }

  /// Starts again in the same memory, so bytes() must not have been called.
  void clear() {
    size_ = 0;
    previous_ = {};
  }

 private:
  static constexpr size_t max_varint_bytes = 10;

  template <class T>
  void put_fields(const T& value) {
    codec::for_each_field(value, version_, [this](const auto& field) { put(field); });
  }

  /// The same bytes as for any list. These are most of what data hosts send and store beside samples.
  void put_ranges(std::span<const SampleRange> ranges);

  void put_varint(uint64_t value) {
    std::byte* const start = room_for(max_varint_bytes);
    std::byte* out = start;
    for (; value >= 0x80; value >>= 7) {
      *out++ = static_cast<std::byte>(value | 0x80);
    }
    *out++ = static_cast<std::byte>(value);
    size_ += out - start;
  }

  void put_raw(const void* data, size_t length) {
    std::copy_n(static_cast<const std::byte*>(data), length, room_for(length));
    size_ += length;
  }

  std::byte* room_for(size_t length) {
    if (buffer_.size() - size_ < length) {
      grow(length);
    }
    return buffer_.data() + size_;
  }
  void grow(size_t length);

  FormatVersion version_;
  Buffer buffer_;
  size_t size_ = 0;
  codec::Previous previous_;
};

class Decoder {
 public:
  explicit Decoder(ByteView bytes, FormatVersion version = newest_version)
      : version_(version), at_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  /// Reads into a value that is still in its default state. After a failure the value means nothing.
  template <class T>
  void get(T& value) {
    if constexpr (std::same_as<T, Checksum>) {
      std::ranges::copy(take(sizeof value), reinterpret_cast<std::byte*>(&value));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(get_at_most(static_cast<uint64_t>(last_of(T{}))));
    } else if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(get_at_most(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_integral_v<T>) {
      value =
          static_cast<T>(codec::unzigzag(get_at_most(std::numeric_limits<std::make_unsigned_t<T>>::max())));
    } else if constexpr (std::same_as<T, double>) {
      value = std::bit_cast<double>(get_varint());
    } else if constexpr (codec::Delta<T>) {
      value = std::bit_cast<T>(previous_.of(value) += codec::unzigzag(get_varint()));
    } else if constexpr (std::same_as<T, Duration>) {
      value = Duration{codec::unzigzag(get_varint())};
    } else if constexpr (codec::is_a<T, Ordinal>) {
      get(value.value);
    } else if constexpr (std::same_as<T, std::string>) {
      const ByteView text = take(get_varint());
      value.assign(reinterpret_cast<const char*>(text.data()), text.size());
    } else if constexpr (std::same_as<T, Bytes>) {
      value = Bytes::copy_of(take(get_varint()));
    } else if constexpr (codec::is_a<T, std::optional>) {
      if (get_at_most(1) == 1) {
        get(value.emplace());
      }
    } else if constexpr (codec::is_a<T, std::variant>) {
      get_alternative(value, get_at_most(std::variant_size_v<T> - 1));
    } else if constexpr (std::same_as<T, std::vector<SampleRange>>) {
      get_ranges(value);
    } else if constexpr (codec::List<T>) {
      get_list(value);
    } else if constexpr (codec::StandsAlone<T>) {
      const codec::Previous outside = std::exchange(previous_, {});
      get_fields(value);
      previous_ = outside;
    } else if constexpr (!std::is_empty_v<T>) {
      get_fields(value);
    }
  }

  /// Reads a list of T without keeping it. `visit` gets each well-formed element.
  template <class T, class Visit>
  void get_each(Visit visit) {
    for (uint64_t left = get_at_most(rest().size()); left > 0 && ok_; --left) {
      T element{};
      get(element);
      if (ok_) {
        visit(element);
      }
    }
  }

  bool ok() const { return ok_; }
  /// What has not been read yet.
  ByteView rest() const { return {at_, end_}; }

 private:
  static constexpr uint64_t max_reserved_elements = 4096;

  template <class T>
  void get_fields(T& value) {
    codec::for_each_field(value, version_, [this](auto& field) { get(field); });
  }

  uint64_t get_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && at_ != end_; shift += 7) {
      const auto byte = static_cast<uint64_t>(*at_++);
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    return fail();
  }

  uint64_t get_at_most(uint64_t limit) {
    const uint64_t value = get_varint();
    return value <= limit ? value : fail();
  }

  ByteView take(uint64_t length) {
    if (length > rest().size()) {
      length = fail();
    }
    return {std::exchange(at_, at_ + length), length};
  }

  template <class List>
  void get_list(List& list) {
    const uint64_t count = get_at_most(rest().size());
    list.reserve(std::min(count, max_reserved_elements));
    for (uint64_t i = 0; i < count && ok_; ++i) {
      get(list.emplace_back());
    }
  }

  void get_ranges(std::vector<SampleRange>& ranges);

  template <size_t candidate = 0, class Variant>
  void get_alternative(Variant& variant, uint64_t index) {
    if (index == candidate) {
      get(variant.template emplace<candidate>());
    } else if constexpr (candidate + 1 < std::variant_size_v<Variant>) {
      get_alternative<candidate + 1>(variant, index);
    }
  }

  uint64_t fail() {
    ok_ = false;
    at_ = end_;
    return 0;
  }

  FormatVersion version_;
  const std::byte* at_;
  const std::byte* end_;
  bool ok_ = true;
  codec::Previous previous_;
};

template <class T>
Bytes encode(const T& value, FormatVersion version) {
  Encoder encoder(version);
  encoder.put(value);
  return encoder.bytes();
}

/// Nothing, unless the bytes are exactly one well-formed T.
template <class T>
std::optional<T> decode(ByteView bytes, FormatVersion version = newest_version) {
  Decoder decoder(bytes, version);
  T value{};
  decoder.get(value);
  if (!decoder.ok() || !decoder.rest().empty()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace pluck
