#include "blob/storage_view.h"

#include <iterator>
#include <map>

#include "blob/saving_domains.h"
#include "format/configuration.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 100ms;
constexpr Duration longest_round = 2 * round_interval;
/// Heartbeats are spread over the rounds, so that their rate does not grow with the number of nodes.
constexpr size_t heartbeats_per_round = 4;
/// Just under the second after which TCP would send a keepalive instead.
constexpr size_t most_rounds_per_heartbeat = 9;
/// For a dial, a handshake and a heartbeat.
constexpr Duration time_to_answer = 300ms;
/// For the copies that are still on their way to a node that is no longer in use, or for a reader's next
/// read.
constexpr Duration linger = 5s;
/// Of the hosts that are silent or have no leader, a builder keeps trying this many, and about as many more
/// in turn.
constexpr size_t most_tried_hosts = 24;
/// A node is much fuller or emptier than the others if its room and the median one's differ by this factor.
constexpr uint64_t room_ratio = 4;
/// A node that is silent for this long is left out of can_store() and free_bytes().
constexpr Duration unusable_silence = 1s;
/// A connection can die without a word, and a new one recovers from a cut sooner than TCP's backoff does.
constexpr Duration redial_silence = 8s;
/// Less may have been queued in this very step, and the kernel takes that whether or not the node is there.
constexpr size_t least_backlog = 64U << 10;
/// For how long after announce(). A leader that is deposed, or cannot know, stops calling it.
constexpr Duration orders_lease = 500ms;
/// While the log grows, the folders' stamps are at most this far behind it.
constexpr Duration stamp_interval = 5s;
constexpr Duration keeping_review_interval = 500ms;

uint64_t less(uint64_t bytes, uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

/// Whether the assured room can wait for the next round. A node lets eight times as much go before it tells.
bool is_much_the_same(const StorageState& before, const StorageState& now) {
  const auto terms = [](const StorageState& state) {
    return std::tuple(state.takes_pages, state.takes_packs, state.confirmed, state.allocated_for,
                      state.room.kept, state.room.filesystem,
                      state.folder.reached.value_or(LogPosition{}).era);
  };
  const auto are_close = [](uint64_t a, uint64_t b) { return std::max(a, b) - std::min(a, b) <= a / 64; };
  return terms(before) == terms(now) && before.retired == now.retired &&
         are_close(before.room.own, now.room.own) && are_close(before.room.shared, now.room.shared);
}

}  // namespace

std::vector<uint32_t> failure_domains(const Config& config, const StorageOrders& orders) {
  const std::span<const Node> nodes = config.nodes_of(Role::storage);
  std::map<std::string_view, uint32_t> hosts;
  for (const Node& node : nodes) {
    if (!orders.is_retired(StorageId{node.index})) {
      hosts.emplace(node.host, node.index);
    }
  }
  std::vector<uint32_t> domains;
  for (const Node& node : nodes) {
    const auto host = hosts.find(node.host);
    domains.push_back(hosts.size() > 1 && host != hosts.end() ? host->second : node.index);
  }
  return domains;
}

StorageView::StorageView(World& world, const Config& config, std::optional<PartnerOrder> partners,
                         bool dials_on_demand)
    : world_(world),
      config_(config),
      addresses_(addresses_of(config)),
      nodes_(config.nodes_of(Role::storage)),
      partners_(std::move(partners)),
      racks_(config),
      duties_(log_duties(config)),
      always_dialled_(dials_on_demand && !duties_.empty() ? std::ranges::min(duties_) : LogDuty::none),
      links_(nodes_.size(), Link{.silent_since = Duration::zero()}),
      to_keep_(nodes_.size()),
      domains_(failure_domains(config, orders())),
      saving_domains_(saving_domains(config, orders())),
      began_at_(world.now()) {
  for (const Node& node : nodes_) {
    all_.emplace_back(node.index);
    has_several_hosts_ = has_several_hosts_ || node.host != nodes_.front().host;
  }
  if (partners_) {
    review_partners();
  } else {
    std::ranges::remove_copy_if(all_, std::back_inserter(in_use_),
                                std::bind_front(&StorageView::is_on_demand, this));
  }
  for (const StorageId node : in_use_) {
    world_.dial(id(node));
    if (world_.is_open(peer(node))) {
      on_open(node);
    }
  }
}

std::optional<StorageId> StorageView::node_of(Peer peer) const {
  const std::optional<uint32_t> index =
      index_of(peer < first_accepted_peer ? peer_of(dialled_node(peer)) : peer, nodes_);
  return index ? std::optional(StorageId{*index}) : std::nullopt;
}

Duration StorageView::listened() const {
  return listened_ + std::min(world_.now() - last_round_, longest_round);
}

Duration StorageView::silence(StorageId node) const {
  const std::optional<Duration>& since = links_[node.value].silent_since;
  return since && (!is_on_demand(node) || is_needed(node)) ? listened() - *since : Duration::zero();
}

bool StorageView::takes(StorageId node, BlobKind kind) const {
  const StorageState& state = links_[node.value].state;
  return (kind == BlobKind::pack ? state.takes_packs : state.takes_pages) && !is_retired(node) &&
         !is_stranger(node);
}

bool StorageView::is_usable(StorageId node, BlobKind kind) const {
  return takes(node, kind) && silence(node) < unusable_silence;
}

bool StorageView::is_awaited(StorageId node) const {
  return !links_[node.value].first_new_page && silence(node) < time_to_answer;
}

bool StorageView::is_much_fuller(StorageId node) const {
  return room(node) < std::min(median_room_, links_[node.value].state.capacity) / room_ratio;
}

bool StorageView::is_much_emptier(StorageId node) const {
  return room(node) / room_ratio > median_room_;
}

bool StorageView::is_well(StorageId node) const {
  return is_awaited(node) ||
         (is_usable(node, BlobKind::pack) && ordinary_room(node) >= max_blob_bytes && !is_much_fuller(node));
}

void StorageView::review_room() {
  std::vector<uint64_t> rooms;
  for (const StorageId node : in_use_) {
    if (takes(node, BlobKind::pack) && !is_control(node)) {
      rooms.push_back(room(node));
    }
  }
  if (!rooms.empty()) {
    const auto median = rooms.begin() + (std::ssize(rooms) - 1) / 2;
    std::ranges::nth_element(rooms, median);
    median_room_ = *median;
  }
}

void StorageView::need(StorageId node) {
  if (!is_on_demand(node)) {
    return;
  }
  const bool is_new = !is_needed(node);
  extend_need(node, linger);
  if (is_new) {
    follow_need(node);
  }
}

void StorageView::extend_need(StorageId node, Duration length) {
  Link& link = links_[node.value];
  if (!link.open && !is_needed(node)) {
    link.silent_since = listened();
  }
  link.needed_until = std::max(link.needed_until, listened() + length);
}

void StorageView::follow_need(StorageId node) {
  if (is_needed(node)) {
    world_.dial_once(peer(node));
  } else if (is_open(node)) {
    world_.close(peer(node));
  }
}

/// Once many hosts have failed it, as at a start, a builder tries the others a few at a time, and uses one
/// only when that has answered well. Otherwise every builder would dial every storage node.
void StorageView::review_partners() {
  const PartnerOrder& order = partners_.value();
  in_use_.clear();
  std::vector<StorageId> well_in_use;  // A node for each host.
  std::vector<StorageId> lonely;       // Those of them that have fewer than two in other racks.
  const auto is_rack_wanted = [&](StorageId node) {
    if (!racks_.matter()) {
      return false;
    }
    if (is_control(node)) {
      return racks_.count(well_in_use) < 3;
    }
    return std::ranges::any_of(lonely, [&](StorageId other) { return !racks_.share(node, other); });
  };
  const auto is_proven = [this](StorageId node) {
    return is_open(node) && !is_awaited(node) && is_well(node);
  };
  // A full host is no failure, since the room that the leader has promised may be anywhere.
  const auto is_in_service = [this](StorageId node) {
    return links_[node.value].state.confirmed && silence(node) < unusable_silence;
  };
  const size_t stretches = order.hosts.size() / most_tried_hosts + 1;
  size_t failures = 0;
  for (const StorageHost& host : order.hosts) {
    const bool is_wanted = well_in_use.size() < order.wanted || is_rack_wanted(host.front());
    // Most of a plan's hosts may be spare, and those are tried in turn from the first.
    const bool is_tried =
        failures < most_tried_hosts &&
        !std::ranges::all_of(host, [this](StorageId node) { return nodes_[node.value].is_spare; });
    const bool is_used =
        is_wanted && (is_tried || is_control(host.front()) || std::ranges::any_of(host, is_proven));
    for (const StorageId node : host) {
      if (is_used) {
        extend_need(node, linger);
        in_use_.push_back(node);
      } else if (is_wanted && (host.front().value + listened_ / time_to_answer) % stretches == 0) {
        extend_need(node, longest_round);
      }
      follow_need(node);
    }
    if (is_used && std::ranges::any_of(host, std::bind_front(&StorageView::is_well, this))) {
      well_in_use.push_back(host.front());
      lonely = well_in_use;
      std::erase_if(lonely, [&](StorageId node) {
        return std::ranges::count_if(well_in_use,
                                     [&](StorageId each) { return !racks_.share(each, node); }) >= 2;
      });
    } else if (is_used && std::ranges::none_of(host, is_in_service)) {
      ++failures;
    }
  }
}

bool StorageView::can_store(BlobKind kind) const {
  const auto takes_kind = [&](StorageId node) { return is_usable(node, kind); };
  return find_two_that_suffice(all() | std::views::filter(takes_kind)).has_value();
}

std::vector<StorageId> StorageView::nodes_for_packs(Duration patience, BlobKind taken) const {
  const auto is_live_data_node = [&](StorageId node) {
    return !is_control(node) && takes(node, BlobKind::page) && silence(node) < patience;
  };
  const bool needs_control = !find_two_that_suffice(all() | std::views::filter(is_live_data_node));
  std::vector<StorageId> nodes;
  std::ranges::copy_if(all(), std::back_inserter(nodes), [&](StorageId node) {
    return takes(node, taken) && silence(node) < patience && (needs_control || !is_control(node));
  });
  return nodes;
}

StorageView::FilesystemName StorageView::filesystem_of(StorageId node) const {
  return {nodes_[node.value].host, links_[node.value].state.room.filesystem};
}

std::vector<NodeRoom> StorageView::rooms_of(std::span<const StorageId> nodes) const {
  std::map<FilesystemName, uint64_t> users;
  for (const StorageId node : nodes) {
    ++users[filesystem_of(node)];
  }
  std::vector<NodeRoom> rooms;
  for (const StorageId node : nodes) {
    const StorageRoom& room = links_[node.value].state.room;
    rooms.push_back({saving_domains_[node.value],
                     std::min(room.own, room.kept + room.shared / users[filesystem_of(node)])});
  }
  return rooms;
}

uint64_t StorageView::free_bytes_if_emptied() const {
  std::vector<NodeRoom> rooms;
  for (const StorageId node : nodes_for_packs(unusable_silence, BlobKind::page)) {
    const StorageState& state = links_[node.value].state;
    rooms.push_back({saving_domains_[node.value], std::max(state.room.own, state.room_if_emptied)});
  }
  return assured_room(rooms);
}

std::vector<PackRoom> StorageView::pack_rooms() const {
  std::vector<PackRoom> rooms;
  for (const StorageId node : all_) {
    const uint64_t capacity = is_retired(node) ? 0 : links_[node.value].state.capacity;
    rooms.push_back(
        {saving_domains_[node.value], is_retired(node) || is_usable(node, BlobKind::page), 0, capacity});
  }
  for (const StorageId node : nodes_for_packs(unusable_silence, BlobKind::page)) {
    const StorageState& state = links_[node.value].state;
    rooms[node.value].held = less(state.room_if_emptied, state.room.own);
    rooms[node.value].held_of_dumps = state.dump_bytes;
  }
  const std::vector<StorageId> nodes = nodes_for_packs(unusable_silence);
  std::map<FilesystemName, uint64_t> users;
  std::ranges::for_each(nodes, [&](StorageId node) { ++users[filesystem_of(node)]; });
  for (auto node = nodes.begin(); const NodeRoom free : rooms_of(nodes)) {
    PackRoom& room = rooms[node->value];
    room.free = free.bytes;
    room.capacity /= room.capacity == config_.storage_quota_bytes ? 1 : users[filesystem_of(*node)];
    ++node;
  }
  return rooms;
}

const StorageView::Assured& StorageView::assured() const {
  if (!assured_) {
    const std::vector<StorageId> nodes = nodes_for_packs(unusable_silence);
    std::vector<NodeRoom> rooms = rooms_of(nodes);
    const uint64_t free = assured_room(rooms);
    const uint64_t beside_dump = for_dump_.bytes == 0 ? free : room_beside_dump(nodes, rooms);
    for (size_t place = 0; place < nodes.size(); ++place) {
      rooms[place].bytes = std::min(rooms[place].bytes, links_[nodes[place].value].state.allocated_for);
    }
    assured_ = {free, assured_room(rooms), beside_dump};
  }
  return *assured_;
}

void StorageView::keep_room(uint64_t bytes, uint64_t promised) {
  promised_bytes_ = promised;
  const bool has_changed = std::exchange(bytes_to_keep_, bytes) != bytes;
  const uint64_t wanted_before = to_keep_.front().wanted;
  if (has_changed || (bytes > 0 && world_.now() >= next_keeping_review_)) {
    review_keeping();
  }
  if (!has_changed || to_keep_.front().wanted == wanted_before) {
    return;
  }
  asks_for_more_until_ = world_.now() + orders_lease;
  for (const StorageId node : all_) {
    if (is_open(node)) {
      ask(node);
    }
  }
}

void StorageView::keep_for_dump(DumpReserve reserve) {
  reserve.by_node.resize(nodes_.size());
  if (reserve != for_dump_) {
    for_dump_ = std::move(reserve);
    assured_.reset();
  }
}

uint64_t StorageView::left_for_dump(StorageId node) const {
  return less(for_dump_.by_node[node.value], links_[node.value].state.dump_bytes);
}

/// Pages, repair and writers in trouble may take what a node keeps, so the others must make up for that.
uint64_t StorageView::room_beside_dump(std::span<const StorageId> nodes, std::vector<NodeRoom> rooms) const {
  uint64_t copies = 0;
  for (const Link& link : links_) {
    copies += link.state.dump_bytes;
  }
  const uint64_t in_all = less(assured_room(rooms), less(for_dump_.bytes, copies / 2));
  for (size_t place = 0; place < nodes.size(); ++place) {
    rooms[place].bytes = less(rooms[place].bytes, left_for_dump(nodes[place]));
  }
  return std::min(in_all, assured_room(rooms));
}

/// Unless a quota is what limits them, the nodes of one filesystem each report all of its room.
RoomToKeep StorageView::to_keep_on(StorageId node) const {
  RoomToKeep keep = to_keep_[node.value];
  keep.for_dump = left_for_dump(node);
  if (for_dump_.bytes > 0 && links_[node.value].state.capacity != config_.storage_quota_bytes) {
    for (const StorageId other : all_) {
      keep.for_dump +=
          other != node && filesystem_of(other) == filesystem_of(node) ? left_for_dump(other) : 0;
    }
  }
  return keep;
}

void StorageView::review_keeping() {
  next_keeping_review_ = world_.now() + keeping_review_interval;
  const std::vector<StorageId> nodes = nodes_for_packs(unusable_silence);
  const std::vector<NodeRoom> rooms = rooms_of(nodes);
  // When something else takes the room, the nodes must hold on to what they have allocated.
  const uint64_t least =
      assured_room(rooms) < bytes_to_keep_ ? std::min(to_keep_.front().wanted, bytes_to_keep_) : 0;
  const uint64_t wanted = std::max(least, room_to_keep(rooms, bytes_to_keep_));
  // A new leader does not know what that was, so any of it may be needed.
  const uint64_t promised = std::max(room_to_keep(rooms, promised_bytes_),
                                     assured_room(rooms) < bytes_to_keep_ ? bytes_to_keep_ : 0);
  struct Pool {
    uint64_t users = 0;
    uint64_t kept = 0;
    uint64_t shared =
        UINT64_MAX;  ///< The least, since a report may be older than what another node has kept.
  };
  std::map<FilesystemName, Pool> pools;
  for (const StorageId node : nodes) {
    const StorageRoom& room = links_[node.value].state.room;
    Pool& pool = pools[filesystem_of(node)];
    pool = {pool.users + 1, pool.kept + room.kept, std::min(pool.shared, room.shared)};
  }
  // Control nodes keep room too, for the pages with those triggers' records.
  for (const StorageId node : all_) {
    const Pool& pool = pools[filesystem_of(node)];
    to_keep_[node.value] = {
        wanted, pool.users > 1 ? (pool.kept + pool.shared) / pool.users : UINT64_MAX, {}, promised};
  }
}

void StorageView::expect_answer(StorageId node) {
  Link& link = links_[node.value];
  link.silent_since = link.silent_since.value_or(listened());
}

bool StorageView::would_leave_its_history(const StorageOrders& orders) const {
  const std::optional<StorageOrders>& followed = history_.followed();
  return followed && followed->lineage != orders.lineage && !orders.lineage.includes(followed->position());
}

void StorageView::follow(const StorageOrders& orders) {
  gives_orders_until_ = {};
  if (!history_.followed() || !orders.say_the_same_as(*history_.followed())) {
    assured_.reset();
  }
  history_.follow(orders);
  review_domains();
}

void StorageView::announce(const StorageOrders& orders) {
  const bool has_changed =
      !announced_ || !orders.say_the_same_as(*announced_) ||
      (orders.as_of != announced_->as_of && world_.now() >= announced_at_ + stamp_interval);
  const bool is_news = has_changed || world_.now() >= gives_orders_until_;
  if (has_changed) {
    announced_ = orders;
    announced_at_ = world_.now();
  }
  follow(orders);
  gives_orders_until_ = world_.now() + orders_lease;
  if (!is_news) {
    return;
  }
  for (const StorageId node : all_) {
    if (is_open(node) && needs_orders(node)) {
      ask(node);
    }
  }
}

bool StorageView::needs_orders(StorageId node) const {
  if (world_.now() >= gives_orders_until_) {
    return false;
  }
  const LogPosition due = announced_.value().position();
  const StorageState& state = links_[node.value].state;
  // Orders make a blank folder a witness of the log's end. So the end must first have moved past all that
  // the node may have acknowledged and lost (T9).
  if (const std::optional<LogPlace>& first_new_page = links_[node.value].first_new_page;
      !state.folder.reached && (!first_new_page || history_.followed().value().as_of < *first_new_page)) {
    return false;
  }
  const LogPosition reached = state.folder.reached.value_or(LogPosition{});
  return !state.confirmed || reached.era != due.era || reached.place < due.place;
}

void StorageView::note_page(const BlobLabel& label) {
  next_page_ = {label.epoch, label.page + 1};
  if (label.kind != BlobKind::opening_page) {
    return;
  }
  // The epochs may have begun anew, on emptied folders.
  for (Link& link : links_) {
    link.first_new_page = link.first_new_page ? std::optional(LogPlace{}) : std::nullopt;
  }
}

bool StorageView::awaits_new_page() const {
  return std::ranges::any_of(links_, [this](const Link& link) {
    return !link.state.folder.reached && link.first_new_page == next_page_;
  });
}

void StorageView::review_domains() {
  if (orders().retired != domains_without_) {
    domains_without_ = orders().retired;
    domains_ = failure_domains(config_, orders());
    saving_domains_ = saving_domains(config_, orders());
  }
}

void StorageView::on_open(StorageId node) {
  links_[node.value].open = true;
  ask(node);
}

void StorageView::on_close(StorageId node) {
  Link& link = links_[node.value];
  link = {.needed_until = link.needed_until, .silent_since = link.silent_since.value_or(listened())};
  assured_.reset();
  if (std::ranges::none_of(links_, &Link::open)) {
    history_.doubt();
  }
}

void StorageView::on_any_message(StorageId node) {
  if (silence(node) >= unusable_silence) {
    assured_.reset();
  }
  links_[node.value].silent_since = links_[node.value].asked ? std::optional(listened()) : std::nullopt;
}

void StorageView::on_state(StorageId node, StorageState state) {
  Link& link = links_[node.value];
  // The sum is over all nodes, so it cannot be taken anew for each one's every answer.
  if (!is_usable(node, BlobKind::pack) || !is_much_the_same(link.state, state)) {
    assured_.reset();
  }
  history_.hear(state);
  review_domains();
  link.state = std::move(state);
  if (std::exchange(link.asked, false)) {
    answer_times_.note(node, world_.now() - link.first_asked);
  }
  link.missed_when_alive = link.missed_when_asked;
  link.silent_since.reset();
  if (!link.first_new_page) {
    link.first_new_page = next_page_;
    if (needs_orders(node)) {
      ask(node);
    }
  }
}

void StorageView::ask(StorageId node) {
  // A leader takes triggers while etcd stalls. It may have been deposed, so it can only raise what is kept.
  const bool leads = world_.now() < gives_orders_until_ ||
                     (world_.now() < asks_for_more_until_ &&
                      to_keep_[node.value].wanted > links_[node.value].state.allocated_for);
  world_.send(peer(node), AskStorage{needs_orders(node) ? history_.followed() : std::nullopt,
                                     leads ? std::optional(to_keep_on(node)) : std::nullopt,
                                     {},
                                     addresses_});
  Link& link = links_[node.value];
  if (!std::exchange(link.asked, true)) {
    link.missed_when_asked = missed();
    link.first_asked = world_.now();
  }
  link.asked_at = listened();
  expect_answer(node);
}

bool StorageView::is_heartbeat_due(StorageId node) const {
  const size_t rounds = std::clamp<size_t>((in_use_.size() + heartbeats_per_round - 1) / heartbeats_per_round,
                                           1, most_rounds_per_heartbeat);
  // Among many nodes, one that has just been asked for another reason loses its turn.
  const bool has_turn =
      (rounds_ + node.value) % rounds == 0 &&
      (rounds < most_rounds_per_heartbeat || listened() - links_[node.value].asked_at >= round_interval);
  return closely_ && (is_control(node) || is_overlooked(node, missed()) || has_turn);
}

void StorageView::tend(StorageId node) {
  Link& link = links_[node.value];
  // On a slow network a heartbeat waits behind large blobs. A queue that drains shows life as well.
  const size_t queued = world_.queued_bytes(peer(node));
  if (const size_t before = std::exchange(link.queued_bytes, queued);
      before >= least_backlog && queued < before) {
    on_any_message(node);
  }
  if (!link.asked &&
      (is_heartbeat_due(node) || link.silent_since || !link.state.takes_pages || needs_orders(node))) {
    ask(node);
  } else if (link.asked && std::min(silence(node), listened() - link.asked_at) > redial_silence) {
    link.asked_at = listened();
    world_.close(peer(node));
  }
}

Instant StorageView::step() {
  if (world_.now() >= last_round_ + round_interval) {
    listened_ = listened();
    last_round_ = world_.now();
    ++rounds_;
    assured_.reset();
    review_room();
    answer_times_.compare(
        in_use_ | std::views::filter([this](StorageId node) { return is_open(node) && !is_local(node); }));
    if (partners_) {
      review_partners();
    }
    for (const StorageId node : all_) {
      if (is_on_demand(node)) {
        follow_need(node);
      }
      if (is_open(node)) {
        tend(node);
      }
    }
  }
  return last_round_ + round_interval;
}

}  // namespace pluck
