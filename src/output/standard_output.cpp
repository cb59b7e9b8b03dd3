#include "output/standard_output.h"

#include <cerrno>
#include <cstdio>
#include <cstring>

namespace pluck {

tl::unexpected<Error> output_failure(int error) {
  return failure("cannot write to standard output: {}",
                 error != 0 ? std::strerror(error) : "an earlier write failed");
}

Result<> flush_output() {
  if (std::fflush(stdout) != 0) {
    return output_failure(errno);
  }
  return std::ferror(stdout) != 0 ? output_failure(0) : Result<>();
}

}  // namespace pluck
