#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "core/config.h"
#include "format/builder_messages.h"

namespace pluck {

struct PassedTimes;

/// Tells each readout node which pass of its clock the leader knows of, and new rings which times their
/// forerunners have spent (R2). readout/passes.h has the other half.
///
/// Those are more than the log's complete records. Packs are shared with later triggers, and a trigger that
/// waits means the samples that its node had then. So they include all that the node has delivered, and all
/// that its clock has passed. New rings are named, and so opened, only once no job from before them is out.
class PassWatch {
 public:
  explicit PassWatch(const Config& config);

  /// From the log, before the first Keep.
  void inherit(const PassedTimes& passed);
  /// The sequencer must get this answer before any later piece.
  void on_kept(uint32_t readout, const Kept& kept, Instant now);
  void on_report(const Job& job, std::span<const Part> parts);
  /// `has_job_from` says whether one that may ask the node first went out at that time or earlier.
  void review(absl::FunctionRef<bool(uint32_t readout, Instant)> has_job_from);
  /// The Keep has the log's recorded times already.
  void complete(uint32_t readout, Keep& keep) const;

 private:
  struct Readout {
    Pass last;
    Pass named;
    bool is_shut = false;
    RangeSet<DetectorTime> passed;         ///< By the clock of its last rings.
    RangeSet<DetectorTime> passed_before;  ///< By that of earlier ones.
  };

  const Config& config_;
  std::vector<Readout> readouts_;
  std::map<uint32_t, Instant> unnamed_;  ///< The nodes whose rings await older jobs, and since when.
  SampleSet delivered_;                  ///< By any link.
  std::vector<SampleIndex> ends_;        ///< By link: it has delivered nothing later.
};

}  // namespace pluck
