#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/result.h"
#include "net/world.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace pluck {

/// How the objection ends if that is the first thing in which two configurations differ.
inline constexpr std::string_view numbers_of_nodes = "the numbers of nodes";

/// A World of real TCP connections, each authenticated by the cluster's secret, on the thread that calls
/// run().
class SocketWorld : public World {
 public:
  /// Listens as `self`, or not at all for a client. `config` must outlive the world. The
  /// credentials must exist.
  static Result<std::unique_ptr<SocketWorld>> create(const Config& config, std::optional<NodeId> self);

  /// Drives the machine until stop(). It may be called again afterwards with the same machine.
  virtual void run(Machine& machine) = 0;
  /// Makes run() return soon, or the next run() if there is none now. From any thread.
  virtual void stop() = 0;
  /// Runs `work` on the machine's thread, and then Machine::step. From any thread.
  virtual void post(std::function<void()> work) = 0;
  /// For other I/O on the same thread. Its handlers reach the machine through post().
  virtual boost::asio::io_context& io() = 0;

  /// Why some dialled node cannot be talked to although it answers, if that is so: its credentials,
  /// configuration or version differ. Waiting will not help, so a client should show this to its user.
  virtual std::optional<Error> refusal() const = 0;
  /// The same for one node, as the bare cause.
  virtual std::optional<std::string> objection_of(NodeId node) const = 0;
  /// For a client that is to stay: a node that has no seat for it (seats.h) then counts as refusing it.
  virtual void insist_on_seats() = 0;
  /// For a client: goes on with a configuration that has the same trigger nodes. All other peers are
  /// forgotten, with no on_close.
  virtual void renumber(const Config& config) = 0;
};

}  // namespace pluck
