#pragma once

#include <functional>
#include <string>

namespace pluck {

/// The one value that Pluck keeps in etcd. It is empty in a new etcd cluster.
///
/// Each call is sent to one member, once, and its callback comes exactly once, later, within a short timeout.
class Register {
 public:
  struct Reply {
    enum class Outcome : uint8_t {
      swapped,  ///< The value is now the desired one.
      seen,     ///< Nothing was written, and the value was `value`.
      unknown   ///< No answer. A swap may have happened, or may happen at any later time.
    };
    Outcome outcome = Outcome::unknown;
    std::string value;
  };
  using Callback = std::function<void(Reply)>;

  virtual ~Register() = default;

  /// Only a hint: the value may be out of date.
  virtual void read(Callback done) = 0;
  /// Atomically replaces `expected` by `desired`, which is not empty. Linearizable, whichever way it goes.
  virtual void swap(std::string expected, std::string desired, Callback done) = 0;
  /// Advice that the network holds up the caller's host, so no member there should lead etcd. It may be
  /// repeated at any rate.
  virtual void avoid_own_host() {}
};

}  // namespace pluck
