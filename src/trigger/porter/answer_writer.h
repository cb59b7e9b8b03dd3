// How the sequencer's news becomes each client's Answers.
//
// News goes to a Porter with its errands, through the Branch's queue, and the sequencer keeps no reference to
// it. Of the batches behind its Rows the Porter reads only what never changes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "format/trigger_messages.h"
#include "trigger/model/rows.h"

namespace pluck {

/// What the waiters of some rows are to hear.
struct RowsAnswer {
  Rows rows;
  bool is_saved = false;  ///< Or else accepted.
  RowSet complete;
};

/// Answers that may be sent, for the sessions of one thread.
struct News {
  std::vector<RowsAnswer> of_rows;
  std::vector<std::pair<Peer, Answers>> others;

  bool empty() const { return of_rows.empty() && others.empty(); }
};

/// Sends each session its part of the news in as few messages as may be. Every `accepted` goes before the
/// final answers, as it does within a message.
class AnswerWriter {
 public:
  explicit AnswerWriter(World& world) : world_(world) {}

  void send(News news);

 private:
  struct Outbox {
    Peer session;
    Answers answers;
    size_t count = 0;
  };

  /// To which the caller adds so many answers. It first sends what there is, if that is enough.
  Answers& room_for(Peer session, size_t count = 1);
  void flush(Outbox& outbox);

  World& world_;
  /// The first `places_.size()` are in use, and the others keep their memory.
  std::vector<Outbox> outboxes_;
  absl::flat_hash_map<Peer, size_t> places_;
  Outbox* last_ = nullptr;
  size_t most_answers_ = 0;
};

}  // namespace pluck
