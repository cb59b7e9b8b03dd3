#include "client/session.h"

#include "format/own_refusals_message.h"

namespace pluck {
namespace {

/// A backlog goes out as fast as the connection takes it, and no faster.
constexpr size_t max_queued_bytes = 2U << 20;
constexpr Duration look_for_room_every = 1ms;
/// A client with many open decisions spaces its batches out, since a message costs the leader as much as
/// dozens of decisions.
constexpr size_t many_open = 512;
constexpr Duration batch_interval = 1ms;
/// Its decisions queue at the leader for much longer anyway.
constexpr Duration throttled_batch_interval = 5ms;
constexpr Duration retry_interval = 5ms;
/// A standby may be a moment behind the one that has just taken over.
constexpr Duration believe_standbys_after = 250ms;
constexpr Duration forget_standbys_after = 500ms;

}  // namespace

Session::Session(World& world, const Config& config, SessionListeners listeners)
    : world_(world),
      on_busy_state_(std::move(listeners.on_busy_state)),
      link_(world, config, on_busy_state_ != nullptr),
      submitter_(std::move(listeners.on_event)) {}

void Session::tell_own_refusals(uint64_t more) {
  own_refusals_.by_owner += more;
  own_refusals_.all = own_refusals_.by_owner + submitter_.found_invalid();
}

void Session::send_own_refusals(Peer leader) {
  auto& [by_owner, all, sent, counted] = own_refusals_;
  if (sent == all || counted < sent) {
    return;
  }
  sent = std::min<uint64_t>(all, counted + UINT32_MAX);
  world_.send(leader, OwnRefusals{static_cast<uint32_t>(sent - counted)});
}

void Session::command(Action action, std::function<void(Result<>)> done) {
  const uint64_t tag = next_tag_++;
  requests_[tag] = {submitter_.added(), Command{.tag = tag, .action = action, .id = link_.id_of(tag)},
                    std::move(done), nullptr};
}

void Session::ask_head(std::function<void(Head)> done, bool wants_new_page) {
  const uint64_t tag = next_tag_++;
  requests_[tag] = {submitter_.added(), AskHead{tag, wants_new_page}, nullptr, std::move(done)};
}

/// The leader still counts what was given up as open, so its session ends too.
void Session::give_up() {
  link_.end_session();
  requests_.clear();
  submitter_.give_up();
}

bool Session::on_message(Peer peer, const Message& message) {
  if (!owns(peer)) {
    return false;
  }
  const auto pass_on = [&](const auto& body) { handle(peer, body); };
  if (peer != link_.leader() || message.kind == Welcome::kind || message.kind == NotLeader::kind) {
    return dispatch<Welcome, NotLeader>(message, pass_on);
  }
  link_.on_heard(peer);
  return dispatch<Answers, Credit, Resubmit, BatchPace, BusyState, CommandDone, Head>(message, pass_on);
}

Instant Session::step() {
  submitter_.refuse_invalid();
  const Instant next = std::min(
      link_.step(), link_.leader() && submitter_.has_paced_retries() ? world_.now() + retry_interval : never);
  if (submitter_.open() >= many_open && requests_.empty() && world_.now() < next_batch_) {
    return std::min(next, next_batch_);
  }
  if (requests_.empty() && world_.now() < paused_until()) {
    return std::min(next, paused_until());
  }
  if (link_.leader() && !send_waiting(*link_.leader())) {
    return std::min(next, world_.now() + look_for_room_every);
  }
  return next;
}

void Session::handle(Peer peer, const Welcome& welcome) {
  if (link_.on_welcome(peer, welcome)) {
    submitter_.rewind(world_.now());
    first_unsent_tag_ = 0;
    pace_ = {};
    own_refusals_.sent = own_refusals_.counted;
  }
}

void Session::handle(Peer peer, const NotLeader& not_leader) {
  link_.on_not_leader(peer);
  if (not_leader.unknown_end) {
    const Instant now = world_.now();
    const bool goes_on = unknown_end_ && now < unknown_end_heard_.end + forget_standbys_after;
    unknown_end_heard_ = {goes_on ? unknown_end_heard_.begin : now, now};
    unknown_end_ = not_leader.unknown_end;
  }
}

const UnknownEnd* Session::unknown_end() const {
  const bool holds = unknown_end_ && !has_leader() &&
                     unknown_end_heard_.end >= unknown_end_heard_.begin + believe_standbys_after &&
                     world_.now() < unknown_end_heard_.end + forget_standbys_after;
  return holds ? &*unknown_end_ : nullptr;
}

void Session::handle(Peer /*peer*/, const Answers& answers) {
  const auto has_counted = [](const RefusedAnswer& answer) {
    return std::ranges::count(answer.tags, OwnRefusals::tag) > 0;
  };
  if (own_refusals_.counted < own_refusals_.sent && std::ranges::any_of(answers.refused, has_counted)) {
    own_refusals_.counted = own_refusals_.sent;
  }
  submitter_.on_answers(answers);
}

void Session::handle(Peer /*peer*/, const BusyState& state) const {
  if (on_busy_state_) {
    on_busy_state_(state);
  }
}

void Session::handle(Peer /*peer*/, const CommandDone& done) {
  link_.note_commands(done.commands);
  const auto request = requests_.extract(done.tag);
  if (request && request.mapped().on_done) {
    request.mapped().on_done(done.error ? Result<>(failure("{}", *done.error)) : Result<>());
  }
}

void Session::handle(Peer /*peer*/, const Head& head) {
  link_.note_commands(head.state.commands.count);
  const auto request = requests_.extract(head.tag);
  if (request && request.mapped().on_head) {
    request.mapped().on_head(head);
  }
}

/// Sends decisions and requests in the order in which they were made. False if the connection is too full.
bool Session::send_waiting(Peer leader) {
  send_own_refusals(leader);
  // A request follows all earlier decisions.
  submitter_.retry_until(requests_.empty() ? world_.now() : never);
  while (world_.queued_bytes(leader) < max_queued_bytes) {
    const auto next = requests_.lower_bound(first_unsent_tag_);
    const uint64_t limit = next != requests_.end() ? next->second.decisions_before : submitter_.added();
    if (submitter_.has_unsent(limit)) {
      Message batch = submitter_.take_batch(limit, world_.version_of(leader));
      world_.transmit(leader, batch.kind, std::move(batch.body), {});
      sent_at_ = world_.now();
      next_batch_ = sent_at_ + (submitter_.is_throttled() ? throttled_batch_interval : batch_interval);
    } else if (next != requests_.end()) {
      auto* const command = std::get_if<Command>(&next->second.message);
      if (command != nullptr && !command->repeated) {
        command->comes_after = link_.commands();
      }
      std::visit([&](const auto& body) { world_.send(leader, body); }, next->second.message);
      if (command != nullptr) {
        command->repeated = true;
      }
      first_unsent_tag_ = next->first + 1;
    } else {
      return true;
    }
  }
  return false;
}

}  // namespace pluck
