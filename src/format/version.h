// One series of versions for messages and log pages, so that both can gain fields.
//
// Two ends of a connection speak the highest version that both know. A page is written in the version that
// the log says all nodes can read, and begins with that number.
#pragma once

#include <compare>
#include <cstdint>

namespace pluck {

using FormatVersion = uint32_t;

inline constexpr FormatVersion newest_version = 6;
/// Pages of every version are read, but version 1's messages had no checksum and are not spoken.
inline constexpr FormatVersion oldest_spoken_version = 2;
/// The version in which a leader writes pages. Readers of earlier versions can follow the log up to it.
inline constexpr FormatVersion written_page_version = 5;

/// A member of this type says that the members after it were added in that version. They are left out of
/// earlier versions' bytes, and keep their default values when those are read.
template <FormatVersion version>
struct Since {
  static_assert(version <= newest_version);
  static constexpr FormatVersion added_in = version;

  friend constexpr auto operator<=>(Since, Since) = default;
};

}  // namespace pluck
