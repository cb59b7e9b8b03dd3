#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <set>
#include <variant>

#include "net/world.h"
#include "trigger/model/batch_maker.h"
#include "trigger/model/portion.h"
#include "trigger/porter/answer_writer.h"

namespace pluck {

/// Reads and writes some clients' connections on a thread of its own, and makes one Batch at a time from the
/// decisions of them all. It also encodes their answers.
///
/// A batch goes at once if the last one went a millisecond ago or left something behind. So a lone decision
/// never waits, and the sequencer's costs follow the decisions and not the clients' messages. The sessions
/// take turns: one that fills a batch goes to the end of the line.
///
/// It decides nothing and says nothing of its own, so a leader whose sequencing thread hangs falls silent.
class Porter final : public Machine {
 public:
  /// Any message but a Submit. Nothing stands for the end of the connection.
  using Letter = std::pair<Peer, std::optional<Message>>;
  /// A session's portion came before its letters.
  struct Load {
    std::vector<Portion> portions;  ///< All of one batch.
    std::vector<Letter> letters;
    size_t room = 0;
  };
  /// What one step of the sequencing thread has for it.
  struct Errands {
    std::vector<Letter> outgoing;
    News news;                                    ///< It goes after the letters.
    std::optional<std::set<Peer>> paused;         ///< All of them, if that has changed.
    size_t room_taken = 0;                        ///< Of the loads that have arrived.
    std::shared_ptr<const RunSettings> settings;  ///< Null while the node does not lead.
  };

  struct Waiting {
    std::variant<Submissions, Message> what;
    Instant arrived;

    size_t room() const;
    size_t decisions() const;
  };
  /// What a session has sent that is in no Load yet.
  struct Queue {
    std::deque<Waiting> waiting;
    size_t room = 0;
  };

  /// `deliver` is called on the porter's thread.
  Porter(World& world, const Config& config, std::function<void(Load)> deliver)
      : world_(world), config_(config), deliver_(std::move(deliver)) {}

  void run(Errands errands);

  /// For a session that moves to another Porter.
  Queue let_go(Peer peer);
  /// Its connection follows.
  void expect(Peer peer, Queue queue) { expected_[peer] = std::move(queue); }

  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  bool can_deliver() const;
  void enter(Queue& queue, const Waiting& waiting);
  void leave(Queue& queue, const Waiting& waiting);
  Duration wait_of(const Queue& queue, Instant now) const;
  /// False if one of them is malformed.
  bool take_decisions(Peer peer, Queue& queue, BatchMaker& maker);
  void take_letters(Peer peer, Queue& queue, Load& load);
  void deliver(Instant now);
  void resume_reading();

  World& world_;
  const Config& config_;
  std::function<void(Load)> deliver_;
  AnswerWriter answers_{world_};
  std::shared_ptr<const RunSettings> settings_;
  absl::node_hash_map<Peer, Queue> queues_;
  absl::flat_hash_map<Peer, Queue> expected_;
  std::deque<Peer> line_;  ///< Those whose queues are not empty.
  std::vector<Peer> closed_;
  size_t room_ = 0;  ///< This and the next are of all queues.
  size_t decisions_ = 0;
  Instant next_delivery_;
  size_t room_under_way_ = 0;
  Instant free_since_;     ///< Until then it waited for the sequencer, which is no client's backlog.
  std::set<Peer> paused_;  ///< By the sequencer.
  bool has_paused_others_ = false;
};

}  // namespace pluck
