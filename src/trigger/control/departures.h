#pragma once

#include <optional>
#include <vector>

#include "format/trigger_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/unsaved.h"
#include "trigger/sequencer/records/parked_drafts.h"

namespace pluck {

/// Hosts that are about to go down in a run. Their rings go with them, so their modules take no more
/// triggers, and they are told when those that were accepted are saved (C2). The modules open again when the
/// asker's connection ends, so a `pluck down` that gives up or is killed leaves nothing behind.
class Departures {
 public:
  Departures(const TriggerContext& context, LogWriter& log, UnsavedTriggers& unsaved)
      : context_(context), log_(log), unsaved_(unsaved), is_closed_(context.config.detector.modules) {}

  void begin(Peer peer, uint64_t tag, const Depart& depart);
  bool is_closed(ModuleId module) const { return is_closed_[module.value]; }
  bool is_any_closed() const { return !departures_.empty(); }
  void step(const ParkedDrafts& parked);

 private:
  struct Departure {
    Peer peer;
    std::optional<uint64_t> tag;  ///< Until it is answered.
    std::vector<ModuleId> modules;
    TriggerId last_accepted;
    LogWriter::Mark mark;
    TriggerId passed;  ///< The triggers up to this one need nothing more of the host.
  };

  void close_modules();
  bool is_needed(Departure& departure, const ParkedDrafts& parked);

  TriggerContext context_;
  LogWriter& log_;
  UnsavedTriggers& unsaved_;
  std::vector<Departure> departures_;
  std::vector<bool> is_closed_;
};

}  // namespace pluck
