#include "sim/copies.h"

#include <cstring>

#include "format/page_relay_messages.h"
#include "sim/elsewhere.h"
#include "storage/segment_format.h"

namespace pluck::sim {
namespace {

/// Looks at ever longer tails, since a blob is nearly always among the last that were written.
bool is_synced_on(const SimDisk& disk, const Bytes& blob) {
  if (blob.size() == 0) {
    return true;
  }
  for (uint64_t tail = blob.size() + 4 * block_bytes;; tail *= 8) {
    bool looked_at_all = true;
    for (const auto& [name, file] : disk.files) {
      const uint64_t begin = round_up(file.synced - std::min(tail, file.synced), entry_alignment);
      for (uint64_t at = begin; at + blob.size() <= file.synced; at += entry_alignment) {
        if (file.bytes[at] == *blob.data() && std::memcmp(&file.bytes[at], blob.data(), blob.size()) == 0) {
          return true;
        }
      }
      looked_at_all = looked_at_all && tail >= file.synced;
    }
    if (looked_at_all) {
      return false;
    }
  }
}

}  // namespace

std::set<BlobId> blobs_in(const std::string& file, const SimDisk::Contents& contents) {
  const std::optional<SegmentName> name = SegmentName::parse(file);
  SegmentScanner scanner(name ? name->salt : 0, name ? contents.bytes.size() : 0);
  for (ByteRange part = scanner.wanted(); !part.empty(); part = scanner.wanted()) {
    scanner.feed(ByteView(contents.bytes).subspan(part.begin, part.size()));
  }
  std::set<BlobId> blobs;
  std::ranges::transform(scanner.entries(), std::inserter(blobs, blobs.end()), &SegmentEntry::id);
  return blobs;
}

void Copies::note_taken_from(StorageId node) {
  std::set<BlobId> left;
  for (const auto& [file, contents] : cluster_.disk(node).files) {
    left.merge(blobs_in(file, contents));
  }
  for (auto& [id, blob] : blobs_) {
    if (!left.contains(id)) {
      blob.keepers.erase(node);
    } else if (blob.holders.contains(node)) {
      blob.keepers.insert(node);
    }
  }
}

void Copies::distrust(StorageId node) {
  distrusted_.insert(node);
  std::set<BlobId> seen;
  for (const auto& [file, contents] : cluster_.disk(node).files) {
    for (const BlobId& id : file.starts_with("pages") ? blobs_in(file, contents) : std::set<BlobId>()) {
      if (!seen.insert(id).second) {
        doubled_.emplace(node, id);
      }
    }
  }
}

void Copies::on_transmit(NodeId from, NodeId to, const Message& message) {
  dispatch<PutBlob>(message, [&](const PutBlob& put) { note_put(from, to, put, message.payload); });
  dispatch<PutPageFrom>(message, [&](const PutPageFrom& order) {
    requests_[{from, to, order.put.request}].insert(order.put.id);
  });
  dispatch<PutDone>(message, [&](const PutDone& done) { note_done(from, to, done); });
}

void Copies::note_put(NodeId from, NodeId to, const PutBlob& put, const Bytes& bytes) {
  const Blob& blob = blobs_.try_emplace(put.id, Blob{bytes, put.label, blobs_.size()}).first->second;
  findings_.require(blob.bytes.text() == bytes.text(), "two copies", "{} sends other bytes for blob {:x}-{}",
                    cluster_.network.name(from), put.id.writer, put.id.serial);
  findings_.require(blob.label.volume == put.label.volume, "archive",
                    "{} moves blob {:x}-{} to another volume", cluster_.network.name(from), put.id.writer,
                    put.id.serial);
  requests_[{from, to, put.request}].insert(put.id);
}

void Copies::note_done(NodeId from, NodeId to, const PutDone& done) {
  const StorageId node{config_.node(from).index};
  if (done.stored != StorageOutcome::yes) {
    for (const BlobId id : requests_[{to, from, done.request}]) {
      blobs_.at(id).refusers.insert(node);
    }
    return;
  }
  bool is_true = false;
  for (const BlobId id : requests_[{to, from, done.request}]) {
    Blob& blob = blobs_.at(id);
    if (distrusted_.contains(node) || is_synced_on(cluster_.disk(node), blob.bytes)) {
      blob.holders.insert(node);
      blob.keepers.insert(node);
      is_true = true;
    }
  }
  findings_.require(is_true, "two copies", "storage-{} acknowledges a blob that is not synced on its disk",
                    node);
}

const Bytes* Copies::find(const BlobRef& ref) const {
  const auto found = blobs_.find(ref.id);
  return found == blobs_.end() ? nullptr : &found->second.bytes;
}

bool Copies::has_refused(StorageId node, BlobId id) const {
  const auto found = blobs_.find(id);
  return found != blobs_.end() && found->second.refusers.contains(node) &&
         !found->second.holders.contains(node);
}

std::map<BlobId, Bytes> Copies::sent(Range<BlobId> names) const {
  std::map<BlobId, Bytes> found;
  for (auto next = blobs_.lower_bound(names.begin); next != blobs_.end() && next->first < names.end; ++next) {
    found[next->first] = next->second.bytes;
  }
  return found;
}

bool Copies::is_kept(BlobId id, std::span<const StorageId> left_out) const {
  const Blob& blob = blobs_.at(id);
  return std::ranges::any_of(blob.keepers, [&](StorageId node) {
    return std::ranges::count(left_out, node) == 0 && is_synced_on(cluster_.disk(node), blob.bytes);
  });
}

size_t Copies::hosts_with(const BlobRef& ref) const {
  std::set<std::string> hosts;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    if (is_synced_on(cluster_.disk(StorageId{node.index}), blobs_.at(ref.id).bytes)) {
      hosts.insert(node.host);
    }
  }
  return hosts.size();
}

/// By its name too, since a manifest has the same bytes as its twin.
bool Copies::is_on_disk(StorageId node, BlobId id) const {
  const SimDisk& disk = cluster_.disk(node);
  const auto names_it = [&](const auto& file) { return blobs_in(file.first, file.second).contains(id); };
  return is_synced_on(disk, blobs_.at(id).bytes) && std::ranges::any_of(disk.files, names_it);
}

bool Copies::has_untold_second_host(const BlobRef& ref) const {
  const auto found = blobs_.find(ref.id);
  if (found == blobs_.end()) {
    return false;
  }
  std::set<std::string> hosts;
  for (const StorageId node : found->second.holders) {
    hosts.insert(config_.nodes_of(Role::storage)[node.value].host);
  }
  if (hosts.size() >= 2) {
    return false;
  }
  for (const Node& node : config_.nodes_of(Role::storage)) {
    if (is_on_disk(StorageId{node.index}, ref.id)) {
      hosts.insert(node.host);
    }
  }
  return hosts.size() >= 2;
}

std::set<std::string_view> Copies::racks_with(const BlobRef& ref) const {
  std::set<std::string_view> racks;
  if (const auto found = blobs_.find(ref.id); found != blobs_.end()) {
    for (const StorageId node : found->second.holders) {
      racks.insert(config_.nodes_of(Role::storage)[node.value].rack);
    }
  }
  return racks;
}

std::set<std::string_view> Copies::racks_keeping(const BlobRef& ref) const {
  std::set<std::string_view> racks;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    if (is_on_disk(StorageId{node.index}, ref.id)) {
      racks.insert(node.rack);
    }
  }
  return racks;
}

void Copies::require_untouched(StorageId node, const SimDisk::Files& folder) const {
  findings_.require(have_same_bytes(cluster_.disk(node).files, folder), "never changes",
                    "storage-{} has changed a folder from elsewhere", node);
}

bool Copies::are_apart(StorageId a, StorageId b) const {
  const std::span<const Node> nodes = config_.nodes_of(Role::storage);
  return nodes[a.value].host != nodes[b.value].host;
}

void Copies::require_two(const BlobRef& ref, std::string_view what) const {
  const auto found = blobs_.find(ref.id);
  const std::set<StorageId> holders = found == blobs_.end() ? std::set<StorageId>{} : found->second.holders;
  const auto is_elsewhere = [&](StorageId other) { return are_apart(*holders.begin(), other); };
  findings_.require(std::ranges::any_of(holders, is_elsewhere), "two copies",
                    "a {} is committed that only storage nodes [{}] have synced", what,
                    fmt::join(holders, ", "));
  const std::set<std::string_view> racks = racks_with(ref);
  findings_.require(racks.size() != 1 || racks.contains(""), "two racks",
                    "a {} is committed that only {} has", what, fmt::join(racks, ""));
}

}  // namespace pluck::sim
