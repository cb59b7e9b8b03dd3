#include "dump/share_census.h"

#include <ranges>

namespace pluck {
namespace {

/// As long as the leader bears with a silent storage node before it doubts its copies.
constexpr Duration answer_life = 1s;
/// A round over all nodes takes a connection to each, so they are rarer in a large cluster.
constexpr Duration wide_interval_per_node = 10ms;

}  // namespace

ShareCensus::ShareCensus(World& world, DumpStores& stores, DumpSeries series, uint32_t readout)
    : world_(world), stores_(stores), series_(series), readout_(readout) {}

Instant ShareCensus::step(Duration interval) {
  const Instant now = world_.now();
  if (asked_at_ != Instant{} && now < asked_at_ + interval) {
    return asked_at_ + interval;
  }
  asked_at_ = now;
  if (readout_ < stores_.places().size()) {
    include(stores_.places()[readout_].first);
    include(stores_.places()[readout_].second);
  }
  const bool asks_all = now >= next_wide_round_ && std::exchange(is_wide_, false);
  if (asks_all) {
    next_wide_round_ = now + wide_interval_per_node * stores_.size();
  }
  for (StorageId node; node.value < stores_.size(); ++node) {
    if (asks_all || (nodes_.contains(node) && nodes_[node].is_regular)) {
      ask(node, nodes_[node]);
    }
  }
  return now + interval;
}

void ShareCensus::ask(StorageId node, Witness& witness) {
  if (!witness.is_reached) {
    ask_by_detour(node, witness);
  }
  if (std::exchange(witness.is_asked, true)) {
    return;
  }
  const auto on_answer = [&witness, at = world_.now()](const std::optional<ShareHeld>& held, const Bytes&) {
    witness.is_asked = false;
    witness.is_reached = held.has_value();
    witness.is_reached_by_detour = witness.is_reached_by_detour && !held;
    if (!witness.is_reached_by_detour) {
      note(witness, at, held);
    }
  };
  stores_.questions().call<ShareHeld>(node, AskShare{0, series_, readout_}, {}, lifetime_.guard(on_answer));
}

void ShareCensus::ask_by_detour(StorageId node, Witness& witness) {
  if (witness.is_asked_by_detour) {
    return;
  }
  std::vector<StorageId> reached;
  for (const auto& [other, each] : nodes_) {
    if (each.is_reached && each.last) {
      reached.push_back(other);
    }
  }
  const auto on_answer = [&witness, at = world_.now()](const std::optional<ShareHeldVia>& via, const Bytes&) {
    witness.is_asked_by_detour = false;
    if (!witness.is_reached) {
      witness.is_reached_by_detour = via && via->held;
      witness.failed_detours += witness.is_reached_by_detour ? 0 : 1;
      note(witness, at, via ? via->held : std::nullopt);
    }
  };
  if (reached.empty()) {
    on_answer(std::nullopt, {});
    return;
  }
  witness.is_asked_by_detour = true;
  stores_.detours().call<ShareHeldVia>(reached[witness.failed_detours % reached.size()],
                                       AskShareVia{0, node, series_, readout_}, {},
                                       lifetime_.guard(on_answer));
}

/// The two ways may overtake each other, and answers to one round count once.
void ShareCensus::note(Witness& witness, Instant asked_at, const std::optional<ShareHeld>& held) {
  if (witness.last && asked_at <= witness.last->asked_at) {
    return;
  }
  witness.tried_at = std::max(witness.tried_at, asked_at);
  witness.is_regular = witness.is_regular || (held && !held->blobs.empty());
  witness.before = std::exchange(witness.last, held ? std::optional(Answer{asked_at, *held}) : std::nullopt);
}

RangeSet<BlobId> ShareCensus::with_two_copies() const {
  std::map<uint32_t, RangeSet<BlobId>> by_domain;
  for (const auto& [node, witness] : nodes_) {
    if (witness.last && witness.last->held.counts && !stores_.is_retired(node) &&
        world_.now() < witness.last->asked_at + answer_life) {
      by_domain[stores_.domain_of(node)].add(witness.last->held.blobs);
    }
  }
  RangeSet<BlobId> once;
  RangeSet<BlobId> twice;
  for (const auto& [domain, blobs] : by_domain) {
    twice.add(once & blobs);
    once.add(blobs);
  }
  return twice;
}

RangeSet<BlobId> ShareCensus::lost(const RangeSet<BlobId>& blobs, Instant since) const {
  if (first_unaccounted()) {
    return {};
  }
  RangeSet<BlobId> unseen = blobs;
  for (const auto& [node, witness] : nodes_) {
    for (const std::optional<Answer>* answer : {&witness.last, &witness.before}) {
      if (!stores_.is_gone(node) && !(*answer && (*answer)->held.is_sure && (*answer)->asked_at > since)) {
        return {};
      }
      if (*answer) {
        unseen = unseen - (*answer)->held.blobs;
      }
    }
  }
  return unseen;
}

bool ShareCensus::misses(const BlobRef& blob, Instant synced_at) const {
  return nodes_.at(blob.first_copy).tried_at > synced_at &&
         std::ranges::none_of(nodes_ | std::views::values, [&](const Witness& witness) {
           return witness.last && witness.last->held.blobs.contains(blob.id);
         });
}

std::vector<BlobId> ShareCensus::heads() const {
  std::vector<BlobId> heads;
  for (const auto& [node, witness] : nodes_) {
    if (!witness.last) {
      continue;
    }
    for (const Range<BlobId> names : witness.last->held.blobs.ranges) {
      if (const BlobId last{names.end.writer, names.end.serial - 1};
          series_.manifests_of(readout_).contains(last)) {
        heads.push_back(last);
      }
    }
  }
  std::ranges::stable_sort(heads, std::greater(), DumpSeries::count_of);
  return heads;
}

std::optional<StorageId> ShareCensus::first_unaccounted() const {
  for (StorageId node; node.value < stores_.size(); ++node) {
    const auto found = nodes_.find(node);
    const bool is_sure = found != nodes_.end() && found->second.last && found->second.last->held.is_sure;
    if (!is_sure && !stores_.is_gone(node)) {
      return node;
    }
  }
  return std::nullopt;
}

void ShareCensus::read_manifest(const BlobId& id, const ManifestCallback& done) {
  std::vector<StorageId> holders;
  for (const auto& [node, witness] : nodes_) {
    if (witness.last && witness.last->held.blobs.contains(id)) {
      holders.push_back(node);
    }
  }
  if (holders.empty()) {
    done(std::nullopt);
    return;
  }
  const StorageId node = holders[reads_++ % holders.size()];
  const bool awaits_copy = holders.size() == 1 && readout_ < stores_.places().size();
  const DumpPlace place =
      awaits_copy ? stores_.places()[readout_] : DumpPlace{holders.front(), holders.back()};
  const StorageId other = node == place.second ? place.first : place.second;
  const auto on_answer = [=](const std::optional<BlobFound>& answer, const Bytes& bytes) {
    Result<DumpManifest> manifest = parse_dump_manifest(bytes.view());
    if (answer && answer->found == StorageOutcome::yes && manifest) {
      done({{BlobRef{id, bytes.size(), checksum(bytes.view()), node, other}, std::move(*manifest)}});
    } else {
      done(std::nullopt);
    }
  };
  stores_.questions().call<BlobFound>(node, GetWholeBlob{0, id}, {}, lifetime_.guard(on_answer));
}

}  // namespace pluck
