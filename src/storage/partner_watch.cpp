#include "storage/partner_watch.h"

#include "format/dump_manifest.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 250ms;
/// With nothing to ask about, a round only shows that the partner is there. Hedged copies make ever more
/// nodes partners, so they share a rate. The longest interval is just under that of TCP's own probes.
constexpr Duration shortest_idle_round = 500ms;
constexpr Duration idle_round_per_partner = 100ms;
constexpr Duration longest_idle_round = 4500ms;
constexpr Duration least_pass_interval = 60s;
/// So the passes that no new incarnation calls for cost the same however much is stored.
constexpr Duration pass_interval_per_blob = 1ms;
constexpr Duration linger = 2s;
/// A partner that owes an answer for this long is silent.
constexpr Duration patience = 2s;
constexpr Duration redial_silence = 8s;
/// Failed writes that are no further apart than this are one spell, whatever succeeds between them.
constexpr Duration failure_memory = 10s;
/// A new blob counts as lacking once the partner has failed to show it in this many rounds.
constexpr uint8_t fresh_rounds = 12;

constexpr size_t unclear_per_question = 3072;
constexpr size_t fresh_per_question = 4096;
constexpr size_t lacking_per_question = 1024;
static_assert(unclear_per_question + fresh_per_question + lacking_per_question <= max_compared_blobs);

std::optional<BlobId> name_after(const BlobId& id) {
  if (id == highest_blob_id) {
    return std::nullopt;
  }
  return id.serial < UINT64_MAX ? BlobId{id.writer, id.serial + 1} : BlobId{id.writer + 1, 0};
}

bool are_places_in(std::span<const uint32_t> places, size_t size) {
  return std::ranges::is_sorted(places) && places.size() <= size && (places.empty() || places.back() < size);
}

}  // namespace

InventoryDigest digest_of(const BlobSet& blobs, BlobId from, BlobId last, uint32_t limit) {
  const std::vector<BlobId> ids = blobs.list(from, last, limit);
  if (ids.empty()) {
    return {};
  }
  return {ids.front(), ids.back(), static_cast<uint32_t>(ids.size()),
          checksum(std::as_bytes(std::span(ids)))};
}

PartnerWatch::PartnerWatch(World& world, Peer peer, Pairing& pairing)
    : world_(world), peer_(peer), pairing_(pairing) {}

void PartnerWatch::wake() {
  awake_until_ = world_.now() + linger;
  get_up();
}

void PartnerWatch::take_turn() {
  turn_ends_ = world_.now() + linger;
  awaits_turn_ = has_answered_in_turn_ = false;
  get_up();
}

void PartnerWatch::end_turn() {
  if (has_vouched_ && has_answered_in_turn_) {
    turn_ends_ = {};
  }
}

void PartnerWatch::get_up() {
  if (!std::exchange(awake_, true)) {
    owes_since_ = owes_since_.value_or(world_.now());
    world_.dial_once(peer_);
  }
}

void PartnerWatch::tend(size_t partners) {
  idle_round_interval_ = std::clamp(idle_round_per_partner * static_cast<int64_t>(partners),
                                    shortest_idle_round, longest_idle_round);
  if (!pairing_.blobs.empty()) {
    wake();
  }
  if (!awake_) {
    if (world_.is_open(peer_)) {
      world_.close(peer_);
    }
  } else if (world_.now() < std::max(awake_until_, turn_ends_)) {
    world_.dial_once(peer_);
  } else {
    // A partner that was silent stays so until it is heard again.
    owes_since_ = silence() > Duration::zero() ? owes_since_ : std::nullopt;
    awake_ = false;
    takes_blobs_ = false;
    takes_last_copies_ = false;
    refuses_since_.reset();
    forget_question();
    world_.close(peer_);
  }
}

Duration PartnerWatch::silence() const {
  const Duration owed = owes_since_ ? world_.now() - *owes_since_ : Duration::zero();
  return gone_ || owed >= patience ? std::max(owed, 1ns) : Duration::zero();
}

Duration PartnerWatch::refusal() const {
  return refuses_since_ ? world_.now() - *refuses_since_ : Duration::zero();
}

Duration PartnerWatch::failure() const {
  return world_.now() < fails_until_ ? std::max(world_.now() - fails_since_, 1ns) : Duration::zero();
}

void PartnerWatch::note_failure() {
  fails_since_ = world_.now() < fails_until_ ? fails_since_ : world_.now();
  fails_until_ = world_.now() + failure_memory;
}

void PartnerWatch::vouch_under(const std::optional<std::vector<StorageId>>& terms) {
  if (terms != terms_) {
    terms_ = terms;
    has_vouched_ = false;
  }
}

void PartnerWatch::note_incarnation(uint64_t incarnation) {
  const std::optional<uint64_t> earlier = std::exchange(incarnation_, incarnation);
  if (earlier != incarnation) {
    verified_ = false;
    next_pass_ = {};
    has_vouched_ = false;
    // It may have acknowledged these and lost them, so they get no more time.
    pairing_.fresh.clear();
  }
  if (!has_vouched_) {
    await_turn();
  }
}

void PartnerWatch::on_close() {
  if (asked_) {
    note_failure();
  }
  if (awake_) {
    gone_ = true;
    owes_since_ = owes_since_.value_or(world_.now());
    forget_question();
  }
}

void PartnerWatch::forget_question() {
  asked_.reset();
  passing_for_.reset();
  unclear_.clear();
  to_restore.clear();
  sought = {};
}

bool PartnerWatch::on_compared(const Compared& answer, BlobTest is_last_copy_of_a_page, OnSought on_sought) {
  if (!asked_ || !are_places_in(answer.differing, asked_->digests.size()) ||
      !are_places_in(answer.lacking, asked_->blobs.size())) {
    return false;
  }
  const Compare question = *std::exchange(asked_, std::nullopt);
  if (!answer.from) {
    on_close();
    return true;
  }
  if (silence() > Duration::zero()) {
    // It may have found other partners meanwhile, and a pass reminds it of this one.
    next_pass_ = {};
  }
  gone_ = false;
  has_answered_in_turn_ = asked_at_ + linger >= turn_ends_;
  owes_since_.reset();
  takes_blobs_ = answer.takes_blobs;
  takes_last_copies_ = answer.takes_last_copies;
  refuses_since_ = takes_blobs_ ? std::nullopt : std::optional(refuses_since_.value_or(world_.now()));
  note_incarnation(answer.from->incarnation);
  has_vouched_ = question.has_shown_all == incarnation_ && question.is_settled_without == terms_;

  for (const uint32_t place : answer.differing) {
    const InventoryDigest& digest = question.digests[place];
    std::ranges::copy(pairing_.blobs.list(digest.first, digest.last), std::back_inserter(unclear_));
  }
  const size_t lacked = pairing_.lacking.size();
  for (uint32_t place = 0; place < question.blobs.size(); ++place) {
    const bool lacks = std::ranges::binary_search(answer.lacking, place);
    judge(question.blobs[place], lacks, is_last_copy_of_a_page);
    if (sought.erase(question.blobs[place])) {
      on_sought(question.blobs[place], !lacks);
    }
  }
  making_progress_ = pairing_.lacking.size() != lacked || to_restore.size() == lacking_per_question;
  if (passing_for_ && !pass_from_ && unclear_.empty()) {
    verified_ = verified_ || passing_for_ == incarnation_;
    passing_for_.reset();
  }
  return true;
}

void PartnerWatch::judge(const BlobId& id, bool lacks, BlobTest is_last_copy_of_a_page) {
  if (!pairing_.blobs.contains(id)) {
    return;
  }
  const auto fresh = pairing_.fresh.find(id);
  // A dump's writer sends no second copy.
  if (lacks && fresh != pairing_.fresh.end() && !DumpSeries::of(id) && ++fresh->second < fresh_rounds) {
    return;
  }
  pairing_.fresh.erase(id);
  if (!lacks) {
    pairing_.note_shown(id);
  } else if (!pairing_.lacking.insert(id) && restoring == 0 && to_restore.size() < lacking_per_question &&
             (takes_blobs_ || (takes_last_copies_ && is_last_copy_of_a_page(id)))) {
    to_restore.push_back(id);
  }
}

Instant PartnerWatch::next_round() const {
  const bool is_idle = has_vouched_ && !gone_ && pairing_.fresh.empty() && pairing_.lacking.empty();
  return last_round_ + (is_idle ? idle_round_interval_ : round_interval);
}

bool PartnerWatch::has_urgent_work() const {
  const bool can_restore = !pairing_.lacking.empty() && to_restore.empty() && restoring == 0;
  return !gone_ && incarnation_ &&
         (passing_for_ || world_.now() >= next_pass_ || !sought.empty() || (can_restore && making_progress_));
}

void PartnerWatch::add_pass_work(Compare& question) {
  if (!passing_for_ && incarnation_ && !gone_ && world_.now() >= next_pass_) {
    passing_for_ = incarnation_;
    pass_from_ = BlobId{};
    next_pass_ = world_.now() +
                 std::max<Duration>(least_pass_interval, pass_interval_per_blob * pairing_.blobs.size());
  }
  while (passing_for_ && pass_from_ && unclear_.empty() && question.digests.size() < max_compared_digests) {
    const InventoryDigest digest = digest_of(pairing_.blobs, *pass_from_, highest_blob_id, max_digest_blobs);
    pass_from_ = digest.count < max_digest_blobs ? std::nullopt : name_after(digest.last);
    if (digest.count > 0) {
      question.digests.push_back(digest);
    }
  }
  while (!unclear_.empty() && question.blobs.size() < unclear_per_question) {
    question.blobs.push_back(unclear_.front());
    unclear_.pop_front();
  }
}

void PartnerWatch::add_fresh(Compare& question) {
  auto fresh = pairing_.fresh.begin();
  for (size_t count = 0; count < fresh_per_question && fresh != pairing_.fresh.end(); ++count, ++fresh) {
    question.blobs.push_back(fresh->first);
  }
}

void PartnerWatch::add_lacking(Compare& question) {
  const size_t count = std::min(lacking_per_question, pairing_.lacking.size());
  std::vector<BlobId> ids = pairing_.lacking.list(lacking_from_, highest_blob_id, count);
  std::ranges::copy(pairing_.lacking.list({}, highest_blob_id, count - ids.size()), std::back_inserter(ids));
  question.blobs.insert(question.blobs.end(), ids.begin(), ids.end());
  lacking_from_ = ids.empty() ? BlobId{} : name_after(ids.back()).value_or(BlobId{});
}

Instant PartnerWatch::step(const std::function<Compare()>& opening) {
  const Instant now = world_.now();
  if (asked_ && now - asked_at_ > redial_silence) {
    asked_at_ = now;
    world_.close(peer_);
  }
  const bool round_is_due = now >= next_round();
  if (asked_ || !(round_is_due || has_urgent_work()) || !world_.is_open(peer_)) {
    return round_is_due ? never : next_round();
  }
  Compare& question = asked_.emplace(opening());
  question.has_shown_all =
      verified_ && pairing_.lacking.empty() && pairing_.draining.empty() ? incarnation_ : std::nullopt;
  question.is_settled_without = terms_;
  add_pass_work(question);
  std::ranges::copy(sought.list({}, highest_blob_id, unclear_per_question - question.blobs.size()),
                    std::back_inserter(question.blobs));
  if (round_is_due) {
    last_round_ = now;
    add_fresh(question);
  }
  if (to_restore.empty() && restoring == 0) {
    add_lacking(question);
  }
  world_.send(peer_, question);
  asked_at_ = now;
  owes_since_ = owes_since_.value_or(now);
  return next_round();
}

}  // namespace pluck
