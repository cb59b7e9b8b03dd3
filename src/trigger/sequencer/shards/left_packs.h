#pragma once

#include <set>

#include "format/stored_part_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/context.h"
#include "trigger/model/left_pack_index.h"
#include "trigger/readouts/readout_watch.h"
#include "trigger/sequencer/admission/needs.h"

namespace pluck {

/// The packs that earlier leaders had stored, and that the unsaved triggers can use (S4).
///
/// Such packs stay on the disks until their run is released. If every leader stored their samples again, no
/// room would do for every number of takeovers. So a new leader that is short of room first asks the builders
/// what they have stored, and leaves that out of its jobs. The records name those packs beside the new ones.
///
/// The packs are checked like any that are as old (B2).
class LeftPacks {
 public:
  LeftPacks(const TriggerContext& context, const LogWriter& log, const Needs& needs,
            const ReadoutWatch& readouts);

  /// Call it once the unsaved triggers are claimed.
  void ask();
  void on_list(uint32_t builder, StoredPartList list);
  /// Call it in every step.
  void step();
  /// Whether the unsaved triggers should wait for the builders' answers.
  bool is_gathering() const { return state_ == State::gathering; }

  /// Null unless they are in use.
  const std::shared_ptr<const LeftPackIndex>& index() const { return index_; }
  /// While a trigger that is planned now may come to name some of them: a time before any was stored.
  Instant stored_since() const { return stored_since_; }
  /// The planners must forget all that they could share too.
  void forget();

 private:
  enum class State : uint8_t { none, gathering, in_use };

  bool has_all_answers() const;
  RangeSet<LinkId> links_of_one_pass(const StoredPart& part) const;
  void begin_use();

  TriggerContext context_;
  const LogWriter& log_;
  const Needs& needs_;
  const ReadoutWatch& readouts_;
  State state_ = State::none;
  Instant asked_at_;
  std::set<uint32_t> awaited_;  ///< Builders.
  std::vector<StoredPart> parts_;
  std::shared_ptr<const LeftPackIndex> index_;
  Instant stored_since_ = never;
};

}  // namespace pluck
