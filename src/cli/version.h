#pragma once

namespace pluck {

/// What `pluck --version` prints: the release, and the commit that was built.
const char* program_version();

}  // namespace pluck
