// From a decision to its modules. Selection is a pure function of what the log holds, in integer arithmetic,
// so that `pluck replay` can repeat it on any machine.
#pragma once

#include "core/result.h"
#include "format/page.h"
#include "log/urn.h"

namespace pluck {

/// Checks what does not depend on the detector: the key, the type and the window. Errors name the field.
Result<> check_decision(const Decision& decision);

Result<> check_selector(const Selector& selector, const RunSettings& settings);

/// Selects for any number of decisions, and prepares the weights only once. The settings must outlive it.
class ModuleSelection {
 public:
  explicit ModuleSelection(const RunSettings& settings) : settings_(settings) {}

  /// The modules, ascending, or why the selector is invalid. Random draws follow from the run's seed and the
  /// decision's key and time, so a draw that lands on a busy module does not decide the next one.
  Result<ModuleList> of(const Decision& decision, uint32_t cursor);

 private:
  const RunSettings& settings_;
  std::optional<Urn> urn_;  ///< From the first draw on. Between two decisions it is whole.
};

/// The same for one decision.
inline Result<ModuleList> select_modules(const Decision& decision, const RunSettings& settings,
                                         uint32_t cursor) {
  return ModuleSelection(settings).of(decision, cursor);
}

/// The next installed ones, from the module `cursor` on. Between runs the cursor may be that of a larger
/// detector.
ModuleList sequential_modules(uint32_t count, const Geometry& detector, uint32_t cursor,
                              const ModuleSet& uninstalled = {});

/// The sequential cursor once a decision with this selector is accepted.
uint32_t cursor_after(const Selector& selector, const Geometry& detector, uint32_t cursor,
                      const ModuleSet& uninstalled = {});

}  // namespace pluck
