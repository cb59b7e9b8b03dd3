#include "verify/replay.h"

#include <fmt/ranges.h>

#include "log/selection.h"

namespace pluck {

void Replay::resume_at(const Accepted& accepted) {
  last_number_ = number_of(accepted.trigger) - 1;
  cursor_ = accepted.cursor;
}

ModuleList Replay::next(const Accepted& accepted) {
  const Selector& selector = accepted.decision.selector;
  const uint64_t number = number_of(accepted.trigger);
  if (number != last_number_ + 1) {
    faults_.add(fmt::format("trigger {} follows trigger {}", number, last_number_));
  }
  if (accepted.cursor != cursor_) {
    faults_.add(fmt::format("trigger {} has the cursor {}, and the triggers before it give {}", number,
                            accepted.cursor, cursor_));
  }
  Result<ModuleList> modules = select_modules(accepted.decision, settings_, cursor_);
  if (!modules) {
    faults_.add(fmt::format("trigger {} is invalid: {}", number, modules.error().message));
  } else if (*modules != accepted.modules) {
    faults_.add(fmt::format("trigger {} has the modules [{}], and its decision gives [{}]", number,
                            fmt::join(accepted.modules, ","), fmt::join(*modules, ",")));
  }
  last_number_ = number;
  cursor_ = cursor_after(selector, settings_.detector, cursor_, settings_.uninstalled);
  return std::move(modules).value_or(ModuleList{});
}

}  // namespace pluck
