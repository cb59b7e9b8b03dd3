// Learns which links are excluded, with no leader: each host's note has them (format/note.h).
#pragma once

#include <set>

#include "format/note.h"
#include "net/world.h"

namespace pluck {

/// It asks one node at a time, among those that its owner is connected to. If none of them answers, it dials
/// others. It troubles trigger nodes only until a readout node answers.
class ExclusionWatch {
 public:
  ExclusionWatch(World& world, const Config& config);

  const RangeSet<LinkId>& excluded() const { return excluded_; }
  /// False for a moment after a time in which nobody needed them, until they are known again.
  bool is_settled() const;
  /// Whether any node is connected.
  bool reaches_cluster() const { return !open_.empty(); }

  void on_open(Peer peer);
  void on_close(Peer peer);
  /// A node has answered a peek. However long that took, the note may need a moment more.
  void on_peeked();
  /// False unless it is a Noted.
  bool on_message(Peer peer, const Message& message);
  /// Call it only while the exclusions are needed.
  Instant step();

 private:
  void dial_others();

  World& world_;
  const Config& config_;
  std::set<Peer> open_;
  Peer asked_;
  Instant ask_at_;
  Instant heard_at_ = Instant::min();
  Instant awaited_since_;
  bool has_peeked_ = false;  ///< Since they came to be needed.
  Instant needed_until_ = Instant::min();
  Instant dial_at_;
  std::optional<LogPosition> position_;
  RangeSet<LinkId> excluded_;
};

}  // namespace pluck
