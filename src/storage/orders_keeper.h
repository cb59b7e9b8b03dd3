#pragma once

#include <functional>

#include "storage/copy_reader.h"
#include "storage/stamp_file.h"

namespace pluck {

/// Knows whose the node's folder is, and obeys only the orders of a leader whose history it belongs to (S5).
///
/// Until such a leader has confirmed the folder, the node serves reads and takes the pages with which a
/// leader opens its log. It deletes nothing, takes no packs, and neither repairs nor is repaired.
///
/// Orders are obeyed at once and stamped on the folder afterwards, since a full disk may have room for the
/// stamp only once the released packs are gone. A folder without a stamp is known by its newest page.
class OrdersKeeper {
 public:
  OrdersKeeper(World& world, Disk& disk, StorageId self, std::function<void()> on_change)
      : file_(world, disk), self_(self), on_change_(std::move(on_change)) {}

  /// Before the folder is confirmed, the last that were obeyed in it.
  const StorageOrders& current() const { return orders_; }
  bool is_identified() const { return stage_ == Stage::identified; }
  bool is_confirmed() const { return confirmed_ && !fault_; }
  LogPlace stamped() const { return file_.synced(); }
  bool has_fault() const { return fault_.has_value(); }
  FolderIdentity identity() const { return {reached_, fault_}; }
  /// The same with the folder's lineage, given its newest page. An era is in its first pages before it is in
  /// any stamp.
  std::pair<FolderIdentity, Lineage> identity_with(const Bytes& newest_page) const;
  /// Why the folder is not used, if it is not.
  const std::optional<std::string>& refusal() const { return fault_ ? fault_ : objection_; }
  bool frees(VolumeId volume, RunId id) const { return is_confirmed() && orders_.frees(volume, id); }

  /// Whether it is refused only for the node's bookmark.
  bool awaits_salvage() const { return awaits_salvage_ && !fault_; }
  /// Its own stamps that cannot be read.
  const std::set<std::string>& unreadable() const { return file_.unreadable(); }

  /// The place from which on a page would let it obey deletions that it has put off.
  std::optional<LogPlace> awaited_page() const {
    return deferred_ && is_confirmed() ? deferred_->deletions_need : std::nullopt;
  }
  /// How many bytes those are sure to free. There must be such a page.
  uint64_t deferred_bytes(const Inventory& inventory) const;

  /// A bookmark that the orders do not explain may be all that tells of what they would delete (T11).
  void hear(const StorageOrders& orders, const std::optional<Bookmark>& bookmark, const Inventory& inventory);

  /// `has_new_segments` says whether the listing has segments that the node has neither written nor seen.
  /// Returns whether to load them.
  bool on_listed(std::span<const Disk::File> files, bool has_new_segments);
  /// Call it once the inventory is loaded.
  void step(Inventory& inventory, CopyReader& reader);

 private:
  enum class Stage : uint8_t { unlisted, listed, reading_page, identified };

  void obey(StorageOrders orders, const Inventory& inventory, bool was_confirmed);
  void identify_by_stamps(const std::vector<FolderStamp>& stamps);
  void identify_by_contents(Inventory& inventory, CopyReader& reader);
  void identify_by_page(const CopyReader::Checked& page);
  void review();
  std::optional<std::string> find_fault(const std::vector<FolderStamp>& stamps) const;

  StampFile file_;
  StorageId self_;
  std::function<void()> on_change_;
  Stage stage_ = Stage::unlisted;
  StorageOrders orders_;
  std::optional<StorageOrders> deferred_;  ///< The latest, if their deletions need a page that is not here.
  std::optional<LogPosition> reached_;
  std::optional<std::string> fault_;
  std::optional<std::string> objection_;  ///< From the last leader that gave orders.
  bool awaits_salvage_ = false;
  bool confirmed_ = false;
  bool has_obeyed_ = false;
  bool review_is_due_ = false;
  bool has_new_segments_ = false;
  uint64_t noticed_losses_ = 0;
};

}  // namespace pluck
