#include "trigger/sequencer/intake/sessions.h"

#include "format/pace_messages.h"
#include "trigger/porter/reception.h"

namespace pluck {
namespace {

constexpr size_t tags_per_refusal = 16384;
/// That makes 25,000 messages a second each way, which take the porters half a core.
constexpr Duration interval_per_session = 40us;
constexpr Duration pace_review_interval = 20ms;

size_t count_of(const Answers& answers) {
  return answers.accepted.size() + answers.saved.size() + answers.refused.size() + answers.unknown.size();
}

}  // namespace

Sessions::~Sessions() {
  for (const auto& [peer, session] : sessions_) {
    world_.close(peer);
  }
}

void Sessions::open(Peer peer, const Hello& hello, const BusyState& busy) {
  const auto same_client =
      std::ranges::find(sessions_, hello.client, [](const auto& entry) { return entry.second.hello.client; });
  if (is_open(peer) ||
      (same_client != sessions_.end() && same_client->second.hello.attempt >= hello.attempt)) {
    close(peer);
    return;
  }
  if (same_client != sessions_.end()) {
    close(same_client->first);
  }
  index_[peer] = &(sessions_[peer] = {.hello = hello, .busy = busy});
  heartbeat_due_ = {};
  world_.send(peer, Welcome{.epoch = log_.epoch(), .commands = log_.committed_state().commands.count});
  // No heartbeat will follow, and the client would take the last state that it had for the present one.
  if (hello.wants_busy_state && log_.is_out_of_touch()) {
    world_.send(peer, BusyState{busy.at, busy.phase, DeadCause::leaderless});
  }
}

void Sessions::close(Peer peer) {
  world_.close(peer);
  on_close(peer);
}

/// The client will ask again, and be counted again.
void Sessions::on_close(Peer peer) {
  if (const Session* session = find(peer)) {
    for (const HeldRefusals& held : session->held) {
      log_.settle_refusals(held.counted, false);
    }
  }
  index_.erase(peer);
  sessions_.erase(peer);
}

Sessions::Session* Sessions::find(Peer peer) {
  const auto found = index_.find(peer);
  return found == index_.end() ? nullptr : found->second;
}

Sessions::Session* Sessions::find_for_news(Peer peer) {
  Session* session = find(peer);
  if (session != nullptr && !std::exchange(session->has_news, true)) {
    with_news_.push_back(peer);
  }
  return session;
}

bool Sessions::expect_answers(Peer peer, size_t count) {
  Session* session = find(peer);
  return session != nullptr && (session->unanswered += count) <= max_open_decisions;
}

void Sessions::tell_accepted(const Rows& rows) {
  if (!rows.empty()) {
    untold_.push_back({rows});
  }
}

void Sessions::tell_saved(const Rows& rows, RowSet complete) {
  if (!rows.empty()) {
    news_due_ = {};
    untold_.push_back({rows, true, complete});
  }
}

void Sessions::tell_accepted(Waiter waiter, TriggerId trigger) {
  if (Session* session = find_for_news(waiter.session)) {
    session->answers.accepted.push_back({waiter.tag, trigger});
  }
}

void Sessions::tell_saved(Waiter waiter, TriggerId trigger, bool complete) {
  if (Session* session = find_for_news(waiter.session)) {
    --session->unanswered;
    news_due_ = {};
    session->answers.saved.push_back({waiter.tag, trigger, complete});
  }
}

void Sessions::tell_unknown(Waiter waiter) {
  if (Session* session = find_for_news(waiter.session)) {
    --session->unanswered;
    session->answers.unknown.push_back(waiter.tag);
  }
}

void Sessions::refuse(Peer peer, std::span<const uint64_t> tags, const Refusal& refusal,
                      LogWriter::Mark mark) {
  const RefusalCount counted = log_.take_new_refusals();
  Session* session = find_for_news(peer);
  if (session == nullptr) {
    log_.settle_refusals(counted, false);
    return;
  }
  std::vector<HeldRefusals>& held = session->held;
  if (held.empty() || held.back().mark != mark || held.back().counted.run != counted.run ||
      held.back().answer.reason != refusal.reason || held.back().answer.detail != refusal.detail ||
      held.back().answer.tags.size() >= tags_per_refusal) {
    held.push_back({mark, {refusal.reason, refusal.detail}, {counted.run}});
  }
  held.back().counted.count += counted.count;
  std::vector<uint64_t>& refused = held.back().answer.tags;
  refused.insert(refused.end(), tags.begin(), tags.end());
}

void Sessions::publish(absl::FunctionRef<const BusyState&(Peer)> state_of) {
  for (auto& [peer, session] : sessions_) {
    if (!session.hello.wants_busy_state) {
      continue;
    }
    const BusyState& state = state_of(peer);
    if (std::tie(state.phase, state.everywhere, state.modules) !=
        std::tie(session.busy.phase, session.busy.everywhere, session.busy.modules)) {
      heartbeat_due_ = session.heartbeat_due = {};
    }
    session.busy = state;
  }
}

/// A leader that etcd does not answer cannot learn of its successor. It falls silent, so that clients look
/// for one.
Instant Sessions::step() {
  if (log_.is_out_of_touch()) {
    return never;
  }
  const Instant now = world_.now();
  review_pace(now);
  if (now < news_due_) {
    return news_due_;
  }
  news_due_ = now + interval_;
  send_news();
  if (now >= heartbeat_due_) {
    send_heartbeats(now);
  }
  return heartbeat_due_;
}

/// A session gets its Porter between two steps, so all its answers of one step go the same way.
News& Sessions::news_for(Peer peer) {
  News* const news = reception_ == nullptr ? nullptr : reception_->news_for(peer);
  return news != nullptr ? *news : own_news_;
}

void Sessions::share_out(const RowsAnswer& answer) {
  const Rows& rows = answer.rows;
  absl::InlinedVector<std::pair<News*, RowSet>, 4> shares;
  for (const auto& [peer, all] : rows.batch().runs) {
    const RowSet run = all & rows.set();
    if (Session* session = run.empty() ? nullptr : find(peer)) {
      session->unanswered -= answer.is_saved ? run.size() : 0;
      News* const news = &news_for(peer);
      const auto share = std::ranges::find(shares, news, &std::pair<News*, RowSet>::first);
      (share == shares.end() ? shares.emplace_back(news, RowSet()) : *share).second |= run;
    }
  }
  for (const auto& [news, set] : shares) {
    news->of_rows.push_back({rows & set, answer.is_saved, answer.complete});
  }
}

void Sessions::send_news() {
  for (const RowsAnswer& answer : untold_) {
    share_out(answer);
  }
  untold_.clear();
  std::erase_if(with_news_, [&](Peer peer) {
    Session* session = find(peer);
    if (session == nullptr) {
      return true;
    }
    release_refusals(*session);
    if (count_of(session->answers) > 0) {
      news_for(peer).others.emplace_back(peer, std::exchange(session->answers, {}));
    }
    session->has_news = !session->held.empty();
    return !session->has_news;
  });
  if (!own_news_.empty()) {
    writer_.send(std::exchange(own_news_, {}));
  }
}

/// It falls only by halves, so that it is seldom told.
void Sessions::review_pace(Instant now) {
  if (now < pace_due_) {
    return;
  }
  pace_due_ = now + pace_review_interval;
  const int64_t asking =
      std::ranges::count_if(sessions_, [](const auto& entry) { return entry.second.unanswered > 0; });
  const Duration wanted = std::min<Duration>(
      longest_batch_interval, std::chrono::floor<std::chrono::milliseconds>(interval_per_session * asking));
  interval_ = wanted > interval_ || wanted <= interval_ / 2 ? wanted : interval_;
  for (auto& [peer, session] : sessions_) {
    if (std::exchange(session.told_interval, interval_) != interval_) {
      world_.send(peer, BatchPace{interval_});
    }
  }
}

void Sessions::send_heartbeats(Instant now) {
  heartbeat_due_ = never;
  for (auto& [peer, session] : sessions_) {
    if (now >= session.heartbeat_due) {
      world_.send(peer, Answers{});
      session.heartbeat_due = now + session_heartbeat;
      if (session.hello.wants_busy_state) {
        world_.send(peer, session.busy);
      }
    }
    heartbeat_due_ = std::min(heartbeat_due_, session.heartbeat_due);
  }
}

void Sessions::release_refusals(Session& session) {
  // Beats only rise along the list, so nothing is due until the first is confirmed.
  if (session.held.empty() || !log_.has_reached({.beat = session.held.front().mark.beat})) {
    return;
  }
  for (HeldRefusals& held : std::exchange(session.held, {})) {
    if (!log_.has_reached(held.mark)) {
      session.held.push_back(std::move(held));
      continue;
    }
    log_.settle_refusals(held.counted, true);
    session.unanswered -= held.answer.tags.size();
    session.answers.refused.push_back(std::move(held.answer));
  }
}

}  // namespace pluck
