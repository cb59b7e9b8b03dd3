#include "trigger/porter/answer_writer.h"

#include "core/limit.h"

namespace pluck {
namespace {

constexpr Limit answers_per_message{"answers in a message", 16384};
/// An outbox keeps the memory for so many.
constexpr size_t usual_answers = 256;

}  // namespace

void AnswerWriter::send(News news) {
  most_answers_ = answers_per_message();
  for (const RowsAnswer& answer : news.of_rows) {
    if (!answer.is_saved) {
      for (const TriggerRow& row : answer.rows) {
        room_for(row.waiter.session).accepted.push_back({row.waiter.tag, row.id});
      }
    }
  }
  for (auto& [session, answers] : news.others) {
    for (const AcceptedAnswer& accepted : answers.accepted) {
      room_for(session).accepted.push_back(accepted);
    }
    for (const SavedAnswer& saved : answers.saved) {
      room_for(session).saved.push_back(saved);
    }
    for (RefusedAnswer& refused : answers.refused) {
      refused.reason = as_told_in(world_.version_of(session), refused.reason);
      Answers& room = room_for(session, refused.tags.size());
      room.refused.push_back(std::move(refused));
    }
    for (const uint64_t tag : answers.unknown) {
      room_for(session).unknown.push_back(tag);
    }
  }
  for (const auto& [rows, is_saved, complete] : news.of_rows) {
    for (const uint32_t place : is_saved ? rows.set() : RowSet()) {
      const TriggerRow& row = rows[place];
      room_for(row.waiter.session).saved.push_back({row.waiter.tag, row.id, complete.contains(place)});
    }
  }
  for (Outbox& outbox : std::span(outboxes_).first(places_.size())) {
    flush(outbox);
  }
  places_.erase(places_.begin(), places_.end());
  last_ = nullptr;
}

Answers& AnswerWriter::room_for(Peer session, size_t count) {
  if (last_ == nullptr || last_->session != session) {
    const size_t place = places_.try_emplace(session, places_.size()).first->second;
    last_ = place < outboxes_.size() ? &outboxes_[place] : &outboxes_.emplace_back();
    last_->session = session;
  }
  if (last_->count >= most_answers_) {
    flush(*last_);
  }
  last_->count += count;
  return last_->answers;
}

/// Sessions change places, so in time each outbox would grow as large as the busiest session's.
void AnswerWriter::flush(Outbox& outbox) {
  Answers& answers = outbox.answers;
  world_.send(outbox.session, answers);
  if (std::exchange(outbox.count, 0) > usual_answers) {
    answers = {};
  }
  answers.accepted.clear();
  answers.saved.clear();
  answers.refused.clear();
  answers.unknown.clear();
}

}  // namespace pluck
