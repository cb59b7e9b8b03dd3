#include "trigger/control/configuration_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/earlier_detector.h"
#include "config/parse.h"
#include "log/installed.h"

namespace pluck {
namespace {

bool fits(const SelectionSettings& selection, const Geometry& detector) {
  return selection.weights.size() == detector.modules && std::ranges::max(selection.weights) > 0;
}

}  // namespace

ConfigurationLog::ConfigurationLog(const Config& own, LogWriter& log, const Ledger& ledger, bool proposes)
    : own_(own), log_(log), in_force_(configured_by(own)) {
  const bool is_new_log = ledger.header.number == PageNumber{};
  if (is_new_log) {
    log_.change_state().version = format_of(own);
  }
  if (!proposes && ledger.configured && ledger.configured->shape == in_force_.shape) {
    in_force_ = *ledger.configured;
    read_menu();
    return;
  }
  // With the entry lost, the latest run's selection is a better guess than a copy that may be older.
  if (!proposes && !ledger.configured && fits(ledger.settings.selection, own.detector)) {
    in_force_.selection = ledger.settings.selection;
  }
  if (ledger.configured) {
    keep_text_at_run_start(*ledger.configured);
  }
  raise_format();
  read_menu();
  if (proposes || is_new_log || (ledger.configured && ledger.configured->shape != in_force_.shape)) {
    take_installed(ledger);
  }
  restate();
}

ModuleSet ConfigurationLog::uninstalled_by(const Configured& configured) const {
  return uninstalled_in(configured.source.text, own_.detector).value_or(log_.state().uninstalled);
}

ModuleSet ConfigurationLog::next_uninstalled() const {
  return uninstalled_by(in_force_) & log_.state().uninstalled;
}

void ConfigurationLog::take_installed(const Ledger& ledger) {
  const LogState& state = log_.state();
  const ModuleSet uninstalled = uninstalled_by(in_force_);
  const bool is_at_rest =
      state.phase == RunPhase::stopped && state.draining.empty() && state.dumps.open.empty();
  // The runs of another detector end, and get no more samples.
  const bool is_other_detector =
      ledger.settings.detector.modules > 0 && ledger.settings.detector != own_.detector;
  if (state.version >= format_with_installed && (is_at_rest || is_other_detector)) {
    // Their links were excluded under the numbers that they had then.
    Geometry earlier = own_.detector;
    if (ledger.configured) {
      earlier.links_per_module =
          links_per_module_in(ledger.configured->source.text).value_or(earlier.links_per_module);
    }
    set_uninstalled(log_.change_state(), earlier, {});
    set_uninstalled(log_.change_state(), own_.detector, uninstalled);
  } else if (!(uninstalled - state.uninstalled).empty()) {
    spdlog::warn("no module is taken out of detector.installed, since that needs format 6 and no open run");
  }
}

KnownConfiguration ConfigurationLog::known() const {
  return {.source = in_force_.source,
          .shape = in_force_.shape,
          .standing = Standing::in_force,
          .is_logged = true,
          .is_applied = in_force_.is_applied,
          .addresses = addresses_of(own_),
          .format = log_.state().version};
}

Result<> ConfigurationLog::apply(const Reconfigure& command) {
  const Checksum present = checksum_of(in_force_.source);
  if (present != command.replaces && present != checksum_of(command.next.source)) {
    return failure("the configuration in force has changed meanwhile; run `pluck apply` again");
  }
  if (command.next.shape != in_force_.shape || !fits(command.next.selection, own_.detector)) {
    return failure("this change needs a restart");
  }
  PLUCK_TRY(check_only_grows(uninstalled_by(command.next), uninstalled_by(in_force_), log_.state()));
  if (!menu_in(command.next.source.text, own_).prescales.empty() &&
      std::max(log_.state().version, format_in(command.next.source.text).value_or(0)) <
          first_version_with_menu) {
    return failure(
        "nothing was applied, since admission.prescales needs format {0}; set cluster.format to {0}",
        first_version_with_menu);
  }
  spdlog::info("an operator has applied a new configuration");
  keep_text_at_run_start(std::exchange(in_force_, command.next));
  in_force_.is_applied = true;
  raise_format();
  read_menu();
  restate();
  applied_in_ = log_.state().configured_page;
  return {};
}

void ConfigurationLog::raise_format() {
  if (const std::optional<FormatVersion> asked = format_in(in_force_.source.text);
      asked > log_.state().version) {
    spdlog::info("the cluster's format rises to {}", *asked);
    log_.change_state().version = *asked;
  }
}

void ConfigurationLog::read_menu() {
  menu_ = in_force_.source.text == own_.source.text ? MenuSettings{own_.prescales, own_.expected_dump}
                                                    : menu_in(in_force_.source.text, own_);
  if (log_.state().version < first_version_with_menu) {
    menu_ = {};
  }
}

void ConfigurationLog::log_prescales(DetectorTime at) {
  const LogState& state = log_.state();
  if (is_open(state.phase) && state.version >= first_version_with_menu &&
      (std::exchange(may_have_prescales_, !menu_.prescales.empty()) || !menu_.prescales.empty())) {
    log_.append({state.run, at, PrescalesChanged{menu_.prescales, state.counts.accepted + 1}});
  }
}

void ConfigurationLog::keep_text_at_run_start(const Configured& earlier) {
  const std::string& text = earlier.text_at_run_start();
  const bool is_needed = is_open(log_.state().phase) && text != in_force_.source.text;
  in_force_.replaced_text = is_needed ? std::optional(text) : std::nullopt;
}

void ConfigurationLog::begin_run() {
  in_force_.replaced_text.reset();
  may_have_prescales_ = false;
  set_uninstalled(log_.change_state(), own_.detector, next_uninstalled());
  restate();
}

void ConfigurationLog::restate() {
  const PageNumber page = log_.append({.what = in_force_});
  log_.change_state().configured_page = page;
}

}  // namespace pluck
