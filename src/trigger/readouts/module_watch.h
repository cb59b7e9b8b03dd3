#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "core/config.h"
#include "format/page.h"
#include "trigger/model/module_parts.h"
#include "trigger/model/readout_state.h"

namespace pluck {

/// Why a module cannot deliver all the samples of a window that ends now. Excluded links do not count.
struct Outage {
  /// In order of precedence, where several apply.
  enum class Cause : uint8_t { readout_silent, wrong_clock, link_stalled };
  Cause cause = Cause::readout_silent;
  Instant since;
};

/// Samples that a link of the module left out. If it left out more stretches between two
/// answers than its node has listed, this has their total length and the end of the last.
struct Skip {
  ModuleId module;
  Range<Instant> during;
  bool is_scattered = false;  ///< Whether there were several.
  /// Set if the stretch may be in the log already, as when an earlier leader was told of it at this time.
  std::optional<Instant> known_at;
  DeadCause cause = DeadCause::link;

  friend bool operator==(const Skip&, const Skip&) = default;
};

/// A link that is not known to be out, and has neither written nor left out what was due since then.
struct Arrears {
  LinkId link;
  Instant since;
};

/// Puts together, for each module, what its readout nodes say: what time it is there, and
/// whether it can deliver. A module is judged by its own nodes alone, so a sick one costs only its own links.
class ModuleWatch {
 public:
  /// Until when it is known what a module's links have written and left out. Excluded links do not count.
  struct Reports {
    Instant nodes_until = never;   ///< For the links of silent nodes.
    Instant links_until = never;   ///< For the others.
    Instant awaited_from = never;  ///< For those of the others that are not known to be out.
  };

  /// `readouts` must outlive the watch.
  ModuleWatch(const Config& config, std::span<const ReadoutState> readouts);

  std::span<const ReadoutState> readouts() const { return readouts_; }

  /// Brings all answers below up to date. It costs next to nothing while all is well.
  void review(Instant now, const RangeSet<LinkId>& excluded);

  /// From the slowest to the fastest of detector time, which is `now`, and these modules' own clocks.
  TimeRange clocks_of(std::span<const ModuleId> modules, DetectorTime now) const;
  /// The slowest of those clocks that has reached `time`, or else the fastest.
  DetectorTime slowest_at(DetectorTime time, std::span<const ModuleId> modules, DetectorTime now) const;
  /// How long it is until these modules have reached `time`. Clocks that are too wrong to deliver it are left
  /// out, so this is never more than Config::longest_lag beyond the `expected` wait.
  Duration time_until(DetectorTime time, std::span<const ModuleId> modules, DetectorTime now,
                      Duration expected = {}) const;
  /// Changes when some module's clock has jumped, and earlier answers of time_until() are out of date.
  uint64_t clock_changes() const { return clock_changes_; }
  void note_clock_change() { ++clock_changes_; }

  const std::optional<Outage>& outage_of(ModuleId id) const { return modules_[id.value].outage; }
  Reports reports_of(ModuleId id) const;
  /// Call it for each answer of a node.
  void note_losses(const ReadoutState& readout);
  /// Those of over 0.1 s. While the node's answer is overdue, a link of each of its modules is among them.
  /// Excluded links do not count.
  std::vector<Arrears> arrears_of(const ReadoutState& readout) const;
  /// Whether links have fallen behind since the last call, which the next leader may need to know.
  bool take_new_arrears() { return std::exchange(has_new_arrears_, false); }
  /// The node has had new rings since `served_since`, so nobody will report on the time from `before` until
  /// then.
  void note_new_rings(uint32_t readout, const ReadoutState& before, Instant served_since);
  /// The log has each link's troubles until `from`, or until its arrears began. Those are ascending.
  void take_over(Instant from, std::span<const Arrears> arrears);
  /// Those that were learnt of since the last call. Excluded links do not count.
  std::vector<Skip> take_skips() { return std::exchange(skips_, {}); }
  /// For a window with timestamps that a link has used twice, a gap of one sample. An earlier record may have
  /// other samples for them, and two complete records of one window must not differ.
  std::vector<Gap> gaps_for_repeats(std::span<const ModuleId> modules, SampleRange samples,
                                    const RangeSet<LinkId>& left_out = {}) const;
  /// Until then that finds none.
  bool knows_of_repeats() const { return !repeated_.empty(); }
  bool is_reachable(ModuleId id) const;
  /// The links that lose samples to a wrong clock, or have a shorter buffer for it, by module.
  std::span<const WrongClock> wrong_clocks() const { return wrong_clocks_; }

 private:
  struct Part : ModulePart {
    std::optional<Instant> clock_wrong_since;
  };
  struct Module {
    std::vector<Part> parts;
    Duration least_lead{};
    Duration most_lead{};
    std::optional<Outage> outage;
  };

  void review_clocks(Module& module, std::span<Part* const> parts);
  void review_outage(Module& module, std::span<Part* const> parts, Instant now,
                     const RangeSet<LinkId>& excluded);
  void review_arrears(Instant now);
  void change_exclusions(const RangeSet<LinkId>& excluded, Instant now);
  void write_off(Arrears arrears, Instant until, DeadCause cause = DeadCause::link);
  /// The links' troubles until then are in the log, or were in a time in which the links were excluded.
  void count_from(LinkRange links, Instant from);
  Instant counted_from(const Part& part) const;
  void note_retold(const ReadoutState& readout, const LinkProgress& link);
  void note_wrong_host(const Part& part);
  void note_wrong_clock(WrongClock wrong);

  const Config& config_;
  Duration longest_lag_;
  std::span<const ReadoutState> readouts_;
  std::vector<Module> modules_;
  std::vector<WrongClock> wrong_clocks_;
  std::vector<uint64_t> known_losses_;  ///< By link.
  std::vector<Instant> counted_from_;   ///< By link.
  std::vector<bool> was_retold_;        ///< By link.
  RangeSet<LinkId> excluded_;           ///< At the last review.
  std::vector<Skip> skips_;
  SampleSet repeated_;  ///< By any node.
  /// The nodes whose answers are overdue, though they do not count as silent yet, with a link of each module.
  std::map<const ReadoutState*, std::vector<LinkId>> overdue_;
  size_t links_behind_ = 0;
  bool has_new_arrears_ = false;
  bool has_taken_over_ = false;
  bool had_trouble_ = false;
  bool clocks_differ_ = false;
  uint64_t clock_changes_ = 0;
};

}  // namespace pluck
