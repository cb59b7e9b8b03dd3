#include "builder/fetcher.h"

namespace pluck {
namespace {

constexpr uint64_t own_host_request_bytes = 256U << 10;
constexpr uint64_t port_request_bytes = 32U << 10;

/// What the reply takes on the wire, with the headers of its packets.
uint64_t wire_bytes(const Request& request) {
  return request.bytes + request.bytes / 16 + 160;
}

std::vector<Path> find_paths(const Config& config, const Node& self) {
  std::vector<Path> paths;
  for (const Node& node : config.nodes_of(Role::readout)) {
    paths.push_back(path_between(config, node, self));
  }
  return paths;
}

std::vector<uint64_t> request_sizes(std::span<const Path> paths) {
  std::vector<uint64_t> sizes;
  for (const Path path : paths) {
    sizes.push_back(path == Path::port ? port_request_bytes : own_host_request_bytes);
  }
  return sizes;
}

}  // namespace

Fetcher::Fetcher(World& world, const Config& config, const Node& self,
                 std::function<void(PackDraft&)> on_complete, FindRings find_rings)
    : world_(world),
      readouts_(config.nodes_of(Role::readout)),
      on_complete_(std::move(on_complete)),
      find_rings_(std::move(find_rings)),
      paths_(find_paths(config, self)),
      request_list_(config, request_sizes(paths_)),
      credit_(config.credit_bytes),
      open_(readouts_.size()),
      watch_(open_, paths_),
      gauge_(world, readouts_, credit_, open_) {
  for (const Node& node : readouts_) {
    world_.dial(node.id);
  }
}

void Fetcher::fetch(const std::shared_ptr<PackDraft>& draft) {
  std::vector<Request> requests = request_list_.of(*draft);
  pass_on_if_complete(*draft);
  // Not std::shuffle, whose order differs between standard libraries: a simulator's seed must replay.
  for (size_t left = requests.size(); left > 0; --left) {
    std::swap(requests[world_.random() % left], requests[left - 1]);
    Pending pending{draft, std::move(requests[left - 1])};
    if (paths_[pending.request.readout] == Path::port) {
      waiting_[draft->job().lane].push_back(std::move(pending));
    } else {
      pending.in_place = find_rings_ && find_rings_(pending.request.readout);
      ask(std::move(pending));
    }
  }
}

Instant Fetcher::step() {
  for (const uint32_t failed : watch_.check(world_.now(), !waiting_[Lane::slow].empty())) {
    world_.close(peer_of(readouts_[failed]));
  }
  const Instant now = world_.now();
  credit_.advance(now);
  bool limited = false;
  for (const Lane lane : all_lanes) {
    limited |= ask_what_credit_allows(lane, now);
  }
  const Instant next_try = credit_.set_limited(limited);
  gauge_.probe_if_due();
  return std::min(next_try, watch_.next_check());
}

bool Fetcher::ask_what_credit_allows(Lane lane, Instant now) {
  std::list<Pending>& waiting = waiting_[lane];
  for (auto next = waiting.begin();
       next != waiting.end() && credit_.allows(lane, wire_bytes(next->request));) {
    const uint64_t owed = open_.source(next->request.readout).bytes;
    if (owed > 0 && owed + next->request.bytes > credit_.limit() / 2) {
      next->turn_came = std::min(next->turn_came, now);
      ++next;
    } else {
      next->loan = Loan(credit_, lane, wire_bytes(next->request));
      ask(std::move(*next));
      next = waiting.erase(next);
    }
  }
  return !waiting.empty();
}

void Fetcher::ask(Pending pending) {
  const Peer peer = peer_of(readouts_[pending.request.readout]);
  if (!world_.is_open(peer)) {
    hand_back(pending);
    return;
  }
  const Job& job = pending.draft->job();
  Fetch fetch{open_.new_number(), job.epoch,  job.last_trigger, std::move(pending.request.pieces),
              pending.in_place,   job.overdue};
  world_.send(peer, fetch);
  pending.request.pieces = std::move(fetch.pieces);

  pending.sent = world_.now();
  pending.turn_came = std::min(pending.turn_came, pending.sent);
  watch_.on_request(pending.sent);
  open_.add(fetch.request, std::move(pending));
}

bool Fetcher::on_message(Peer peer, const Message& message) {
  const uint32_t readout = index_of(peer, readouts_).value();
  bool sensible = false;
  dispatch<Fetched>(message,
                    [&](Fetched reply) { sensible = receive(readout, std::move(reply), message.payload); });
  return sensible;
}

bool Fetcher::receive(uint32_t readout, Fetched reply, const Bytes& payload) {
  bytes_fetched_ += payload.size();
  if (gauge_.take_probe_reply(readout, reply.request)) {
    return true;
  }
  if (const Pending* asked = open_.find(readout, reply.request);
      asked == nullptr || !asked->is_answered_by(reply, payload)) {
    return false;
  }
  const Instant now = world_.now();
  Pending pending = open_.take(readout, reply.request, now);
  watch_.on_reply(pending, now);
  if (paths_[readout] == Path::port) {
    gauge_.on_reply(pending);
  }
  if (pending.in_place) {
    read_in_place(std::move(pending), std::move(reply));
  } else {
    pending.deliver(std::move(reply), payload);
    pass_on_if_complete(*pending.draft);
  }
  return true;
}

/// If anything is missing, the node is asked for the bytes after all: it may hold them, or knows why not.
void Fetcher::read_in_place(Pending pending, Fetched reply) {
  const std::shared_ptr<const LocalRings> rings = find_rings_(pending.request.readout);
  if (const std::optional<Bytes> payload =
          rings ? rings->complete(pending.request.pieces, reply) : std::nullopt) {
    bytes_fetched_ += payload->size();
    pending.deliver(std::move(reply), *payload);
    pass_on_if_complete(*pending.draft);
  } else {
    ask({std::move(pending.draft), std::move(pending.request)});
  }
}

void Fetcher::on_close(Peer peer) {
  const uint32_t readout = index_of(peer, readouts_).value();
  watch_.on_close(readout);
  gauge_.on_close(readout);
  for (const auto& [number, pending] : open_.take_all(readout)) {
    hand_back(pending);
  }
  for (const Lane lane : all_lanes) {
    waiting_[lane].remove_if([&](const Pending& pending) {
      const bool is_lost = pending.request.readout == readout;
      if (is_lost) {
        hand_back(pending);
      }
      return is_lost;
    });
  }
}

void Fetcher::hand_back(const Pending& pending) {
  pending.hand_back();
  pass_on_if_complete(*pending.draft);
}

void Fetcher::pass_on_if_complete(PackDraft& draft) {
  if (draft.has_all_pieces()) {
    on_complete_(draft);
  }
}

size_t Fetcher::unreachable_sources() const {
  return std::ranges::count_if(readouts_, [&](const Node& node) { return !world_.is_open(peer_of(node)); });
}

}  // namespace pluck
