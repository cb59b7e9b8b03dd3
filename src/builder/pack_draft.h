#pragma once

#include <vector>

#include "format/builder_messages.h"
#include "net/world.h"

namespace pluck {

/// A job whose pieces are coming in. It holds the readout nodes' replies as they arrived, and compresses
/// them into the pack at the end.
class PackDraft {
 public:
  PackDraft(Peer leader, Job job, const Geometry& detector);

  Peer leader() const { return leader_; }
  const Job& job() const { return job_; }
  const RangeSet<LinkId>& links() const { return report_.links; }
  const Geometry& detector() const { return detector_; }

  void expect_pieces(size_t count) { awaited_ += count; }
  bool has_all_pieces() const { return awaited_ == 0; }
  bool lacks_samples() const { return !report_.gaps.empty() || !report_.deferred.empty(); }

  // Each expected piece ends in one of these three.
  void add(Piece piece, PieceContents contents, Bytes bytes);
  void defer(const Piece& piece);
  void give_up(const Piece& piece, GapReason reason);

  /// The piece's readout node is holding up the job.
  void note_lag(const Piece& piece);

  struct Finished {
    std::vector<Bytes> parts;  ///< The pack, or nothing if it has no samples.
    Part report;               ///< All but the pack's name, the builder and the times.
    std::vector<ModuleId> lagging;
  };
  Finished finish();

 private:
  struct Received {
    StoredPiece stored;
    Bytes bytes;
  };

  Peer leader_;
  Job job_;
  Geometry detector_;
  size_t awaited_ = 0;
  std::vector<Received> received_;
  Part report_;
  std::vector<ModuleId> lagging_;
};

}  // namespace pluck
