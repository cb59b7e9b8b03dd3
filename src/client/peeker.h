#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/exclusion_watch.h"
#include "client/peek_draft.h"
#include "client/peek_lines.h"

namespace pluck {

/// A client's peeks at the readout nodes' buffers. PeekClient runs one on a thread of its own.
///
/// Every peek ends. A link is waited for until Config::link_wait after the peek began, and a node for that
/// much silence. Callbacks come later, in any order, and may start further peeks.
class Peeker final : public Machine {
 public:
  using Done = std::function<void(PeekResult)>;

  /// `world` and `config` must outlive it. Nodes are dialled when they are first needed.
  Peeker(World& world, const Config& config,
         std::function<std::optional<std::string>(NodeId)> objection_of = {});

  void peek(PeekRequest request, Done done);
  /// Ends each open peek with an error, at once. Not from inside a callback.
  void give_up();

  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  struct Open {
    PeekDraft draft;
    Done done;
    Instant deadline;
    /// While it asks where the newest samples are: how many it wants, and what the nodes have said.
    int64_t newest = 0;
    std::vector<SampleIndex> reached;
    size_t parts = 0;
    /// Of each node that has given it samples.
    absl::InlinedVector<std::pair<uint32_t, Duration>, 2> rings;
    std::optional<PeekError> error;
  };

  void start_parts(uint64_t number, Open& peek);
  void cut(uint64_t number, Open& peek, const LinkRun& run);
  void settle_window(uint64_t number, Open& peek);
  bool take(uint32_t readout, const Peeked& reply, ByteView payload);
  bool take_answer(OpenPart part, const Peeked& reply, const PeekAnswer& answer, ByteView bytes);
  bool take_contents(Open& peek, const OpenPart& part, const Peeked& reply, const PieceContents& contents,
                     ByteView bytes);
  bool is_wanted(OpenPart& part);
  void do_without(const OpenPart& part, GapReason reason);
  void fail(const OpenPart& part, std::string cause, bool is_busy = false);
  void end_part(const OpenPart& part);
  void finish_answered();
  void finish(uint64_t number);

  World& world_;
  const Config& config_;
  std::vector<std::vector<LinkRun>> runs_;  ///< By module.
  ExclusionWatch exclusions_;
  PeekLines lines_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Open>> open_;
  uint64_t next_number_ = 0;
  absl::btree_multimap<Instant, OpenPart> postponed_;  ///< By when to ask again.
  std::vector<uint64_t> answered_;                     ///< Peeks that have no part left.
  std::vector<std::pair<Done, Error>> refused_;
  Piece piece_;  ///< Kept for its memory.
};

}  // namespace pluck
