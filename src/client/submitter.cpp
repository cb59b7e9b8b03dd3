#include "client/submitter.h"

#include <algorithm>

#include "log/decision_id.h"
#include "log/selection.h"
#include "records/record.h"

namespace pluck {
namespace {

constexpr uint64_t max_open_bytes = 256U << 20;
constexpr size_t batch_bytes = 512U << 10;
/// With this, the last decision of a batch cannot push it past max_body_bytes.
constexpr size_t max_decision_bytes = max_body_bytes / 2;
/// It is set in the tag of an Excess, and in no ticket.
constexpr uint64_t excess_bit = uint64_t{1} << 63;
constexpr uint64_t no_ticket = UINT64_MAX;

constexpr uint64_t serial_of(uint64_t ticket) {
  return ticket / max_open_decisions;
}
constexpr uint32_t slot_of(uint64_t ticket) {
  return ticket % max_open_decisions;
}

bool starts_below(const std::deque<uint64_t>& tickets, uint64_t serial) {
  return !tickets.empty() && serial_of(tickets.front()) < serial;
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

uint64_t Submitter::finished_below() {
  while (!in_order_.empty() && find(in_order_.front()) == nullptr) {
    in_order_.pop_front();
  }
  return in_order_.empty() ? added_ : serial_of(in_order_.front());
}

void Submitter::add(uint64_t tag, Decision&& decision) {
  PLUCK_CHECK(open() < max_open_decisions);
  if (in_order_.size() > 2 * open()) {
    std::erase_if(in_order_, [this](uint64_t ticket) { return find(ticket) == nullptr; });
  }
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint64_t ticket = added_++ * max_open_decisions + free_slots_.back();
  free_slots_.pop_back();
  in_order_.push_back(ticket);
  const Result<> checked = check_sendable(decision);
  open_bytes_ += footprint(decision);
  slots_[slot_of(ticket)] = {ticket, tag, std::move(decision), true, checked.has_value()};
  if (checked) {
    unsent_.push_back(ticket);
  } else {
    ++found_invalid_;
    invalid_.push_back({RefusalReason::invalid, checked.error().message, {ticket}});
  }
}

bool Submitter::has_unsent(uint64_t limit) const {
  return !due_in_full_.empty() || starts_below(unsent_, limit);
}

Message Submitter::take_batch(uint64_t limit, FormatVersion version) {
  if (due_in_full_.empty() && submitted_ < credit_.decisions) {
    return {Submit::kind, take_submit(unsent_, limit, credit_.decisions - submitted_, version)};
  }
  if (due_in_full_.empty()) {
    if (const Excess excess = take_excess(limit); !excess.traces.empty()) {
      return {Excess::kind, encode(excess, version)};
    }
  }
  return {Submit::kind, take_submit(due_in_full_, added_, max_submit_decisions, version)};
}

/// Writes the fields of Submit one by one, so that no decision is copied.
Bytes Submitter::take_submit(std::deque<uint64_t>& tickets, uint64_t limit, uint64_t most,
                             FormatVersion version) {
  absl::InlinedVector<const Slot*, 64> batch;
  most = std::min<uint64_t>(most, max_submit_decisions);
  size_t bytes = 0;
  for (; starts_below(tickets, limit) && batch.size() < most && bytes < batch_bytes; tickets.pop_front()) {
    if (const Slot* slot = find(tickets.front())) {
      batch.push_back(slot);
      bytes += footprint(slot->decision);
    }
  }
  submitted_ += batch.size();
  Encoder encoder(version);
  encoder.put(batch.size());
  for (const Slot* slot : batch) {
    encoder.put(slot->ticket);
    encoder.put(slot->decision);
  }
  return encoder.bytes();
}

/// The leader cannot tell from a trace that a decision is invalid, and `busy` would invite a retry.
bool Submitter::must_go_in_full(const Decision& decision) const {
  return decision.dump || std::ranges::count(credit_.exempt_types, decision.type) > 0 ||
         decision.after > max_lead ||
         (credit_.settings && !check_selector(decision.selector, *credit_.settings));
}

Excess Submitter::take_excess(uint64_t limit) {
  Excess excess;
  std::vector<uint64_t> tickets;
  for (; starts_below(unsent_, limit) && tickets.size() < max_submit_decisions; unsent_.pop_front()) {
    const Slot* slot = find(unsent_.front());
    if (slot == nullptr || must_go_in_full(slot->decision)) {
      due_in_full_.push_back(unsent_.front());
    } else {
      tickets.push_back(slot->ticket);
      excess.traces.push_back({slot->decision.t, trace_of(DecisionId::of(slot->decision).hash)});
      excess.longest_after = std::max(excess.longest_after, slot->decision.after);
    }
  }
  if (!tickets.empty()) {
    excess.tag = excess_bit | tickets.front();
    excess_.emplace(excess.tag, std::move(tickets));
  }
  return excess;
}

void Submitter::on_credit(Credit credit) {
  if (!credit.settings) {
    credit.settings = std::move(credit_.settings);
  }
  credit_ = std::move(credit);
}

void Submitter::on_resubmit(const Resubmit& resubmit) {
  const auto found = excess_.find(resubmit.tag);
  if (found == excess_.end()) {
    return;
  }
  std::vector<uint64_t>& tickets = found->second;
  for (const uint32_t place : resubmit.places) {
    if (place < tickets.size() && tickets[place] != no_ticket) {
      due_in_full_.push_back(std::exchange(tickets[place], no_ticket));
    }
  }
  std::erase(tickets, no_ticket);
  if (tickets.empty()) {
    excess_.erase(found);
  }
}

void Submitter::forget_session() {
  unsent_.clear();
  due_in_full_.clear();
  retries_ = {};
  excess_.clear();
  credit_ = {};
  submitted_ = 0;
}

void Submitter::refuse(std::span<const uint64_t> tickets, const RefusedAnswer& answer) {
  for (const uint64_t ticket : tickets) {
    if (Slot* slot = find(ticket)) {
      finish(
          *slot,
          {DecisionEvent::Kind::refused, slot->tag, slot->decision, {}, false, answer.reason, answer.detail});
    }
  }
}

void Submitter::rewind(Instant now) {
  forget_session();
  std::ranges::copy_if(in_order_, std::back_inserter(unsent_), [this](uint64_t ticket) {
    const Slot* const slot = find(ticket);
    return slot != nullptr && slot->valid;
  });
  const auto judged_end = std::ranges::lower_bound(unsent_, judged_below_, {}, serial_of);
  if (!PacedRetries::is_worthwhile(judged_end - unsent_.begin())) {
    return;
  }
  const auto end_of = [this](uint64_t ticket) { return find(ticket)->decision.window().end; };
  const DetectorTime present = latest_saved_.value_or(end_of(unsent_.front()));
  std::vector<PacedRetries::Entry> entries;
  std::transform(unsent_.begin(), judged_end, std::back_inserter(entries), [&](uint64_t ticket) {
    return PacedRetries::Entry{std::chrono::abs(end_of(ticket) - present), ticket};
  });
  retries_ = {std::move(entries), now};
  unsent_.erase(unsent_.begin(), judged_end);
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
      if (answer.complete || slot->decision.dump) {
        accept(*slot, answer.trigger);
      }
      judged_below_ = std::max(judged_below_, serial_of(slot->ticket) + 1);
      latest_saved_ = std::max(latest_saved_, std::optional(slot->decision.window().end));
      finish(*slot, {saved, slot->tag, slot->decision, answer.trigger, answer.complete});
    }
  }
  for (const RefusedAnswer& answer : answers.refused) {
    for (const uint64_t tag : answer.tags) {
      if ((tag & excess_bit) == 0) {
        refuse(std::span(&tag, 1), answer);
      } else if (const auto excess = excess_.extract(tag)) {
        refuse(excess.mapped(), answer);
      }
    }
  }
  for (const uint64_t ticket : answers.unknown) {
    if (Slot* slot = find(ticket)) {
      finish(*slot, {.kind = unknown,
                     .tag = slot->tag,
                     .decision = slot->decision,
                     .detail = "the part of the log that may have held it is lost, or in an archive that the "
                               "leader cannot read"});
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
  forget_session();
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
  judged_below_ = std::max(judged_below_, serial_of(slot.ticket) + 1);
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
