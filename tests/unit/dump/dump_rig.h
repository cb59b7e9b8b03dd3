// Readout and storage nodes in the simulator, with a stand-in for the leader that orders one share.
#pragma once

#include "format/dump_messages.h"
#include "format/piece_store.h"
#include "format/readout_messages.h"
#include "format/samples_by_link.h"
#include "readout/readout_node.h"
#include "unit/ring/heap_rings.h"
#include "unit/storage/simulated_storage.h"

namespace pluck {

/// readout-0 has the links 0 to 3, and shares a host with storage-0. readout-1 only ever stands in for it.
inline Config dump_config(uint32_t storage_nodes = 3) {
  Config config{.detector = {.modules = 4, .links_per_module = 2, .channels = 3, .sample_period = 1ms},
                .buffer = 4s,
                .hold = 2s,
                .nodes = sim_nodes({{Role::link, 2}, {Role::readout, 2}, {Role::storage, storage_nodes}})};
  config.nodes[4].host = config.nodes[2].host;
  return config;
}

class DumpRig final : public SimulatedStorage, private Machine {
 public:
  explicit DumpRig(uint64_t seed = 1, Config cluster = dump_config())
      : SimulatedStorage(std::move(cluster), seed),
        rings_(config),
        holds_(HoldLayout(config, rings_.layout)),
        hold_memory_(holds_.layout().size),
        other_rings_(rings_.memory),
        other_holds_(hold_memory_),
        orderer_(network.start(network.add_client())) {
    holds_.replace({hold_memory_});
    rings_.writers_holds = &holds_;
    for (const uint32_t index : {0U, 1U}) {
      start_readout(index);
      orderer_.dial(readout_id(index));
    }
    orderer_.run(*this);
    write_links(sample_in(0s));
    loop.run_for(config.ring_length() + 1s);
  }
  ~DumpRig() override { orderer_.crash(); }

  SampleIndex sample_in(Duration time) const { return config.detector.sample_from(loop.clock() + time); }
  SimWorld& readout() { return network.world(readout_id(0)); }
  void start_readout(uint32_t index = 0) {
    SimWorld& life = network.start(readout_id(index));
    readouts_[index] =
        make_readout_node(life, config, config.node(readout_id(index)),
                          index == 0 ? rings_.memory : other_rings_, index == 0 ? hold_memory_ : other_holds_)
            .value();
    life.run(*readouts_[index]);
  }
  /// Of the host of readout-0.
  void cut_power() {
    readout().power_off();
    world(0).power_off();
    disks[0].lose_power();
    silent = {0, 1, 2, 3};
    std::ranges::fill(rings_.memory, std::byte{0});
    std::ranges::fill(hold_memory_, std::byte{0});
    share.reset();
  }
  void restore_power() {
    silent.clear();
    start(0);
    start_readout();
  }

  void note_repeated(SampleRange range) { holds_.layout().repeated.in(hold_memory_).front() = range; }

  /// Adds a window, by times from now.
  SampleRange order(Duration begin, Duration end, LinkRange links = {LinkId{0}, LinkId{4}}) {
    const SampleRange window{sample_in(begin), sample_in(end)};
    wanted.add({{{links}}, window});
    ends_at_ = std::max(ends_at_, loop.clock() + end);
    first_serial_ = serial_ + 1;
    share.reset();
    next_order_ = {};
    orderer_.wake();
    return window;
  }
  bool gets_written() {
    return loop.run_until([this] { return share && share->is_written; }, 120s);
  }
  bool gets_two_copies(Duration limit = 120s) {
    share.reset();
    return loop.run_until([this] { return share && share->contents; }, limit);
  }

  /// Reads the share as it was last reported. Each wanted sample must be right or a gap, and never both, and
  /// each blob must be synced on two disks. Returns the gaps.
  std::vector<Gap> check() {
    const ShareContents contents = share.value().contents.value();
    SamplesByLink found;
    EXPECT_TRUE(contents.manifests.empty() || twin_after(contents.manifests, contents.manifests[0].blob.id));
    for (const ManifestRef& head : contents.manifests) {
      const DumpManifest manifest = check_manifest(head.blob, found);
      for (const EarlierManifest& earlier : manifest.earlier) {
        EXPECT_EQ(check_manifest(earlier.blob, found).own_range(), earlier.range);
      }
    }
    SamplesByLink missing;
    for (const Gap& gap : contents.gaps) {
      missing.add(gap.link, gap.range);
      if (first_link_lag > 0 && gap.range.size() == 1) {
        found.remove({{{{gap.link, gap.link + 1}}}, gap.range});  // It marks a second pass.
      }
    }
    EXPECT_TRUE(contents.has_more_gaps || wanted - found == missing);
    return contents.gaps;
  }

  SamplesByLink wanted;
  std::optional<ShareReport> share;
  std::vector<StorageId> drained;
  uint64_t speed = 0;
  std::set<uint32_t> silent;   ///< Links.
  Duration lag{};              ///< Of all links.
  int64_t first_link_lag = 0;  ///< In samples, beyond that.
  Duration leaders_lead{};
  bool is_led = true;
  bool is_given_up = false;  ///< Then readout-1 has the order.
  uint32_t most_gaps = 1000;
  std::vector<SampleRange> kept;  ///< What the Keep claims of module 0.
  std::optional<Fetched> fetched;
  void fetch(Piece piece) { orderer_.send(peer_of(readout_id(0)), Fetch{.pieces = {std::move(piece)}}); }

 private:
  NodeId readout_id(uint32_t index) const { return config.nodes_of(Role::readout)[index].id; }

  void write_links(SampleIndex from) {
    loop.after(10ms, [this, from] {
      const SampleIndex to = std::max(from, sample_in(-lag));
      for (uint32_t link = 0; link < rings_.layout.links.size(); ++link) {
        if (!silent.contains(link)) {
          const int64_t behind = link == 0 ? first_link_lag : 0;
          rings_.write(link, {from - behind, to - behind});
        }
      }
      write_links(to);
    });
  }

  Bytes check_blob(const BlobRef& ref) {
    const Bytes bytes = get({.ref = ref}).value();
    EXPECT_TRUE(is_on_two_disks({bytes}));
    return bytes;
  }

  DumpManifest check_manifest(const BlobRef& ref, SamplesByLink& found) {
    DumpManifest manifest = parse_dump_manifest(check_blob(ref).view()).value();
    for (const auto& [stretch, pack] : manifest.packs) {
      const Bytes bytes = check_blob(pack.blob);
      const auto index = decode<PackIndex>(bytes.view().last(pack.index_size)).value();
      EXPECT_EQ(checksum(bytes.view().last(pack.index_size)), pack.index_checksum);
      const Bytes samples = restore_pieces(index.pieces, bytes.view().first(pack.index_range().begin),
                                           PieceCoding::of(config.detector))
                                .value();
      std::vector<std::byte> expected;
      for (const StoredPiece& piece : index.pieces) {
        EXPECT_TRUE(for_each_span(piece.piece, piece.contents, config.detector, [&](const PieceSpan& span) {
          std::ranges::copy(true_samples(config, span.link, span.range), std::back_inserter(expected));
          found.add(span.link, span.range);
        }));
      }
      EXPECT_TRUE(std::ranges::equal(samples.view(), expected));
    }
    return manifest;
  }

  bool on_message(Peer peer, const Message& message) override {
    dispatch<Fetched>(message, [this](Fetched got) { fetched = std::move(got); });
    dispatch<DumpReports>(message, [&](const DumpReports& reports) {
      speed = peer == peer_of(readout_id(0)) ? reports.speed : speed;
      if (!reports.shares.empty() && reports.serial >= first_serial_) {
        share = reports.shares.front();
      }
    });
    return true;
  }

  Instant step() override {
    if (orderer_.now() < next_order_) {
      return next_order_;
    }
    next_order_ = orderer_.now() + 100ms;
    for (uint32_t index = 0; index < 2 && is_led; ++index) {
      DumpOrders orders{lineage_of().position({Epoch{1}}), ++serial_, {}, leader->orders->retired, drained};
      if (!wanted.empty() && (index == 1) == is_given_up) {
        const BlobLabel label = pack_of(1);
        DumpOrder& order = orders.orders.emplace_back(
            DumpOrder{.share = {volume_id(label.run, first_dump_volume), label.run_id},
                      .has_rings = !is_given_up,
                      .ends_in = ends_at_ - loop.clock() - leaders_lead,
                      .most_gaps = most_gaps});
        for (const auto& [link, samples] : wanted.sets()) {
          order.wanted.push_back({{link, link + 1}, samples.ranges});
        }
      }
      orderer_.send(peer_of(readout_id(index)), Keep{Epoch{1}, serial_, TriggerId{1}, {{ModuleId{0}, kept}}});
      orderer_.send(peer_of(readout_id(index)), orders);
    }
    return next_order_;
  }

  HeapRings rings_;
  CurrentHolds holds_;
  std::vector<std::byte> hold_memory_;
  std::vector<std::byte> other_rings_;
  std::vector<std::byte> other_holds_;
  std::array<std::unique_ptr<Machine>, 2> readouts_;
  SimWorld& orderer_;
  Instant next_order_{};
  DetectorTime ends_at_;
  uint64_t serial_ = 0;
  uint64_t first_serial_ = 0;
};

}  // namespace pluck
