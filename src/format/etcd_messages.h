// What etcd nodes, which each run one member of etcd, say to each other and to an operator.
#pragma once

#include <optional>
#include <vector>

#include "format/message.h"

namespace pluck {

/// An etcd node draws a new random life, never 0, whenever it has stopped its member and wiped its folder.
/// A life starts one member at most.
using Life = Ordinal<struct LifeTag, uint64_t>;
/// Names an etcd cluster by the lives that founded it, one for each etcd node, or 0 for one that was gone.
using Founders = std::vector<Life>;

enum class MemberPhase : uint8_t {
  empty,     ///< No member runs.
  founding,  ///< A voter of a new cluster, which has not answered yet.
  joining,   ///< A learner.
  voting
};
constexpr MemberPhase last_of(MemberPhase /*type*/) {
  return MemberPhase::voting;
}

enum class MemberHealth : uint8_t {
  leaderless,  ///< It has not finished starting, or knows of no leader.
  silent,      ///< It has stopped answering.
  well
};
constexpr MemberHealth last_of(MemberHealth /*type*/) {
  return MemberHealth::well;
}

struct AskEtcdState {
  static constexpr MessageKind kind = 100;
};

struct EtcdState {
  static constexpr MessageKind kind = 101;
  Life life;
  MemberPhase phase = MemberPhase::empty;
  MemberHealth health = MemberHealth::leaderless;
  Founders cluster;                 ///< Empty while the phase is.
  std::optional<uint32_t> retired;  ///< The index of the etcd node that an operator has declared gone.
  /// Where its member listens for the others. They are IP addresses if possible, so that etcd looks up no
  /// name.
  std::vector<std::string> peer_hosts;
};

/// An operator's word, to every other etcd node, that new etcd clusters need not wait for this one. It holds
/// until that node is heard from again, and replaces any earlier such word. Answered with EtcdState, whose
/// `retired` shows whether it was taken: it is not while the node can be heard.
struct RetireEtcd {
  static constexpr MessageKind kind = 102;
  uint32_t index = 0;
};

}  // namespace pluck
