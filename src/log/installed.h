// The installed modules, as the log has them. They only grow while anything may need samples, since the links
// of the others are excluded, and an exclusion also takes the samples of triggers that are waiting (C8).
#pragma once

#include "core/result.h"
#include "format/page.h"

namespace pluck {

/// The first that has RunSettings::uninstalled.
inline constexpr FormatVersion format_with_installed = 6;

/// Fails if a file that leaves out `proposed` would take a module away. The file in force leaves out
/// `present`.
Result<> check_only_grows(const ModuleSet& proposed, const ModuleSet& present, const LogState& state);

/// Excludes the links of these modules, and includes those of the modules that have left the set.
void set_uninstalled(LogState& state, const Geometry& detector, ModuleSet uninstalled);

}  // namespace pluck
