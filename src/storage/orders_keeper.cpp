#include "storage/orders_keeper.h"

#include <ranges>

#include "format/page.h"
#include "log/retirement.h"

namespace pluck {
namespace {

/// What a folder of version 1 is known by if it has no pages but opening ones: the writer and the run of its
/// first pack.
LogPosition position_of_packs(const Inventory& inventory) {
  const std::optional<BlobId> pack = inventory.first_pack();
  const SegmentName name =
      pack ? inventory.segments().at(inventory.segment_of(*pack).value()).name : SegmentName{};
  if (!name.run || name.run_id != RunId{}) {
    return {};
  }
  return {.era = EraId{pack->writer}, .place = {.page = PageNumber{name.run->value}}};
}

bool may_delete(const StorageOrders& orders, const Inventory& inventory) {
  const auto has_the_page = [&](const Segment& segment) {
    const std::optional<PageRank>& page = segment.newest_page;
    return page && LogPlace{page->epoch, page->number} >= orders.deletions_need &&
           inventory.segment_of(page->id);
  };
  return !orders.deletions_need ||
         std::ranges::any_of(inventory.segments() | std::views::values, has_the_page);
}

}  // namespace

void OrdersKeeper::hear(const StorageOrders& heard, const std::optional<Bookmark>& bookmark,
                        const Inventory& inventory) {
  if (!is_identified() || fault_ || heard.lineage.eras.empty()) {
    return;
  }
  StorageOrders orders = heard;
  orders.lineage.learn(orders_.lineage);
  const LogPosition position = orders.position();
  if (reached_ && (position.era == reached_->era ? position.place < reached_->place
                                                 : orders_.lineage.includes(position))) {
    return;  // Its leader has been deposed.
  }
  objection_ = reached_ ? orders.lineage.objection_to(*reached_) : std::nullopt;
  awaits_salvage_ = !objection_ && bookmark && !orders.lineage.explains(bookmark->position());
  if (awaits_salvage_) {
    objection_ = "lies beside a bookmark of another history";
  }
  const bool was_confirmed = std::exchange(confirmed_, !objection_);
  deferred_.reset();
  if (confirmed_) {
    obey(std::move(orders), inventory, was_confirmed);
  }
}

void OrdersKeeper::obey(StorageOrders orders, const Inventory& inventory, bool was_confirmed) {
  if (!may_delete(orders, inventory)) {
    deferred_ = orders;
    orders.released = orders_.released;
    orders.freed = orders_.freed;
    orders.first_page = orders_.first_page;
    orders.freed_stretches = orders_.freed_stretches;
  }
  if (!was_confirmed || orders != orders_) {
    has_obeyed_ = true;
    orders_ = std::move(orders);
    reached_ = orders_.position();
    file_.keep({self_, orders_});
    on_change_();
  }
}

uint64_t OrdersKeeper::deferred_bytes(const Inventory& inventory) const {
  const StorageOrders& orders = deferred_.value();
  uint64_t bytes = 0;
  for (const auto& [id, segment] : inventory.segments()) {
    const std::optional<VolumeId> volume = segment.name.holds();
    const bool goes = volume ? orders.frees(*volume, segment.name.run_id)
                             : segment.newest_page && segment.newest_page->number < orders.first_page;
    bytes += goes ? segment.size : 0;
  }
  return bytes;
}

std::pair<FolderIdentity, Lineage> OrdersKeeper::identity_with(const Bytes& newest_page) const {
  Lineage logged = parse_page({}, newest_page).value_or(Page{}).header.state.lineage;
  Lineage own = orders_.lineage;
  logged.learn(own);
  if (logged.eras.empty() ||
      (reached_ && (reached_->era == logged.beginning().era || !logged.includes(*reached_)))) {
    own.learn(logged);
    return {identity(), own};
  }
  return {{logged.beginning(), fault_}, logged};
}

bool OrdersKeeper::on_listed(std::span<const Disk::File> files, bool has_new_segments) {
  file_.on_listed(files);
  // Until a leader has confirmed it, the folder is judged as at a start. Two nodes that share one thus get as
  // far as stamping it, which settles whose it is.
  if (is_identified() && !has_obeyed_ && has_new_segments && !file_.is_reading() && file_.found().empty()) {
    stage_ = Stage::listed;
    fault_.reset();
  }
  if (!is_identified()) {
    stage_ = std::max(stage_, Stage::listed);
    return true;
  }
  has_new_segments_ = has_new_segments;
  review_is_due_ = true;
  review();
  return !review_is_due_ && !fault_;
}

void OrdersKeeper::step(Inventory& inventory, CopyReader& reader) {
  if (stage_ == Stage::listed && !file_.is_reading()) {
    if (const std::vector<FolderStamp> stamps = file_.found(); !stamps.empty()) {
      identify_by_stamps(stamps);
    } else {
      identify_by_contents(inventory, reader);
    }
  }
  review();
  if (deferred_ && is_confirmed() && may_delete(*deferred_, inventory)) {
    obey(std::exchange(deferred_, std::nullopt).value(), inventory, true);
  }
  // Whatever damaged a segment may have damaged the stamp.
  if (is_confirmed() && std::exchange(noticed_losses_, inventory.losses()) != inventory.losses()) {
    file_.distrust();
    file_.keep({self_, orders_});
  }
}

void OrdersKeeper::identify_by_stamps(const std::vector<FolderStamp>& stamps) {
  orders_ = std::ranges::max(stamps, {}, [](const FolderStamp& stamp) { return stamp.orders.as_of; }).orders;
  reached_ = orders_.position();
  fault_ = find_fault(stamps);
  stage_ = Stage::identified;
}

void OrdersKeeper::identify_by_contents(Inventory& inventory, CopyReader& reader) {
  const Result<std::optional<BlobId>> newest = inventory.newest_page();
  if (newest && *newest) {
    stage_ = Stage::reading_page;
    reader.read_checked(**newest, [this](const auto& copy) {
      stage_ = Stage::listed;
      if (copy && *copy) {
        identify_by_page(**copy);
      }
    });
    return;
  }
  const auto segments = inventory.segments() | std::views::values;
  if (!newest || std::ranges::any_of(segments, &Segment::unreadable)) {
    return;
  }
  // Packs of version 1 are deleted by their run's number alone, so they must be shown to be this cluster's.
  if (std::ranges::any_of(segments,
                          [](const Segment& each) { return each.name.run && each.name.run_id == RunId{}; })) {
    reached_ = position_of_packs(inventory);
  }
  stage_ = Stage::identified;
}

void OrdersKeeper::identify_by_page(const CopyReader::Checked& page) {
  if (const Result<Page> parsed = parse_page({}, page.blob)) {
    orders_.lineage = parsed->header.state.lineage;
    orders_.retired = parsed->header.firmly_retired;
    orders_.draining = draining_nodes(parsed->header.state);
  }
  if (orders_.lineage.eras.empty()) {
    reached_ = {.era = EraId{page.entry.id.writer}, .place = {page.entry.label.epoch, page.entry.label.page}};
  } else {
    // The page itself may never have been committed.
    orders_.as_of = orders_.lineage.eras.back().after;
    reached_ = orders_.position();
  }
  stage_ = Stage::identified;
}

/// The files may be exchanged under a running node.
void OrdersKeeper::review() {
  if (!review_is_due_ || file_.is_reading()) {
    return;
  }
  review_is_due_ = false;
  const bool had_fault = fault_.has_value();
  const std::vector<FolderStamp> stamps = file_.found();
  if (has_obeyed_ || stamps.empty()) {
    fault_ = find_fault(stamps);
  } else {
    identify_by_stamps(stamps);
  }
  if (is_confirmed()) {
    file_.keep({self_, orders_});
  }
  if (had_fault && is_confirmed()) {
    on_change_();
  }
}

std::optional<std::string> OrdersKeeper::find_fault(const std::vector<FolderStamp>& stamps) const {
  const auto is_foreign = [this](const FolderStamp& stamp) {
    return !orders_.lineage.includes(stamp.orders.position());
  };
  if (stamps.empty() ? has_new_segments_ : std::ranges::any_of(stamps, is_foreign)) {
    return "has been given files from elsewhere";
  }
  // Of two nodes that have stamped one folder at once, the lower keeps it.
  if (const auto owner = std::ranges::min_element(stamps, {}, &FolderStamp::node);
      owner != stamps.end() && owner->node != self_) {
    return fmt::format("belongs to storage-{}", owner->node);
  }
  return std::nullopt;
}

}  // namespace pluck
