// Storage nodes on simulated disks, and a client of theirs.
#pragma once

#include <gtest/gtest.h>

#include "blob/blob_store.h"
#include "format/page.h"
#include "format/storage_messages.h"
#include "storage/storage_node.h"
#include "support/sim_bookmark_store.h"
#include "support/sim_config.h"
#include "support/sim_disk.h"
#include "support/sim_world.h"

namespace pluck {

/// A cluster in its first era.
inline Lineage lineage_of(uint64_t era = 1) {
  Lineage lineage;
  lineage.begin({.id = EraId{era}, .first_run = RunNumber{1}});
  return lineage;
}
inline BlobLabel pack_of(uint32_t run, const Lineage& lineage = lineage_of()) {
  return {.run = RunNumber{run}, .epoch = Epoch{1}, .run_id = lineage.id_of(RunNumber{run})};
}
inline BlobLabel page_at(uint64_t epoch, uint64_t number, BlobKind kind = BlobKind::page) {
  return {kind, {}, Epoch{epoch}, PageNumber{number}};
}

/// A BlobStore that also collects the nodes' reports.
class StorageClient final : public Machine {
 public:
  StorageClient(SimWorld& own_world, std::unique_ptr<BlobStore> store)
      : world(own_world), blobs(std::move(store)) {
    world.run(*this);
  }
  ~StorageClient() override { world.crash(); }

  void on_open(Peer peer) override { blobs->on_open(peer); }
  void on_close(Peer peer) override { blobs->on_close(peer); }
  bool on_message(Peer peer, const Message& message) override {
    return dispatch<Report>(message, [&](Report got) { report = std::move(got); }) ||
           blobs->on_message(peer, message);
  }
  Instant step() override {
    if (orders) {
      blobs->announce(*orders);
    }
    return blobs->step();
  }

  SimWorld& world;
  std::unique_ptr<BlobStore> blobs;
  std::optional<Report> report;
  std::optional<StorageOrders> orders;  ///< It gives them as a leader does.
};

class SimulatedStorage {
 public:
  struct Blob {
    Bytes bytes;
    std::optional<BlobRef> ref;  ///< Once it is acknowledged.
    Duration took{};
  };

  /// `hosts` has one letter for each node.
  explicit SimulatedStorage(std::string_view hosts = "abc", uint64_t seed = 1, uint64_t quota = 0)
      : SimulatedStorage(configure(hosts, quota), seed) {}
  /// Only its storage nodes run. The calls below take their numbers within that role.
  explicit SimulatedStorage(Config cluster, uint64_t seed = 1)
      : loop(seed),
        config(std::move(cluster)),
        network(loop, config),
        machines_(config.nodes_of(Role::storage).size()) {
    network.on_rejected = [](NodeId, NodeId, const Message& message) { ADD_FAILURE() << message.kind; };
    for (uint32_t node = 0; node < machines_.size(); ++node) {
      disks.emplace_back(loop);
      start(node);
    }
    leader = new_client();
    leader->orders = {lineage_of()};
    observer_ = new_client();
    client = new_client();
    loop.run_for(1s);
  }

  uint32_t size() const { return disks.size(); }
  NodeId id(uint32_t node) const { return config.nodes_of(Role::storage)[node].id; }
  SimWorld& world(uint32_t node) const { return network.world(id(node)); }
  std::unique_ptr<StorageClient> new_client(ReadSettings reading = {}) {
    SimWorld& life = network.start(network.add_client());
    return std::make_unique<StorageClient>(life, BlobStore::create(life, config, reading));
  }
  std::unique_ptr<StorageClient> new_builder(uint32_t index) {
    const Node& builder = config.nodes_of(Role::builder)[index];
    SimWorld& life = network.start(builder.id);
    return std::make_unique<StorageClient>(life, BlobStore::create_for_builder(life, config, builder));
  }

  void start(uint32_t node) {
    SimWorld& life = network.start(id(node));
    disks[node].mount(life);
    bookmarks[node].mount(life);
    machines_[node] = make_storage_node(life, disks[node], bookmarks[node], config, config.node(id(node)));
    life.run(*machines_[node]);
  }
  /// Calls `change` while the node is down.
  void restart(uint32_t node, const std::function<void(SimDisk&)>& change = [](SimDisk&) {}) {
    world(node).crash();
    change(disks[node]);
    start(node);
  }

  Blob& start_put(const BlobLabel& label, size_t size) {
    Buffer bytes(size);
    std::ranges::generate(bytes.span(), [state = loop.random().next()]() mutable {
      state = state * 6364136223846793005U + 1;
      return static_cast<std::byte>(state >> 56);
    });
    // A folder that has lost its stamp is known by this.
    const Bytes header =
        encode(PageHeader{.state = {.lineage = leader->orders.value().lineage}}, stored_version);
    if (label.kind != BlobKind::pack && size > header.size()) {
      std::ranges::copy(header.view(), bytes.data());
    }
    Blob& blob = blobs.emplace_back(Blob{bytes.share()});
    client->blobs->put(label, {blob.bytes}, [this, &blob, began = loop.elapsed()](BlobRef ref) {
      blob.ref = ref;
      blob.took = loop.elapsed() - began;
    });
    client->world.wake();
    return blob;
  }
  Blob& put(const BlobLabel& label, size_t size = 5000) {
    Blob& blob = start_put(label, size);
    EXPECT_TRUE(loop.run_until([&] { return blob.ref.has_value(); }));
    return blob;
  }
  void put_many(size_t count, size_t size = 5000, uint32_t run = 1) {
    for (size_t i = 0; i < count; ++i) {
      start_put(i % 4 == 0 ? page_at(1, blobs.size() + 1) : pack_of(run), size);
    }
    EXPECT_TRUE(loop.run_until([&] { return all_acknowledged(); }));
  }
  bool all_acknowledged() const {
    return std::all_of(blobs.rbegin(), blobs.rend(), [](const Blob& blob) { return blob.ref.has_value(); });
  }

  /// Makes a call of the client's store, and waits for its callback.
  template <class T, class Call>
  T await(Call call) {
    std::optional<T> result;
    call(*client->blobs, [&](T got) { result = std::move(got); });
    client->world.wake();
    PLUCK_CHECK(loop.run_until([&] { return result.has_value(); }));
    return *result;
  }
  Result<Bytes> get(const Blob& blob) {
    return await<Result<Bytes>>([&](BlobStore& store, auto done) { store.get(blob.ref.value(), done); });
  }
  bool reads_back(const Blob& blob) {
    const Result<Bytes> bytes = get(blob);
    return bytes && bytes->text() == blob.bytes.text();
  }
  size_t copies_of(const Blob& blob) {
    using Nodes = std::vector<StorageId>;
    return await<Nodes>([&](BlobStore& store, auto done) { store.find_copies(blob.ref.value(), done); })
        .size();
  }
  PageSurvey survey(StorageId node) {
    return await<PageSurvey>([&](BlobStore& store, auto done) { store.survey(node, done); });
  }
  void release(uint32_t run) { next_orders().released.add({RunNumber{run}, RunNumber{run + 1}}); }
  void retire(uint32_t node) { next_orders().retired.emplace_back(node); }
  /// For the caller to change. The leader gives them once the loop runs.
  StorageOrders& next_orders() {
    leader->world.wake();
    ++leader->orders->as_of.page;
    return *leader->orders;
  }

  /// Where the blob's bytes lie on a disk, judged without the product's help.
  std::byte* find_on_disk(uint32_t node, const Blob& blob) {
    for (auto& [name, file] : disks[node].files) {
      if (void* found = ::memmem(file.bytes.data(), file.synced, blob.bytes.data(), blob.bytes.size())) {
        return static_cast<std::byte*>(found);
      }
    }
    return nullptr;
  }
  /// Whether the blob is synced on two disks, leaving out those of `lost`.
  bool is_on_two_disks(const Blob& blob, std::optional<uint32_t> lost = std::nullopt) {
    size_t copies = 0;
    for (uint32_t node = 0; node < size(); ++node) {
      copies += node != lost && find_on_disk(node, blob) != nullptr ? 1 : 0;
    }
    return copies >= 2;
  }
  bool all_on_two_disks(std::optional<uint32_t> lost = std::nullopt) {
    return std::ranges::all_of(blobs, [&](const Blob& blob) { return is_on_two_disks(blob, lost); });
  }

  Report report(uint32_t node) {
    const Peer peer = peer_of(id(node));
    PLUCK_CHECK(loop.run_until([&] { return observer_->world.is_open(peer); }));
    observer_->report.reset();
    observer_->world.send(peer, AskReport{});
    loop.run_until([&] { return observer_->report || !observer_->world.is_open(peer); });
    return observer_->report ? *observer_->report : report(node);
  }
  std::optional<double> metric(uint32_t node, std::string_view name) {
    const std::vector<Metric> metrics = report(node).metrics;
    const auto found = std::ranges::find(metrics, name, &Metric::name);
    return found == metrics.end() ? std::nullopt : std::optional(found->value);
  }
  /// Over the nodes that run, or nothing if one of them leaves it out.
  std::optional<double> total(std::string_view name) {
    std::optional<double> sum = 0;
    for (uint32_t node = 0; node < size(); ++node) {
      const std::optional<double> value =
          world(node).alive() && !world(node).paused() ? metric(node, name) : 0;
      sum = sum && value ? std::optional(*sum + *value) : std::nullopt;
    }
    return sum;
  }
  std::optional<double> single_copies() { return total("single_copy_blobs"); }

  /// For conditions that run the loop themselves.
  bool within(Duration limit, const std::function<bool()>& holds) {
    for (const Duration end = loop.elapsed() + limit; loop.elapsed() < end; loop.run_for(limit / 50)) {
      if (holds()) {
        return true;
      }
    }
    return false;
  }

  SimLoop loop;
  Config config;
  SimNetwork network;
  std::deque<SimDisk> disks;
  std::map<uint32_t, SimBookmarkStore> bookmarks;
  std::deque<Blob> blobs;
  std::unique_ptr<StorageClient> leader;
  std::unique_ptr<StorageClient> client;

 private:
  static Config configure(std::string_view hosts, uint64_t quota) {
    Config made{.storage_quota_bytes = quota, .nodes = sim_nodes({{Role::storage, hosts.size()}})};
    for (Node& node : made.nodes) {
      node.host = hosts[node.index];
    }
    return made;
  }

  std::vector<std::unique_ptr<Machine>> machines_;
  std::unique_ptr<StorageClient> observer_;
};

}  // namespace pluck
