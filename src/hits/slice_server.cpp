#include "hits/slice_server.h"

namespace pluck {

bool SliceServer::ask(Peer peer, const AskSlices& ask) {
  uint64_t number = store_.kept().end;
  if (ask.next && ask.next->series == store_.series()) {
    number = std::min(ask.next->number, number);
  } else if (ask.since) {
    number = store_.first_ending_after(*ask.since);
  }
  const Question question{number, std::min(ask.most_bytes, max_slices_reply_bytes),
                          world_.now() + longest_wait_for_slices};
  return waiting_.emplace(peer, question).second;
}

Instant SliceServer::step() {
  const Instant now = world_.now();
  Instant next = never;
  for (auto each = waiting_.begin(); each != waiting_.end();) {
    const auto& [peer, question] = *each;
    if (question.number < store_.kept().end || now >= question.deadline) {
      answer(peer, question);
      each = waiting_.erase(each);
    } else {
      next = std::min(next, question.deadline);
      ++each;
    }
  }
  return next;
}

void SliceServer::answer(Peer peer, const Question& question) {
  const Range<uint64_t> kept = store_.kept();
  Slices reply{.first = {store_.series(), std::max(question.number, kept.begin)}};
  uint64_t bytes = 0;
  for (uint64_t number = reply.first.number; number < kept.end; ++number) {
    const ByteView slice = store_.encoded(number);
    bytes += slice.size();
    if (bytes > question.most_bytes && !reply.encoded.empty()) {
      break;
    }
    reply.encoded.emplace_back(nullptr, slice);  // It is copied into the message at once.
  }
  world_.send(peer, reply);
}

}  // namespace pluck
