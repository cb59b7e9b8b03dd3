#pragma once

#include "config/parse.h"
#include "format/trigger_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/election/follower.h"

namespace pluck {

/// Keeps the configuration in force in the log, so that the next run's selection is the same whichever node
/// leads, and whatever file that node was started from (C1).
class ConfigurationLog {
 public:
  /// A leader that `proposes` is the first since `pluck down`, and logs its own configuration. Any other
  /// keeps the log's.
  ConfigurationLog(const Config& own, LogWriter& log, const Ledger& ledger, bool proposes);

  const Configured& in_force() const { return in_force_; }
  /// What is in force of these. There are none before first_version_with_menu.
  const MenuSettings& menu() const { return menu_; }
  /// False while an operator's change is not committed. Neither it nor what it replaces may be told of then.
  bool is_settled() const { return log_.has_reached({.page = applied_in_}); }
  KnownConfiguration known() const;
  /// What the next run leaves out: no module that the log has installed, whatever the file says (C8).
  ModuleSet next_uninstalled() const;

  Result<> apply(const Reconfigure& command);
  /// Logs it again, so that a takeover needs no earlier page.
  void restate();
  /// The same, for a run that starts under it.
  void begin_run();
  /// Tells the open run of its prescales, unless it has none and has had none. No trigger may be unflushed.
  void log_prescales(DetectorTime at);

 private:
  /// Only a configuration that is taken into force does that, and nothing lowers it (C4).
  void raise_format();
  ModuleSet uninstalled_by(const Configured& configured) const;
  /// For the first leader after `pluck down`, the only one that may take modules away.
  void take_installed(const Ledger& ledger);
  void read_menu();
  void keep_text_at_run_start(const Configured& earlier);

  const Config& own_;
  LogWriter& log_;
  Configured in_force_;
  PageNumber applied_in_;
  MenuSettings menu_;
  bool may_have_prescales_ = true;  ///< By the latest word in the open run's log.
};

}  // namespace pluck
