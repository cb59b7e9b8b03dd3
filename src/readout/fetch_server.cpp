#include "readout/fetch_server.h"

namespace pluck {
namespace {

/// Beyond this many ranges of a piece, prefetched lines would be evicted before they are used.
constexpr size_t max_prefetched_ranges = 16;

size_t count_ranges(const Fetch& fetch) {
  size_t count = 0;
  for (const Piece& piece : fetch.pieces) {
    count += piece.ranges.size();
  }
  return count;
}

}  // namespace

FetchServer::FetchServer(World& world, const Config& config, ServedLinks& links, const Passes& passes,
                         const SharedWord& pace)
    : world_(world),
      geometry_(config.detector),
      longest_lag_(config.longest_lag()),
      end_of_samples_(start_of_frame(geometry_.sample_from(end_of_time) - frame_samples)),
      links_(links),
      passes_(passes),
      pace_(geometry_, pace),
      writer_(geometry_) {}

bool FetchServer::is_valid(SampleRange range) const {
  return range.begin >= SampleIndex{0} && !range.empty() && range.end <= end_of_samples_;
}

bool FetchServer::is_valid(const Fetch& fetch) const {
  uint64_t samples_left = max_fetch_bytes / geometry_.sample_bytes();
  for (const Piece& piece : fetch.pieces) {
    if (piece.ranges.empty() || links_.find(piece.links).empty()) {
      return false;
    }
    for (const SampleRange range : piece.ranges) {
      if (!is_valid(range) || std::cmp_greater(range.size(), max_fetch_bytes) ||
          std::cmp_greater(range.size() * piece.links.size(), samples_left)) {
        return false;
      }
      samples_left -= range.size() * piece.links.size();
    }
  }
  return true;
}

void FetchServer::serve(Peer peer, Fetch fetch) {
  ++counts_.requests;
  const Instant now = world_.now();
  const size_t parked_before = parked_.size();
  attempt({peer, std::move(fetch), now}, now);
  counts_.parked += parked_.size() - parked_before;
}

void FetchServer::forget(Peer peer) {
  absl::erase_if(parked_, [&](const auto& entry) {
    const bool theirs = entry.second.peer == peer;
    parked_ranges_ -= theirs ? count_ranges(entry.second.fetch) : 0;
    return theirs;
  });
}

Instant FetchServer::step(Instant now) {
  while (!parked_.empty() && parked_.begin()->first <= now) {
    Request request = std::move(parked_.begin()->second);
    parked_.erase(parked_.begin());
    parked_ranges_ -= count_ranges(request.fetch);
    attempt(std::move(request), now);
  }
  return parked_.empty() ? never : parked_.begin()->first;
}

/// Answers now, unless waiting is likely to make another piece ready before the deadline.
void FetchServer::attempt(Request request, Instant now) {
  Instant retry = now;
  reply_.pieces.clear();
  for (const Piece& piece : request.fetch.pieces) {
    const bool may_give = passes_.may_give(piece.ranges, request.fetch.epoch);
    const std::optional<Duration> wait =
        may_give ? time_to_wait(piece, request.fetch.overdue, now) : max_fetch_wait / 10;
    reply_.pieces.push_back(wait ? std::nullopt : std::optional(PieceContents{}));
    if (wait && *wait <= request.arrived + (may_give ? longest_wait_for(piece) : max_fetch_wait) - now) {
      retry = std::max(retry, now + *wait);
    }
  }
  if (retry > now && parked_ranges_ + count_ranges(request.fetch) <= max_parked_ranges) {
    parked_ranges_ += count_ranges(request.fetch);
    parked_.emplace(retry, std::move(request));
  } else {
    reply_.waited = now - request.arrived;
    answer(request);
  }
}

/// A job that waits holds up all of its triggers. If nearly all links have got that far, few of those need
/// the late ones. Otherwise it costs less than a retry.
Duration FetchServer::longest_wait_for(const Piece& piece) {
  const SampleIndex end = std::ranges::max(piece.ranges, {}, &SampleRange::end).end;
  const auto punctual =
      std::ranges::count_if(links_.all(), [end](const ServedLink& link) { return link.answerable() >= end; });
  return 8 * punctual >= 7 * std::ssize(links_.all()) ? max_straggler_wait : max_fetch_wait;
}

/// The end of the last range that is worth waiting for, on a link or a host that has reached this time. If
/// the leader asks for samples far beyond that, the two are on different clocks.
SampleIndex FetchServer::awaited_end(const Piece& piece, SampleRange overdue, DetectorTime reached) const {
  const SampleIndex horizon = geometry_.sample_from(reached + longest_lag_);
  SampleIndex end;
  for (const SampleRange range : piece.ranges) {
    if (range.end <= horizon && !overdue.contains(range.end - 1)) {
      end = std::max(end, range.end);
    }
  }
  return end;
}

/// Nothing if the piece can be answered now.
std::optional<Duration> FetchServer::time_to_wait(const Piece& piece, SampleRange overdue, Instant now) {
  const SampleIndex last_end = std::ranges::max(piece.ranges, {}, &SampleRange::end).end;
  SampleIndex end;
  SampleIndex reached = last_end;
  for (ServedLink& link : links_.find(piece.links)) {
    if (link.answerable() >= last_end) {
      continue;
    }
    const DetectorTime clock = links_.clock(world_.clock());
    link.observe(now, clock);
    const SampleIndex answerable = link.answerable();
    const SampleIndex awaited =
        awaited_end(piece, overdue, std::max(clock, geometry_.time_of(link.ring.written())));
    if (answerable < awaited) {
      end = std::max(end, awaited);
      reached = std::min(reached, answerable);
    }
  }
  if (reached == last_end) {
    return std::nullopt;
  }
  const LinkPace::Wait wait = pace_.wait_for(reached, end, links_.clock(world_.clock()));
  saw_delay_ |= wait.is_overdue;
  return wait.length;
}

/// Sends the pieces that attempt() has marked as ready in `reply_`.
void FetchServer::answer(const Request& request) {
  reply_.request = request.fetch.request;
  counts_.pieces_not_yet += std::ranges::count_if(reply_.pieces, [](const auto& piece) { return !piece; });
  reply_.stored_sizes.clear();
  if (request.fetch.delivery == Delivery::in_place) {
    world_.send(request.peer, reply_);
    return;
  }
  const std::vector<Piece>& pieces = request.fetch.pieces;
  uint64_t room = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    room += reply_.pieces[i] ? pieces[i].full_bytes(geometry_) : 0;
  }
  const Bytes payload = request.fetch.delivery == Delivery::compressed ? read_compressed(request.fetch, room)
                                                                       : read_raw(request.fetch, room);
  world_.send(request.peer, reply_, {&payload, 1});
}

/// Calls `visit` with the number of each piece that is ready, while the next one is being loaded.
template <class Visit>
void FetchServer::for_each_ready(std::span<const Piece> pieces, Visit visit) {
  if (!pieces.empty()) {
    prefetch(pieces.front());
  }
  for (size_t i = 0; i < pieces.size(); ++i) {
    if (i + 1 < pieces.size()) {
      prefetch(pieces[i + 1]);
    }
    if (reply_.pieces[i]) {
      visit(i);
    }
  }
}

Bytes FetchServer::read_raw(const Fetch& fetch, uint64_t most_bytes) {
  const std::vector<Piece>& pieces = fetch.pieces;
  Buffer buffer(most_bytes);
  uint64_t size = 0;
  for_each_ready(pieces, [&](size_t i) {
    reply_.pieces[i] = read(pieces[i], fetch.epoch, buffer.data() + size);
    size += reply_.pieces[i] ? reply_.pieces[i]->size : 0;
  });
  return buffer.share(0, size);
}

Bytes FetchServer::read_compressed(const Fetch& fetch, uint64_t most_bytes) {
  const std::vector<Piece>& pieces = fetch.pieces;
  ReadAhead& ahead = writer_.plan_reading();
  for (const Piece& piece : pieces) {
    for (const ServedLink& link : links_.find(piece.links)) {
      link.ring.plan_reading(piece.ranges, ahead);
    }
  }
  writer_.start(most_bytes);
  reply_.stored_sizes.resize(pieces.size());
  for_each_ready(pieces, [&](size_t i) {
    const std::span<std::byte> room = writer_.room_for(pieces[i].full_bytes(geometry_));
    reply_.pieces[i] = read(pieces[i], fetch.epoch, room.data());
    if (reply_.pieces[i]) {
      reply_.stored_sizes[i] = writer_.add(pieces[i], room.first(reply_.pieces[i]->size));
    }
  });
  return writer_.finish();
}

void FetchServer::prefetch(const Piece& piece) {
  const auto ranges = std::span(piece.ranges).first(std::min(piece.ranges.size(), max_prefetched_ranges));
  for (const ServedLink& link : links_.find(piece.links)) {
    for (const SampleRange range : ranges) {
      link.ring.prefetch(range.begin);
      link.ring.prefetch(range.end - 1);
    }
  }
}

/// Nothing if a link has just gone back into the times of earlier rings.
std::optional<PieceContents> FetchServer::read(const Piece& piece, Epoch epoch, std::byte* out) {
  PieceContents contents;
  std::byte* end = out;
  for (ServedLink& link : links_.find(piece.links)) {
    for (const SampleRange range : piece.ranges) {
      end = link.read(range, end, contents.gaps);
    }
  }
  if (!passes_.may_give(piece.ranges, epoch)) {
    return std::nullopt;
  }
  contents.size = end - out;
  contents.checksum = piece_checksum(piece, contents.gaps, {out, end});
  counts_.bytes += contents.size;
  counts_.fragments += piece.ranges.size() * piece.links.size();
  for (const Gap& gap : contents.gaps) {
    counts_.missing_samples[static_cast<size_t>(gap.reason)] += gap.range.size();
  }
  return contents;
}

}  // namespace pluck
