#include "client/submitter.h"

#include <algorithm>

#include "log/selection.h"
#include "records/record.h"

namespace pluck {
namespace {

constexpr uint64_t max_open_bytes = 256U << 20;
constexpr size_t batch_bytes = 512U << 10;
/// With this, the last decision of a batch cannot push it past max_body_bytes.
constexpr size_t max_decision_bytes = max_body_bytes / 2;

constexpr uint64_t serial_of(uint64_t ticket) {
  return ticket / max_open_decisions;
}
constexpr uint32_t slot_of(uint64_t ticket) {
  return ticket % max_open_decisions;
}

Result<> check_sendable(const Decision& decision) {
  PLUCK_TRY(check_decision(decision));
  if (footprint(decision) > max_decision_bytes) {
    const bool has_hits = std::holds_alternative<ActiveModules>(decision.selector);
    return bad_input("{}: the list is too long to send", has_hits ? "activity.hits" : "modules");
  }
  return {};
}

}  // namespace

bool Submitter::has_room() const {
  return open() < max_open_decisions && open_bytes_ < max_open_bytes;
}

void Submitter::add(uint64_t tag, Decision&& decision) {
  PLUCK_CHECK(open() < max_open_decisions);
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint64_t ticket = added_++ * max_open_decisions + free_slots_.back();
  free_slots_.pop_back();
  const Result<> checked = check_sendable(decision);
  open_bytes_ += footprint(decision);
  slots_[slot_of(ticket)] = {ticket, tag, std::move(decision), true, checked.has_value()};
  if (checked) {
    unsent_.push_back(ticket);
  } else {
    invalid_.push_back({RefusalReason::invalid, checked.error().message, {ticket}});
  }
}

bool Submitter::has_unsent(uint64_t limit) const {
  return !unsent_.empty() && serial_of(unsent_.front()) < limit;
}

/// Writes the fields of Submit one by one, so that no decision is copied.
Bytes Submitter::take_batch(uint64_t limit) {
  absl::InlinedVector<const Slot*, 64> batch;
  size_t bytes = 0;
  for (; has_unsent(limit) && batch.size() < max_submit_decisions && bytes < batch_bytes;
       unsent_.pop_front()) {
    if (const Slot* slot = find(unsent_.front())) {
      batch.push_back(slot);
      bytes += footprint(slot->decision);
    }
  }
  Encoder encoder;
  encoder.put(batch.size());
  for (const Slot* slot : batch) {
    encoder.put(slot->ticket);
    encoder.put(slot->decision);
  }
  return encoder.bytes();
}

void Submitter::rewind() {
  unsent_.clear();
  for (const uint64_t ticket : open_tickets()) {
    if (find(ticket)->valid) {
      unsent_.push_back(ticket);
    }
  }
}

void Submitter::on_answers(const Answers& answers) {
  using enum DecisionEvent::Kind;
  for (const AcceptedAnswer& answer : answers.accepted) {
    if (Slot* slot = find(answer.tag)) {
      accept(*slot, answer.trigger);
    }
  }
  for (const SavedAnswer& answer : answers.saved) {
    if (Slot* slot = find(answer.tag)) {
      accept(*slot, answer.trigger);
      finish(*slot, {saved, slot->tag, slot->decision, answer.trigger, answer.complete});
    }
  }
  for (const RefusedAnswer& answer : answers.refused) {
    for (const uint64_t ticket : answer.tags) {
      if (Slot* slot = find(ticket)) {
        finish(*slot, {refused, slot->tag, slot->decision, {}, false, answer.reason, answer.detail});
      }
    }
  }
  for (const uint64_t ticket : answers.unknown) {
    if (Slot* slot = find(ticket)) {
      finish(*slot, {.kind = unknown,
                     .tag = slot->tag,
                     .decision = slot->decision,
                     .detail = "the part of the log that may have held it is lost"});
    }
  }
}

void Submitter::refuse_invalid() {
  while (!invalid_.empty()) {
    on_answers({.refused = std::exchange(invalid_, {})});
  }
}

void Submitter::give_up() {
  refuse_invalid();
  unsent_.clear();
  for (const uint64_t ticket : open_tickets()) {
    Slot& slot = *find(ticket);
    finish(slot, {DecisionEvent::Kind::unknown, slot.tag, slot.decision});
  }
}

Submitter::Slot* Submitter::find(uint64_t ticket) {
  if (slot_of(ticket) >= slots_.size()) {
    return nullptr;
  }
  Slot& slot = slots_[slot_of(ticket)];
  return slot.open && slot.ticket == ticket ? &slot : nullptr;
}

std::vector<uint64_t> Submitter::open_tickets() const {
  std::vector<uint64_t> tickets;
  for (const Slot& slot : slots_) {
    if (slot.open) {
      tickets.push_back(slot.ticket);
    }
  }
  std::ranges::sort(tickets);
  return tickets;
}

void Submitter::accept(Slot& slot, TriggerId trigger) {
  if (!std::exchange(slot.accepted, true) && on_event_) {
    on_event_({DecisionEvent::Kind::accepted, slot.tag, slot.decision, trigger});
  }
}

void Submitter::finish(Slot& slot, const DecisionEvent& event) {
  if (on_event_) {
    on_event_(event);
  }
  open_bytes_ -= footprint(slot.decision);
  slot.open = false;
  slot.decision.selector = AllModules{};
  free_slots_.push_back(slot_of(slot.ticket));
}

}  // namespace pluck
