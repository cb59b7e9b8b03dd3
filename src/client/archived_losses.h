#pragma once

#include "client/reader.h"

namespace pluck {

/// Whether the manifest of some volume names records that had lost samples when it was written. It is the
/// lasting trace of a loss, since the alarm ends once that is accepted.
Result<bool> was_archived_damaged(Reader& reader, const RunInfo& run);

}  // namespace pluck
