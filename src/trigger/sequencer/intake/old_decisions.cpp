#include "trigger/sequencer/intake/old_decisions.h"

#include "core/limit.h"

namespace pluck {
namespace {

constexpr size_t max_waiting_bytes = 256U << 20;
/// About as much as one search takes.
constexpr size_t enough_for_first = 8U << 20;
/// Far more, since a session that is held back for these also waits with its new decisions.
constexpr size_t enough_for_second = max_waiting_bytes / 4;
constexpr size_t little_bytes = 64U << 10;
/// A search begins by sorting them, in one step.
constexpr Limit most_sought{"decisions of a search", 1U << 16};
constexpr Duration first_patience = 250ms;
constexpr Duration second_search_pause = 250ms;

size_t bytes_of(const OldDecision& decision) {
  return sizeof decision + decision.encoded.size();
}

}  // namespace

OldDecisions::OldDecisions(World& world, BlobSource& blobs, KeyIndex& keys, Budget& budget, Hooks hooks)
    : world_(world), blobs_(blobs), keys_(keys), budget_(budget), hooks_(std::move(hooks)) {}

bool OldDecisions::Queue::add(OldDecision decision) {
  if (bytes >= max_waiting_bytes) {
    return false;
  }
  bytes += bytes_of(decision);
  bytes_by_session[decision.waiter.session] += bytes_of(decision);
  waiting.push_back(std::move(decision));
  return true;
}

OldDecision OldDecisions::Queue::take() {
  OldDecision decision = std::move(waiting.front());
  waiting.pop_front();
  bytes -= bytes_of(decision);
  const auto session = bytes_by_session.find(decision.waiter.session);
  session->second -= bytes_of(decision);
  if (session->second == 0) {
    bytes_by_session.erase(session);
  }
  return decision;
}

bool OldDecisions::Queue::has_enough_of(Peer session, size_t enough_bytes) const {
  if (bytes < enough_bytes) {
    return false;
  }
  const auto found = bytes_by_session.find(session);
  return found != bytes_by_session.end() && found->second > little_bytes;
}

bool OldDecisions::has_enough_of(Peer session) const {
  return first_.has_enough_of(session, enough_for_first) || second_.has_enough_of(session, enough_for_second);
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
  while (!queue.waiting.empty() && sought.size() < most_sought()) {
    sought.push_back(queue.take());
  }
  queue.search.emplace(world_, blobs_, head, std::move(sought), now);
}

void OldDecisions::finish_searches_if_ready(Instant now) {
  advance(first_, now, first_patience);
  if (advance(second_, now, Duration::max())) {
    second_due_ = now + second_search_pause;
  }
}

bool OldDecisions::advance(Queue& queue, Instant now, Duration patience) {
  using enum DecisionSearch::Absence;
  if (!queue.search || (queue.to_judge.empty() && !queue.search->advance(now, patience, budget_))) {
    return false;
  }
  DecisionSearch& search = *queue.search;
  if (queue.to_judge.empty()) {
    if (!search.put_back(keys_, budget_)) {
      return false;
    }
    queue.to_judge = search.take_sought();
    std::ranges::reverse(queue.to_judge);
  }
  for (; !queue.to_judge.empty() && !budget_.is_spent(); queue.to_judge.pop_back()) {
    const OldDecision& decision = queue.to_judge.back();
    const DecisionSearch::Absence absence = search.absence_of(decision.id);
    budget_.spend(decision.encoded.size() / Budget::decoded_bytes_per_unit);
    const bool must_wait = absence == unreachable && keys_.find(decision.id) == nullptr;
    if (!must_wait) {
      hooks_.judge(decision.waiter, decision.encoded.view(), absence != is_new);
    } else if (!second_.add(decision)) {
      hooks_.on_no_room(decision.waiter.session);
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
