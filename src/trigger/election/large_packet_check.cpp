#include "trigger/election/large_packet_check.h"

#include "format/echo_message.h"

namespace pluck {
namespace {

constexpr Duration echo_interval = 200ms;
/// Enough for TCP to send a lost packet again.
constexpr Duration patience = 300ms;
constexpr uint32_t no_accident = 2;

}  // namespace

LargePacketCheck::LargePacketCheck(World& world, Peer line) : world_(&world), line_(line) {
  world_->keep_open(line_);
}

bool LargePacketCheck::fails() const {
  return dropped_ >= no_accident;
}

bool LargePacketCheck::on_message(const Message& message) {
  return dispatch<Echo>(message, [this](Echo /*echo*/) {
    sent_at_.reset();
    dropped_ = world_->counters(line_).value_or(TcpCounters{}).has_small_packets ? no_accident : 0;
  });
}

void LargePacketCheck::step(Instant probed_at) {
  const Instant now = world_->now();
  is_heard_ = probed_at >= now - patience;
  if (!is_heard_) {
    dropped_ = 0;
  } else if (sent_at_ && probed_at >= *sent_at_ + patience) {
    ++dropped_;
    sent_at_.reset();
    world_->close(line_);
  } else if (!sent_at_ && now >= next_echo_ && world_->is_open(line_)) {
    sent_at_ = now;
    next_echo_ = now + echo_interval;
    const Bytes payload = one_packet();
    world_->send(line_, Echo{}, {&payload, 1});
  }
}

}  // namespace pluck
