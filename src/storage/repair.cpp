#include "storage/repair.h"

#include "blob/storage_view.h"
#include "blob/third_node.h"

namespace pluck {
namespace {

/// A partner that is silent or takes nothing for this long is replaced.
constexpr Duration replace_after = 30s;
/// That wait is for the copies that it may have. A dump's blobs that it lacks go elsewhere after this
/// silence.
constexpr Duration pass_over_after = 2s;
/// After a start, the time in which partners from before it make themselves known.
constexpr Duration settling_time = 2s;
/// After a start, the longest wait for the partners' word on what the node had passed on.
constexpr Duration longest_recall = 10s;
constexpr Duration leader_memory = replace_after / 2;
constexpr Duration move_interval = 100ms;
/// How many of the nodes that this one shares no blob with are greeted at once.
constexpr size_t most_strangers = 32;
constexpr size_t blobs_per_move = 1024;
/// A transfer that has had no answer for this long has failed.
constexpr Duration longest_transfer = 30s;

/// Repair has this rate whatever else goes on. Beyond it, spare_window() is the limit.
constexpr uint64_t restore_bytes_per_second = 128U << 20;
constexpr Duration restore_burst = 100ms;
constexpr uint64_t max_transfer_bytes = 8U << 20;
constexpr size_t max_transfers = 128;
/// So little under way makes no queue to speak of, and moves only as fast as the disks and the network allow.
constexpr uint64_t spare_bytes_beside_packs = 512U << 10;
constexpr Duration forecast_period = 5s;

std::vector<BlobId> take_unjudged(Pairing& pairing) {
  std::vector<BlobId> ids = pairing.unjudged.value().list({}, highest_blob_id, blobs_per_move);
  for (const BlobId& id : ids) {
    pairing.unjudged->erase(id);
  }
  return ids;
}

/// A dump's writer sends no second copy, so the partner lacks the fresh ones too.
std::vector<BlobId> unsent_of_dumps(const Pairing& pairing) {
  std::vector<BlobId> ids = pairing.draining.list({}, highest_blob_id, blobs_per_move);
  for (auto fresh = pairing.fresh.begin(); fresh != pairing.fresh.end() && ids.size() < blobs_per_move;
       ++fresh) {
    if (DumpSeries::of(fresh->first)) {
      ids.push_back(fresh->first);
    }
  }
  return ids;
}

/// By its name, so that two holders, or one that restarts, mostly pick the node that has it already.
StorageId choose_for(const BlobId& id, std::span<const StorageId> nodes) {
  return nodes[(id.writer + id.serial) % nodes.size()];
}

}  // namespace

Repair::Repair(World& world, const Config& config, Inventory& inventory, Locator& locator, CopyReader& reader,
               const OrdersKeeper& orders)
    : world_(world),
      config_(config),
      nodes_(config.nodes_of(Role::storage)),
      inventory_(inventory),
      locator_(locator),
      reader_(reader),
      orders_(orders),
      started_(world.now()),
      first_incarnation_(world.random()),
      last_turn_(inventory.self()),
      duties_(log_duties(config)),
      racks_(config),
      spread_(racks_, duties_, inventory),
      pace_(restore_burst),
      forecast_(forecast_period) {
  for (const Node& node : nodes_) {
    if (const StorageId id{node.index}; id != inventory.self()) {
      partners_.try_emplace(id, world, peer_of(node), inventory.pairing(id));
    }
  }
  review_domains();
  wake_all();
}

void Repair::review_domains() {
  if (domains_without_ == orders_.current().retired) {
    return;
  }
  domains_without_ = orders_.current().retired;
  passed_on_.note_retirements();
  domains_ = failure_domains(config_, orders_.current());
  neighbours_.clear();
  rack_mates_.clear();
  for (const StorageId node : partners_ | std::views::keys) {
    Pairing& pairing = inventory_.pairing(node);
    pairing.unjudged.reset();
    if (domains_[node.value] == domains_[inventory_.self().value]) {
      neighbours_.push_back(node);
      pairing.unjudged = pairing.blobs;
    } else if (racks_.share(node, inventory_.self())) {
      rack_mates_.push_back(node);
      pairing.unjudged = pairing.blobs;
    }
  }
}

bool Repair::has_unjudged_blobs() {
  return std::ranges::any_of(
      neighbours_, [this](StorageId node) { return !inventory_.pairing(node).unjudged.value().empty(); });
}

void Repair::judge_neighbours() {
  for (const StorageId node : neighbours_) {
    for (const BlobId& id : take_unjudged(inventory_.pairing(node))) {
      part_from_unfit_neighbours(id);
    }
  }
}

bool Repair::judge_rack_mates() {
  for (const StorageId node : rack_mates_) {
    const std::vector<BlobId> ids = take_unjudged(inventory_.pairing(node));
    for (const BlobId& id : ids) {
      spread_.consider(id);
    }
    if (ids.size() == blobs_per_move) {
      return false;
    }
  }
  return true;
}

/// A blob that is left with no partner counts as a single copy, and gets a new one.
void Repair::part_from_unfit_neighbours(const BlobId& id) {
  const StorageId self = inventory_.self();
  if (!inventory_.is_page(id)) {
    inventory_.pair_with(id, self);
    return;
  }
  const std::vector<StorageId> partners = inventory_.partners_of(id);
  const auto elsewhere = std::ranges::find_if(partners, std::bind_front(&Repair::can_be_partner, this));
  for (const StorageId node : neighbours_) {
    if (inventory_.pairing(node).blobs.contains(id) &&
        (elsewhere == partners.end() || !is_fit_third(domains_, orders_.current(), node, self, *elsewhere))) {
      inventory_.unpair_page(id, node);
    }
  }
}

bool Repair::is_settled() {
  const auto has_blobs_with_it = [this](const Node& node) {
    return is_lost(StorageId{node.index}) && !inventory_.pairing(StorageId{node.index}).blobs.empty();
  };
  return !has_unjudged_blobs() && std::ranges::none_of(nodes_, has_blobs_with_it);
}

void Repair::wake_all() {
  for (auto& [node, partner] : partners_) {
    partner.await_turn();
  }
}

/// Each node goes round from its own number, so none is greeted by all at once.
void Repair::deal_turns() {
  size_t strangers = 0;
  bool is_any_waiting = false;
  for (const auto& [node, partner] : partners_) {
    strangers += partner.has_turn() && inventory_.pairing(node).blobs.empty() ? 1 : 0;
    is_any_waiting = is_any_waiting || (!partner.is_awake() && partner.awaits_turn());
  }
  auto next = partners_.upper_bound(last_turn_);
  for (size_t left = partners_.size(); left > 0; --left, ++next) {
    next = next == partners_.end() ? partners_.begin() : next;
    auto& [node, partner] = *next;
    if (partner.is_awake() && is_any_waiting) {
      partner.end_turn();
    } else if (partner.awaits_turn() && (partner.is_awake() || strangers++ < most_strangers)) {
      last_turn_ = node;
      partner.take_turn();
    }
  }
}

void Repair::tend_partners() {
  if (std::exchange(announced_losses_, inventory_.departures()) != inventory_.departures()) {
    wake_all();
  }
  const size_t sharing = std::ranges::count_if(
      partners_, [this](const auto& entry) { return !inventory_.pairing(entry.first).blobs.empty(); });
  const std::optional<std::vector<StorageId>> terms = is_settled() ? domains_without_ : std::nullopt;
  for (auto& [node, partner] : partners_) {
    partner.vouch_under(terms);
  }
  deal_turns();
  awake_.clear();
  for (auto& [node, partner] : partners_) {
    partner.tend(sharing);
    if (partner.is_awake()) {
      awake_.push_back(&partner);
    }
  }
}

StoragePeer Repair::self() {
  return {inventory_.self(), first_incarnation_ + inventory_.departures(), orders_.current().position().era};
}

bool Repair::is_lost(StorageId node) const {
  return node == inventory_.self() || orders_.current().is_retired(node) ||
         std::ranges::count(discounted_, node) > 0;
}

bool Repair::is_out(StorageId node) const {
  return is_lost(node) || partners_.at(node).silence() > Duration::zero();
}

bool Repair::can_be_partner(StorageId node) const {
  return !is_lost(node) && domains_[node.value] != domains_[inventory_.self().value];
}

bool Repair::is_given_up(StorageId node) const {
  const PartnerWatch& partner = partners_.at(node);
  return std::max({partner.silence(), partner.refusal(), partner.failure()}) > replace_after;
}

/// A pack has one partner. It is given up for a node in this rack only if it is out, or may never have got
/// it.
bool Repair::is_welcome(const BlobId& id, StorageId node) const {
  if (inventory_.is_page(id)) {
    return !is_lost(node);
  }
  const auto gives_way = [&](StorageId partner) {
    return partner == node || is_out(partner) || inventory_.pairing(partner).fresh.contains(id);
  };
  return can_be_partner(node) && (!racks_.share(node, inventory_.self()) ||
                                  std::ranges::all_of(inventory_.partners_of(id), gives_way));
}

bool Repair::take_back(const BlobId& pack, StorageId node) {
  review_domains();
  if (!partners_.contains(node) || !can_be_partner(node) || racks_.share(node, inventory_.self())) {
    return false;
  }
  partners_.at(node).wake();
  if (is_out(node) || partners_.at(node).failure() > replace_after) {
    return false;
  }
  inventory_.pair_with(pack, node);
  return true;
}

std::optional<uint64_t> Repair::single_copy_blobs() {
  review_domains();
  const uint64_t count = copies_to_make() + draining_blobs();
  const bool complete = std::ranges::all_of(
      partners_, [this](const auto& entry) { return is_out(entry.first) || entry.second.is_verified(); });
  return count > 0 || (complete && !has_unjudged_blobs()) ? std::optional(count) : std::nullopt;
}

std::optional<uint64_t> Repair::single_rack_blobs() {
  review_domains();
  if (orders_.current().is_retired(inventory_.self())) {
    return 0;  // Its copies count for nothing, so their partners have single ones.
  }
  const bool is_complete = judge_rack_mates() && spread_.has_sought_all();
  return is_complete || spread_.in_one_rack() > 0 ? std::optional(spread_.in_one_rack()) : std::nullopt;
}

uint64_t Repair::covered_partners() {
  return std::ranges::count_if(partners_, [this, nodes = covered()](const auto& entry) {
    return nodes.contains(entry.first) && !is_lost(entry.first) && entry.second.silence() > Duration::zero();
  });
}

/// A word from before a retirement says nothing of the blobs that it shared with the retired node.
bool Repair::has_vouched(StorageId node) {
  const PartnerWatch& partner = partners_.at(node);
  return !is_lost(node) && partner.vouches_for == self().incarnation &&
         partner.is_settled_without == orders_.current().retired;
}

void Repair::review_passed_on() {
  const auto has_had_its_say = [this](StorageId node) { return is_out(node) || passed_on_.has_asked(node); };
  if (passed_on_.is_recalling() && (world_.now() >= started_ + longest_recall ||
                                    std::ranges::all_of(partners_ | std::views::keys, has_had_its_say))) {
    passed_on_.end_recall();
  }
  const bool has_made_all_copies = copies_to_make() == 0;
  for (const auto& [node, partner] : partners_) {
    const Pairing& pairing = inventory_.pairing(node);
    if (pairing.blobs.empty() && has_made_all_copies && has_vouched(node)) {
      passed_on_.add(node);
    } else if (!pairing.blobs.empty() && (partner.is_verified() || !pairing.fresh.empty())) {
      // After a start it also seems to share those that have found other partners, until these say so.
      passed_on_.remove(node);
    }
  }
}

RangeSet<StorageId> Repair::covered() {
  review_domains();
  RangeSet<StorageId> nodes;
  for (const auto& [node, partner] : partners_) {
    const bool is_vouched = has_vouched(node) || (passed_on_.has(node) && !is_lost(node));
    const bool is_counted = partner.silence() > Duration::zero() || inventory_.pairing(node).blobs.empty();
    if (orders_.current().is_retired(node) || (is_vouched && is_counted)) {
      nodes.add({node, node + 1});
    }
  }
  return nodes;
}

std::optional<Compared> Repair::answer(const Compare& question, bool takes_blobs, bool takes_last_copies) {
  const StorageId asker = question.from.id;
  if (!partners_.contains(asker) || question.digests.size() > max_compared_digests ||
      question.blobs.size() > max_compared_blobs) {
    return std::nullopt;
  }
  if (question.from.era != self().era) {
    return Compared{};
  }
  partners_.at(asker).note_incarnation(question.from.incarnation);
  partners_.at(asker).vouches_for = question.has_shown_all;
  partners_.at(asker).is_settled_without = question.is_settled_without;
  review_domains();
  if (!has_vouched(asker)) {
    passed_on_.remove(asker);
  }
  if (question.has_passed_on && question.is_settled_without == orders_.current().retired) {
    passed_on_.remember(asker, *question.has_passed_on);
  }

  Compared answer{.from = self(), .takes_blobs = takes_blobs, .takes_last_copies = takes_last_copies};
  // Only a node that shares blobs with the asker has kept hearing from it.
  answer.had_passed_on = inventory_.pairing(asker).blobs.empty() ? std::nullopt : passed_on_.said_by(asker);
  for (uint32_t place = 0; place < question.digests.size(); ++place) {
    const InventoryDigest& digest = question.digests[place];
    if (digest != digest_of(inventory_.pairing(asker).blobs, digest.first, digest.last, max_digest_blobs)) {
      answer.differing.push_back(place);
    }
  }
  for (uint32_t place = 0; place < question.blobs.size(); ++place) {
    if (!inventory_.segment_of(question.blobs[place])) {
      answer.lacking.push_back(place);
    } else if (is_welcome(question.blobs[place], asker)) {
      inventory_.pair_with(question.blobs[place], asker);
    }
  }
  return answer;
}

bool Repair::on_message(Peer peer, const Message& message) {
  const StorageId node{index_of(peer, nodes_).value()};
  bool sensible = true;
  const auto handle = [&]<class Body>(const Body& body) {
    if constexpr (std::same_as<Body, PutDone>) {
      on_put_done(node, body);
    } else {
      sensible = partners_.at(node).on_compared(body, std::bind_front(&Repair::is_last_copy_of_a_page, this),
                                                std::bind_front(&RackSpread::on_answer, &spread_, node));
      drain_.take_over(node);
      if (body.from && partners_.at(node).is_settled_without == orders_.current().retired) {
        passed_on_.recall(node, body.had_passed_on);
      }
    }
  };
  return dispatch<Compared, PutDone>(message, handle) && sensible;
}

void Repair::on_close(Peer peer) {
  const StorageId node{index_of(peer, nodes_).value()};
  partners_.at(node).on_close();
  for (auto transfer = transfers_.begin(); transfer != transfers_.end();) {
    const auto [request, ongoing] = *transfer++;
    if (ongoing.to == node) {
      end_transfer(request, StorageOutcome::no);
    }
  }
}

Instant Repair::step(DiskLoad load) {
  load_ = load;
  review_domains();
  judge_neighbours();
  if (world_.now() >= next_move_) {
    next_move_ = world_.now() + move_interval;
    end_overdue_transfers();
    find_new_partners();
    drain_.review(nodes_.size(), orders_.current().is_retired(inventory_.self()), world_.now());
    tend_partners();
    review_passed_on();
    review_forecast();
  }
  Instant next = std::min(has_unjudged_blobs() ? world_.now() : next_move_, restore());
  drain_dumps();
  next = std::min(next, drain_.next_due(world_.now()));
  for (PartnerWatch* partner : awake_) {
    next = std::min(
        next, partner->step([this] { return Compare{.from = self(), .has_passed_on = passed_on_.word()}; }));
  }
  return next;
}

void Repair::find_new_partners() {
  if (world_.now() - started_ < settling_time) {
    return;
  }
  for (StorageId node; node.value < nodes_.size(); ++node) {
    if (is_lost(node) || partners_.at(node).silence() > replace_after ||
        (partners_.at(node).failure() > replace_after && !partners_.at(node).is_verified())) {
      move_some(node, inventory_.pairing(node).blobs);
    } else if (is_given_up(node)) {
      move_some(node, inventory_.pairing(node).lacking);
      // One that only refuses repair may still have the room that is held for a dump.
      if (drain_.is_stuck(node, world_.now())) {
        move_some(node, inventory_.pairing(node).draining);
      }
    } else if (partners_.at(node).silence() >= pass_over_after) {
      drain_elsewhere(node);
    }
  }
  if (could_make_third_copies()) {
    find_third_nodes();
  } else if (!inventory_.pages_with_one_partner().empty()) {
    wake_all();
  }
  spread_over_racks();
}

void Repair::spread_over_racks() {
  if (orders_.current().is_retired(inventory_.self())) {
    return;
  }
  judge_rack_mates();
  const auto prospect_of = [this](StorageId node) {
    using enum RackSpread::Prospect;
    if (is_lost(node)) {
      return none;
    }
    partners_.at(node).wake();
    if (is_given_up(node)) {
      return none;
    }
    if (is_out(node)) {
      return silent;
    }
    return has_room_for_more(node) ? now : later;
  };
  const RackSpread::Plan plan = spread_.plan(prospect_of);
  for (const auto& [id, to] : plan.questions) {
    partners_.at(to).sought.insert(id);
  }
  for (const auto& [id, to] : plan.copies) {
    expect_copy(id, to);
  }
}

bool Repair::has_room_for_more(StorageId node) const {
  return !is_lost(node) && partners_.at(node).takes_blobs() &&
         inventory_.pairing(node).lacking.size() < blobs_per_move;
}

std::vector<StorageId> Repair::find_candidates() {
  enum Rank : uint8_t { shares_blobs, shares_none, shares_rack, control, failing, unfit };
  const auto rank_of = [this](const Node& each) {
    const StorageId node{each.index};
    if (!can_be_partner(node) || partners_.at(node).silence() > 0s || partners_.at(node).refusal() > 0s) {
      return unfit;
    }
    // A rack that is cut off would copy all that it has within itself, while the others make the real copies.
    if (racks_.share(node, inventory_.self()) && world_.now() > led_at_ + leader_memory) {
      return unfit;
    }
    if (partners_.at(node).failure() > 0s) {
      return failing;
    }
    if (duties_[node.value] == LogDuty::control) {
      return control;
    }
    if (racks_.share(node, inventory_.self())) {
      return shares_rack;
    }
    return inventory_.pairing(node).blobs.empty() ? shares_none : shares_blobs;
  };
  const Rank best = std::ranges::min(nodes_ | std::views::transform(rank_of));
  if (best != shares_blobs) {
    wake_all();
  }
  std::vector<StorageId> candidates;
  for (const Node& node : nodes_) {
    if (best != unfit && rank_of(node) == best && has_room_for_more(StorageId{node.index})) {
      candidates.emplace_back(node.index);
    }
  }
  return candidates;
}

void Repair::move_some(StorageId from, const BlobSet& blobs) {
  const std::vector<StorageId> candidates = blobs.empty() ? std::vector<StorageId>{} : find_candidates();
  if (candidates.empty()) {
    move_last_copies(from, blobs);
    return;
  }
  for (const BlobId& id : blobs.list({}, highest_blob_id, blobs_per_move)) {
    if (from != inventory_.self() && inventory_.is_page(id)) {
      inventory_.unpair_page(id, from);
      part_from_unfit_neighbours(id);
      spread_.consider(id);
    } else {
      expect_copy(id, choose_for(id, candidates));
    }
  }
}

/// Only to a node that is as good a partner, and only as fast as that takes them, since this one may return.
void Repair::drain_elsewhere(StorageId from) {
  const std::vector<BlobId> ids = unsent_of_dumps(inventory_.pairing(from));
  std::vector<StorageId> candidates = ids.empty() ? std::vector<StorageId>{} : find_candidates();
  const auto drawbacks_of = [this](StorageId node) {
    return std::pair(duties_[node.value] == LogDuty::control, racks_.share(node, inventory_.self()));
  };
  std::erase_if(candidates, [&](StorageId node) {
    return drawbacks_of(node) > drawbacks_of(from) ||
           inventory_.pairing(node).draining.size() >= blobs_per_move;
  });
  for (const BlobId& id : candidates.empty() ? std::span<const BlobId>() : ids) {
    expect_copy(id, choose_for(id, candidates));
  }
}

bool Repair::is_last_copy_of_a_page(const BlobId& id) {
  return inventory_.is_page(id) && std::ranges::all_of(inventory_.partners_of(id), [&](StorageId node) {
           return is_out(node) || inventory_.pairing(node).lacking.contains(id);
         });
}

/// For when no node has room for more than those.
void Repair::move_last_copies(StorageId from, const BlobSet& blobs) {
  if (blobs.empty()) {
    return;
  }
  const auto takes = [this](StorageId node) {
    return can_be_partner(node) && partners_.at(node).takes_last_copies() &&
           !partners_.at(node).takes_blobs();
  };
  std::vector<StorageId> takers;
  std::ranges::copy_if(partners_ | std::views::keys, std::back_inserter(takers), takes);
  BlobId& next = next_last_copy_[from];
  const std::vector<BlobId> ids = blobs.list(next, highest_blob_id, takers.empty() ? 0 : blobs_per_move);
  next = ids.size() < blobs_per_move ? BlobId{} : ids.back();
  for (const BlobId& id : ids) {
    if (is_last_copy_of_a_page(id) && std::ranges::none_of(inventory_.partners_of(id), takes)) {
      expect_copy(id, choose_for(id, takers));
    }
  }
}

void Repair::expect_copy(const BlobId& id, StorageId node) {
  inventory_.pair_with(id, node);
  inventory_.pairing(node).lacking.insert(id);
}

bool Repair::could_make_third_copies() const {
  const auto answers = [&](const auto& entry) { return !is_lost(entry.first) && entry.second.takes_blobs(); };
  return !inventory_.pages_with_one_partner().empty() && std::ranges::count_if(partners_, answers) >= 2;
}

/// Both holders of a page start from its name, and wait for a node that is briefly out, so they pick the
/// same.
void Repair::find_third_nodes() {
  const std::vector<BlobId> pages =
      inventory_.pages_with_one_partner().list(next_for_third_, highest_blob_id, blobs_per_move);
  next_for_third_ = pages.size() < blobs_per_move ? BlobId{} : pages.back();
  for (const BlobId& id : pages) {
    const StorageId partner = inventory_.partners_of(id).at(0);
    const std::optional<StorageId> third =
        find_third(duties_, racks_, {inventory_.self(), partner}, id.writer + id.serial, [&](StorageId node) {
          return is_fit_third(domains_, orders_.current(), node, inventory_.self(), partner) &&
                 !is_lost(node) && !is_given_up(node);
        });
    if (third) {
      partners_.at(*third).wake();
    }
    if (third && has_room_for_more(*third)) {
      expect_copy(id, *third);
    }
  }
}

bool Repair::has_work() {
  const bool could_move_some = !inventory_.pairing(inventory_.self()).blobs.empty() &&
                               std::ranges::any_of(partners_, [this](const auto& entry) {
                                 return can_be_partner(entry.first) && entry.second.takes_blobs();
                               });
  return has_unjudged_blobs() || could_move_some || could_make_third_copies() ||
         std::ranges::any_of(partners_, [&](const auto& entry) {
           const auto& [node, partner] = entry;
           return !is_lost(node) && partner.takes_blobs() &&
                  (!partner.is_verified() || !inventory_.pairing(node).lacking.empty());
         });
}

void Repair::review_forecast() {
  if (copies_to_make() == 0) {
    forecast_.restart(restored_blobs_, world_.now());
  } else {
    forecast_.note(restored_blobs_, world_.now());
  }
}

uint64_t Repair::copies_to_make() {
  uint64_t count = 0;
  for (StorageId node; node.value < nodes_.size(); ++node) {
    const Pairing& pairing = inventory_.pairing(node);
    count += is_out(node) ? pairing.blobs.size() - pairing.draining.size() : pairing.lacking.size();
  }
  return count;
}

std::optional<double> Repair::time_left() {
  return forecast_.time_left(copies_to_make(), world_.now());
}

uint64_t Repair::spare_window(const PartnerWatch& partner) const {
  const DiskLoad load = std::max(load_, partner.load);
  if (load == DiskLoad::none) {
    return max_transfer_bytes;
  }
  return load == DiskLoad::some ? spare_bytes_beside_packs : 0;
}

/// What is on its way to a silent partner must not hold up the others.
bool Repair::has_window_for(const PartnerWatch& partner) const {
  return partner.restoring == 0 ||
         (transfer_bytes_ < max_transfer_bytes && transfers_.size() < max_transfers);
}

Instant Repair::restore() {
  const auto wants = [](const auto& partner) {
    return !partner.to_restore.empty() && (partner.takes_blobs() || partner.takes_last_copies());
  };
  for (PartnerWatch* partner : awake_) {
    while (!locating_ && wants(*partner) && has_window_for(*partner)) {
      if (world_.now() < pace_.ready_at() && transfer_bytes_ >= spare_window(*partner)) {
        return pace_.ready_at();
      }
      const BlobId id = partner->to_restore.front();
      partner->to_restore.pop_front();
      const StorageId node{index_of(partner->peer(), nodes_).value()};
      if (inventory_.pairing(node).lacking.contains(id)) {
        locate_and_transfer(node, id);
      }
    }
  }
  return never;
}

void Repair::drain_dumps() {
  for (PartnerWatch* partner : awake_) {
    const StorageId node{index_of(partner->peer(), nodes_).value()};
    const Pairing& pairing = inventory_.pairing(node);
    if (pairing.draining.empty() || is_out(node) || (partner->takes_blobs() && !pairing.lacking.empty())) {
      continue;
    }
    for (std::optional<BlobId> id; !locating_ && has_window_for(*partner) &&
                                   (id = drain_.next(node, std::max(load_, partner->load), world_.now()));) {
      locate_and_transfer(node, *id);
    }
  }
}

uint64_t Repair::draining_blobs() {
  uint64_t count = 0;
  for (StorageId node; node.value < nodes_.size(); ++node) {
    count += inventory_.pairing(node).draining.size();
  }
  return count;
}

/// The pace and the limits count bytes, so the next blob waits until this one's size is known.
void Repair::locate_and_transfer(StorageId node, const BlobId& id) {
  locating_ = true;
  ++partners_.at(node).restoring;
  locator_.locate(id, [this, node, id](const Result<std::optional<StoredCopy>>& copy) {
    locating_ = false;
    if (copy && *copy) {
      start_transfer(node, id, (*copy)->size + block_bytes);
    } else {
      --partners_.at(node).restoring;
      drain_.ended(node, id, false, world_.now());
    }
  });
}

void Repair::start_transfer(StorageId node, const BlobId& id, uint64_t bytes) {
  const uint64_t request = next_request_++;
  transfers_.emplace(request, Transfer{node, id, bytes, world_.now()});
  transfer_bytes_ += bytes;
  if (world_.now() >= pace_.ready_at()) {
    pace_.spend(time_for(bytes, restore_bytes_per_second), world_.now());
  }
  reader_.read_checked(id, [this, request, node](const auto& copy) {
    const Peer peer = partners_.at(node).peer();
    if (copy && *copy && transfers_.contains(request) && world_.is_open(peer)) {
      const auto& [entry, blob] = **copy;
      PutBlob put{request, entry.id, entry.checksum, entry.label, inventory_.self()};
      put.restores = true;
      if (entry.label.kind == BlobKind::pack && entry.partner != node && !drain_.is_open(entry.id)) {
        put.second_partner = entry.partner;
      }
      for (const StorageId other : inventory_.partners_of(entry.id)) {
        put.second_partner = other != node && entry.label.kind != BlobKind::pack ? other : put.second_partner;
      }
      world_.send(peer, put, {&blob, 1});
    } else {
      end_transfer(request, StorageOutcome::no);
    }
  });
}

void Repair::on_put_done(StorageId node, const PutDone& done) {
  PartnerWatch& partner = partners_.at(node);
  partner.load = done.load;
  if (done.stored == StorageOutcome::no) {
    partner.note_failure();
  }
  end_transfer(done.request, done.stored);
}

/// They would otherwise keep their place in the window for ever.
void Repair::end_overdue_transfers() {
  while (!transfers_.empty() && world_.now() - transfers_.begin()->second.began > longest_transfer) {
    partners_.at(transfers_.begin()->second.to).note_failure();
    end_transfer(transfers_.begin()->first, StorageOutcome::no);
  }
}

void Repair::end_transfer(uint64_t request, StorageOutcome outcome) {
  const auto ended = transfers_.extract(request);
  if (ended.empty()) {
    return;
  }
  const Transfer& transfer = ended.mapped();
  transfer_bytes_ -= transfer.bytes;
  --partners_.at(transfer.to).restoring;
  drain_.ended(transfer.to, transfer.id, outcome == StorageOutcome::yes, world_.now());
  // The leader has yet to tell this node of a release. Only its word deletes the copy here.
  if (outcome == StorageOutcome::yes || outcome == StorageOutcome::released) {
    // The partner may have shown the blob already, on its own connection.
    inventory_.pairing(transfer.to).note_shown(transfer.id);
    const bool is_repeated = std::ranges::any_of(transfers_, [&](const auto& other) {
      return other.second.to == transfer.to && other.second.id == transfer.id;
    });
    restored_blobs_ += outcome == StorageOutcome::yes && !is_repeated ? 1 : 0;
  }
}

}  // namespace pluck
