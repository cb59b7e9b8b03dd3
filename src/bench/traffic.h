// Seeded streams of decisions, for benchmarks. They read no clock.
//
// A sum of Poisson processes is one too, so several threads can each generate a slice of one traffic without
// talking to each other.
#pragma once

#include <optional>

#include "bench/dice.h"
#include "bench/installed_part.h"
#include "bench/mix.h"
#include "bench/selector_source.h"
#include "format/decision.h"

namespace pluck {

/// The kinds of trigger whose waits are reported apart.
enum class TriggerKind : uint8_t {
  small,
  full_detector,
  bystander,
  long_window,  ///< Milliseconds of a few modules.
  giant,        ///< Milliseconds of all modules.
  modest,       ///< Any of the modest client's.
  beam,         ///< All modules, at a steady beat.
  replay        ///< Any that another client has sent too.
};
/// In the order of TriggerKind.
inline constexpr std::array<std::string_view, 8> trigger_kind_names{
    "small", "full_detector", "bystander", "long_window", "giant", "modest", "beam", "replay"};

struct Arrival {
  DetectorTime send;
  TriggerKind kind = TriggerKind::small;
  Decision decision;
};

struct Slice {
  uint32_t index = 0;
  uint32_t count = 1;
  std::optional<double> part;  ///< Of the rate, if that is not shared evenly.
};

class Traffic {
 public:
  /// Sends lie from `origin` to `origin + spec.length`, or to the burst after that. Windows may lie before
  /// it: see TrafficSpec::history.
  Traffic(const TrafficSpec& spec, const Geometry& detector, DetectorTime origin, Slice slice = {});

  /// In the order of sending, and nothing after the last. Every decision is valid and has a key of its own.
  std::optional<Arrival> next();

 private:
  std::optional<Arrival> next_of_any_kind();
  void round_times(Arrival& arrival) const;
  double arrival_after(double previous_s);
  Duration draw_length(Duration median);
  Duration draw_delay();
  TimeRange window_ending(DetectorTime end, Duration median);
  Arrival arrival(DetectorTime send, TriggerKind kind, TimeRange window, Selector selector);

  double extra_gap();
  Arrival extra_full_detector(DetectorTime send);
  Arrival long_trigger(DetectorTime send);
  Arrival of_mix(DetectorTime send);
  Arrival mixed(DetectorTime send);
  Arrival hot(DetectorTime send);
  Arrival in_a_part(DetectorTime send);
  Arrival beam(DetectorTime send);
  Arrival drift(DetectorTime send);
  TimeRange chained_window(DetectorTime send);

  TrafficSpec spec_;
  DetectorTime origin_;
  Slice slice_;
  Dice dice_;
  InstalledPart part_;
  SelectorSource selectors_;
  double drift_hz_;
  uint64_t serial_ = 0;
  TimeRange chain_;  ///< The window that the next one of `overlap` hangs on.

  // Seconds from the origin to the next arrival of the mix, and to the two kinds on all modules that some
  // mixes add.
  double next_s_ = 0;
  double next_extra_s_ = std::numeric_limits<double>::infinity();
  double next_long_s_ = std::numeric_limits<double>::infinity();
};

}  // namespace pluck
