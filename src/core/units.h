// Times, sample indices, links, modules and triggers, each with a type of its own.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <utility>

namespace pluck {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Nanoseconds since the Unix epoch.
using DetectorTime = std::chrono::time_point<std::chrono::system_clock, Duration>;
/// A reading of the local monotonic clock. It decides when to try again, and nothing else.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Instant never = Instant::max();

constexpr int64_t nanoseconds(DetectorTime time) {
  return time.time_since_epoch().count();
}
constexpr DetectorTime detector_time(int64_t nanoseconds) {
  return DetectorTime{Duration{nanoseconds}};
}
/// No clock or sample is negative, or as late as this (the year 2116), so no difference of two overflows.
inline constexpr DetectorTime end_of_time = detector_time(int64_t{1} << 62);
constexpr double seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

/// A position in a numbered series. Positions of different series do not mix.
template <class Tag, class Number>
struct Ordinal {
  using Rep = Number;
  Rep value = 0;

  constexpr Ordinal() = default;
  constexpr explicit Ordinal(Rep number) : value(number) {}

  friend constexpr auto operator<=>(Ordinal, Ordinal) = default;
  friend constexpr Ordinal operator+(Ordinal start, Rep steps) { return Ordinal(start.value + steps); }
  friend constexpr Ordinal operator-(Ordinal start, Rep steps) { return Ordinal(start.value - steps); }
  friend constexpr Rep operator-(Ordinal end, Ordinal begin) { return end.value - begin.value; }
  constexpr Ordinal& operator++() {
    ++value;
    return *this;
  }
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Ordinal ordinal) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), ordinal.value);
  }
};

using SampleIndex = Ordinal<struct SampleTag, int64_t>;
using LinkId = Ordinal<struct LinkTag, uint32_t>;
using ModuleId = Ordinal<struct ModuleTag, uint32_t>;
using RunNumber = Ordinal<struct RunTag, uint32_t>;
/// A leader's term of office.
using Epoch = Ordinal<struct EpochTag, uint64_t>;
/// The place of a page in the run log, from 1.
using PageNumber = Ordinal<struct PageTag, uint64_t>;
/// A node's place in Config::nodes.
using NodeId = Ordinal<struct NodeTag, uint32_t>;
/// The N of storage-N. Unlike a NodeId it survives changes to the configuration, so it may be stored.
using StorageId = Ordinal<struct StorageTag, uint32_t>;
/// A run and a trigger number in one integer, so that the triggers of all runs form one ascending series.
using TriggerId = Ordinal<struct TriggerTag, uint64_t>;

inline constexpr int trigger_number_bits = 40;
inline constexpr uint64_t max_trigger_number = (uint64_t{1} << trigger_number_bits) - 1;
inline constexpr uint32_t max_run_number = (1U << (64 - trigger_number_bits)) - 2;

constexpr TriggerId trigger_id(RunNumber run, uint64_t number) {
  return TriggerId{(uint64_t{run.value} << trigger_number_bits) | number};
}
constexpr RunNumber run_of(TriggerId trigger) {
  return RunNumber{static_cast<uint32_t>(trigger.value >> trigger_number_bits)};
}
constexpr uint64_t number_of(TriggerId trigger) {
  return trigger.value & max_trigger_number;
}

using ModuleList = absl::InlinedVector<ModuleId, 10>;

inline ModuleList sorted_once_each(ModuleList modules) {
  std::ranges::sort(modules);
  modules.erase(std::unique(modules.begin(), modules.end()), modules.end());
  return modules;
}

}  // namespace pluck

template <class Tag, class Rep>
struct fmt::formatter<pluck::Ordinal<Tag, Rep>> : fmt::formatter<Rep> {
  auto format(pluck::Ordinal<Tag, Rep> ordinal, fmt::format_context& context) const {
    return fmt::formatter<Rep>::format(ordinal.value, context);
  }
};
