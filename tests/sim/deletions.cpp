#include "sim/deletions.h"

#include <ranges>

#include "log/freed_pages.h"
#include "records/record.h"
#include "storage/segment_format.h"

namespace pluck::sim {
namespace {

std::set<BlobId> synced_blobs_in(const std::string& file, SimDisk::Contents contents) {
  contents.bytes.resize(std::min<size_t>(contents.synced, contents.bytes.size()));
  return blobs_in(file, contents);
}

}  // namespace

DeletionChecker::DeletionChecker(const Config& config, Cluster& cluster, const Copies& copies,
                                 const Ledger& ledger, Findings& findings)
    : config_(config), cluster_(cluster), copies_(copies), ledger_(ledger), findings_(findings) {
  for (const Node& node : config.archive.is_on() ? config.nodes_of(Role::storage) : std::span<const Node>()) {
    const StorageId id{node.index};
    cluster.disk(id).on_remove = std::bind_front(&DeletionChecker::check_removal, this, id);
  }
}

void DeletionChecker::for_each_unarchived(const std::function<void(TriggerId, const BlobId&)>& visit) const {
  for (const auto& [id, trigger] : ledger_.triggers()) {
    if (!trigger.saved_at || is_released(ledger_.state(), run_of(id))) {
      continue;
    }
    for (const PackRef& pack : trigger.packs) {
      if (!cluster_.archive->both_have(pack.blob.id)) {
        visit(id, pack.blob.id);
      }
    }
  }
}

void DeletionChecker::on_commit() {
  log_.on_commit();
  const FreedPacks& ordered = ledger_.state().volumes.freed;
  if (ordered != checked_) {
    check_orders();
    checked_ = ordered;
  }
  if (!ledger_.state().deletions_need && ordered != vouched_) {
    check_third_copy(ordered);
    vouched_ = ordered;
  }
}

void DeletionChecker::check_orders() {
  const LogState& state = ledger_.state();
  const StorageOrders orders{
      .lineage = state.lineage, .released = state.released, .freed = state.volumes.freed};
  for_each_unarchived([&](TriggerId trigger, const BlobId& pack) {
    const BlobLabel& label = copies_.label_of(pack);
    findings_.require(!orders.frees(volume_id(label.run, label.volume), label.run_id, pack), "archive",
                      "the log orders a pack of {} to be deleted that is not in both folders",
                      name_of(trigger));
  });
}

void DeletionChecker::check_third_copy(const FreedPacks& ordered) {
  RangeSet<VolumeId> fresh = ordered.volumes - vouched_.volumes;
  for (const auto [first, end] : (ledger_.state().released - ledger_.state().archived).ranges) {
    fresh.remove({volume_id(first, 0), volume_id(end, 0)});
  }
  const auto vouches = [&](const LoggedPage& page) {
    return (fresh - page.header.state.volumes.archived).empty() && is_on_three_nodes(copies_, page);
  };
  findings_.require(fresh.empty() || std::ranges::any_of(ledger_.pages() | std::views::reverse, vouches),
                    "archive", "a volume is freed, and no page on three nodes calls it archived");
}

LogPlace DeletionChecker::newest_page_on(StorageId node) const {
  LogPlace newest;
  for (const auto& [file, contents] : cluster_.disk(node).files) {
    if (!file.starts_with("pages")) {
      continue;
    }
    for (const BlobId& page : synced_blobs_in(file, contents)) {
      newest = std::max(newest, {copies_.label_of(page).epoch, copies_.label_of(page).page});
    }
  }
  return newest;
}

/// Whichever two other disks are lost, a page is left that says where the blob went.
void DeletionChecker::check_word_is_safe(StorageId node, const BlobId& blob) {
  const BlobLabel& label = copies_.label_of(blob);
  const LogState& state = ledger_.state();
  const bool is_pack = label.kind == BlobKind::pack;
  const VolumeId volume = volume_id(label.run, label.volume);
  const auto vouches = [&, newest = newest_page_on(node)](const LoggedPage& page) {
    const LogState& then = page.header.state;
    return (is_pack ? then.volumes.archived.contains(volume) : then.archived_pages.contains(label.page)) &&
           (is_on_three_nodes(copies_, page) || copies_.has_acknowledged(node, page.ref.id) ||
            newest >= LogPlace{page.header.epoch, page.header.number});
  };
  const bool is_for_archive = is_pack
                                  ? state.volumes.freed.has(volume, blob) && !is_released(state, label.run)
                                  : freed_pages(state).contains(label.page);
  findings_.require(!is_for_archive || std::ranges::any_of(ledger_.pages() | std::views::reverse, vouches),
                    "archive", "storage-{} deletes a blob, and only two other nodes know that it is archived",
                    node);
}

void DeletionChecker::check_removal(StorageId node, const std::string& file,
                                    const SimDisk::Contents& contents) {
  std::set<BlobId> blobs = blobs_in(file, contents);
  // S11. A disk may have been lost since its node answered, or a crash have kept it from acknowledging.
  if (SegmentName::parse(file).value_or(SegmentName{}).has_substitutes()) {
    std::map<BlobId, size_t> elsewhere;
    for (StorageId other; other.value < config_.nodes_of(Role::storage).size(); ++other) {
      std::set<BlobId> originals;
      for (const auto& [name, held] : cluster_.disk(other).files) {
        if (!SegmentName::parse(name).value_or(SegmentName{}).has_substitutes()) {
          originals.merge(blobs_in(name, held));
        }
      }
      for (const BlobId& pack : blobs) {
        elsewhere[pack] +=
            other != node && (originals.contains(pack) ||
                              (copies_.has_acknowledged(other, pack) && !copies_.must_keep(other, pack)))
                ? 1
                : 0;
      }
    }
    std::erase_if(blobs, [&](const BlobId& pack) { return elsewhere[pack] >= 2; });
  }
  for (const BlobId& blob : ledger_.state().deletions_need ? blobs : std::set<BlobId>()) {
    if (copies_.must_keep(node, blob)) {
      check_word_is_safe(node, blob);
    }
  }
  if (file.starts_with("pages")) {
    // A file whose first write has failed is no copy, though the node may once have had the page.
    log_.check_removal(node, file, contents.synced > 0 ? blobs : std::set<BlobId>());
    return;
  }
  if (blobs.empty()) {
    return;
  }
  // A pack that is sent again is written again.
  const auto has_another = [&](const BlobId& pack) {
    return std::ranges::any_of(cluster_.disk(node).files, [&](const auto& other) {
      return other.first != file && synced_blobs_in(other.first, other.second).contains(pack);
    });
  };
  for_each_unarchived([&](TriggerId trigger, const BlobId& pack) {
    findings_.require(!blobs.contains(pack) || !copies_.must_keep(node, pack) || has_another(pack), "archive",
                      "storage-{} deletes a pack of {} that is not in both folders", node, name_of(trigger));
  });
}

std::vector<std::string> DeletionChecker::pack_files(const RangeSet<VolumeId>& except) const {
  const StorageOrders orders{ledger_.state().lineage};
  std::vector<std::string> files;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    for (const auto& [file, contents] : cluster_.disk(StorageId{node.index}).files) {
      const std::optional<SegmentName> name = SegmentName::parse(file);
      if (name && name->run && orders.means(*name->run, name->run_id) &&
          !ledger_.state().skipped.contains(*name->run) &&
          !except.contains(volume_id(*name->run, name->volume))) {
        files.push_back(fmt::format("{}/{} of {} bytes", node.name, file, contents.bytes.size()));
      }
    }
  }
  return files;
}

}  // namespace pluck::sim
