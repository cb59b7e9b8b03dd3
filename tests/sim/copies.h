// Promise 2, first half: a blob counts only once it is synced on two storage nodes, in two racks if there are
// racks.
//
// It reads every blob and every acknowledgement off the network, and believes an acknowledgement only if the
// blob's bytes are in the synced part of that node's disk.
#pragma once

#include <map>
#include <set>

#include "format/storage_messages.h"
#include "sim/cluster.h"
#include "sim/findings.h"

namespace pluck::sim {

/// The good blobs in the file, if it is a segment.
std::set<BlobId> blobs_in(const std::string& file, const SimDisk::Contents& contents);

class Copies {
 public:
  Copies(const Config& config, Cluster& cluster, Findings& findings)
      : config_(config), cluster_(cluster), findings_(findings) {}

  void on_transmit(NodeId from, NodeId to, const Message& message);
  /// Its disk is about to change behind its back, so it may vouch for what is no longer there.
  void distrust(StorageId node);
  /// Whether the node had the page in two files then, and so may believe that it still has.
  bool had_doubled(StorageId node, BlobId id) const { return doubled_.contains({node, id}); }

  /// The blob as it was sent, if it was.
  const Bytes* find(const BlobRef& ref) const;
  std::map<BlobId, Bytes> sent(Range<BlobId> names) const;
  /// Whether any node but those has acknowledged the blob, and still has it.
  bool is_kept(BlobId id, std::span<const StorageId> left_out) const;
  /// Whether the node only ever answered that it could not store the blob. Some of it may be in a file.
  bool has_refused(StorageId node, BlobId id) const;
  /// Its disk has just been wiped or rolled back.
  void note_taken_from(StorageId node);
  bool has_acknowledged(StorageId node, BlobId id) const { return blobs_.at(id).holders.contains(node); }
  /// The same, unless that copy was taken from it since.
  bool must_keep(StorageId node, BlobId id) const { return blobs_.at(id).keepers.contains(node); }
  size_t nodes_that_synced(const BlobRef& ref) const { return blobs_.at(ref.id).holders.size(); }
  bool was_sent_before(BlobId a, BlobId b) const { return blobs_.at(a).turn < blobs_.at(b).turn; }
  const BlobLabel& label_of(BlobId id) const { return blobs_.at(id).label; }
  /// On how many hosts the blob is synced now, acknowledged or not.
  size_t hosts_with(const BlobRef& ref) const;
  /// Whether it has been synced on two hosts, of which fewer have acknowledged it.
  bool has_untold_second_host(const BlobRef& ref) const;
  /// The racks of the nodes that have acknowledged it.
  std::set<std::string_view> racks_with(const BlobRef& ref) const;
  /// Those whose disks have it synced now, also if a crash kept the node from saying so. It is slow.
  std::set<std::string_view> racks_keeping(const BlobRef& ref) const;
  void require_two(const BlobRef& ref, std::string_view what) const;
  void require_untouched(StorageId node, const SimDisk::Files& folder) const;

 private:
  struct Blob {
    Bytes bytes;
    BlobLabel label;
    size_t turn = 0;  ///< How many blobs had been sent before it.
    std::set<StorageId> holders;
    std::set<StorageId> keepers;
    std::set<StorageId> refusers;
  };

  bool is_on_disk(StorageId node, BlobId id) const;
  bool are_apart(StorageId a, StorageId b) const;
  void note_put(NodeId from, NodeId to, const PutBlob& put, const Bytes& bytes);
  void note_done(NodeId from, NodeId to, const PutDone& done);

  const Config& config_;
  Cluster& cluster_;
  Findings& findings_;
  std::map<BlobId, Blob> blobs_;
  /// By writer, storage node and request. A writer that has restarted uses the numbers again.
  std::map<std::tuple<NodeId, NodeId, uint64_t>, std::set<BlobId>> requests_;
  std::set<StorageId> distrusted_;
  std::set<std::pair<StorageId, BlobId>> doubled_;
};

}  // namespace pluck::sim
