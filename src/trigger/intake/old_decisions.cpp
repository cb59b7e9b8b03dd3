#include "trigger/intake/old_decisions.h"

namespace pluck {
namespace {

constexpr size_t max_waiting = 1U << 20;
constexpr size_t max_waiting_bytes = 256U << 20;
constexpr Duration first_patience = 250ms;
constexpr Duration second_search_pause = 250ms;

}  // namespace

OldDecisions::OldDecisions(BlobStore& blobs, KeyIndex& keys, Hooks hooks)
    : blobs_(blobs), keys_(keys), hooks_(std::move(hooks)) {}

bool OldDecisions::Queue::add(OldDecision decision) {
  if (waiting.size() >= max_waiting || bytes >= max_waiting_bytes) {
    return false;
  }
  bytes += decision.encoded.size();
  waiting.push_back(std::move(decision));
  return true;
}

bool OldDecisions::add(Waiter waiter, const DecisionId& id, ByteView decision) {
  return first_.add({waiter, id, Bytes::copy_of(decision)});
}

void OldDecisions::start_searches_if_needed(const BlobRef& head, Instant now) {
  // Searches that overlapped without end would keep the index from ever forgetting.
  if (!is_searching() && now >= second_due_) {
    start(second_, head, now);
  }
  start(first_, head, now);
}

void OldDecisions::start(Queue& queue, const BlobRef& head, Instant now) {
  if (!queue.search && !queue.waiting.empty()) {
    queue.bytes = 0;
    queue.search.emplace(blobs_, head, std::exchange(queue.waiting, {}), now);
  }
}

void OldDecisions::finish_searches_if_ready(Instant now) {
  if (first_.search && first_.search->advance(now, first_patience)) {
    finish(first_);
  }
  if (second_.search && second_.search->advance(now, Duration::max())) {
    finish(second_);
    second_due_ = now + second_search_pause;
  }
}

void OldDecisions::finish(Queue& queue) {
  using enum DecisionSearch::Absence;
  DecisionSearch& search = queue.search.value();
  search.put_back(keys_);
  for (const OldDecision& decision : search.take_sought()) {
    const DecisionSearch::Absence absence = search.absence_of(decision.id);
    const bool must_wait = absence == unreachable && keys_.find(decision.id) == nullptr;
    if (!must_wait || !second_.add(decision)) {
      hooks_.judge(decision.waiter, decision.encoded.view(), absence != is_new);
    }
  }
  if (search.head_was_unreadable()) {
    hooks_.on_unreadable_head();
  }
  queue.search.reset();
}

}  // namespace pluck
