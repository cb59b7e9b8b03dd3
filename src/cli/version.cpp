#include "cli/version.h"

#include "built_version.h"

namespace pluck {

const char* program_version() {
  return "pluck " PLUCK_VERSION;
}

}  // namespace pluck
