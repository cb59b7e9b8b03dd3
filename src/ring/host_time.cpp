#include "ring/host_time.h"

namespace pluck {

HostTime HostTime::now() {
  constexpr Duration close_enough = 250us;
  constexpr int most_tries = 100;
  for (int tries = 1;; ++tries) {
    const Instant before = std::chrono::steady_clock::now();
    const HostTime time{std::chrono::system_clock::now(), std::chrono::steady_clock::now()};
    if (time.steady - before <= close_enough || tries == most_tries) {
      return time;
    }
  }
}

}  // namespace pluck
