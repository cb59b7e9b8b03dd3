#include "builder/fetcher.h"

#include <numeric>
#include <ranges>

namespace pluck {
namespace {

/// Long enough for TCP to recover from a lost packet by its timer.
constexpr Duration patience = 500ms;
/// For a request in the large or slow lane, to a node that goes on answering others.
constexpr Duration long_patience = 10s;
/// A source that holds up the slow lane for this long is named, so that its modules stay there.
constexpr Duration least_lag = patience / 2;
/// A source with one part in this many of the slow lane's open requests sets that lane's pace.
constexpr uint64_t parts_per_crowder = 3;
/// A source that has been silent for this long is not filling the switch's queue.
constexpr Duration credit_patience = 50ms;
constexpr Duration check_interval = 25ms;
/// A builder that is this late was frozen, perhaps with its sources, and listens for as long before it
/// judges.
constexpr Duration own_pause = 150ms;
constexpr Duration probe_interval = 10ms;

constexpr uint64_t local_request_bytes = 256U << 10;
constexpr uint64_t remote_request_bytes = 32U << 10;

/// What the reply takes on the wire, with the headers of its packets.
uint64_t wire_bytes(const Request& request) {
  return request.bytes + request.bytes / 16 + 160;
}

std::vector<bool> find_remote(std::span<const Node> nodes, const Config& config, const Node& self) {
  std::vector<bool> remote;
  for (const Node& node : nodes) {
    remote.push_back(config.credit_bytes > 0 || node.host != self.host);
  }
  return remote;
}

std::vector<uint64_t> request_sizes(const std::vector<bool>& remote) {
  std::vector<uint64_t> sizes;
  std::ranges::transform(remote, std::back_inserter(sizes), [](bool is_remote) {
    return is_remote ? remote_request_bytes : local_request_bytes;
  });
  return sizes;
}

}  // namespace

Fetcher::Fetcher(World& world, const Config& config, const Node& self,
                 std::function<void(PackDraft&)> on_complete, FindRings find_rings)
    : world_(world),
      detector_(config.detector),
      nodes_(config.nodes_of(Role::readout)),
      on_complete_(std::move(on_complete)),
      find_rings_(std::move(find_rings)),
      needs_credit_(find_remote(nodes_, config, self)),
      request_list_(config, request_sizes(needs_credit_)),
      credit_(config.credit_bytes),
      sources_(nodes_.size()) {
  for (const Node& node : nodes_) {
    world_.dial(node.id);
  }
}

void Fetcher::fetch(const Draft& draft) {
  std::vector<Request> requests = request_list_.of(*draft);
  if (requests.empty()) {
    on_complete_(*draft);
  }
  for (size_t left = requests.size(); left > 0; --left) {
    std::swap(requests[world_.random() % left], requests[left - 1]);
    Pending pending{draft, std::move(requests[left - 1])};
    if (needs_credit_[pending.request.readout]) {
      waiting_[draft->job().lane].push_back(std::move(pending));
    } else {
      pending.in_place = find_rings_ && find_rings_(pending.request.readout);
      ask(std::move(pending));
    }
  }
}

Instant Fetcher::ask_what_credit_allows() {
  const Instant now = world_.now();
  credit_.advance(now);
  bool limited = false;
  for (const Lane lane : all_lanes) {
    std::list<Pending>& waiting = waiting_[lane];
    for (auto next = waiting.begin(); next != waiting.end();) {
      const uint64_t bytes = wire_bytes(next->request);
      const Source& source = sources_[next->request.readout];
      if (!credit_.allows(lane, bytes)) {
        limited = true;
        break;
      }
      if (source.asked_bytes > 0 && source.asked_bytes + next->request.bytes > credit_.limit() / 2) {
        next->turn_came = std::min(next->turn_came, now);
        limited = true;
        ++next;
        continue;
      }
      next->credit = bytes;
      next->ahead = credit_.take(lane, bytes);
      ask(std::move(*next));
      next = waiting.erase(next);
    }
  }
  return credit_.set_limited(limited);
}

void Fetcher::ask(Pending pending) {
  const Peer peer = peer_of(nodes_[pending.request.readout]);
  if (!world_.is_open(peer)) {
    release_credit(pending);
    hand_back(pending);
    return;
  }
  const Job& job = pending.draft->job();
  Fetch fetch{next_request_++, job.epoch, job.last_trigger, std::move(pending.request.pieces),
              pending.in_place};
  world_.send(peer, fetch);
  pending.request.pieces = std::move(fetch.pieces);

  const Instant now = world_.now();
  Source& source = sources_[pending.request.readout];
  pending.sent = now;
  pending.turn_came = std::min(pending.turn_came, now);
  ++open_requests_;
  source.asked_bytes += pending.request.bytes;
  source.silence.expect_answer(now);
  source.asked.emplace_hint(source.asked.end(), fetch.request, std::move(pending));
  if (next_check_ == never) {
    next_check_ = now + check_interval;
  }
}

bool Fetcher::on_message(Peer peer, const Message& message) {
  Source& source = sources_[index_of(peer, nodes_).value()];
  bool sensible = false;
  dispatch<Fetched>(message,
                    [&](Fetched reply) { sensible = receive(source, std::move(reply), message.payload); });
  return sensible;
}

bool Fetcher::receive(Source& source, Fetched reply, const Bytes& payload) {
  bytes_fetched_ += payload.size();
  if (source.probe && source.probe->request == reply.request) {
    credit_.on_reply(0, world_.now() - std::exchange(source.probe, {})->sent, Ahead::some);
    return true;
  }
  const auto found = source.asked.find(reply.request);
  if (found == source.asked.end() || !is_intact(found->second, reply, payload)) {
    return false;
  }
  Pending pending = std::move(found->second);
  source.asked.erase(found);
  --open_requests_;
  source.asked_bytes -= pending.request.bytes;
  source.silence.heard();
  if (!source.asked.empty()) {
    source.silence.expect_answer(world_.now());
  }
  Path& path = paths_[needs_credit_[pending.request.readout] ? 1 : 0];
  path.last_reply_at = world_.now();
  path.newest_answered = std::max(path.newest_answered, pending.sent);
  if (needs_credit_[pending.request.readout]) {
    credit_.on_reply(pending.credit, world_.now() - pending.sent, pending.ahead);
    next_to_probe_ = pending.request.readout;
    look_for_loss(pending.request.readout);
  }
  release_credit(pending);

  if (pending.in_place) {
    read_in_place(std::move(pending), std::move(reply));
  } else {
    deliver(pending, std::move(reply), payload);
  }
  return true;
}

/// If anything is missing, the node is asked for the bytes after all: it may hold them, or knows why not.
void Fetcher::read_in_place(Pending pending, Fetched reply) {
  const std::shared_ptr<const LocalRings> rings = find_rings_(pending.request.readout);
  if (const std::optional<Bytes> payload =
          rings ? rings->complete(pending.request.pieces, reply) : std::nullopt) {
    bytes_fetched_ += payload->size();
    deliver(pending, std::move(reply), *payload);
  } else {
    ask({std::move(pending.draft), std::move(pending.request)});
  }
}

void Fetcher::deliver(Pending& pending, Fetched reply, const Bytes& payload) {
  PackDraft& draft = *pending.draft;
  size_t offset = 0;
  for (size_t i = 0; i < reply.pieces.size(); ++i) {
    if (std::optional<PieceContents>& contents = reply.pieces[i]) {
      Bytes bytes = payload.slice(offset, contents->size);
      offset += bytes.size();
      draft.add(std::move(pending.request.pieces[i]), std::move(*contents), std::move(bytes));
    } else {
      draft.defer(pending.request.pieces[i]);
    }
  }
  if (draft.has_all_pieces()) {
    on_complete_(draft);
  }
}

bool Fetcher::is_intact(const Pending& pending, const Fetched& reply, const Bytes& payload) const {
  const Request& request = pending.request;
  if (reply.pieces.size() != request.pieces.size()) {
    return false;
  }
  ByteView rest = payload.view();
  for (size_t i = 0; i < reply.pieces.size(); ++i) {
    const std::optional<PieceContents>& contents = reply.pieces[i];
    if (!contents || pending.in_place) {
      continue;
    }
    const Piece& piece = request.pieces[i];
    if (contents->size > rest.size() ||
        !for_each_span(piece, *contents, detector_, [](const PieceSpan&) {}) ||
        piece_checksum(piece, contents->gaps, rest.first(contents->size)) != contents->checksum) {
      return false;
    }
    rest = rest.subspan(contents->size);
  }
  return rest.empty();
}

void Fetcher::look_for_loss(uint32_t readout) {
  const uint32_t count =
      world_.counters(peer_of(nodes_[readout])).value_or(TcpCounters{}).packets_out_of_order;
  if (count > std::exchange(sources_[readout].packets_out_of_order, count)) {
    credit_.on_loss();
  }
}

void Fetcher::release_credit(Pending& pending) {
  credit_.give_back(pending.draft->job().lane, std::exchange(pending.credit, 0));
}

void Fetcher::on_close(Peer peer) {
  const uint32_t readout = index_of(peer, nodes_).value();
  Source lost = std::exchange(sources_[readout], {});
  open_requests_ -= lost.asked.size();
  for (auto& [id, pending] : lost.asked) {
    release_credit(pending);
    hand_back(pending);
  }
  for (const Lane lane : all_lanes) {
    waiting_[lane].remove_if([&](const Pending& pending) {
      if (pending.request.readout == readout) {
        hand_back(pending);
      }
      return pending.request.readout == readout;
    });
  }
}

/// Samples are given up only if the leader, too, has not heard from their node for the length of its buffer.
void Fetcher::hand_back(const Pending& pending) {
  PackDraft& draft = *pending.draft;
  for (const Piece& piece : pending.request.pieces) {
    if (draft.job().unreachable.contains(piece.links.begin)) {
      draft.give_up(piece, GapReason::readout_unreachable);
    } else {
      draft.defer(piece);
    }
  }
  if (draft.has_all_pieces()) {
    on_complete_(draft);
  }
}

Instant Fetcher::step() {
  if (const Instant now = world_.now(); now - own_pause >= next_check_) {
    next_check_ = now + own_pause;
  } else if (now >= next_check_) {
    name_laggards(now);
    check_sources(now);
  }
  const Instant next_try = ask_what_credit_allows();
  if (open_requests_ == 0 && next_to_probe_ && world_.now() >= next_probe_at_) {
    probe(*std::exchange(next_to_probe_, {}));
  }
  return std::min(next_try, next_check_);
}

/// No reply to a job is read until all of its requests are written, so with many sources a short path would
/// look long. An empty request in a lull shows the true round trip.
void Fetcher::probe(uint32_t readout) {
  const Peer peer = peer_of(nodes_[readout]);
  if (!sources_[readout].probe && world_.is_open(peer)) {
    sources_[readout].probe = {next_request_, world_.now()};
    world_.send(peer, Fetch{next_request_++});
    next_probe_at_ = world_.now() + probe_interval;
  }
}

/// The switch's queue is first in, first out. So a prompt reply to a request that is older than an answered
/// one would be here, and if nothing is arriving then so would any.
Instant Fetcher::replies_due_until(uint32_t readout, Instant now) const {
  const Path& path = paths_[needs_credit_[readout] ? 1 : 0];
  return now - path.last_reply_at >= credit_patience ? now : path.newest_answered;
}

void Fetcher::check_sources(Instant now) {
  next_check_ = never;
  for (const Node& node : nodes_) {
    const Instant due_until = replies_due_until(node.index, now);
    Source& source = sources_[node.index];
    bool has_failed = source.silence.has_lasted(patience, due_until);
    for (auto& [id, pending] : source.asked) {
      next_check_ = now + check_interval;
      has_failed |= pending.draft->job().lane >= Lane::large ? now - pending.sent > long_patience
                                                             : due_until - pending.turn_came > patience;
      if (source.silence.has_lasted(credit_patience, due_until)) {
        release_credit(pending);
      }
    }
    if (has_failed) {
      world_.close(peer_of(node));
    }
  }
}

/// A source lags if its replies are overdue, or if the slow lane's queue waits mostly for it. Either would
/// soon have it handed back in an earlier lane. A backlog that many prompt sources share names none of them.
void Fetcher::name_laggards(Instant now) {
  const auto in_slow_lane = [](const Source& source) {
    return source.asked | std::views::values |
           std::views::filter([](const Pending& pending) { return pending.draft->job().lane == Lane::slow; });
  };
  std::vector<uint64_t> owed(sources_.size());
  for (const Node& node : nodes_) {
    for (const Pending& pending : in_slow_lane(sources_[node.index])) {
      owed[node.index] += pending.request.bytes;
    }
  }
  const uint64_t all_owed = std::reduce(owed.begin(), owed.end());
  for (const Node& node : nodes_) {
    const Instant due_until = replies_due_until(node.index, now);
    Source& source = sources_[node.index];
    const bool crowds = !waiting_[Lane::slow].empty() && owed[node.index] * parts_per_crowder > all_owed;
    source.crowding_since = crowds ? std::min(source.crowding_since, now) : never;
    for (const Pending& pending : in_slow_lane(source)) {
      if (source.crowding_since < now - least_lag || pending.turn_came < due_until - least_lag) {
        for (const Piece& piece : pending.request.pieces) {
          pending.draft->note_lag(piece);
        }
      }
    }
  }
}

size_t Fetcher::unreachable_sources() const {
  return std::ranges::count_if(nodes_, [&](const Node& node) { return !world_.is_open(peer_of(node)); });
}

}  // namespace pluck
