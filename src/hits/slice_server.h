// Answers followers from the store. Each has one question open at most, so one that is slow or dead holds one
// reply, and delays nothing (H3).
#pragma once

#include <absl/container/btree_map.h>

#include "hits/slice_store.h"
#include "net/world.h"

namespace pluck {

class SliceServer {
 public:
  SliceServer(World& world, const SliceStore& store) : world_(world), store_(store) {}

  /// False if the peer has a question open.
  bool ask(Peer peer, const AskSlices& ask);
  void forget(Peer peer) { waiting_.erase(peer); }
  Instant step();

 private:
  struct Question {
    uint64_t number = 0;
    uint64_t most_bytes = 0;
    Instant deadline;
  };

  void answer(Peer peer, const Question& question);

  World& world_;
  const SliceStore& store_;
  absl::btree_map<Peer, Question> waiting_;
};

}  // namespace pluck
