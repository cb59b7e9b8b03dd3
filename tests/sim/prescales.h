// A4: the log's prescales explain each `prescaled`, and allow each trigger.
#pragma once

#include "format/trigger_messages.h"
#include "sim/clients.h"
#include "sim/ledger.h"

namespace pluck::sim {

class Trial;

/// Whether a committed prescale that leaves the decision out has held at some time since it was sent.
bool may_be_prescaled(const Attempt& attempt, const Ledger& ledger);
/// Each trigger must be one that the prescale of its number takes.
void require_triggers_to_fit_prescales(Trial& trial);

/// As `pluck apply` sends it. The table is written as in the file, and an empty one is the first file's.
Reconfigure applying_prescales(const Config& config, std::string_view from, std::string_view to);
/// From now on an operator changes the prescale of `beam` about once a second.
void keep_changing_prescales(Trial& trial, const Lifetime& lifetime);

}  // namespace pluck::sim
