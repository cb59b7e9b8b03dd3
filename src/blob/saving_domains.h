#pragma once

#include <vector>

#include "core/config.h"
#include "format/storage_messages.h"

namespace pluck {

/// A blob is saved once it is in two of these (B2). They are the racks, if the nodes in service that take
/// samples lie in several, and otherwise the failure_domains(). So only the configuration and a retirement
/// decide, and never a wait. The result has one number for each storage node.
std::vector<uint32_t> saving_domains(const Config& config, const StorageOrders& orders);

}  // namespace pluck
