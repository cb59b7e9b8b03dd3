#include "blob/blob_reader.h"

#include "blob/third_node.h"

namespace pluck {
namespace {

constexpr uint64_t max_active_bytes = 48U << 20;

constexpr Duration least_patience = 40ms;
constexpr Duration check_interval = 10ms;
constexpr Duration retry_interval = 50ms;
/// How long a node that kept a search waiting stays the second choice.
constexpr Duration slow_memory = 2s;
constexpr Duration hopeless_silence = 5s;
constexpr Duration hopeless_silence_of_drained = 1s;
constexpr Duration hopeless_silence_at_hand = 500ms;
/// For a node that shows life, but whose disk hangs or whose index does not load.
constexpr Duration hopeless_wait = 30s;
/// All nodes are asked once the named ones are overdue by this factor.
constexpr int ample_patience = 6;

}  // namespace

BlobReader::Attempt& BlobReader::Search::attempt(StorageId node) {
  return is_named(node) ? named[node == ref.first_copy ? 0 : 1] : others.at(node.value);
}

BlobReader::Attempt::State BlobReader::Search::state(StorageId node) const {
  if (is_named(node)) {
    return named[node == ref.first_copy ? 0 : 1].state;
  }
  return others.empty() ? Attempt::State::unasked : others[node.value].state;
}

BlobReader::BlobReader(World& world, StorageView& view, ReadSettings settings,
                       std::vector<StorageId> own_host)
    : world_(world),
      view_(view),
      own_host_(std::move(own_host)),
      patience_(settings.patience),
      yields_(settings.yields_to_writes),
      recent_(settings.remembered_bytes),
      slow_until_(view.size()),
      not_at_hand_until_(view.size()),
      delay_(least_patience) {}

void BlobReader::get(const BlobRef& ref, BlobStore::Read read, BlobStore::GetCallback done) {
  const bool is_whole = read.range == ByteRange{0, ref.size};
  if (const Bytes* known = is_whole ? recent_.find(ref.id) : nullptr;
      known != nullptr && read.is_intact(*known)) {
    answered_.emplace_back(std::move(done), *known);
    return;
  }
  const auto pass_on = [this, is_whole, done = std::move(done)](const Search& search) {
    if (search.good.empty()) {
      done(tl::unexpected(explain(search)));
      return;
    }
    if (is_whole) {
      recent_.add(search.ref.id, search.bytes);
    }
    done(search.bytes);
  };
  queued_.push_back({ref, std::move(read), pass_on, false, patience_});
  start_queued();
}

void BlobReader::find_copies(const BlobRef& ref, bool at_hand,
                             std::function<void(std::vector<StorageId>)> done) {
  const auto pass_on = [done = std::move(done)](const Search& search) {
    done({search.good.begin(), search.good.end()});
  };
  queued_.push_back({ref, std::nullopt, pass_on, at_hand});
  start_queued();
}

void BlobReader::check_copies(const BlobRef& ref, Duration patience,
                              std::function<void(BlobStore::Copies)> done) {
  const auto pass_on = [this, done = std::move(done)](const Search& search) {
    using enum Attempt::State;
    BlobStore::Copies copies{.good = {search.good.begin(), search.good.end()}};
    if (!view_.find_two_apart(std::span(search.good))) {
      for (const StorageId node : view_.all()) {
        if (const Attempt::State state = search.state(node);
            state != good && state != lacking && !view_.is_drained(node)) {
          copies.unheard.push_back(node);
        }
      }
    } else {
      copies.share_a_rack = !are_enough(search, search.good);
    }
    done(std::move(copies));
  };
  queued_.push_back({ref, std::nullopt, pass_on, false, patience, true});
  start_queued();
}

void BlobReader::start_queued() {
  while (!queued_.empty() && active_.size() < window_.size() &&
         (active_.empty() || active_bytes_ + queued_.front().cost() <= max_active_bytes)) {
    const uint64_t request = next_request_++;
    Search& search = active_.emplace(request, std::move(queued_.front())).first->second;
    queued_.pop_front();
    search.started = view_.listened();
    active_bytes_ += search.cost();
    advance(request, search);
  }
}

bool BlobReader::are_enough(const Search& search, std::span<const StorageId> nodes) const {
  if (search.read) {
    return !nodes.empty();
  }
  return (search.wants_two_racks ? view_.find_two_racks(nodes) : view_.find_two_apart(nodes)).has_value();
}

bool BlobReader::is_slow(StorageId node) const {
  return !view_.is_open(node) || view_.silence(node) > delay_.patience();
}

/// A node whose reads fail or hang still answers, but never with its copy.
bool BlobReader::has_waited_in_vain(const Search& search, StorageId node) const {
  using enum Attempt::State;
  const Attempt::State state = search.state(node);
  return (state == asked || state == put_off) &&
         view_.listened() - search.started >= hopeless_silence_at_hand;
}

bool BlobReader::passes_over(const Search& search, StorageId node) const {
  if (!search.at_hand) {
    return false;
  }
  const bool is_overdue = view_.listened() - search.started >= hopeless_silence_at_hand ||
                          world_.now() < not_at_hand_until_[node.value];
  const bool keeps_others_waiting =
      !search.good.empty() && search.state(node) != Attempt::State::good && is_overdue;
  return !view_.is_open(node) || view_.is_retired(node) || view_.is_stranger(node) ||
         view_.silence(node) >= hopeless_silence_at_hand || keeps_others_waiting;
}

/// Packs go to control nodes only if no others take them.
bool BlobReader::prefers_second_copy(const Search& search) const {
  const BlobRef& ref = search.ref;
  return search.read && ref.size > most_early_bytes() && view_.is_control(ref.first_copy) &&
         view_.is_control(ref.second_copy) && std::ranges::count(own_host_, ref.first_copy) == 0;
}

absl::InlinedVector<StorageId, 2> BlobReader::named_nodes(const Search& search) const {
  absl::InlinedVector<StorageId, 2> nodes;
  for (const StorageId node : {search.ref.first_copy, search.ref.second_copy}) {
    if (node.value < view_.size() && std::ranges::count(nodes, node) == 0) {
      nodes.push_back(node);
    }
  }
  if (nodes.size() == 2 && prefers_second_copy(search)) {
    std::swap(nodes[0], nodes[1]);
  }
  const auto cost = [&](StorageId node) {
    const bool unasked = search.state(node) != Attempt::State::asked;
    return std::tuple(unasked, is_slow(node), world_.now() < slow_until_[node.value]);
  };
  if (nodes.size() == 2 && cost(nodes[1]) < cost(nodes[0])) {
    std::swap(nodes[0], nodes[1]);
  }
  return nodes;
}

bool BlobReader::try_node(uint64_t request, Search& search, StorageId node) {
  using enum Attempt::State;
  if (search.state(node) == lacking || passes_over(search, node)) {
    return false;
  }
  const Instant now = world_.now();
  Attempt& attempt = search.attempt(node);
  if (attempt.state != damaged && attempt.state != good) {
    view_.need(node);
  }
  const bool due =
      attempt.state == unasked || (attempt.state == put_off && now - attempt.at >= retry_interval);
  // A node that is already silent gets no more requests, so nothing piles up in front of it.
  if (due && !is_slow(node)) {
    if (search.read) {
      world_.send(view_.peer(node), GetBlob{request, search.ref.id, search.read->range, yields_});
    } else {
      world_.send(view_.peer(node), CheckBlob{request, search.ref.id, search.ref.checksum, yields_});
    }
    view_.expect_answer(node);
    attempt = {asked, now};
  }
  if (attempt.state == asked && now - attempt.at > delay_.patience()) {
    slow_until_[node.value] = now + slow_memory;
    view_.expect_answer(node);
    return false;
  }
  const bool is_being_dialled =
      attempt.state == unasked && view_.is_on_demand(node) && view_.silence(node) < delay_.patience();
  return attempt.state == asked || attempt.state == good || is_being_dialled;
}

bool BlobReader::has_failed(const Search& search, StorageId node) const {
  using enum Attempt::State;
  const Attempt::State state = search.state(node);
  const Duration waited = std::max(view_.silence(node), view_.listened() - search.started);
  return state == lacking || state == damaged || passes_over(search, node) ||
         (state != good && waited > ample_patience * delay_.patience());
}

void BlobReader::advance(uint64_t request, Search& search) {
  size_t expected = 0;
  size_t possible = 0;
  const absl::InlinedVector<StorageId, 2> named = named_nodes(search);
  const bool named_will_do = are_enough(search, named);
  for (const StorageId node : named) {
    expected += try_node(request, search, node) ? 1 : 0;
    if (named_will_do && expected == search.wanted()) {
      return;
    }
    possible += has_failed(search, node) ? 0 : 1;
  }
  if (named_will_do && possible >= search.wanted() && search.others.empty()) {
    return;
  }
  search.others.resize(view_.size());
  for (const StorageId node : view_.all()) {
    try_node(request, search, node);
  }
}

bool BlobReader::is_hopeless(const Search& search, StorageId node) const {
  using enum Attempt::State;
  const Attempt::State state = search.state(node);
  const Duration longest_silence = view_.is_drained(node)  ? hopeless_silence_of_drained
                                   : search.is_named(node) ? std::max(search.patience, hopeless_silence)
                                                           : hopeless_silence;
  // A drained node may have used up all the time of the first round. The others need theirs for the second.
  const Duration since =
      search.is_confirming && !view_.is_drained(node) ? search.confirming_since : search.started;
  return state == lacking || state == damaged || state == good || view_.silence(node) > longest_silence ||
         view_.listened() - since > hopeless_wait || passes_over(search, node);
}

bool BlobReader::is_over(const Search& search) const {
  return are_enough(search, search.good) ||
         std::ranges::all_of(view_.all(), [&](StorageId node) { return is_hopeless(search, node); });
}

bool BlobReader::do_all_lack(const Search& search) const {
  return std::ranges::all_of(view_.all(), [&](StorageId node) {
    return search.state(node) == Attempt::State::lacking || view_.is_drained(node);
  });
}

bool BlobReader::conclude(uint64_t request, Search& search) {
  if (!is_over(search)) {
    return false;
  }
  if (!search.good.empty() || search.is_confirming || !do_all_lack(search)) {
    return true;
  }
  search.is_confirming = true;
  search.confirming_since = view_.listened();
  for (const StorageId node : view_.all()) {
    if (search.state(node) == Attempt::State::lacking) {
      search.attempt(node) = {};
    }
  }
  advance(request, search);
  return is_over(search);
}

void BlobReader::on_found(StorageId node, const BlobFound& found, const Bytes& payload) {
  using enum Attempt::State;
  const auto entry = active_.find(found.request);
  if (entry == active_.end()) {
    return;
  }
  Search& search = entry->second;
  if (search.state(node) != asked && search.state(node) != checking) {
    return;
  }
  Attempt& attempt = search.attempt(node);
  if (attempt.state == checking) {
    attempt.state = found.found == StorageOutcome::no ? lacking : damaged;
  } else if (found.found == StorageOutcome::later) {
    attempt = {put_off, world_.now()};
    window_.on_overload();
  } else if (found.found != StorageOutcome::yes) {
    attempt = {lacking, world_.now()};
  } else if (search.read &&
             (payload.size() != search.read->range.size() || !search.read->is_intact(payload))) {
    attempt.state = checking;
    world_.send(view_.peer(node), CheckBlob{found.request, search.ref.id, search.ref.checksum, yields_});
    view_.expect_answer(node);
  } else {
    delay_.note(world_.now() - attempt.at);
    window_.on_answer(world_.now() - attempt.at);
    attempt.state = good;
    search.good.push_back(node);
    search.bytes = payload;
  }
  if (conclude(found.request, search)) {
    finish(found.request);
  } else if (search.is_named(node)) {  // Another's answer gives no cause to go through all nodes again.
    advance(found.request, search);
  }
}

void BlobReader::on_open() {
  next_check_ = {};
}

void BlobReader::on_close(StorageId node) {
  using enum Attempt::State;
  for (auto& [request, search] : active_) {
    if (const Attempt::State state = search.state(node);
        state == asked || state == checking || state == lacking) {
      search.attempt(node) = {};
    }
    search.is_confirming = search.is_confirming && view_.is_drained(node);
  }
  next_check_ = {};
}

void BlobReader::finish(uint64_t request) {
  const auto entry = active_.extract(request);
  const Search& search = entry.mapped();
  active_bytes_ -= search.cost();
  for (const StorageId node : search.at_hand ? view_.all() : std::span<const StorageId>()) {
    if (has_waited_in_vain(search, node)) {
      not_at_hand_until_[node.value] = world_.now() + slow_memory;
    }
  }
  start_queued();
  search.done(search);
}

Error BlobReader::explain(const Search& search) const {
  std::vector<std::string> causes;
  for (const StorageId node : view_.all()) {
    const Attempt::State state = search.state(node);
    if (state != Attempt::State::lacking && !view_.is_drained(node)) {
      const char* cause = state == Attempt::State::damaged ? "has a damaged one" : "does not answer";
      causes.push_back(fmt::format("; {} {}", view_.name(node), cause));
    }
  }
  return {causes.empty() ? Error::Kind::lost : Error::Kind::failed,
          fmt::format("no storage node shows a good copy of blob {:x}-{}{}", search.ref.id.writer,
                      search.ref.id.serial, fmt::join(causes, ""))};
}

Instant BlobReader::step() {
  if (!answered_.empty()) {
    for (const auto& [done, bytes] : std::exchange(answered_, {})) {
      done(bytes);
    }
    return world_.now();
  }
  if (!active_.empty() && world_.now() >= next_check_) {
    next_check_ = world_.now() + check_interval;
    std::vector<uint64_t> over;
    for (auto& [request, search] : active_) {
      advance(request, search);
      if (conclude(request, search)) {
        over.push_back(request);
      }
    }
    for (const uint64_t request : over) {
      finish(request);
    }
  }
  return active_.empty() ? never : next_check_;
}

}  // namespace pluck
