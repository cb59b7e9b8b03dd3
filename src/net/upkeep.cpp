#include "net/upkeep.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

UpkeepSource& upkeep_source() {
  static UpkeepSource source;
  return source;
}

}  // namespace

void set_upkeep_source(UpkeepSource source) {
  upkeep_source() = std::move(source);
}

void SetupDesk::answer(Peer peer, const Bytes& payload) {
  const std::optional<AskUpkeep> ask = upkeep_source() ? from_payload<AskUpkeep>(payload) : std::nullopt;
  if (!ask) {
    world_.send(peer, Setup{world_.clock()}, {&payload, 1});
    return;
  }
  std::erase_if(waiting_, [this](const auto& entry) { return !world_.is_open(entry.first); });
  AskUpkeep& waiting = waiting_[peer];
  waiting.ends = ask->ends ? ask->ends : waiting.ends;
  consult_source();
}

void SetupDesk::consult_source() {
  if (waiting_.empty() || thread_.joinable()) {
    return;
  }
  const auto consult = [this, asks = std::exchange(waiting_, {})] {
    std::map<Peer, Bytes> answers;
    for (const auto& [peer, ask] : asks) {
      answers[peer] = as_payload(upkeep_source()(ask));
    }
    world_.post([this, answers = std::move(answers)] {
      for (const auto& [peer, payload] : answers) {
        world_.send(peer, Setup{world_.clock()}, {&payload, 1});
      }
      thread_.join();
      consult_source();
    });
  };
  try {
    thread_ = std::jthread(consult);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot look whether this node is stale: {}", error.what());
  }
}

}  // namespace pluck
