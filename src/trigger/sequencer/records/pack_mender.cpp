#include "trigger/sequencer/records/pack_mender.h"

#include "log/volumes.h"
#include "log/whole_log.h"

namespace pluck {
namespace {

/// The packs pass through the leader's memory, and its connections for pages.
constexpr size_t most_active = 64;
constexpr uint64_t most_active_bytes = 8U << 20;
constexpr Duration retry_interval = 100ms;
/// Twice as long as repair waits for a silent node.
constexpr Duration patience = 60s;
constexpr Duration memory = 10s;
constexpr size_t most_remembered = 1U << 20;

}  // namespace

PackMender::PackMender(const TriggerContext& context, const LogWriter& log, Budget& budget)
    : world_(context.world),
      blobs_(context.blobs),
      archive_(context.archive),
      log_(log),
      budget_(budget),
      hopeful_at_(world_.now()),
      needed_at_(hopeful_at_) {}

void PackMender::step() {
  doubts_of_lists_.clear();
  may_have_missed_doubts_ = blobs_.may_have_missed_doubts();
  if (cases_.empty()) {
    return;
  }
  // Nothing is saved then anyway, and the node that is out may come back with its copies.
  if (!blobs_.can_store(BlobKind::page)) {
    hopeful_at_ = world_.now();
    return;
  }
  for (; !queued_.empty() && active_ < most_active && active_bytes_ < most_active_bytes;
       queued_.pop_front()) {
    begin(cases_.at(queued_.front()));
  }
  if (active_ == 0 && (world_.now() > needed_at_ + memory || cases_.size() > most_remembered)) {
    cases_ = {};
  }
}

bool PackMender::is_hopeless(Instant waiting_since) const {
  return world_.now() > std::max(waiting_since, hopeful_at_) + patience;
}

Instant PackMender::doubted_at(const BlobRef& pack) const {
  const auto latest_of = [this](const BlobRef& ref) {
    return std::max(blobs_.doubted_at(ref.first_copy), blobs_.doubted_at(ref.second_copy));
  };
  const auto found = cases_.empty() ? cases_.end() : cases_.find(pack.id);
  if (found == cases_.end() || found->second.state != Case::State::mended) {
    return latest_of(pack);
  }
  const Instant latest = latest_of(found->second.ref);
  return latest < found->second.began_at ? Instant::min() : latest;
}

Instant PackMender::doubted_at(const PackList& list) {
  const auto [known, is_new] = doubts_of_lists_.try_emplace(list, Instant::min());
  if (is_new) {
    budget_.spend(list->size());
    for (const PackRef& pack : *list) {
      known->second = std::max(known->second, doubted_at(pack.blob));
    }
  }
  return known->second;
}

RowSet PackMender::in_doubt(std::span<const PackUse> uses, RowSet rows, Instant since) {
  RowSet doubted;
  for (const PackUse& use : blobs_.last_doubt() >= since ? uses : std::span<const PackUse>()) {
    if (use.rows.overlaps(rows - doubted) && doubted_at(use.list) >= since) {
      doubted |= use.rows & rows;
    }
  }
  return doubted;
}

PackMender::Verdicts PackMender::judge(std::span<const PackUse> uses, const Rows& rows, Instant since) {
  if (may_have_missed_doubts_) {
    return {.pending = rows.set()};
  }
  // A released run's packs are meant to be gone.
  if (blobs_.last_doubt() < since || log_.committed_state().released.contains(run_of(rows.front().id))) {
    return {};
  }
  // So are an archived volume's. Its records are inherited if they share a page with a later volume's.
  const std::optional<VolumeId> volume = unarchived_volume_of(log_.state(), rows.front().id);
  if (!volume) {
    return {};
  }
  budget_.spend(1 + uses.size());
  Verdicts verdicts;
  for (const PackUse& use : uses) {
    if (const RowSet own = use.rows & rows.set(); !own.empty() && doubted_at(use.list) >= since) {
      budget_.spend(1 + use.count);
      for (const PackRef& pack : std::span(*use.list).first(use.count)) {
        const Verdict verdict = judge(pack.blob, *volume, since);
        verdicts.pending |= verdict == Verdict::pending ? own : RowSet();
        verdicts.lost |= verdict == Verdict::lost ? own : RowSet();
      }
    }
  }
  verdicts.lost -= verdicts.pending;
  return verdicts;
}

PackMender::Verdict PackMender::judge(const BlobRef& pack, VolumeId volume, Instant since) {
  if (doubted_at(pack) < since) {
    return Verdict::two_copies;
  }
  Case& known = cases_.try_emplace(pack.id, Case{pack, volume}).first->second;
  if (known.state == Case::State::lost) {
    return Verdict::lost;
  }
  needed_at_ = world_.now();
  if (known.state == Case::State::mended ||
      (known.state == Case::State::open && needed_at_ >= known.began_at + retry_interval)) {
    known.state = Case::State::under_way;
    queued_.push_back(pack.id);
  }
  return Verdict::pending;
}

void PackMender::begin(Case& pack) {
  PLUCK_CHECK(pack.state == Case::State::under_way);
  pack.began_at = world_.now();
  ++active_;
  active_bytes_ += pack.ref.size;
  blobs_.find_copies_at_hand(pack.ref,
                             lifetime_.guard(std::bind_front(&PackMender::on_copies, this, pack.ref)));
}

void PackMender::on_copies(const BlobRef& pack, const std::vector<StorageId>& holders) {
  for (const StorageId other : holders) {
    if (blobs_.suffice(holders.front(), other)) {
      end({pack.id, pack.size, pack.checksum, holders.front(), other}, Case::State::mended);
      return;
    }
  }
  if (!holders.empty() && !blobs_.can_store(BlobKind::pack)) {
    end(pack, Case::State::open);
    return;
  }
  const auto on_stored = [this, pack](const std::optional<BlobRef>& stored) {
    end(stored.value_or(pack), stored ? Case::State::mended : Case::State::lost);
  };
  const auto on_read = [this, pack, holders, on_stored](Result<Bytes> bytes) {
    if (!bytes) {
      end(pack, bytes.error().kind == Error::Kind::lost ? Case::State::lost : Case::State::open);
      return;
    }
    const VolumeId volume = cases_.at(pack.id).volume;
    const RunNumber run = run_of(volume);
    const BlobLabel label{.run = run,
                          .epoch = log_.epoch(),
                          .run_id = log_.state().lineage.id_of(run),
                          .volume = number_of(volume)};
    blobs_.add_copies(pack, label, std::move(*bytes), holders, lifetime_.guard(on_stored));
  };
  // After a salvage, the nodes may have freed it for a volume that the log no longer knows (S2).
  blobs_.get(pack, lifetime_.guard([this, pack, on_read](Result<Bytes> bytes) {
    if (is_lost(bytes) && !log_.state().skipped.empty()) {
      archive_.get_forgotten(log_.state(), pack, lifetime_.guard(on_read));
    } else {
      on_read(std::move(bytes));
    }
  }));
}

void PackMender::end(const BlobRef& pack, Case::State state) {
  Case& known = cases_.at(pack.id);
  known.ref = pack;
  known.state = state;
  --active_;
  active_bytes_ -= pack.size;
  if (state != Case::State::open) {
    hopeful_at_ = world_.now();
  }
}

}  // namespace pluck
