#pragma once

#include <map>
#include <optional>
#include <vector>

#include "format/readout_messages.h"
#include "trigger/model/builder_watch.h"
#include "trigger/shard/claims/claim_book.h"
#include "trigger/shard/claims/pass_watch.h"

namespace pluck {

/// Gets Keeps to the readout nodes: on a shard's own connections, or through a builder while one of those
/// gives no answer. A node that is silent on this class's word is therefore silent for the builders too.
class ReadoutRoutes {
 public:
  ReadoutRoutes(World& world, const Config& config, const BuilderWatch& builders, ClaimBook& claims);

  /// As in Keep.
  void note_lead(uint32_t readout, Duration lead) { routes_[readout].lead = lead; }
  /// `ends` are RecordedTimes::ends_by_node().
  void note_recorded(const Recorded& recorded, const std::vector<DetectorTime>& ends) {
    recorded_ = recorded;
    recorded_ends_ = ends;
  }
  PassWatch& passes() { return passes_; }
  /// False if no route is free, and so no Keep went out.
  bool send_keep(uint32_t readout);

  struct Answer {
    /// When its Keep went out, if that is still known.
    std::optional<Instant> asked_at;
  };
  /// Nothing if a later answer has overtaken it, or it answers no Keep.
  std::optional<Answer> on_kept(uint32_t readout, const Kept& kept, bool came_via_builder);
  void on_close(uint32_t readout) {
    routes_[readout].direct.reset();
    on_echo(readout);
  }
  /// On the shard's own connection, and one at a time. False if none went out.
  bool send_echo(uint32_t readout, const Bytes& payload);
  void on_echo(uint32_t readout) { routes_[readout].awaits_echo = false; }
  /// Whether the node's last answer came through a builder.
  bool is_reached_by_detour(uint32_t readout) const;

  /// True if etcd should be asked now whether this node leads. The answer must follow.
  bool take_rank_question() { return std::exchange(has_rank_question_, false); }
  void on_rank_answer(bool is_confirmed);

 private:
  struct Question {
    uint64_t serial = 0;
    Instant asked_at;
  };
  struct Route {
    std::optional<Question> direct;  ///< Each is there until it is answered.
    std::optional<Question> detour;
    Instant unanswered_since = never;
    uint32_t builder = 0;            ///< That of the last detour.
    Instant detoured_since = never;  ///< Since then all answers have come through a builder.
    bool is_path_broken = false;     ///< That has lasted longer than a new connection takes.
    uint64_t asked = 0;              ///< This and the next are the highest serials.
    uint64_t answered = 0;
    bool awaits_echo = false;  ///< The connection then stays open, however slow it is.
    Duration lead{};
  };

  /// A node's claims that outrank this leader's are a successor's, or from before a fresh start or a restore.
  /// There is no successor if etcd names this leader after it has heard of them, and then they are overruled.
  struct Rival {
    KeepRank rank;
    bool is_overruled = false;
  };

  Keep next_keep(uint32_t readout);
  void note_rival(uint32_t readout, const Kept& kept);
  bool send_via_builder(uint32_t readout);

  World& world_;
  const BuilderWatch& builders_;
  ClaimBook& claims_;
  std::span<const Node> nodes_;
  std::vector<Route> routes_;
  std::map<uint32_t, Rival> rivals_;  ///< By readout node.
  PassWatch passes_;
  Recorded recorded_;
  std::vector<DetectorTime> recorded_ends_;
  std::map<uint32_t, Rival> asked_about_;  ///< The rivals when etcd was asked, until it answers.
  bool has_rank_question_ = false;
};

}  // namespace pluck
