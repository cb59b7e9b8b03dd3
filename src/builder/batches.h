#pragma once

#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <vector>

#include "builder/check_timer.h"
#include "builder/dialler.h"
#include "builder/part_maker.h"
#include "builder/sites.h"
#include "core/silence.h"

namespace pluck {

/// The batches that this builder has from leaders. Each is cut into a part for each site, and each part is
/// handed to a builder there, its helper, or made here. The leader hears once of them all.
///
/// If the leader has relieved that builder, a stand-in pulls the samples and makes the part. A part is made
/// here instead if its helper is not connected. It is made here as well if the helper fails at it or is late,
/// and the first good result counts. Only one late part at a time is made twice, so an overload does not feed
/// itself. A part that still holds up the others is reported as deferred.
class Batches {
 public:
  Batches(World& world, const Config& config, const Node& self, const Sites& sites, PartMaker& maker,
          std::function<uint64_t()> take_bytes_fetched);

  /// A leader that took this builder for silent may send a batch again, which changes nothing.
  void start(Peer leader, Job job);
  size_t size() const { return batches_.size(); }

  bool owns(Peer peer) const { return dialler_.index_of(peer).has_value(); }
  bool on_message(Peer peer, const Message& message);
  void on_close(Peer peer);
  Instant step();

  bool reaches_neighbours() const { return dialler_.reaches_neighbours(); }
  uint64_t finished() const { return finished_; }
  /// How many of its batches' parts were made away from their sites, although those have builders.
  uint64_t parts_taken_over() const { return parts_taken_over_; }

 private:
  using BatchName = std::tuple<Peer, Epoch, JobNumber>;
  struct OpenPart {
    BatchName batch;
    Job job;  ///< Its `only` has the part's links. The ranges are the batch's.
    uint32_t first_builder = 0;
    uint32_t helper = 0;  ///< That builder, or its stand-in.
    bool helper_owes = false;
    bool was_tried_here = false;
    bool is_being_made_here = false;
    uint64_t bytes = 0;
    RangeSet<LinkId> unanswered;  ///< In any attempt so far.
  };
  struct Batch {
    std::vector<ModuleRanges> wanted;
    Instant started;
    size_t all_parts = 0;
    size_t open_parts = 0;
    std::vector<Part> parts;  ///< Those that are finished.
    uint64_t most_finished_bytes = 0;
    std::optional<Duration> usual_time;  ///< What the quicker half of the parts took.
    Instant last_finished = never;
    bool is_overdue = false;

    bool is_late(const OpenPart& part, Instant now) const;
  };
  struct Helper {
    uint64_t pulled = 0;  ///< While it is relieved: one of its parts that a stand-in is making.
    Instant heard_at;
    Silence silence;  ///< Since it was asked whether it lives.
  };

  void hand_out(uint64_t request);
  uint32_t choose_helper(uint64_t request);
  bool may_be_helpers_fault(const OpenPart& part) const;
  bool is_far_behind(uint64_t request) const;
  bool can_take_over(const OpenPart& part) const;
  void make_here(uint64_t request);
  bool receive(uint32_t helper, PartDone done);
  void take_back_from(uint32_t helper);
  void settle(uint64_t request, PartOutcome outcome);
  void finish(uint64_t request, Part part);
  void check(uint64_t request, Instant now);
  void check_helper(uint32_t index, Instant now);
  std::vector<uint64_t> requests() const;

  World& world_;
  Geometry detector_;
  uint32_t self_;
  const Sites& sites_;
  PartMaker& maker_;
  std::function<uint64_t()> take_bytes_fetched_;
  Dialler dialler_;
  std::vector<Helper> helpers_;  ///< By builder.
  std::map<BatchName, Batch> batches_;
  std::map<uint64_t, OpenPart> open_;  ///< By MakePart::request.
  uint64_t next_request_ = 1;
  uint64_t hedged_ = 0;  ///< The late part that was last made here too.
  CheckTimer timer_;
  uint64_t helpers_bytes_fetched_ = 0;
  uint64_t finished_ = 0;
  uint64_t parts_taken_over_ = 0;
};

}  // namespace pluck
