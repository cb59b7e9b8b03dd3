#include "note/note_keeper.h"

namespace pluck {
namespace {

/// Beyond this the disk hangs, and questions are dropped. They are repeated.
constexpr size_t most_unanswered = 8;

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
    if (unanswered_ < most_unanswered) {
      ++unanswered_;
      const LogPlace offered = ask.offer ? ask.offer->committed : LogPlace{};
      store_.consult(std::move(ask.offer), [this, peer, offered](Noted answer) {
        --unanswered_;
        answer.taken = answer.has_taken ? offered : LogPlace{};
        world_.send(peer, answer);
      });
    }
  });
}

}  // namespace pluck
