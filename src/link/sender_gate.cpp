#include "link/sender_gate.h"

#include <utility>

namespace pluck {
namespace {

constexpr Duration silence_before_restart = 200ms;
constexpr Duration silence_before_rival = 1s;
constexpr Duration contest_memory = 10s;

}  // namespace

SenderGate::Verdict SenderGate::judge(PacketSource source, Duration length, Instant now) {
  const bool is_new = source != sender_;
  const Verdict if_new = source.board == sender_.board ? Verdict::same_board : Verdict::other_board;
  if (is_new) {
    const Duration wait =
        (now < contested_until_ ? silence_before_rival : silence_before_restart) + 2 * packet_length_;
    if (sender_ != PacketSource{} && caught_up_at_ < heard_at_ + wait) {
      ++refused_;
      refused_from_ = source;
      return Verdict::refused;
    }
    sender_ = source;
    health_->sender.store(source);
    refused_ = 0;
  } else if (refused_ > 0) {
    health_->second_sender.store(refused_from_);
    (*health_)[LinkCount::packets_second_sender].add(std::exchange(refused_, 0));
    contested_until_ = now + contest_memory;
  }
  heard_at_ = now;
  packet_length_ = length;
  return is_new ? if_new : Verdict::same_sender;
}

}  // namespace pluck
