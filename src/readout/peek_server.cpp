#include "readout/peek_server.h"

#include "ring/doubtful_times.h"

namespace pluck {
namespace {

/// Copying and sending this takes some tens of microseconds.
constexpr uint64_t turn_bytes = 128U << 10;
/// What a link of a part costs beside its samples, as bytes of a turn.
constexpr uint64_t cost_of_link = 512;
/// A longer message has too many parts, and is not even decoded.
constexpr size_t max_ask_bytes = 64 * max_peek_parts_in_message;

/// Lists all of the range as missing. What the link lacks anyway keeps its reason.
void withhold(ServedLink& link, SampleRange range, std::byte* scratch, std::vector<Gap>& gaps) {
  std::vector<Gap> lacking;
  link.read(range, scratch, lacking);
  const auto add_link_gap = [&](SampleIndex end) {
    if (range.begin < end) {
      gaps.push_back({link.id, {range.begin, end}, GapReason::link_gap});
    }
  };
  for (const Gap& gap : lacking) {
    add_link_gap(gap.range.begin);
    gaps.push_back(gap);
    range.begin = gap.range.end;
  }
  add_link_gap(range.end);
}

}  // namespace

PeekServer::PeekServer(World& world, const RingLayout& rings, Memory ring_memory, ServedLinks& links,
                       FetchServer& fetches)
    : world_(world),
      geometry_(rings.geometry),
      longest_lag_(-rings.trustable.begin),
      spent_(rings, ring_memory),
      served_since_(rings.served_since.in(ring_memory).front()),
      links_(links),
      fetches_(fetches) {}

bool PeekServer::on_message(Peer peer, const Message& message) {
  const std::optional<AskPeek> ask =
      message.version >= AskPeek::added_in && message.body.size() <= max_ask_bytes
          ? decode<AskPeek>(message.body.view(), message.version)
          : std::nullopt;
  if (!ask || ask->parts.size() > max_peek_parts_in_message ||
      !std::ranges::all_of(ask->parts, [this](const PeekPart& part) { return is_valid(part); })) {
    return false;
  }
  Client& client = clients_[peer];
  if (client.parts.empty() && !ask->parts.empty()) {
    turns_.push_back(peer);
  }
  const Instant deadline = world_.now() + max_peek_wait;
  next_refusals_ = std::min(next_refusals_, deadline);
  for (const PeekPart& part : ask->parts) {
    if (client.parts.size() < max_open_peek_parts) {
      client.parts.push_back({part, deadline});
    } else {
      refuse(part);
    }
  }
  send(peer, client);
  return true;
}

void PeekServer::forget(Peer peer) {
  if (const auto found = clients_.find(peer); found != clients_.end()) {
    all_unsent_ -= found->second.unsent;
    clients_.erase(found);
    std::erase(turns_, peer);
  }
}

bool PeekServer::is_valid(const PeekPart& part) {
  return !links_.find(part.links).empty() &&
         (!part.range ||
          (fetches_.is_valid(*part.range) && std::cmp_less_equal(part.range->size(), max_peek_part_bytes) &&
           bytes_of(part) <= max_peek_part_bytes));
}

uint64_t PeekServer::bytes_of(const PeekPart& part) const {
  return part.range ? part.range->size() * part.links.size() * geometry_.sample_bytes() : 0;
}

Instant PeekServer::step(Instant other_work) {
  if (turns_.empty()) {
    next_refusals_ = never;
    return other_work;
  }
  const Instant now = world_.now();
  if (now >= next_refusals_) {
    refuse_overdue(now);
  }
  if (other_work <= now) {
    return other_work;
  }
  // The world steps the node again once a client that is passed over has read something.
  for (size_t left = turns_.size(); left > 0; --left) {
    const Peer peer = turns_.front();
    turns_.pop_front();
    Client& client = clients_.at(peer);
    const bool has_turn = look_at_unsent(peer, client) < max_unsent_peek_bytes;
    if (has_turn) {
      take_turn(peer, client, now);
    }
    if (!client.parts.empty()) {
      turns_.push_back(peer);
    }
    if (has_turn) {
      return turns_.empty() ? other_work : now;
    }
  }
  return std::min(other_work, next_refusals_);
}

void PeekServer::take_turn(Peer peer, Client& client, Instant now) {
  size_t count = 0;
  uint64_t room = 0;
  for (uint64_t cost = 0; count < client.parts.size() && cost < turn_bytes; ++count) {
    const PeekPart& part = client.parts[count].part;
    room += bytes_of(part);
    cost += bytes_of(part) + part.links.size() * cost_of_link;
  }
  Buffer buffer(room);
  std::byte* end = buffer.data();
  for (; count > 0; --count, client.parts.pop_front()) {
    end = answer(client.parts.front().part, end, now);
  }
  // So that the unsent bytes bound the memory.
  const Bytes filled = buffer.share(0, end - buffer.data());
  send(peer, client, filled.size() < room / 2 ? Bytes::copy_of(filled.view()) : filled);
}

/// Returns the end of the samples that it has copied to `out`.
std::byte* PeekServer::answer(const PeekPart& part, std::byte* out, Instant now) {
  if (!part.range) {
    reply_.answers.push_back({part.id, PeekReached{reached(part.links)}});
    return out;
  }
  piece_.links = part.links;
  piece_.ranges.assign(1, *part.range);
  if (const auto wait = part.is_overdue ? std::nullopt : fetches_.time_to_wait(piece_, {}, now)) {
    reply_.answers.push_back({part.id, PeekNotYet{*wait}});
    return out;
  }
  PieceContents contents = read(out);
  ++answered_;
  bytes_ += contents.size;
  out += contents.size;
  reply_.answers.push_back({part.id, std::move(contents)});
  return out;
}

SampleIndex PeekServer::reached(LinkRange links) {
  const DetectorTime clock = links_.clock(world_.clock());
  SampleIndex newest;
  for (const ServedLink& link : links_.find(links)) {
    newest = std::max(newest, link.watch.is_stalled() ? SampleIndex{} : link.ring.written());
  }
  return newest > geometry_.sample_from(clock - longest_lag_) ? newest : geometry_.sample_from(clock);
}

/// Only this thread changes the spent times, so they are the same before the copy as after it.
PieceContents PeekServer::read(std::byte* out) {
  const SampleRange range = piece_.ranges.front();
  const SampleSet doubtful = doubtful_times(spent_, range);
  PieceContents contents;
  std::byte* end = out;
  for (ServedLink& link : links_.find(piece_.links)) {
    SampleIndex from = range.begin;
    for (const SampleRange times : doubtful.ranges) {
      end = link.read({from, times.begin}, end, contents.gaps);
      withhold(link, times, end, contents.gaps);
      from = times.end;
    }
    end = link.read({from, range.end}, end, contents.gaps);
  }
  contents.size = end - out;
  contents.checksum = piece_checksum(piece_, contents.gaps, {out, end});
  return contents;
}

void PeekServer::refuse(const PeekPart& part) {
  ++refused_;
  reply_.answers.push_back({part.id, PeekBusy{}});
}

void PeekServer::refuse_overdue(Instant now) {
  next_refusals_ = now + max_peek_wait / 4;
  std::erase_if(turns_, [&](Peer peer) {
    Client& client = clients_.at(peer);
    for (; !client.parts.empty() && client.parts.front().deadline <= now; client.parts.pop_front()) {
      refuse(client.parts.front().part);
    }
    send(peer, client);
    return client.parts.empty();
  });
}

void PeekServer::send(Peer peer, Client& client, const Bytes& payload) {
  if (reply_.answers.empty()) {
    return;
  }
  reply_.rings = Duration{served_since_};
  reply_.has_shut_rings = spent_.is_open == 0;
  // Turns have long stopped, so only a client that asks and never reads gets this far.
  if (look_at_unsent(peer, client) > 2 * max_unsent_peek_bytes) {
    world_.close(peer);
  }
  world_.send(peer, reply_, {&payload, 1});
  reply_.answers.clear();
  look_at_unsent(peer, client);
  if (all_unsent_ > max_all_unsent_peek_bytes) {
    shed_unsent();
  }
}

size_t PeekServer::look_at_unsent(Peer peer, Client& client) {
  all_unsent_ -= std::exchange(client.unsent, world_.queued_bytes(peer));
  all_unsent_ += client.unsent;
  return client.unsent;
}

void PeekServer::shed_unsent() {
  for (auto& [peer, client] : clients_) {
    look_at_unsent(peer, client);
  }
  if (all_unsent_ > max_all_unsent_peek_bytes) {
    auto& [peer, client] =
        *std::ranges::max_element(clients_, {}, [](const auto& each) { return each.second.unsent; });
    world_.close(peer);
    look_at_unsent(peer, client);
  }
}

void PeekServer::add_metrics(std::vector<Metric>& metrics) const {
  metrics.push_back({"peek_parts_total", static_cast<double>(answered_)});
  metrics.push_back({"peek_parts_busy_total", static_cast<double>(refused_)});
  metrics.push_back({"peeked_bytes_total", static_cast<double>(bytes_)});
}

}  // namespace pluck
