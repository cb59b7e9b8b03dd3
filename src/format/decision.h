// What a client asks for, and why it may be refused.
#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "core/bytes.h"
#include "core/range.h"
#include "core/units.h"
#include "format/version.h"

namespace pluck {

inline constexpr size_t max_key_bytes = 64;
inline constexpr size_t max_type_bytes = 64;
inline constexpr size_t max_hits = 65536;
/// How far ahead of the data a decision may be.
inline constexpr Duration max_lead = 10s;
inline constexpr Duration max_dump_lead = 300s;

struct ListedModules {
  ModuleList modules;  ///< Order and repeats do not matter.
};
struct AllModules {};
struct RandomModules {
  uint32_t count = 0;
};
struct SequentialModules {
  uint32_t count = 0;
};
struct Hit {
  LinkId link;
  DetectorTime t;
  int64_t charge = 0;
};
struct ActiveModules {
  std::vector<Hit> hits;
  uint32_t neighbours = 0;
};
using Selector = std::variant<ListedModules, AllModules, RandomModules, SequentialModules, ActiveModules>;

/// A decision is known by its key and its time together.
struct Decision {
  static constexpr bool stands_alone = true;

  std::string key;
  DetectorTime t;
  Duration before{};
  Duration after{};
  std::string type;
  Selector selector;

  Since<4> version_4;
  bool dump = false;  ///< See dump.h.

  /// Only for a decision that has passed check_decision().
  TimeRange window() const { return {t - before, t + after}; }
};

/// The type of a well-formed, encoded decision. It points into those bytes.
std::string_view type_in(ByteView decision);

/// In order of precedence, but for `prescaled`, which follows `paused`.
enum class RefusalReason : uint8_t {
  invalid,
  conflict,
  no_run,
  paused,
  too_large,
  too_late,
  busy,
  prescaled
};
constexpr RefusalReason last_of(RefusalReason /*type*/) {
  return RefusalReason::prescaled;
}
/// Those before `prescaled`, which is no loss and counts by itself.
inline constexpr size_t refusal_reasons = static_cast<size_t>(RefusalReason::prescaled);
/// The first version with prescales, with room that is kept for a dump, and with shares of the disks.
inline constexpr FormatVersion first_version_with_menu = 6;
/// What a client of that version is told.
constexpr RefusalReason as_told_in(FormatVersion version, RefusalReason reason) {
  return reason == RefusalReason::prescaled && version < first_version_with_menu ? RefusalReason::busy
                                                                                 : reason;
}
std::string_view name_of(RefusalReason reason);

}  // namespace pluck
