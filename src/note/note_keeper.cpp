#include "note/note_keeper.h"

namespace pluck {
namespace {

/// Beyond this the disk hangs, and questions are dropped. They are repeated. Every client that peeks asks
/// too, so a leader's offers may take as much again.
constexpr size_t most_unanswered = 256;
/// It is synced, so it counts as this many questions.
constexpr size_t weight_of_offer = 32;

}  // namespace

std::optional<HostNote> moved_on(const std::optional<HostNote>& note, HostNote offer) {
  if (offer.lineage.eras.empty()) {
    return std::nullopt;
  }
  if (!note) {
    return offer;
  }
  offer.lineage.learn(note->lineage);
  const bool is_behind = note->position().era == offer.position().era && offer.committed < note->committed;
  return !is_behind && offer.lineage.explains(note->position()) ? std::optional(std::move(offer))
                                                                : std::nullopt;
}

bool NoteKeeper::on_message(Peer peer, const Message& message) {
  if (message.kind != AskNote::kind) {
    return node_.on_message(peer, message);
  }
  return dispatch<AskNote>(message, [&](AskNote ask) {
    if (unanswered_ < (ask.offer ? 2 : 1) * most_unanswered) {
      const size_t weight = ask.offer ? weight_of_offer : 1;
      unanswered_ += weight;
      const LogPlace offered = ask.offer ? ask.offer->committed : LogPlace{};
      store_.consult(std::move(ask.offer), [this, peer, offered, weight](Noted answer) {
        unanswered_ -= weight;
        answer.taken = answer.has_taken ? offered : LogPlace{};
        world_.send(peer, answer);
      });
    }
  });
}

}  // namespace pluck
