// A storage node's Machine: it answers requests from the parts in this folder, and reports on them.
#include "storage/storage_node.h"

#include <set>

#include "format/original_messages.h"
#include "storage/blank_guard.h"
#include "storage/bookmark_keeper.h"
#include "storage/copy_reader.h"
#include "storage/inspector.h"
#include "storage/intake.h"
#include "storage/outage_gate.h"
#include "storage/page_relay.h"
#include "storage/page_sweeper.h"
#include "storage/read_health.h"
#include "storage/read_queue.h"
#include "storage/repair.h"
#include "storage/restitution.h"
#include "storage/segment_writer.h"
#include "storage/share_relay.h"
#include "storage/shared_disk.h"
#include "storage/space_watch.h"
#include "storage/speed_probe.h"
#include "storage/surplus_sweeper.h"

namespace pluck {
namespace {

/// For each lane. Writers that find more than this waiting are told to try later.
constexpr uint64_t max_unwritten_bytes = 256U << 20;
/// Likewise for a reader that has not taken this much of its answers.
constexpr uint64_t max_unsent_bytes = 64U << 20;
constexpr uint64_t busy_disk_bytes = 1U << 20;
constexpr Duration pack_memory = 2s;
/// Well before the leader would take the node for a slow one.
constexpr Duration longest_answer_delay = 50ms;
constexpr Duration release_pause = 5ms;
/// A segment of a volume with lost packs can go only once it has its footer.
constexpr Duration sifting_interval = 1s;
constexpr Duration loss_memory = 10s;
constexpr Duration stranger_memory = 2s;
constexpr Duration sharing_review_interval = 250ms;
constexpr size_t max_named_files = 100;

class StorageNode final : public Machine {
 public:
  StorageNode(World& world, Disk& disk, BookmarkStore& bookmarks, const Config& config, const Node& self)
      : world_(world),
        disk_(disk),
        config_(config),
        inventory_(StorageId{self.index}, config.nodes_of(Role::storage).size()),
        orders_(world, disk, StorageId{self.index},
                [this] {
                  bookmark_.on_obeyed(orders_.current());
                  once_retired_.insert(orders_.current().retired.begin(), orders_.current().retired.end());
                  obey_orders();
                }),
        bookmark_(world, bookmarks),
        blank_guard_(world, config),
        intake_(world),
        writer_(
            world, disk, inventory_, [this](Duration took) { reads_.on_written(took); },
            std::bind_front(&StorageNode::is_freeing, this)),
        locator_(world, disk, inventory_),
        reader_(disk, inventory_, locator_),
        reads_(world),
        inspector_(world, disk, inventory_, orders_),
        sweeper_(world, inventory_, orders_, reader_, writer_, [this] { inspector_.list_soon(); }),
        restitution_(world, config, inventory_, reader_, orders_),
        read_health_(world, disk, inventory_),
        space_(world, disk, inventory_, writer_, config),
        probe_(world, disk) {}

  void on_close(Peer peer) override {
    listeners_.erase(peer);
    if (allocation_asker_ && allocation_asker_->first == peer) {
      allocation_asker_.reset();
    }
    intake_.on_close(peer);
    reads_.on_close(peer);
    blank_guard_.on_close(peer);
    if (Restitution::owns(peer)) {
      restitution_.on_close(peer);
    } else if (relay_.calls().owns(peer)) {
      relay_.calls().on_close(peer);
    } else if (pages_.calls().owns(peer)) {
      pages_.calls().on_close(peer);
    } else if (peer < first_accepted_peer && !blank_guard_.owns(peer)) {
      repair_.value().on_close(peer);
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    if (blank_guard_.owns(peer)) {
      return blank_guard_.on_message(message);
    }
    if (Restitution::owns(peer)) {
      return restitution_.on_message(peer, message);
    }
    if (relay_.calls().owns(peer)) {
      return relay_.calls().on_message(peer, message);
    }
    if (pages_.calls().owns(peer)) {
      return pages_.calls().on_message(peer, message);
    }
    if (peer < first_accepted_peer) {
      return repair_.value().on_message(peer, message);
    }
    bool sensible = true;
    const auto handle = [&]<class Body>(const Body& body) {
      if constexpr (std::same_as<Body, PutBlob>) {
        intake_.on_blob(peer, message.payload.size(), body.packets_lost);
        pages_.on_blob(body, message.payload);
        put(peer, body, message.payload);
      } else if constexpr (std::same_as<Body, Compare>) {
        sensible = compare(peer, body);
      } else if constexpr (std::same_as<Body, GetBlob> || std::same_as<Body, CheckBlob>) {
        take_read(peer, body);
      } else {
        answer(peer, body);
      }
    };
    return dispatch<PutBlob, GetBlob, AskStorage, Compare, CheckBlob, AskSurvey, FindPage, AskReport,
                    AskShare, AskShareVia, GetWholeBlob, AskDiskSpeed, AskOriginal, PutPageFrom,
                    GetFreshPage>(message, handle) &&
           sensible;
  }

  Instant step() override {
    if (world_.now() >= next_release_) {
      obey_orders();
    }
    const Instant next_read = reads_.step(unwritten_bytes() > 0);
    const Instant next_sweep = sweeper_.step(space_.is_short_of_inodes(), [this](uint64_t bytes) {
      return takes(BlobKind::page, 0) && space_.has_room_for_last_copy(bytes);
    });
    const Instant next_inquiry = surplus_.step();
    locator_.step();
    bookmark_.on_stamped(orders_.stamped());
    if (std::exchange(noticed_stamp_, orders_.stamped()) != orders_.stamped() &&
        space_.is_short_of_inodes()) {
      inspector_.list_soon();  // That removes the older stamps.
    }
    const Instant next = std::min({next_read, next_sweep, writer_.step(), inspector_.step(is_disk_busy()),
                                   space_.step(), bookmark_.step(), read_health_.step(), next_release_,
                                   blank_guard_.step(is_blank()), report_allocation(), restitution_.step(),
                                   next_inquiry, relay_.calls().step(), pages_.calls().step()});
    if (inspector_.is_loaded()) {
      orders_.step(inventory_, reader_);
    }
    if (!repair_ && is_ready() && orders_.is_confirmed()) {
      repair_.emplace(world_, config_, inventory_, locator_, reader_, orders_);
    }
    if (std::exchange(noticed_losses_, inventory_.losses()) != inventory_.losses()) {
      loss_alarm_until_ = world_.now() + loss_memory;
    }
    review_sharing();
    tell_bad_news();
    return repairs() ? std::min(next, repair_->step(load())) : next;
  }

 private:
  bool is_ready() const { return orders_.is_identified() && space_.is_known(); }
  bool is_blank() const { return !orders_.identity().reached; }
  bool turns_away(Peer peer) const { return is_blank() && blank_guard_.doubts(peer); }
  /// Otherwise its partners take it for silent, and its copies for none.
  bool repairs() const { return repair_ && orders_.is_confirmed() && !read_health_.reads_nothing(); }
  bool is_disk_busy() const { return writer_.unwritten_bytes(Disk::Lane::bulk) > busy_disk_bytes; }
  uint64_t unwritten_bytes() const {
    return writer_.unwritten_bytes(Disk::Lane::log) + writer_.unwritten_bytes(Disk::Lane::bulk);
  }
  DiskLoad load() const {
    if (world_.now() >= gets_packs_until_) {
      return DiskLoad::none;
    }
    return is_disk_busy() ? DiskLoad::queued : DiskLoad::some;
  }
  bool is_released(const PutBlob& put) const {
    const BlobLabel& label = put.label;
    return label.kind == BlobKind::pack && orders_.is_confirmed() &&
           orders_.current().frees(volume_id(label.run, label.volume), label.run_id, put.id);
  }
  /// A leader needs pages to open its log, and gives orders only after that. So for pages it is the writer
  /// that judges whether the node is retired, or its folder another history's.
  bool takes(BlobKind kind, uint64_t size) const {
    const bool takes_packs = !orders_.refusal() && !orders_.current().is_retired(inventory_.self());
    return is_ready() && !orders_.has_fault() && !sharing_.stands_back && !read_health_.is_unfit() &&
           !writer_.is_failing(SegmentWriter::lane_of(kind)) &&
           (kind == BlobKind::pack ? takes_packs && space_.has_room_for_pack(size) : !bookmark_.trouble());
  }
  /// A full node may delete only once it has a page (S9). That page gets the last room, if the deletions then
  /// bring at least half of it back for the next.
  bool is_freeing(std::optional<LogPlace> page, uint64_t bytes) const {
    const std::optional<LogPlace> awaited = orders_.awaited_page();
    const uint64_t freed =
        awaited && page.value_or(*awaited) >= *awaited ? orders_.deferred_bytes(inventory_) : 0;
    return freed > 0 && disk_.last_room_bytes() + freed >= bytes + Disk::whole_last_room_bytes / 2;
  }
  /// A reader takes a blob for lost once every node has said no (S2). A node on a wrong folder has not seen
  /// its own.
  bool knows_what_it_lacks() { return !orders_.refusal() && !inspector_.may_regain_copies(); }
  bool can_read_for(Peer peer) const {
    return is_ready() && !reader_.is_overloaded() && world_.queued_bytes(peer) < max_unsent_bytes;
  }

  void review_sharing() {
    if (world_.now() >= next_sharing_review_ && space_.is_known()) {
      next_sharing_review_ = world_.now() + sharing_review_interval;
      sharing_ = SharedDisk::judge(config_, orders_.current(), inventory_.self(), space_.neighbours());
    }
    if (repair_) {
      repair_->discount(sharing_.false_partners);
    }
  }

  void obey_orders() {
    writer_.release(orders_.current());
    const size_t segments = inventory_.segments().size();
    const bool is_done = inventory_.release(orders_.current());
    next_release_ = is_done ? never : world_.now() + release_pause;
    if (is_done && !orders_.current().freed.lossy.empty()) {
      next_release_ = world_.now() + sifting_interval;
    }
    if (next_release_ == never || inventory_.segments().size() < segments) {
      inspector_.list_soon();
    }
  }

  void answer(Peer peer, const AskStorage& ask) {
    blank_guard_.hear(peer, ask.addresses);
    if (turns_away(peer)) {
      stranger_alarm_until_ = world_.now() + stranger_memory;
      StorageState closed = state();
      closed.takes_pages = closed.takes_packs = false;
      world_.send(peer, closed);
      return;
    }
    if (ask.orders) {
      orders_.hear(*ask.orders, bookmark_.current(), inventory_);
      restitution_.hear(*ask.orders);
    }
    listeners_.insert(peer);
    if (ask.keep && repair_) {
      repair_->note_leader();
    }
    if (ask.keep && !orders_.refusal() && space_.keep(*ask.keep) && !allocation_asker_) {
      allocation_asker_ = {peer, world_.now() + longest_answer_delay};
      return;
    }
    world_.send(peer, state());
  }

  /// Triggers wait for this. One message usually does for it and the answer, which counts with many nodes.
  Instant report_allocation() {
    if (!allocation_asker_) {
      return never;
    }
    auto& [peer, answer_by] = *allocation_asker_;
    const bool is_done = !space_.is_allocating();
    if (is_done || world_.now() >= answer_by) {
      world_.send(peer, state());
      answer_by = never;
    }
    if (is_done) {
      allocation_asker_.reset();
      return never;
    }
    return std::min(answer_by, world_.now() + longest_answer_delay);
  }

  StorageState state() const {
    return {takes(BlobKind::page, 0),
            takes(BlobKind::pack, 0),
            space_.room(),
            orders_.identity(),
            orders_.is_confirmed(),
            orders_.current().retired,
            {},
            mishaps(),
            space_.capacity(),
            space_.allocated_for(),
            {},
            orders_.current().draining,
            space_.room_if_emptied(),
            {},
            inventory_.dump_bytes(),
            space_.for_dump()};
  }

  uint64_t mishaps() const { return inventory_.segments_with_losses() + read_health_.breakdowns(); }

  /// The last of a disk can fill between two heartbeats, and the leader must stop accepting triggers in time.
  /// Likewise it must stop sharing packs that may be gone. Readers send no heartbeats, and must know whose
  /// silence they may pass over.
  void tell_bad_news() {
    const uint64_t room = space_.room().own;
    const auto retirements = std::tie(orders_.current().retired, orders_.current().draining);
    const bool is_known = told_mishaps_ == mishaps() && told_retirements_ == retirements;
    if (is_known && room >= told_room_ - told_room_ / 8) {
      told_room_ = std::max(told_room_, room);
      return;
    }
    told_room_ = room;
    told_mishaps_ = mishaps();
    told_retirements_ = retirements;
    for (const Peer peer : listeners_) {
      if (world_.queued_bytes(peer) < max_unsent_bytes) {
        world_.send(peer, state());
      }
    }
  }

  void put(Peer peer, const PutBlob& put, const Bytes& blob) {
    const auto reply = [this, peer, put](bool stored) {
      being_written_.erase(put.id);
      const StorageOutcome otherwise = is_released(put) ? StorageOutcome::released : StorageOutcome::no;
      world_.send(peer, PutDone{put.request, stored ? StorageOutcome::yes : otherwise, load()});
    };
    // A retired node that is switched on for a while may hand over what counted as lost. It may also be
    // reinstated for that while.
    const bool is_find = put.restores && once_retired_.contains(put.partner);
    const auto on_written = [this, reply, is_find, label = put.label](bool is_synced) {
      if (is_synced) {
        if (is_find) {
          inventory_.count_find();
        }
        // A copy that goes while its note is written must not be acknowledged after the news of that.
        bookmark_.on_synced(label, [this, reply, before = mishaps()](bool is_noted) {
          reply(is_noted && mishaps() == before);
        });
      } else {
        reply(false);
      }
    };
    if (!put.restores && put.label.kind == BlobKind::pack) {
      gets_packs_until_ = world_.now() + pack_memory;
      note_open(DumpSeries::of(put.id));
    }
    if (put.restores && inventory_.freed().has(put.label)) {
      world_.send(peer, PutDone{put.request, StorageOutcome::released, load()});
    } else if (is_overloaded_for(put) || is_second_offer(put) ||
               (!orders_.is_confirmed() && (put.restores || put.label.kind == BlobKind::pack))) {
      world_.send(peer, PutDone{put.request, StorageOutcome::later});
    } else if (is_released(put) || !takes(put.label.kind, blob.size()) ||
               lacks_room_to_restore(put, blob.size()) || blob.size() > max_blob_bytes ||
               checksum(blob.view()) != put.checksum) {
      reply(false);
    } else {
      // A blob that is here already is written again, since the copy may have gone bad unnoticed.
      const bool is_page = put.label.kind != BlobKind::pack;
      being_written_.insert(put.id);
      if (put.restores && is_page) {
        space_.note_restored_page(blob.size());
      }
      writer_.write({put.id, put.label, put.checksum, static_cast<uint32_t>(blob.size()), 0, put.partner,
                     is_page ? put.second_partner : std::nullopt},
                    blob, on_written, put.restores, put.second_partner);
    }
  }

  /// Dumps leave half of the queue to other packs.
  bool is_overloaded_for(const PutBlob& put) const {
    return writer_.unwritten_bytes(SegmentWriter::lane_of(put.label.kind)) >
           max_unwritten_bytes / (DumpSeries::of(put.id) ? 2 : 1);
  }

  void note_open(std::optional<DumpSeries> series) {
    if (series && repair_) {
      repair_->drain().note_open(*series, world_.now());
    }
  }

  bool lacks_room_to_restore(const PutBlob& put, uint64_t size) {
    // The leader keeps other repair off the room for a dump's second copy.
    if (put.restores && repair_ && repair_->drain().is_open(put.id)) {
      return !space_.has_room_to_drain(size);
    }
    return put.restores && !(put.label.kind == BlobKind::pack ? space_.has_room_to_restore(size)
                                                              : space_.has_room_for_last_copy(size));
  }

  /// Both of the other holders send a blob that this node lacks.
  bool is_second_offer(const PutBlob& put) const {
    return put.restores && (being_written_.contains(put.id) || inventory_.segment_of(put.id));
  }

  template <class Request>
  void take_read(Peer peer, const Request& request) {
    const auto start = [this, peer, request](const ReadQueue::Ended& ended) {
      if (can_read_for(peer)) {
        read(peer, request, ended);
      } else {
        ended();
        world_.send(peer, BlobFound{request.request, StorageOutcome::later});
      }
    };
    if (!request.yields) {
      start([] {});
    } else if (!reads_.add(peer, start)) {
      world_.send(peer, BlobFound{request.request, StorageOutcome::later});
    }
  }

  void read(Peer peer, const GetBlob& get, const ReadQueue::Ended& ended) {
    reader_.read_part(get.id, get.range, [this, peer, get, ended](const Result<std::optional<Bytes>>& bytes) {
      ended();
      if (bytes && *bytes) {
        world_.send(peer, BlobFound{get.request, StorageOutcome::yes}, {&**bytes, 1});
      } else {
        world_.send(peer, BlobFound{get.request, bytes && knows_what_it_lacks() ? StorageOutcome::no
                                                                                : StorageOutcome::later});
      }
    });
  }

  void read(Peer peer, const CheckBlob& check, const ReadQueue::Ended& ended) {
    reader_.read_checked(check.id, [this, peer, check, ended](const auto& copy) {
      ended();
      const bool good = copy && *copy && (*copy)->entry.checksum == check.checksum;
      const bool is_sure = copy && (*copy || !inspector_.may_regain_copies());
      const StorageOutcome otherwise = is_sure ? StorageOutcome::no : StorageOutcome::later;
      world_.send(peer, BlobFound{check.request, good ? StorageOutcome::yes : otherwise});
    });
  }

  void answer(Peer peer, const AskShare& ask) {
    note_open(ask.series);
    ShareHeld held{.request = ask.request};
    if (is_ready() && !orders_.refusal()) {
      held.blobs =
          blobs_of_share(inventory_, config_.nodes_of(Role::storage).size(), ask.series, ask.readout);
      held.is_sure = knows_what_it_lacks();
      held.counts = repairs() && !sharing_.stands_back;
    }
    world_.send(peer, held);
  }

  void answer(Peer peer, const AskShareVia& ask) { relay_.pass_on(peer, ask); }

  void answer(Peer peer, const PutPageFrom& order) { pages_.fetch(peer, order); }

  void answer(Peer peer, const GetFreshPage& get) { pages_.answer(peer, get); }

  void answer(Peer peer, const AskOriginal& ask) {
    if (!can_read_for(peer)) {
      world_.send(peer, OriginalHeld{ask.request});
      return;
    }
    reader_.read_checked(ask.id, [this, peer, ask](const auto& copy) {
      const bool vouches = copy && *copy && (*copy)->entry.checksum == ask.checksum && keeps_original(ask) &&
                           (!ask.partner || repair_.value().take_back(ask.id, *ask.partner));
      world_.send(peer,
                  OriginalHeld{ask.request, vouches ? std::optional((*copy)->entry.partner) : std::nullopt});
    });
  }

  bool keeps_original(const AskOriginal& ask) const {
    const std::optional<SegmentId> segment = inventory_.segment_of(ask.id);
    const StorageOrders& orders = orders_.current();
    return segment && !inventory_.segments().at(*segment).name.has_substitutes() && repairs() &&
           !sharing_.stands_back && !orders.is_retired(inventory_.self()) && orders.position().era == ask.era;
  }

  void answer(Peer peer, const GetWholeBlob& get) {
    if (!can_read_for(peer)) {
      world_.send(peer, BlobFound{get.request, StorageOutcome::later});
      return;
    }
    reader_.read_checked(get.id, [this, peer, get](const auto& copy) {
      if (copy && *copy) {
        world_.send(peer, BlobFound{get.request, StorageOutcome::yes}, {&(*copy)->blob, 1});
      } else {
        world_.send(peer, BlobFound{get.request, StorageOutcome::later});
      }
    });
  }

  void answer(Peer peer, const AskDiskSpeed& ask) {
    const bool may_write = orders_.is_confirmed() && takes(BlobKind::pack, 0);
    const uint64_t room = may_write ? space_.room().own : 0;
    const bool gets_packs = world_.now() < gets_packs_until_;
    world_.send(peer, DiskSpeed{ask.request, probe_.speed(ask.needed, room, gets_packs)});
  }

  /// Names a page only once it has been read back. If that fails, the repeated question gets the next one.
  void answer(Peer peer, const AskSurvey& ask) {
    if (!can_read_for(peer) || !inspector_.knows_all_pages()) {
      return;
    }
    const Result<std::optional<BlobId>> newest = inventory_.newest_page();
    const PageCustody custody{inventory_.highest_page(),
                              inspector_.may_miss_pages() || inventory_.has_lost_newest_page(),
                              inventory_.newest_damaged_page()};
    if (!newest) {
      return;
    }
    describe(
        *newest, [this, peer, ask, custody](const std::optional<LabelledBlob>& page, const Bytes& bytes) {
          Surveyed survey{.request = ask.request,
                          .newest = page,
                          .highest_epoch = inventory_.highest_epoch(),
                          .custody = custody,
                          .bookmark = bookmark_.current(),
                          .follows_down = config_.standing != Standing::in_force && !orders_.is_confirmed(),
                          .signs = signs(),
                          .latest_run = orders_.current().latest_run,
                          .unreadable = unreadable_files()};
          std::tie(survey.folder, survey.lineage) = orders_.identity_with(bytes);
          world_.send(peer, survey);
        });
  }

  std::vector<std::string> unreadable_files() const {
    std::vector<std::string> files(orders_.unreadable().begin(), orders_.unreadable().end());
    for (const auto& [id, segment] : inventory_.segments()) {
      if (segment.unreadable && files.size() < max_named_files) {
        files.push_back(segment.file);
      }
    }
    return files;
  }

  double start_time() const { return seconds(started_at_.time_since_epoch()); }
  std::optional<ReturnSigns> signs() const {
    return read_health_.reads_nothing() ? std::nullopt
                                        : std::optional(ReturnSigns{start_time(), inventory_.finds()});
  }

  void answer(Peer peer, const FindPage& find) {
    if (can_read_for(peer) && knows_what_it_lacks()) {
      const std::optional<BlobId>& head = find.search.lost_head;
      describe(head ? find_forerunner(inventory_, config_.nodes_of(Role::storage).size(), *head)
                    : inventory_.find_page(find.search),
               [this, peer, find](const std::optional<LabelledBlob>& page, const Bytes& /*bytes*/) {
                 world_.send(peer, PageFound{find.request, page});
               });
    }
  }

  /// Does not call back if the blob turns out to be unreadable.
  void describe(const std::optional<BlobId>& id,
                std::function<void(std::optional<LabelledBlob>, const Bytes&)> done) {
    if (!id) {
      done(std::nullopt, {});
      return;
    }
    reader_.read_checked(*id, [this, done = std::move(done)](const auto& copy) {
      if (copy && *copy) {
        const SegmentEntry& entry = (*copy)->entry;
        const BlobRef ref{entry.id, entry.size, entry.checksum, inventory_.self(), entry.partner};
        done(LabelledBlob{ref, entry.label}, (*copy)->blob);
      }
    });
  }

  bool compare(Peer peer, const Compare& question) {
    const bool hangs = writer_.hangs(Disk::Lane::log) || writer_.hangs(Disk::Lane::bulk);
    const bool takes_pages = takes(BlobKind::page, 0) && !hangs;
    const bool takes_blobs = takes_pages && takes(BlobKind::pack, 0) && space_.has_room_to_restore(0);
    const bool takes_last_copies = takes_pages && space_.has_room_for_last_copy(0);
    const std::optional<Compared> compared =
        repairs() ? repair_->answer(question, takes_blobs, takes_last_copies) : Compared{};
    if (compared) {
      world_.send(peer, *compared);
    }
    return compared.has_value();
  }

  void answer(Peer peer, const AskReport& /*ask*/) {
    world_.send(peer, Report{.ready = is_ready(),
                             .clock = world_.clock(),
                             .metrics = metrics(),
                             .alarms = alarms(),
                             .covered = repairs() ? repair_->covered() : RangeSet<StorageId>{}});
  }

  /// The partners of a refused folder count what it should hold.
  std::optional<uint64_t> count(std::optional<uint64_t> (Repair::*blobs)(),
                                std::optional<uint64_t> if_refused) {
    if (orders_.refusal()) {
      return if_refused;
    }
    return repair_ ? std::invoke(blobs, *repair_) : std::nullopt;
  }

  /// Files that cannot be read may have more.
  std::optional<uint64_t> owed_blobs() const {
    const std::optional<uint64_t> owed = restitution_.owed();
    return owed == 0 && !unreadable_files().empty() ? std::nullopt : owed;
  }

  std::string advice_on_refusal() const {
    if (orders_.awaits_salvage()) {
      return "see `pluck salvage`";
    }
    const std::optional<uint64_t> owed = owed_blobs();
    if (owed > 0) {
      return "leave it running, since it is passing on blobs that may be nowhere else";
    }
    return owed && !orders_.has_fault()
               ? "restart the node on its own folder, or on an empty one"
               : "keep those files, and restart the node on its own folder or a new one";
  }

  std::vector<Metric> metrics() {
    std::vector<Metric> all;
    const auto add = [&](std::string name, uint64_t value) {
      all.push_back({std::move(name), static_cast<double>(value)});
    };
    if (const std::optional<uint64_t> single = count(&Repair::single_copy_blobs, owed_blobs())) {
      add("single_copy_blobs", *single);
    }
    if (const std::optional<uint64_t> single = count(&Repair::single_rack_blobs, 0)) {
      add("single_rack_blobs", *single);
    }
    if (read_health_.reads_nothing()) {
      add("disk_out", 1);
    }
    add("draining_blobs", repair_ ? repair_->draining_blobs() : 0);
    add("covered_partners", repairs() ? repair_->covered_partners() : 0);
    add("repairing", !orders_.refusal() && (!repair_ || repair_->has_work()) ? 1 : 0);
    add("writable", takes(BlobKind::page, 0) && !orders_.refusal() ? 1 : 0);
    all.push_back({"start_time_seconds", start_time()});
    add("stored_blobs", inventory_.size());
    add("stored_bytes", inventory_.stored_bytes());
    add("free_bytes", space_.room().own);
    add("dump_reserved_bytes", space_.for_dump());
    add("kept_bytes", space_.kept_bytes());
    add("unwritten_bytes", unwritten_bytes());
    add("written_bytes_total", writer_.written_bytes());
    add("syncs_total", writer_.syncs());
    add("write_failures_total", writer_.failures());
    add("scrubbed_bytes_total", inspector_.scrubbed_bytes());
    add("scrub_rounds_total", inspector_.scrub_rounds());
    if (const std::optional<double> left = inspector_.scrub_time_left()) {
      all.push_back({"scrub_left_seconds", *left});
    }
    if (const std::optional<double> left = repair_ ? repair_->time_left() : std::nullopt) {
      all.push_back({"repair_left_seconds", *left});
    }
    add("damaged_blobs_total", inventory_.losses());
    add("found_blobs_total", inventory_.finds());
    add("restored_blobs_total", repair_ ? repair_->restored_blobs() : 0);
    return all;
  }

  std::vector<std::string> alarms() const {
    std::vector<std::string> all;
    if (const std::optional<std::string> cause = orders_.refusal()) {
      all.push_back(fmt::format("its folder is refused, as it {}: {}", *cause, advice_on_refusal()));
    }
    if (const std::optional<std::string> cause = writer_.trouble()) {
      all.push_back("writes to the disk fail: " + *cause);
    }
    if (const std::optional<std::string> cause = bookmark_.trouble()) {
      all.push_back("writes to the disk fail, so it takes no log pages: " + *cause);
    }
    if (const std::optional<std::string> cause = inspector_.trouble()) {
      all.push_back("reads from the disk fail: " + *cause);
    }
    if (const std::optional<std::string> shortage = space_.shortage(); shortage && is_ready()) {
      all.push_back(*shortage);
    }
    if (is_blank() && world_.now() < stranger_alarm_until_) {
      all.emplace_back(
          "its empty folder is kept from a program that knows the hosts by other addresses than this host "
          "and "
          "its trigger nodes do: compare the hosts' files");
    }
    if (sharing_.alarm) {
      all.push_back(*sharing_.alarm);
    }
    if (const RangeSet<RunNumber> runs = inventory_.returned_runs(); !runs.empty()) {
      all.push_back(fmt::format(
          "it keeps packs of run {0} that came back after its loss was accepted, or after an earlier version "
          "freed it: give `pluck archive --run {0} --accept-losses` to archive and free them, or `pluck "
          "release` with that option to give them up",
          runs.ranges.front().begin));
    }
    if (world_.now() < loss_alarm_until_) {
      all.push_back(fmt::format("copies were found damaged or gone ({} since the start): check the disk",
                                inventory_.losses()));
    }
    return all;
  }

  World& world_;
  const Disk& disk_;
  const Config& config_;
  Inventory inventory_;
  OrdersKeeper orders_;
  BookmarkKeeper bookmark_;
  BlankGuard blank_guard_;
  Intake intake_;
  SegmentWriter writer_;
  Locator locator_;
  CopyReader reader_;
  ReadQueue reads_;
  Inspector inspector_;
  PageSweeper sweeper_;
  Restitution restitution_;
  ReadHealth read_health_;
  SpaceWatch space_;
  SpeedProbe probe_;
  ShareRelay relay_{world_, config_};
  PageRelay pages_{world_, config_, std::bind_front(&StorageNode::put, this)};
  SurplusSweeper surplus_{world_,
                          inventory_,
                          orders_,
                          reader_,
                          writer_,
                          relay_.calls(),
                          static_cast<uint32_t>(config_.nodes_of(Role::storage).size())};
  SharedDisk sharing_;
  Instant gets_packs_until_{};
  Instant next_sharing_review_{};
  Instant next_release_ = never;      ///< While there may be more to release.
  std::optional<Repair> repair_;      ///< Once its folder has been confirmed.
  std::set<BlobId> being_written_;    ///< Taken, and not yet answered.
  std::set<StorageId> once_retired_;  ///< By any orders since the start.
  std::set<Peer> listeners_;
  /// The leader that awaits an allocation, and when its heartbeat must be answered.
  std::optional<std::pair<Peer, Instant>> allocation_asker_;
  uint64_t told_room_ = 0;
  uint64_t told_mishaps_ = 0;
  std::tuple<std::vector<StorageId>, std::vector<StorageId>> told_retirements_;
  uint64_t noticed_losses_ = 0;
  LogPlace noticed_stamp_;
  Instant loss_alarm_until_{};
  Instant stranger_alarm_until_{};
  DetectorTime started_at_ = world_.clock();
};

}  // namespace

std::unique_ptr<Machine> make_storage_node(World& world, Disk& disk, BookmarkStore& bookmarks,
                                           const Config& config, const Node& self) {
  return make_outage_gate(world, disk, [&](Disk& watched) {
    return std::make_unique<StorageNode>(world, watched, bookmarks, config, self);
  });
}

}  // namespace pluck
