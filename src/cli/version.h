#pragma once

namespace pluck {

/// What `pluck --version` prints: the release, and the commit that was built.
const char* program_version();
/// The same without the program's name.
const char* release_and_commit();

}  // namespace pluck
