// The Keep in a file of claims and hold areas, read without a readout node.
#pragma once

#include <filesystem>

#include "format/readout_messages.h"
#include "ring/layout.h"

namespace pluck {

/// Nothing if the file is damaged, or its Keep cannot be found. A file says where that lies, except those of
/// 88ce916 and 2fe2898, which need the `layout` of their configuration.
Result<std::optional<Keep>> read_stored_keep(const std::filesystem::path& file, const HoldLayout* layout);

/// Makes the file say that it has no claims, also to processes that have it open. Its node must have ended.
void erase_stored_keep(const std::filesystem::path& file);

/// As HoldLayout::dump_epoch.
Result<Epoch> read_dump_epoch(const std::filesystem::path& file);

bool claims_samples(const Keep& keep);

}  // namespace pluck
