#pragma once

#include "core/result.h"

namespace pluck {

/// What to say of a failed write. `error` is its errno, or 0 if that is no longer known.
tl::unexpected<Error> output_failure(int error);

/// It also fails if an earlier write to `stdout` did.
Result<> flush_output();

}  // namespace pluck
