#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "format/handover_messages.h"
#include "net/world.h"

namespace pluck {

/// A trigger node's view of the other two, which it keeps probing.
class Colleagues {
 public:
  struct Colleague {
    const Node* node = nullptr;
    Fitness fitness;                    ///< Its latest answer.
    Instant asked_at = Instant::min();  ///< When that was asked for.
  };

  Colleagues(World& world, const Config& config, const Node& self);

  std::span<const Colleague> all() const { return colleagues_; }
  /// Why it cannot be given the lead now, as a sentence.
  std::optional<std::string> obstacle_of(const Colleague& colleague) const;

  bool owns(Peer peer) const;
  void on_close(Peer peer);
  bool on_message(Peer peer, const Message& message);
  Instant step(absl::FunctionRef<Probe(const Node&)> probe_for);

 private:
  /// A connection, with one probe under way at most.
  struct Line {
    Peer peer;
    size_t colleague = 0;
    std::optional<Instant> asked_at;
  };

  World& world_;
  std::vector<Colleague> colleagues_;
  std::vector<Line> lines_;
  Instant next_round_;
};

}  // namespace pluck
