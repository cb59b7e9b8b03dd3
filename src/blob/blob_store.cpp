#include "blob/blob_store.h"

#include "blob/blob_reader.h"
#include "blob/blob_writer.h"
#include "blob/holder_watch.h"
#include "blob/leaders_blob_store.h"
#include "blob/page_inquiries.h"
#include "blob/storage_view.h"

namespace pluck {
namespace {

/// Routes calls and events to the writer, the reader, the inquiries and their shared view of the nodes.
class RemoteBlobStore final : public BlobStore {
 public:
  RemoteBlobStore(World& world, const Config& config, ReadSettings reading,
                  std::optional<PartnerOrder> partners, std::vector<StorageId> beside_leader = {})
      : world_(world),
        view_(world, config, std::move(partners), reading.dials_on_demand),
        writer_(world, view_, beside_leader),
        holders_(world, view_, [this](StorageId node) { writer_.on_doubt(node); }),
        reader_(world, view_, reading, std::move(beside_leader)),
        inquiries_(world, view_) {}

  bool owns(Peer peer) const override { return view_.node_of(peer).has_value(); }

  void put(const BlobLabel& label, std::vector<Bytes> parts, std::function<void(BlobRef)> done) override {
    put_pack(label, std::move(parts), false, if_stored(std::move(done)));
  }

  void put_pack(const BlobLabel& label, std::vector<Bytes> parts, bool is_bulk,
                std::function<void(std::optional<BlobRef>)> done) override {
    const BlobRef ref = name(parts, checksum(parts));
    writer_.put(ref, label, std::move(parts), {.is_bulk = is_bulk}, std::move(done));
  }

  void spare(const std::vector<StorageId>& slow, const std::vector<StorageId>& unheard) override {
    writer_.spare(slow, unheard);
  }

  void put_page(const BlobLabel& label, std::vector<Bytes> parts, Checksum sum,
                std::function<void(BlobRef)> done, std::function<void(bool)> on_third) override {
    view_.note_page(label);
    const BlobRef ref = name(parts, sum);
    writer_.put(ref, label, std::move(parts), {}, if_stored(std::move(done)), std::move(on_third));
  }

  void share_page(const BlobRef& ref, const BlobLabel& label, std::span<const Bytes> parts) override {
    writer_.share_page(ref, label, parts);
  }

  bool awaits_new_page() const override { return view_.awaits_new_page(); }

  void put_again(const BlobRef& ref, const BlobLabel& label, Bytes bytes,
                 std::function<void(BlobRef)> done) override {
    view_.watch_closely();
    writer_.put(ref, label, {std::move(bytes)}, {.prefer_named = true}, if_stored(std::move(done)));
  }

  void add_copies(const BlobRef& ref, const BlobLabel& label, Bytes bytes, std::span<const StorageId> holders,
                  std::function<void(std::optional<BlobRef>)> done) override {
    writer_.put(ref, label, {std::move(bytes)}, {.holders = holders}, std::move(done));
  }

  void get(const BlobRef& ref, Read read, GetCallback done) override {
    reader_.get(ref, std::move(read), std::move(done));
  }

  void find_copies(const BlobRef& ref, std::function<void(std::vector<StorageId>)> done) override {
    reader_.find_copies(ref, false, std::move(done));
  }

  void find_copies_at_hand(const BlobRef& ref, std::function<void(std::vector<StorageId>)> done) override {
    reader_.find_copies(ref, true, std::move(done));
  }

  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override {
    reader_.check_copies(ref, patience, std::move(done));
  }

  bool suffice(StorageId a, StorageId b) const override { return view_.suffice(a, b); }

  bool are_apart(std::span<const StorageId> nodes) const override {
    return view_.find_two_apart(nodes).has_value();
  }
  Instant doubted_at(StorageId node) const override { return holders_.doubted_at(node); }
  Instant last_doubt() const override { return holders_.last_doubt(); }
  bool may_have_missed_doubts() const override { return holders_.may_have_missed_doubts(); }
  std::vector<StorageId> unheard() const override { return holders_.unheard(); }
  Instant heard_at(StorageId node) const override { return holders_.heard_at(node); }
  void doubt_if_unheard(StorageId node) override { holders_.doubt_if_unheard(node); }

  void find_page(const PageSearch& search, FindCallback done) override {
    inquiries_.find(search, std::move(done));
  }

  void survey(StorageId node, std::function<void(PageSurvey)> done) override {
    inquiries_.survey(node, std::move(done));
  }

  void follow(const StorageOrders& orders) override {
    if (view_.would_leave_its_history(orders)) {
      writer_.give_up_pages();
    }
    view_.follow(orders);
  }

  void announce(StorageOrders orders) override {
    view_.watch_closely();
    view_.announce(orders);
  }

  bool is_unconfirmed(StorageId node) const override { return view_.is_unconfirmed(node); }

  bool can_store(BlobKind kind) const override {
    view_.watch_closely();
    return view_.can_store(kind) && (kind != BlobKind::pack || !writer_.is_blocked());
  }

  uint64_t free_bytes() const override {
    view_.watch_closely();
    return view_.free_bytes();
  }

  void keep_room(uint64_t bytes, uint64_t promised) override { view_.keep_room(bytes, promised); }
  void keep_for_dump(DumpReserve reserve) override { view_.keep_for_dump(std::move(reserve)); }
  uint64_t free_bytes_beside_dump() const override {
    view_.watch_closely();
    return view_.free_bytes_beside_dump();
  }
  std::vector<PackRoom> rooms() const override { return view_.pack_rooms(); }
  uint64_t log_room() const override {
    uint64_t least = UINT64_MAX;
    for (const StorageId node : view_.all()) {
      if (view_.is_control(node) && view_.takes(node, BlobKind::page) && view_.room(node) > 0) {
        least = std::min(least, view_.room(node));
      }
    }
    return least;
  }
  uint64_t allocated_bytes() const override { return view_.allocated_bytes(); }
  uint64_t free_bytes_if_emptied() const override { return view_.free_bytes_if_emptied(); }
  uint64_t free_bytes_heard_within(Duration silence) const override {
    return view_.free_bytes_heard_within(silence);
  }

  void on_open(Peer peer) override {
    if (const StorageId node = view_.node_of(peer).value(); peer == view_.peer(node)) {
      view_.on_open(node);
      reader_.on_open();
      inquiries_.on_open();
    }
  }

  void on_close(Peer peer) override {
    const StorageId node = view_.node_of(peer).value();
    if (peer == view_.peer(node)) {
      view_.on_close(node);
      holders_.on_close(node);
      reader_.on_close(node);
      // Whatever ended this one has probably left the others dead without a word.
      world_.close(large_peer_of(view_.id(node)));
      world_.close(bulk_peer_of(view_.id(node)));
    }
    writer_.on_close(node, peer);
  }

  bool on_message(Peer peer, const Message& message) override {
    const StorageId node = view_.node_of(peer).value();
    view_.on_any_message(node);
    return dispatch<StorageState, PutDone, BlobFound, PageFound, Surveyed>(
        message, [&](auto body) { handle(node, std::move(body), message.payload); });
  }

  Instant step() override {
    holders_.step();
    // These two go first, because their callbacks may give the others more to do.
    return std::min({inquiries_.step(), reader_.step(), writer_.step(), view_.step()});
  }

 private:
  BlobRef name(const std::vector<Bytes>& parts, Checksum sum) {
    view_.watch_closely();
    return {writer_.next_id(), total_size(parts), sum};
  }

  static BlobWriter::Done if_stored(std::function<void(BlobRef)> done) {
    return [done = std::move(done)](const std::optional<BlobRef>& ref) {
      if (ref) {
        done(*ref);
      }
    };
  }

  void handle(StorageId node, StorageState state, const Bytes& /*payload*/) {
    holders_.on_state(node, state);
    view_.on_state(node, std::move(state));
  }
  void handle(StorageId node, const PutDone& done, const Bytes& /*payload*/) { writer_.on_done(node, done); }
  void handle(StorageId node, const BlobFound& found, const Bytes& payload) {
    reader_.on_found(node, found, payload);
  }
  void handle(StorageId node, const PageFound& answer, const Bytes& /*payload*/) {
    inquiries_.on_answer(node, answer);
  }
  void handle(StorageId node, const Surveyed& answer, const Bytes& /*payload*/) {
    inquiries_.on_answer(node, answer);
  }

  World& world_;
  StorageView view_;
  BlobWriter writer_;
  HolderWatch holders_;
  BlobReader reader_;
  PageInquiries inquiries_;
};

}  // namespace

std::unique_ptr<BlobStore> BlobStore::create(World& world, const Config& config, ReadSettings reading) {
  return std::make_unique<RemoteBlobStore>(world, config, reading, std::nullopt);
}

std::unique_ptr<BlobStore> BlobStore::create_for_builder(World& world, const Config& config,
                                                         const Node& self) {
  return std::make_unique<RemoteBlobStore>(world, config, ReadSettings{}, partner_order(config, self));
}

std::unique_ptr<BlobStore> make_leaders_blob_store(World& world, const Config& config, const Node& self) {
  std::vector<StorageId> beside;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (node.host == self.host) {
      beside.emplace_back(node.index);
    }
  }
  return std::make_unique<RemoteBlobStore>(world, config, ReadSettings{}, std::nullopt, std::move(beside));
}

}  // namespace pluck
