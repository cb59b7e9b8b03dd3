#include "storage/shortage.h"

#include <cerrno>
#include <thread>

#include "core/units.h"

namespace pluck {
namespace {

constexpr Duration retry_interval = 50ms;

bool is_shortage(int error) {
  return error == EMFILE || error == ENFILE || error == ENOMEM;
}

}  // namespace

int Shortage::outlast(const std::function<int()>& call) {
  int error = call();
  if (!is_shortage(error)) {
    return error;
  }
  ++waiting_;
  while (is_shortage(error) && !has_given_up_) {
    cause_ = error;
    std::this_thread::sleep_for(retry_interval);
    error = call();
  }
  --waiting_;
  return error;
}

}  // namespace pluck
