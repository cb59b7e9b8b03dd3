#pragma once

#include <functional>
#include <vector>

#include "format/builder_messages.h"
#include "net/payload_room.h"

namespace pluck {

/// The samples that a job asks for, counting twice what it names twice.
uint64_t bytes_of(std::span<const ModuleRanges> modules, const RangeSet<LinkId>& only,
                  const Geometry& detector);
inline uint64_t bytes_of(const Job& job, const Geometry& detector) {
  return bytes_of(job.wanted, job.only, detector);
}
/// Sorts each module's ranges, none of which is empty, and joins those that touch.
void join_ranges(Job& job);

/// A part whose pieces are coming in. It holds them as they arrived, and at the end compresses those that
/// came raw.
class PackDraft {
 public:
  using Complete = std::function<void(PackDraft&)>;
  PackDraft(Job job, const Geometry& detector, Complete on_complete = {});

  const Job& job() const { return job_; }
  const RangeSet<LinkId>& links() const { return outcome_.part.links; }
  const Geometry& detector() const { return detector_; }

  void expect_pieces(size_t count) { awaited_ += count; }
  bool has_all_pieces() const { return awaited_ == 0; }
  void pass_on_if_complete();
  bool lacks_samples() const { return !outcome_.part.gaps.empty() || !outcome_.part.deferred.empty(); }

  // Each expected piece ends in one of these four.
  /// A stored size of 0 says that the bytes are still to be compressed.
  void add(StoredPiece piece, Bytes bytes);
  void defer(const Piece& piece);
  /// Defers it because this builder cannot reach its node.
  void leave_to_others(const Piece& piece);
  void give_up(const Piece& piece, GapReason reason);
  /// For Part::unanswered.
  void note_unanswered(const Piece& piece) { outcome_.part.unanswered.add(piece.links); }

  /// For Part::lag_time.
  void note_lag(Duration waited) { outcome_.part.lag_time = std::max(outcome_.part.lag_time, waited); }

  /// Offers the room that some pieces' bytes lie in, so that they may stay there.
  void build_in(PayloadRoom room) {
    if (room_.empty()) {
      room_ = std::move(room);
    }
  }

  struct Finished {
    std::vector<Bytes> pack;  ///< Empty if it has no samples.
    PartOutcome outcome;      ///< All but the pack's name, the builder and the times.
  };
  Finished finish();

 private:
  struct Received {
    StoredPiece stored;
    Bytes bytes;
  };

  void append_compressed(std::span<Received> pieces, PackIndex& index, std::vector<Bytes>& pack) const;

  Job job_;
  Geometry detector_;
  Complete on_complete_;
  size_t awaited_ = 0;
  std::vector<Received> received_;
  PayloadRoom room_;
  PartOutcome outcome_;
};

}  // namespace pluck
