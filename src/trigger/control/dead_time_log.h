#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "trigger/commit/log_writer.h"
#include "trigger/readouts/module_watch.h"
#include "trigger/readouts/run_clock.h"

namespace pluck {

/// Writes runs' dead time into the log. A spell is logged when it begins and when it ends, so a long
/// one takes no more room than a short one, and one whose leader dies lasts until the next leader's first
/// word.
///
/// What a link has lost is known only afterwards. So a run's account stays open after its end, beside the
/// next run's, until every link has reported up to that end or is known to be out.
class DeadTimeLog {
 public:
  /// Each with the moment from which it has held, as far as that is known.
  using Inhibits = std::map<Inhibit, Instant>;

  DeadTimeLog(LogWriter& log, const RunClock& clock, const Config& config);

  void begin_run(RunNumber run, DetectorTime at);
  void end_run(RunNumber run, DetectorTime at);
  /// An earlier leader ended this run, and may not have closed its account. Call it before take_over().
  void inherit(RunNumber run) { accounts_.try_emplace(run); }
  /// A new leader's first word: nobody has led since then.
  void take_over(DetectorTime leaderless_since);
  /// Logs again what holds in the open run, for a reader that lacks the earlier pages.
  void restate();
  /// The time that take_over() has logged.
  const std::optional<Range<Instant>>& outage() const { return outage_; }
  /// Whether all of the run's dead time has been appended to the log.
  bool is_final(RunNumber run) const { return !accounts_.contains(run); }
  /// The same for the time before `cut`, where a volume ends. The first call asks for that to be seen to.
  bool account_until(RunNumber run, DetectorTime cut);

  /// These inhibits, and no others, hold now. Call it every few milliseconds, after take_over().
  void update(const Inhibits& inhibits, ModuleWatch& modules, Instant now);

 private:
  struct Skips {
    RangeSet<Instant> unlogged;
    /// Scattered gaps of two links are unlikely to coincide, however their stretches overlap.
    Duration overlap{};
    Instant quiet_until;
    /// The latest gaps whose true times are known, also logged ones, since another node may yet report the
    /// same.
    RangeSet<Instant> placed;

    void add(Range<Instant> during, bool is_scattered);
  };
  struct Account {
    Range<Instant> span{Instant::min(), never};
    Instant closes_by = never;
    DetectorTime origin;                ///< Its run clock less the steady clock. The next run's may differ.
    std::map<Inhibit, Instant> spells;  ///< With their beginnings.
    std::map<ModuleId, Skips> skips;
    std::map<Instant, Instant> cuts;  ///< That are not accounted for yet, each with its own `closes_by`.
    Instant final_until = Instant::min();

    DetectorTime time_at(Instant instant) const { return origin + instant.time_since_epoch(); }
    Instant instant_of(DetectorTime time) const { return Instant{time - origin}; }
  };

  Instant full_for_all_since(const Account& account, const Inhibits& inhibits) const;
  void add_skip(RunNumber run, Account& account, const Skip& skip, Range<Instant> during);
  void update_spells(RunNumber run, Account& account, const Inhibits& inhibits, Instant now);
  void log_skips(RunNumber run, Account& account, Instant now, bool is_closing);
  void log_withheld(RunNumber run, const Account& account);
  void note_withholding();
  void log_new_arrears(ModuleWatch& modules, Instant now);
  bool has_heard_enough(Instant end, Instant closes_by, const ModuleWatch& modules, Instant now) const;
  void close_cuts(RunNumber run, Account& account, const ModuleWatch& modules, Instant now);
  void close(RunNumber run, Account& account, Instant end, const ModuleWatch& modules, Instant now);
  void log_spell(RunNumber run, const Account& account, const Inhibit& inhibit, Instant began);
  void log_stretch(RunNumber run, const Account& account, const Inhibit& inhibit, Range<Instant> during);

  LogWriter& log_;
  const RunClock& clock_;
  uint32_t modules_;
  /// After this long, a link has delivered a sample or has been given up.
  Duration longest_wait_;
  std::optional<Range<Instant>> outage_;
  Instant next_page_for_arrears_;
  std::vector<std::string> shared_types_;
  std::map<RunNumber, Account> accounts_;
};

}  // namespace pluck
