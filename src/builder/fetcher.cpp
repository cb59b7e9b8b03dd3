#include "builder/fetcher.h"

namespace pluck {
namespace {

/// A request to another host is a quarter of the cap, within these.
constexpr uint64_t least_request_bytes = 32U << 10;
constexpr uint64_t most_request_bytes = 256U << 10;
/// As many as a World has workers at most.
constexpr size_t most_readings_at_once = 8;

/// For samples that its own host's links are about to write. After that their node is asked.
constexpr Duration longest_ring_wait = 10ms;

/// To a host whose parts are taken over. The one for bulk work comes after these.
constexpr uint32_t urgent_lines = 4;

/// The most that the reply takes on the wire, with the headers of its packets.
uint64_t wire_bytes(const Request& request) {
  return request.bytes + request.bytes / 16 + 160;
}

std::vector<bool> beside_other_builders(const Config& config, const Node& self) {
  std::vector<bool> are_beside;
  for (const Node& node : config.nodes_of(Role::readout)) {
    are_beside.push_back(node.host != self.host &&
                         std::ranges::count(config.nodes_of(Role::builder), node.host, &Node::host) > 0);
  }
  return are_beside;
}

void hand_back(const Pending& pending) {
  pending.hand_back();
  pending.draft->pass_on_if_complete();
}

}  // namespace

Fetcher::Fetcher(World& world, const Config& config, const Node& self, Dialler& readouts,
                 FindRings find_rings)
    : world_(world),
      readouts_(readouts),
      find_rings_(std::move(find_rings)),
      offloads_(world, most_readings_at_once),
      request_list_(config),
      cap_(config.credit_bytes),
      wide_(beside_other_builders(config, self)),
      open_(readouts.size()) {
  for (const Node& node : config.nodes_of(Role::readout)) {
    is_on_own_host_.push_back(node.host == self.host);
  }
}

void Fetcher::fetch(const std::shared_ptr<PackDraft>& draft, Worker worker) {
  const uint64_t remote_bytes = std::clamp(cap_.bytes() / 4, least_request_bytes, most_request_bytes);
  const JobClass job_class = draft->job().job_class;
  std::vector<Request> requests = request_list_.of(
      *draft, [&](uint32_t readout) { return is_on_own_host_[readout] ? most_request_bytes : remote_bytes; });
  // Samples that are all in the rings need no claim, no wait and no verdict, so their node is not woken.
  std::vector<RingReading::Read> reads;
  for (Request& request : std::exchange(requests, {})) {
    const uint32_t readout = request.readout;
    const bool is_near =
        find_rings_ && is_on_own_host_[readout] && readouts_.use(readout) == Dialler::State::open;
    if (std::shared_ptr<const LocalRings> rings = is_near ? find_rings_(readout) : nullptr) {
      RingReading::Read& read = reads.emplace_back(std::move(request), std::move(rings));
      read.reply.pieces.assign(read.request.pieces.size(), PieceContents{});
    } else {
      requests.push_back(std::move(request));
    }
  }
  // Not std::shuffle, whose order differs between standard libraries: a simulator's seed must replay.
  for (size_t left = requests.size(); left > 0; --left) {
    std::swap(requests[world_.random() % left], requests[left - 1]);
  }
  for (Request& request : requests) {
    Pending pending{draft, std::move(request)};
    const Dialler::State state = readouts_.use(pending.request.readout);
    const bool is_on_own_host = is_on_own_host_[pending.request.readout];
    if (is_on_own_host && state == Dialler::State::open) {
      ask(std::move(pending));
    } else if (is_on_own_host || state == Dialler::State::unreached) {
      pending.hand_back();
    } else {
      pending.delivery = Delivery::compressed;
      waiting_[job_class].push_back(std::move(pending));
      timer_.start(world_.now());
    }
  }
  if (!reads.empty()) {
    read_when_written({draft, std::move(reads), worker, world_.now()});
  }
  draft->pass_on_if_complete();
}

/// Most jobs have a window that has only just ended. To ask the node would cost as much as the copy does.
void Fetcher::read_when_written(NearReads near) {
  const Instant now = world_.now();
  Duration wait{};
  for (const RingReading::Read& read : near.reads) {
    wait = std::max(wait, read.rings->time_until_written(read.request.pieces, world_.clock()));
  }
  near.draft->note_lag(now - near.since);
  if (wait > 0ns && wait <= near.since + longest_ring_wait - now) {
    unwritten_.emplace(now + wait, std::move(near));
  } else {
    read_rings(near.draft, std::move(near.reads), near.worker, Delivery::in_place);
  }
}

void Fetcher::read_rings(const std::shared_ptr<PackDraft>& draft, std::vector<RingReading::Read> reads,
                         Worker worker, Delivery otherwise) {
  if (idle_writers_.empty()) {
    idle_writers_.push_back(std::make_unique<PieceWriter>(draft->detector()));
  }
  RingReading reading{std::move(reads), std::move(idle_writers_.back())};
  idle_writers_.pop_back();
  auto work = [reading = std::move(reading)]() mutable {
    reading.run();
    return std::move(reading);
  };
  const auto done = [this, draft, otherwise](RingReading ended) {
    idle_writers_.push_back(std::move(ended.writer));
    draft->build_in(std::move(ended.room));
    for (RingReading::Read& read : ended.reads) {
      Pending pending{draft, std::move(read.request), otherwise};
      if (read.payload) {
        deliver(pending, std::move(read.reply), *read.payload);
      } else if (world_.is_open(readouts_.peer(pending.request.readout))) {
        ask(std::move(pending));
      } else {
        hand_back(pending);
      }
    }
  };
  offloads_.start(std::move(work), done, worker);
  offloads_.step();
}

Instant Fetcher::step() {
  offloads_.step();
  // One in each step, so that messages pass in between.
  if (!unwritten_.empty() && unwritten_.begin()->first <= world_.now()) {
    read_when_written(std::move(unwritten_.extract(unwritten_.begin()).mapped()));
  }
  const Instant now = world_.now();
  if (timer_.has_rung(now)) {
    for (const uint32_t failed : open_.check(now)) {
      world_.close(readouts_.peer(failed));
    }
    hand_back_unreached();
    if (open_.empty() && !has_waiting()) {
      timer_.stop();
    }
  }
  wide_.step();
  const bool yields = cap_.has_network() && now < wide_.busy_until();
  if (!yields) {
    for (const JobClass job_class : all_classes) {
      ask_what_cap_allows(job_class, now);
    }
  }
  if (!cap_.is_fixed()) {
    ask_through_wide_window(now);
  }
  return std::min({timer_.due(), yields && has_waiting() ? wide_.busy_until() : never,
                   unwritten_.empty() ? never : unwritten_.begin()->first});
}

bool Fetcher::has_waiting() const {
  return std::ranges::any_of(all_classes,
                             [this](JobClass job_class) { return !waiting_[job_class].empty(); });
}

void Fetcher::ask_what_cap_allows(JobClass job_class, Instant now) {
  std::list<Pending>& waiting = waiting_[job_class];
  for (auto next = waiting.begin();
       next != waiting.end() && cap_.allows(job_class, wire_bytes(next->request));) {
    const uint64_t owed = open_.bytes_owed(next->request.readout);
    if (owed > 0 ? owed + next->request.bytes > cap_.bytes() / 2
                 : !world_.is_open(readouts_.peer(next->request.readout))) {
      // Parts that are taken over go mostly through the wide window, so they wait for its turns and its size.
      // That is no fault of their source.
      const bool takes_turns = wide_.is_taken_over(next->request.readout) && !cap_.is_fixed();
      next->turn_came = takes_turns ? never : std::min(next->turn_came, now);
      ++next;
    } else {
      next->loan = cap_.lend(job_class, wire_bytes(next->request));
      ask(std::move(*next));
      next = waiting.erase(next);
    }
  }
}

/// The window goes to the source of the first request that waits. Its holder gets more only while no other
/// source is wanted, so that the turn ends.
void Fetcher::ask_through_wide_window(Instant now) {
  const auto is_open = [this](const Pending& pending) {
    return world_.is_open(readouts_.peer(pending.request.readout));
  };
  const auto is_rival = [&](const Pending& pending) {
    return pending.request.readout != wide_.holder() && is_open(pending);
  };
  if (wide_.holder() && std::ranges::any_of(all_classes, [&](JobClass job_class) {
        return std::ranges::any_of(waiting_[job_class], is_rival);
      })) {
    return;
  }
  for (const JobClass job_class : all_classes) {
    std::list<Pending>& waiting = waiting_[job_class];
    for (auto next = waiting.begin(); next != waiting.end();) {
      const Request& request = next->request;
      if (wide_.holder().value_or(request.readout) != request.readout || !is_open(*next)) {
        ++next;
      } else if (wide_.allows(request.readout, request.bytes, now)) {
        next->wide_loan = wide_.lend(request.readout, request.bytes, now);
        ask(std::move(*next));
        next = waiting.erase(next);
      } else {
        return;
      }
    }
  }
}

std::optional<uint32_t> Fetcher::source_on_line(Peer peer) const {
  const Peer first = peer_of(dialled_node(peer));
  return peer < first_accepted_peer && peer != first ? readouts_.index_of(first) : std::nullopt;
}

Peer Fetcher::route(const Pending& pending) {
  const Peer first = readouts_.peer(pending.request.readout);
  if (!wide_.is_taken_over(pending.request.readout) || !world_.is_open(first)) {
    return first;
  }
  // A builder may get every second or fourth job, so their numbers are hashed.
  const uint64_t hash = pending.draft->job().number.value * 0x9E3779B97F4A7C15U >> 32;
  const Peer line =
      peer_of(dialled_node(first), is_bulk(pending.job_class()) ? urgent_lines : hash % urgent_lines);
  world_.dial_once(line);
  return world_.is_open(line) ? line : first;
}

/// If the connection has just closed, on_close() follows and hands the request back.
void Fetcher::ask(Pending pending) {
  const Job& job = pending.draft->job();
  Fetch fetch{open_.new_number(), job.epoch,  job.last_trigger, std::move(pending.request.pieces),
              pending.delivery,   job.overdue};
  world_.send(route(pending), fetch);
  pending.request.pieces = std::move(fetch.pieces);

  pending.sent = world_.now();
  pending.turn_came = std::min(pending.turn_came, pending.sent);
  timer_.start(pending.sent);
  open_.add(fetch.request, std::move(pending));
}

bool Fetcher::on_message(uint32_t readout, const Message& message) {
  bool sensible = false;
  dispatch<Fetched>(message,
                    [&](Fetched reply) { sensible = receive(readout, std::move(reply), message.payload); });
  return sensible;
}

bool Fetcher::receive(uint32_t readout, Fetched reply, const Bytes& payload) {
  if (const Pending* asked = open_.find(readout, reply.request);
      asked == nullptr || !asked->is_answered_by(reply, payload)) {
    return false;
  }
  Pending pending = open_.take(readout, reply.request, world_.now());
  pending.draft->note_lag(reply.waited);
  if (pending.delivery == Delivery::compressed) {
    tell_cap_of_reply(pending);
  }
  if (pending.delivery != Delivery::in_place) {
    deliver(pending, std::move(reply), payload);
  } else if (std::shared_ptr<const LocalRings> rings = find_rings_(readout)) {
    // If they have gone, the node may hold the samples, or knows why not.
    read_rings(pending.draft, {{std::move(pending.request), std::move(rings), std::move(reply)}},
               Worker::none, Delivery::raw);
  } else {
    ask({std::move(pending.draft), std::move(pending.request)});
  }
  return true;
}

void Fetcher::tell_cap_of_reply(const Pending& pending) {
  const Request& request = pending.request;
  const std::optional<TcpCounters> counters = world_.counters(readouts_.peer(request.readout));
  wide_.on_reply(request.readout, request.bytes, counters ? counters->least_round_trip : 0ns, world_.now());
  if (pending.wide_loan) {
    wide_.on_repaid(pending.wide_loan, world_.now() - pending.sent);
  }
  cap_.on_reply({request.bytes, world_.now() - pending.sent,
                 counters ? std::optional(counters->least_round_trip) : std::nullopt});
}

void Fetcher::deliver(Pending& pending, Fetched reply, const Bytes& payload) {
  bytes_fetched_ += pending.deliver(std::move(reply), payload);
  pending.draft->pass_on_if_complete();
}

void Fetcher::on_close(uint32_t readout) {
  for (uint32_t line = 1; line <= urgent_lines; ++line) {
    if (const Peer peer = peer_of(dialled_node(readouts_.peer(readout)), line); world_.is_open(peer)) {
      world_.close(peer);
    }
  }
  for (const auto& [number, pending] : open_.take_all(readout)) {
    for (const Piece& piece : pending.request.pieces) {
      pending.draft->note_unanswered(piece);
    }
    hand_back(pending);
  }
  hand_back_unreached();
}

void Fetcher::hand_back_unreached() {
  std::list<Pending> lost;
  for (const JobClass job_class : all_classes) {
    for (auto next = waiting_[job_class].begin(); next != waiting_[job_class].end();) {
      const auto pending = next++;
      if (readouts_.use(pending->request.readout) == Dialler::State::unreached) {
        lost.splice(lost.end(), waiting_[job_class], pending);
      }
    }
  }
  std::ranges::for_each(lost, hand_back);
}

}  // namespace pluck
