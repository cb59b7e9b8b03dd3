#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "format/storage_messages.h"
#include "net/world.h"
#include "storage/inventory.h"

namespace pluck {

/// The digest of the blobs from `from` on, up to `last` and at most `limit` of them.
InventoryDigest digest_of(const BlobSet& blobs, BlobId from, BlobId last, uint32_t limit);

/// Finds out which of this node's blobs one partner cannot show, and keeps Pairing::lacking up to date.
///
/// Each new blob is asked about once, by name. The partner's yes holds for as long as its incarnation does,
/// which changes whenever it restarts or loses something. Then, and now and again anyway, a pass goes over
/// all blobs by digest, and asks by name only where digests differ. So the steady cost is a few bytes for
/// each new blob.
///
/// A watch sleeps, without a connection, while this node shares no blob with the partner and has no other use
/// for it. It wakes once for each new incarnation of either, so that both know that they share none.
class PartnerWatch {
 public:
  PartnerWatch(World& world, Peer peer, Pairing& pairing);

  Peer peer() const { return peer_; }
  /// For how long it has owed an answer. Zero only if it is not silent.
  Duration silence() const;
  /// For how long it has said that it takes no blobs.
  Duration refusal() const;
  /// For how long it has kept failing to store blobs that it offered to take, or leaving questions
  /// unanswered. A blob that sticks on its way holds up the next question.
  Duration failure() const;
  void note_failure();
  bool takes_blobs() const { return takes_blobs_ && silence() == Duration::zero(); }
  /// As in Compared.
  bool takes_last_copies() const { return takes_last_copies_ && silence() == Duration::zero(); }
  /// Whether a whole pass has been made since its incarnation last changed.
  bool is_verified() const { return verified_; }

  bool is_awake() const { return awake_; }
  /// Keeps the watch awake for a few seconds.
  void wake();
  /// Asks for a turn, as the watch itself does when either node has a new incarnation.
  void await_turn() { awaits_turn_ = true; }
  bool awaits_turn() const { return awaits_turn_ || (!has_vouched_ && silence() == Duration::zero()); }
  /// Wakes it too, but lets end_turn() cut that short.
  void take_turn();
  bool has_turn() const { return world_.now() < turn_ends_; }
  /// Has it fall asleep at the next tend(), if it is awake only for its turn and both know all that they
  /// must.
  void end_turn();
  /// Dials, hangs up, wakes or falls asleep, as is due. Call it several times a second, with the number of
  /// nodes that this one shares blobs with.
  void tend(size_t partners);
  /// What to say as Compare::is_settled_without. The partner hears of each change.
  void vouch_under(const std::optional<std::vector<StorageId>>& terms);

  /// Blobs that it has twice said that it lacks. More are asked about once these are gone.
  std::deque<BlobId> to_restore;
  size_t restoring = 0;
  /// Blobs that it is no partner for, but may have. It is asked about each once, unless it goes first.
  BlobSet sought;
  DiskLoad load = DiskLoad::some;  ///< As of the last blob that it was sent.
  // Compare::has_shown_all and is_settled_without, from its latest question.
  std::optional<uint64_t> vouches_for;
  std::optional<std::vector<StorageId>> is_settled_without;

  void note_incarnation(uint64_t incarnation);
  void on_close();
  using BlobTest = absl::FunctionRef<bool(const BlobId&)>;
  using OnSought = absl::FunctionRef<void(const BlobId&, bool has_it)>;
  /// False if the answer makes no sense.
  bool on_compared(const Compared& answer, BlobTest is_last_copy_of_a_page, OnSought on_sought);
  /// `opening` gives what the questions to all partners have in common.
  Instant step(const std::function<Compare()>& opening);

 private:
  void get_up();
  Instant next_round() const;
  bool has_urgent_work() const;
  void forget_question();
  void add_pass_work(Compare& question);
  void add_fresh(Compare& question);
  void add_lacking(Compare& question);
  void judge(const BlobId& id, bool lacks, BlobTest is_last_copy_of_a_page);

  World& world_;
  Peer peer_;
  Pairing& pairing_;

  bool awake_ = false;
  bool awaits_turn_ = false;
  bool has_answered_in_turn_ = false;
  Instant awake_until_{};
  Instant turn_ends_{};
  bool has_vouched_ = false;  ///< Whether it has answered a question with Compare::has_shown_all.
  std::optional<std::vector<StorageId>> terms_;

  std::optional<Compare> asked_;
  Instant asked_at_{};
  Instant last_round_{};
  Duration idle_round_interval_{};
  std::optional<Instant> owes_since_;
  bool gone_ = false;  ///< Its connection has closed, and it has not answered since.
  bool takes_blobs_ = false;
  bool takes_last_copies_ = false;
  std::optional<Instant> refuses_since_;
  Instant fails_since_{};
  Instant fails_until_{};

  std::optional<uint64_t> incarnation_;
  bool verified_ = false;
  Instant next_pass_{};
  std::optional<uint64_t> passing_for_;  ///< The incarnation at the start of the pass that is under way.
  std::optional<BlobId> pass_from_;      ///< Nothing once all digests have been sent.
  std::deque<BlobId> unclear_;           ///< Blobs under digests that differed.
  BlobId lacking_from_;
  bool making_progress_ = false;
};

}  // namespace pluck
