#include "cli/version.h"

#include "built_version.h"

namespace pluck {

const char* program_version() {
  return "pluck " PLUCK_VERSION;
}

const char* release_and_commit() {
  return PLUCK_VERSION;
}

}  // namespace pluck
