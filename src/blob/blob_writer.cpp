#include "blob/blob_writer.h"

#include <tuple>

namespace pluck {
namespace {

/// For each node and urgency. A larger blob goes alone.
constexpr uint64_t window_bytes = 24U << 20;
constexpr uint32_t window_flights = 1024;
constexpr uint64_t most_small_pack_bytes = 128U << 10;
/// Enough to keep a port busy, and so little more that no long queue forms.
constexpr uint64_t queued_bulk_bytes = 2U << 20;
/// With those that are past the port. A writer that has no local node cannot tell how many wait for a disk.
constexpr uint64_t least_held_bulk_bytes = 4U << 20;
constexpr uint64_t most_held_bulk_bytes = 12U << 20;
/// Bulk packs are paced at this many times the rate that the held bytes allow.
constexpr double pace_gain = 1.5;
/// How much of a late start a paced pack may make up for.
constexpr Duration pace_slack = 2ms;
/// For how long after any other blob.
constexpr Duration bulk_hold = 100ms;

constexpr Duration least_patience = 150ms;
/// A rack that no leader has confirmed looks sound, but puts off every pack. Overload does so only briefly.
constexpr Duration patience_with_refusals = 1s;
constexpr Duration check_interval = 5ms;
constexpr Duration pause_after_refusal = 100ms;
constexpr Duration pause_after_overload = 10ms;
/// A copy is late after this, and twice the typical delay.
constexpr Duration late_margin = 15ms;
constexpr int64_t bytes_per_hedged_byte = 10;
constexpr int64_t most_hedge_bytes = 4 << 20;
/// A node that answers late rests for this many times its delay, so a slow one holds up few puts.
constexpr int rest_factor = 16;
constexpr Duration longest_rest = 8s;
/// A much emptier node is chosen until it owes this many times as much as another.
constexpr uint64_t emptier_node_weight = 4;

}  // namespace

BlobWriter::BlobWriter(World& world, StorageView& view, std::vector<StorageId> beside_leader)
    : world_(world),
      view_(view),
      third_copier_(world, view, std::move(beside_leader)),
      writer_(world.random()),
      targets_(view.size()),
      delays_(urgencies, TypicalDelay(least_patience)),
      local_delay_(least_patience) {}

void BlobWriter::put(const BlobRef& ref, const BlobLabel& label, std::vector<Bytes> parts, Options options,
                     Done done, ThirdCopier::Done on_third) {
  PLUCK_CHECK(ref.size <= max_blob_bytes && ref.size == total_size(parts));
  const Urgency by_size = ref.size > most_small_pack_bytes ? large_packs : small_packs;
  const Urgency packs = options.is_bulk ? bulk_packs : by_size;
  const Key key{label.kind == BlobKind::pack ? packs : pages, next_request_++};
  Put& put = puts_[key] =
      Put{ref, label, std::move(parts), options.prefer_named, std::move(done), std::move(on_third)};
  put.urgency = key.urgency;
  for (const StorageId node : options.holders) {
    put.copies.push_back({node, Progress::stored});
  }
  waiting_.insert(key);
  // On a single host, there is no port to share, and a hedge would only add to the load.
  if (view_.has_several_hosts()) {
    hold_bulk_until_ = options.is_bulk ? hold_bulk_until_ : world_.now() + bulk_hold;
    hedge_bytes_ =
        std::min(hedge_bytes_ + static_cast<int64_t>(ref.size) / bytes_per_hedged_byte, most_hedge_bytes);
  }
  place_waiting();
}

void BlobWriter::give_up_pages() {
  std::erase_if(puts_, [](const auto& put) { return put.first.urgency == pages; });
  std::erase_if(waiting_, [](Key key) { return key.urgency == pages; });
}

std::optional<std::pair<StorageId, StorageId>> BlobWriter::find_pair(const Put& put, Progress worst) const {
  const auto counts = [&](Copy copy) { return copy.progress <= worst && !view_.is_retired(copy.node); };
  auto nodes = put.copies | std::views::filter(counts) | std::views::transform(&Copy::node);
  return view_.find_two_that_suffice(nodes);
}

bool BlobWriter::is_sound(StorageId node, const Put& put) const {
  return view_.is_awaited(node) ||
         (view_.takes(node, put.label.kind) && (put.urgency == pages || view_.room(node) >= put.ref.size) &&
          targets_[node.value].windows[put.urgency].overdue == 0 &&
          view_.silence(node) < delays_[put.urgency].patience());
}

bool BlobWriter::has_room(StorageId node, Urgency urgency, const Put& put) const {
  const Window& window = targets_[node.value].windows[urgency];
  const bool fits = window.bytes + put.ref.size <= window_bytes && window.flights < window_flights;
  return (fits || window.flights == 0) && window.overdue == 0 && view_.takes(node, put.label.kind) &&
         world_.now() >= window.refused_until && view_.silence(node) < delays_[urgency].patience();
}

bool BlobWriter::may_use_control_nodes(const Put& put) const {
  const auto will_take = [&](StorageId node) {
    const bool keeps_refusing =
        view_.racks().matter() &&
        targets_[node.value].windows[put.urgency].refuses_since < world_.now() - patience_with_refusals;
    return !view_.is_control(node) && is_sound(node, put) && !keeps_refusing;
  };
  return put.urgency == pages || !view_.find_two_that_suffice(view_.in_use() | std::views::filter(will_take));
}

uint64_t BlobWriter::owed_by(StorageId node, Urgency urgency) const {
  const auto& windows = targets_[node.value].windows;
  return urgency == pages
             ? windows[pages].bytes + third_copier_.bytes_in_flight(node)
             : windows[small_packs].bytes + windows[large_packs].bytes + windows[bulk_packs].bytes;
}

/// What a node in trouble owes is not in the network's queues, and must not stop the others' packs. When the
/// other packs fill the port by themselves, bulk ones get as much of it.
bool BlobWriter::should_hold_bulk() const {
  uint64_t bulk = 0;
  uint64_t all = 0;
  for (const StorageId node : view_.in_use()) {
    if (const Window& window = targets_[node.value].windows[bulk_packs];
        !view_.is_local(node) && window.overdue == 0) {
      bulk += window.bytes;
      all += owed_by(node, bulk_packs);
    }
  }
  return world_.now() < hold_bulk_until_ && bulk >= all - bulk &&
         (bulk >= held_bulk_bytes() || world_.now() < next_bulk_);
}

/// How long a copy that has left this host takes to be acknowledged. The local node shows what a disk needs.
Duration BlobWriter::time_past_port() const {
  return round_trip_ + local_delay_.typical();
}

/// As many bytes are past the port as were acknowledged in that time.
uint64_t BlobWriter::held_bulk_bytes() const {
  uint64_t bytes = queued_bulk_bytes;
  for (const auto& [at, size] : recent_bulk_) {
    bytes += world_.now() - at < time_past_port() ? size : 0;
  }
  return std::clamp(bytes, least_held_bulk_bytes, most_held_bulk_bytes);
}

/// Syncs are gathered, so acknowledgements come in bursts. The packs that they let go would queue at the
/// port.
void BlobWriter::pace_bulk(uint64_t bytes) {
  const double share = static_cast<double>(bytes) / (pace_gain * static_cast<double>(held_bulk_bytes()));
  next_bulk_ = std::clamp(next_bulk_, world_.now() - pace_slack, world_.now()) +
               from_seconds(share * seconds(delays_[bulk_packs].typical()));
}

/// Going round a local node costs the network a copy, as a hedge does.
bool BlobWriter::is_slow(StorageId node, Urgency urgency) const {
  const Target& target = targets_[node.value];
  const bool is_late = target.windows[urgency].late > 0;
  if (view_.is_local(node)) {
    return is_late && hedge_bytes_ > 0;
  }
  return is_late || world_.now() < target.rests_until || std::ranges::count(spared_, node) > 0;
}

std::optional<StorageId> BlobWriter::choose(Urgency urgency, const Put& put,
                                            std::optional<StorageId> partner) {
  const auto shares_rack = [&](StorageId node) { return partner && view_.racks().share(node, *partner); };
  const auto cost = [&](StorageId node) {
    const bool is_page = urgency == pages;
    const bool named = put.prefer_named && (node == put.ref.first_copy || node == put.ref.second_copy);
    const bool spared = !is_page && view_.is_control(node);
    const bool unheard = std::ranges::count(unheard_by_leader_, node) > 0;
    const bool slow = is_slow(node, urgency);
    const LogDuty duty =
        is_page && !control_delays_.lags(node, world_.now()) ? view_.duties()[node.value] : LogDuty::none;
    const bool is_late =
        is_page && (targets_[node.value].windows[pages].late > 0 ||
                    (!view_.is_control(node) && control_delays_.of_others(world_.now()) > late_after(pages)));
    const bool spares_port = view_.is_local(node) || (is_page && third_copier_.should_hold(node));
    const bool fuller = !is_page && view_.is_much_fuller(node);
    // Each pack with no copy on a much emptier node uses up twice as much of the room that is short.
    const bool emptier = !is_page && view_.is_much_emptier(node);
    const uint64_t owed = (owed_by(node, urgency) + put.ref.size) / (emptier ? emptier_node_weight : 1);
    const bool sluggish = !emptier && !view_.is_local(node) && view_.is_sluggish(node);
    const bool takes_dumps_room = !is_page && view_.ordinary_room(node) < put.ref.size;
    return std::tuple(slow || !named, is_late, view_.room(node) < put.ref.size, unheard, spared,
                      shares_rack(node), takes_dumps_room, fuller, duty != LogDuty::control, slow, duty,
                      sluggish, !spares_port, owed, world_.random());
  };
  const bool spares_control = !may_use_control_nodes(put);
  std::optional<StorageId> best;
  decltype(cost(*best)) least_cost;
  for (const StorageId node : view_.in_use()) {
    if ((partner && !view_.suffice(node, *partner)) || (spares_control && view_.is_control(node)) ||
        !has_room(node, urgency, put) || std::ranges::count(put.copies, node, &Copy::node) > 0) {
      continue;
    }
    if (const auto its_cost = cost(node); !best || its_cost < least_cost) {
      best = node;
      least_cost = its_cost;
    }
  }
  return best;
}

Peer BlobWriter::route(StorageId node, Urgency urgency) {
  if (urgency == pages) {
    return view_.peer(node);
  }
  const Peer own = urgency == bulk_packs ? bulk_peer_of(view_.id(node)) : large_peer_of(view_.id(node));
  world_.dial_once(own);
  return urgency != small_packs && world_.is_open(own) ? own : view_.peer(node);
}

void BlobWriter::send(Key key, Put& put, StorageId node, StorageId partner) {
  const uint64_t request = next_request_++;
  Target& target = targets_[node.value];
  const Peer peer = route(node, key.urgency);
  target.flights.emplace(request, Flight{key, peer, put.ref.size, world_.now()});
  target.windows[key.urgency].bytes += put.ref.size;
  ++target.windows[key.urgency].flights;
  put.copies.push_back({node});
  const std::optional<TcpCounters> counters = world_.counters(peer);
  round_trip_ = counters ? counters->least_round_trip : round_trip_;
  const uint32_t lost = counters ? counters->packets_lost : 0;
  world_.send(peer, PutBlob{request, put.ref.id, put.ref.checksum, put.label, partner, lost, put.third},
              put.parts);
}

bool BlobWriter::place(Key key, Put& put) {
  if (key.urgency == bulk_packs && put.copies.empty()) {
    if (should_hold_bulk()) {
      return false;
    }
    pace_bulk(put.ref.size);
  }
  put.copies.erase(
      std::ranges::remove_if(put.copies, [&](Copy copy) { return view_.is_retired(copy.node); }).begin(),
      put.copies.end());
  while (!find_pair(put, Progress::sent)) {
    // The first two copies leave together, so that neither node waits long for its partner to have one.
    const bool is_new = put.copies.empty();
    const std::optional<StorageId> partner = is_new ? choose(key.urgency, put, std::nullopt)
                                                    : std::ranges::min(put.copies, {}, &Copy::progress).node;
    const std::optional<StorageId> node = partner ? choose(key.urgency, put, partner) : std::nullopt;
    if (!node) {
      return false;
    }
    if (is_new) {
      put.third = key.urgency == pages ? third_copier_.choose(*partner, *node) : std::nullopt;
      send(key, put, *partner, *node);
      const auto is_avoided = [&](StorageId other) {
        return view_.is_local(other) && targets_[other.value].windows[key.urgency].overdue == 0 &&
               is_slow(other, key.urgency);
      };
      if (!view_.is_local(*partner) && std::ranges::any_of(view_.in_use(), is_avoided)) {
        hedge_bytes_ -= static_cast<int64_t>(put.ref.size);
      }
    }
    send(key, put, *node, *partner);
    if (is_new && put.third && put.on_third) {
      BlobRef planned = put.ref;
      std::tie(planned.first_copy, planned.second_copy) = std::pair(*partner, *node);
      put.early_third = third_copier_.send_early(*put.third, next_request_++, planned, put.label, put.parts);
    }
  }
  return true;
}

void BlobWriter::place_waiting() {
  for (auto key = waiting_.begin(); key != waiting_.end();) {
    Put& put = puts_.at(*key);
    if (place(*key, put)) {
      key = waiting_.erase(key);
    } else if (!put.copies.empty()) {
      ++key;
    } else {
      // There is no room for new puts of this urgency.
      key = waiting_.lower_bound({static_cast<Urgency>(key->urgency + 1), 0});
    }
  }
}

bool BlobWriter::is_pack_for_other_host(StorageId node, const Flight& flight) const {
  return flight.put.urgency != pages && !view_.is_local(node);
}

void BlobWriter::on_done(StorageId node, const PutDone& done) {
  Target& target = targets_[node.value];
  const auto flight = target.flights.extract(done.request);
  if (flight.empty()) {
    third_copier_.on_done(node, done);
    return;
  }
  if (is_pack_for_other_host(node, flight.mapped())) {
    blocked_.clear();
  }
  Window& window = target.windows[flight.mapped().put.urgency];
  if (done.stored == StorageOutcome::yes) {
    window.refuses_since = never;
    note_delay(node, flight.mapped());
  } else if (const Key key = flight.mapped().put;
             done.stored == StorageOutcome::released && key.urgency != pages) {
    waiting_.erase(key);
    blocked_.erase(key);
    if (const auto unwanted = puts_.extract(key)) {
      unwanted.mapped().done(std::nullopt);
    }
  } else {
    const Duration pause = done.stored == StorageOutcome::later ? pause_after_overload : pause_after_refusal;
    window.refused_until = world_.now() + pause;
    window.refuses_since = std::min(window.refuses_since, world_.now());
  }
  land(node, flight.mapped(), done.stored == StorageOutcome::yes);
}

void BlobWriter::on_close(StorageId node, Peer peer) {
  if (peer == view_.peer(node)) {
    third_copier_.on_close(node);
  }
  std::map<uint64_t, Flight>& flights = targets_[node.value].flights;
  for (const auto& [request, flight] : std::exchange(flights, {})) {
    if (flight.peer == peer) {
      if (flight.overdue && is_pack_for_other_host(node, flight) && puts_.contains(flight.put)) {
        blocked_.insert(flight.put);
      }
      land(node, flight, false);
    } else {
      flights.emplace(request, flight);
    }
  }
}

void BlobWriter::on_doubt(StorageId node) {
  for (auto& [key, put] : puts_) {
    if (put.early_third && put.early_third->node == node) {
      put.early_third.reset();
    }
    auto* const copy = std::ranges::find(put.copies, node, &Copy::node);
    if (copy != put.copies.end() && copy->progress == Progress::stored) {
      put.copies.erase(copy);
      waiting_.insert(key);
    }
  }
}

void BlobWriter::land(StorageId node, const Flight& flight, bool stored) {
  Window& window = targets_[node.value].windows[flight.put.urgency];
  window.bytes -= flight.bytes;
  window.flights -= 1;
  window.late -= flight.late ? 1 : 0;
  window.overdue -= flight.overdue ? 1 : 0;

  const auto found = puts_.find(flight.put);
  if (found == puts_.end()) {
    return;
  }
  Put& put = found->second;
  if (auto* const copy = std::ranges::find(put.copies, node, &Copy::node); copy != put.copies.end()) {
    if (stored) {
      copy->progress = Progress::stored;
    } else {
      put.copies.erase(copy);
    }
  }
  if (!finish_if_stored(found) && !find_pair(put, Progress::sent)) {
    waiting_.insert(flight.put);
  }
}

bool BlobWriter::finish_if_stored(Puts::iterator entry) {
  const auto pair = find_pair(entry->second, Progress::stored);
  if (!pair) {
    return false;
  }
  waiting_.erase(entry->first);
  blocked_.erase(entry->first);
  Put put = std::move(puts_.extract(entry).mapped());
  std::tie(put.ref.first_copy, put.ref.second_copy) = *pair;
  put.done(put.ref);
  if (put.label.kind != BlobKind::pack) {
    third_copier_.send(next_request_++, put.ref, put.label, put.parts, put.third, put.early_third.get(),
                       std::move(put.on_third));
  }
  return true;
}

Duration BlobWriter::late_after(Urgency urgency) const {
  return 2 * delays_[urgency].typical() + late_margin;
}

void BlobWriter::note_delay(StorageId node, const Flight& flight) {
  const Duration delay = world_.now() - flight.sent_at;
  if (flight.put.urgency == pages && view_.is_control(node)) {
    control_delays_.note_control(node, delay, world_.now());
  } else if (flight.put.urgency == pages) {
    control_delays_.note_other(delay, world_.now());
  }
  if (view_.is_local(node)) {
    local_delay_.note(delay);
    return;
  }
  if (flight.put.urgency == bulk_packs) {
    std::erase_if(recent_bulk_,
                  [&](const auto& copy) { return world_.now() - copy.first >= time_past_port(); });
    recent_bulk_.emplace_back(world_.now(), flight.bytes);
  }
  const auto is_earlier = [this](Copy copy) {
    return copy.progress == Progress::stored && !view_.is_local(copy.node);
  };
  if (const auto put = puts_.find(flight.put);
      put != puts_.end() && std::ranges::none_of(put->second.copies, is_earlier)) {
    delays_[flight.put.urgency].note(delay);
  } else if (delay > late_after(flight.put.urgency)) {
    Instant& rests_until = targets_[node.value].rests_until;
    rests_until = std::max(rests_until, world_.now() + std::min(rest_factor * delay, longest_rest));
  }
}

void BlobWriter::review(StorageId node, Flight& flight) {
  const Duration age = world_.now() - flight.sent_at;
  if (flight.overdue || age < late_after(flight.put.urgency)) {
    return;
  }
  Window& window = targets_[node.value].windows[flight.put.urgency];
  window.late += std::exchange(flight.late, true) ? 0 : 1;
  flight.overdue = age >= delays_[flight.put.urgency].patience();
  window.overdue += flight.overdue ? 1 : 0;

  const auto put = puts_.find(flight.put);
  if (put == puts_.end() || (!flight.overdue && hedge_bytes_ <= 0)) {
    return;
  }
  for (Copy& copy : put->second.copies) {
    if (copy.node == node && copy.progress == Progress::sent) {
      copy.progress = Progress::replaced;
      waiting_.insert(flight.put);
      hedge_bytes_ -= flight.overdue ? 0 : static_cast<int64_t>(flight.bytes);
    }
  }
}

Instant BlobWriter::step() {
  if (puts_.empty()) {
    return never;
  }
  if (world_.now() >= next_check_) {
    next_check_ = world_.now() + check_interval;
    for (const StorageId node : view_.all()) {
      for (auto& [request, flight] : targets_[node.value].flights) {
        review(node, flight);
      }
    }
    // Once the last other host is retired, two copies on one host count, and no answer may be left to come.
    for (auto put = puts_.begin(); put != puts_.end();) {
      finish_if_stored(put++);
    }
  }
  place_waiting();
  return world_.now() < next_bulk_ ? std::min(next_bulk_, next_check_) : next_check_;
}

}  // namespace pluck
