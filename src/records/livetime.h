// Live and dead time, worked out from the events that a run logged.
//
// Each cause in turn takes its stretches out of what is still live, so every nanosecond of the run is counted
// once, however the logged stretches overlap, repeat or stick out of the run.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "format/page.h"

namespace pluck {

using TimeSet = RangeSet<DetectorTime>;

/// `live`, `dead` and `excluded` add up to the run's length.
struct TimeAccount {
  Duration live{};
  std::map<DeadCause, Duration> dead;  ///< Has every cause that concerns triggers of any size.
  Duration excluded{};                 ///< Triggers were taken, but all of the module's links were excluded.
  Duration large_backlog{};            ///< The part of `live` in which large triggers were turned away.

  friend bool operator==(const TimeAccount&, const TimeAccount&) = default;
};

/// A stretch that counts for one cause in these modules' accounts.
struct DeadInterval {
  TimeRange during;
  std::string_view cause;  ///< The name of a DeadCause, or "excluded".
  RangeSet<ModuleId> modules;
};

enum class LivetimeDetail : uint8_t { totals, intervals };

struct TypeLivetime {
  std::string type;      ///< Empty: the types that have no share of their own.
  TimeAccount detector;  ///< Counts only what held for the whole detector.
  std::vector<TimeAccount> modules;
  std::optional<std::vector<DeadInterval>> intervals;  ///< By their beginnings, if they were asked for.
};

/// While it held, one in `factor` of the type's decisions was taken.
struct PrescaleSpell {
  std::string type;
  uint32_t factor = 1;
  TimeRange during;
  uint64_t first_number = 0;  ///< It holds for the run's triggers from this one until the type's next spell.
};

struct Livetime {
  RunNumber run;
  TimeRange span;     ///< In which the run took triggers.
  bool open = false;  ///< Whether it has not stopped yet, so that the figures are provisional.
  std::vector<TypeLivetime> types;
  std::map<LinkId, Duration> excluded_links;
  /// Outages that only the time of day has measured. They and the run's length are off by any step of it.
  std::vector<TimeRange> unmeasured_outages;
  /// By type, then by time. They cover the run, for each type that was prescaled at some time in it.
  std::vector<PrescaleSpell> prescales;
};

/// What a run's events say, apart from its start.
class RunHistory {
 public:
  RunHistory(RunNumber run, DetectorTime started_at, const Geometry& detector)
      : run_(run), detector_(detector), started_at_(started_at), latest_(started_at) {}

  /// In the order of the log. Other runs' events are ignored.
  void add(const RunEvent& event);

  /// Whether the run has ended, and every trigger that it accepted is saved.
  bool has_stopped() const { return stopped_; }
  /// An open run is counted until `now`, by its own clock.
  Livetime livetime(DetectorTime now, LivetimeDetail detail = LivetimeDetail::totals) const;

 private:
  using Intervals = std::map<std::pair<TimeRange, std::string_view>, RangeSet<ModuleId>>;

  void note(DetectorTime /*at*/, const RunStarted& /*start*/) {}
  void note(DetectorTime /*at*/, const RunRestated& /*start*/) {}
  void note(DetectorTime /*at*/, const GapPart& /*part*/) {}
  void note(DetectorTime /*at*/, const Configured& /*configured*/) {}
  void note(DetectorTime /*at*/, const ArchivedRuns& /*runs*/) {}
  void note(DetectorTime /*at*/, const DumpSaved& /*dump*/) {}
  void note(DetectorTime /*at*/, const WrongClocksChanged& /*change*/) {}
  void note(DetectorTime at, const SearchGaps& search);
  void note(DetectorTime at, const PrescalesChanged& change);
  void note(DetectorTime at, const PhaseChanged& change);
  void note(DetectorTime at, const ExclusionsChanged& change);
  void note(DetectorTime at, const DeadTime& dead);
  void note(DetectorTime at, const DeadTimeBegan& spell);
  void note(DetectorTime at, const AccountingBegan& accounting);
  void end_spell(const Inhibit& inhibit, DetectorTime at);

  TimeSet dead_time_of(const Inhibit& inhibit) const;
  TimeSet without(TimeSet live, DeadCause cause, std::optional<ModuleId> module,
                  const std::string& type) const;
  TimeSet excluded_throughout(LinkRange links, TimeSet during) const;
  /// Adds the module to `intervals`, unless that is null.
  TimeAccount account(TimeRange span, std::optional<ModuleId> module, const std::string& type,
                      Intervals* intervals = nullptr) const;

  RunNumber run_;
  Geometry detector_;
  DetectorTime started_at_;
  DetectorTime latest_;
  std::optional<DetectorTime> ended_at_;
  bool stopped_ = false;
  // A pause or an exclusion lasts for ever, until an event ends it.
  std::map<Inhibit, TimeSet> dead_;
  std::map<LinkId, TimeSet> excluded_;
  std::map<std::string, TimeSet> shared_;        ///< When each type had a share.
  std::map<Inhibit, DetectorTime> open_spells_;  ///< With their beginnings.
  std::vector<TimeRange> unmeasured_outages_;
  bool is_self_triggered_ = false;
  std::map<std::string, std::vector<PrescaleSpell>> prescales_;  ///< Each ends only where the next begins.
};

}  // namespace pluck
