#include "trigger/intake/old_decisions.h"

namespace pluck {
namespace {

constexpr size_t max_waiting = 1U << 20;
constexpr size_t max_waiting_bytes = 256U << 20;
/// A search begins by sorting them, in one step.
constexpr size_t most_sought = 1U << 16;
constexpr Duration first_patience = 250ms;
constexpr Duration second_search_pause = 250ms;

}  // namespace

OldDecisions::OldDecisions(BlobStore& blobs, KeyIndex& keys, Budget& budget, Hooks hooks)
    : blobs_(blobs), keys_(keys), budget_(budget), hooks_(std::move(hooks)) {}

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
  if (queue.search || queue.waiting.empty()) {
    return;
  }
  std::vector<OldDecision> sought;
  for (; !queue.waiting.empty() && sought.size() < most_sought; queue.waiting.pop_front()) {
    queue.bytes -= sought.emplace_back(std::move(queue.waiting.front())).encoded.size();
  }
  queue.search.emplace(blobs_, head, std::move(sought), now);
}

void OldDecisions::finish_searches_if_ready(Instant now) {
  advance(first_, now, first_patience);
  if (advance(second_, now, Duration::max())) {
    second_due_ = now + second_search_pause;
  }
}

bool OldDecisions::advance(Queue& queue, Instant now, Duration patience) {
  using enum DecisionSearch::Absence;
  if (!queue.search || (queue.to_judge.empty() && !queue.search->advance(now, patience))) {
    return false;
  }
  DecisionSearch& search = *queue.search;
  if (queue.to_judge.empty()) {
    search.put_back(keys_);
    queue.to_judge = search.take_sought();
    std::ranges::reverse(queue.to_judge);
  }
  for (; !queue.to_judge.empty() && !budget_.is_spent(); queue.to_judge.pop_back()) {
    const OldDecision& decision = queue.to_judge.back();
    const DecisionSearch::Absence absence = search.absence_of(decision.id);
    const bool must_wait = absence == unreachable && keys_.find(decision.id) == nullptr;
    if (!must_wait || !second_.add(decision)) {
      hooks_.judge(decision.waiter, decision.encoded.view(), absence != is_new);
    }
  }
  if (!queue.to_judge.empty()) {
    return false;
  }
  if (search.head_was_unreadable()) {
    hooks_.on_unreadable_head();
  }
  queue.to_judge = std::vector<OldDecision>();
  queue.search.reset();
  return true;
}

}  // namespace pluck
