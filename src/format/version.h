// One series of versions for messages and log pages, so that both can gain fields.
//
// Two ends of a connection speak the highest version that both offer, and neither offers more than its
// cluster's format (C4). A page begins with the cluster's format when it was written.
#pragma once

#include <compare>
#include <cstdint>

namespace pluck {

using FormatVersion = uint32_t;

inline constexpr FormatVersion newest_version = 6;
/// That of the last release, which is the oldest format that a cluster can have. All versions are read.
inline constexpr FormatVersion oldest_spoken_version = 5;
/// The encoding of all that is stored, shared in memory or summed, apart from a page. Much of that
/// names no version, so this never changes: what gains a field needs a number of its own.
inline constexpr FormatVersion stored_version = 5;

/// A member of this type says that the members after it were added in that version. They are left out of
/// earlier versions' bytes, and keep their default values when those are read.
template <FormatVersion version>
struct Since {
  static_assert(version <= newest_version);
  static constexpr FormatVersion added_in = version;

  friend constexpr auto operator<=>(Since, Since) = default;
};

}  // namespace pluck
