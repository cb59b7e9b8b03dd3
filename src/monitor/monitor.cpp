#include "monitor/monitor.h"

namespace pluck {
namespace {

constexpr Duration shortest_interval = 1s;
/// Holds a large cluster to 1,500 questions a second. Link nodes are counted, though they are not asked.
constexpr Duration interval_per_node = 333us;

}  // namespace

Monitor::Monitor(SocketWorld& world, const Config& config)
    : world_(world),
      interval_(std::max<Duration>(shortest_interval, interval_per_node * config.nodes.size())),
      poll_(world, config),
      next_poll_(world.now()),
      trends_(config),
      losses_(config) {}

void Monitor::on_open(Peer peer) {
  if (peer < first_accepted_peer) {
    poll_.on_open(peer);
  }
}

bool Monitor::on_message(Peer peer, const Message& message) {
  if (peer < first_accepted_peer) {
    return poll_.on_message(peer, message);
  }
  return dispatch<AskReport>(message, [&](AskReport /*ask*/) {
    world_.send(peer, Report{.ready = true,
                             .clock = world_.clock(),
                             .metrics = trends_.metrics(),
                             .alarms = losses_.alarms()});
  });
}

Instant Monitor::step() {
  if (!is_polling_ && world_.now() >= next_poll_) {
    is_polling_ = true;
    next_poll_ = world_.now() + interval_;
    poll_.start(StatusDetail::counts);
  }
  const Instant deadline = poll_.step();
  if (is_polling_ && poll_.finished()) {
    is_polling_ = false;
    status_ = poll_.result();
    status_->refusal = world_.refusal();
    // The leader answers at the start of a poll, however long others keep it waiting.
    trends_.add(next_poll_ - interval_, *status_);
    losses_.add(*status_);
  }
  return is_polling_ ? deadline : next_poll_;
}

}  // namespace pluck
