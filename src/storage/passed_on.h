#pragma once

#include <map>
#include <optional>

#include "core/range.h"
#include "format/blob.h"

namespace pluck {

/// The nodes that have no blob which this one must answer for: they have vouched for it, and share nothing
/// with it any more. That lets it answer for one that is dead (see count_single_copies()).
///
/// A node vouches for one incarnation, and a dead one for no later one. So each node tells its partners of
/// these nodes, and they remember it for its successor. That believes what all of them say, and only if it
/// has found blobs on its disk.
class PassedOn {
 public:
  using Nodes = RangeSet<StorageId>;

  explicit PassedOn(bool has_blobs) : is_recalling_(has_blobs) {}

  bool has(StorageId node) const { return nodes_.contains(node); }
  void add(StorageId node) { nodes_.add({node, node + 1}); }
  /// It has been heard, or shares blobs, so it must vouch again.
  void remove(StorageId node);
  /// A word from under other retirements counts for nothing.
  void note_retirements();
  /// For Compare::has_passed_on.
  std::optional<Nodes> word() const { return is_recalling_ ? std::nullopt : std::optional(nodes_); }

  // The partners' words.
  void remember(StorageId partner, const Nodes& word) { said_[partner] = word; }
  std::optional<Nodes> said_by(StorageId partner) const;

  // The forerunner's.
  bool is_recalling() const { return is_recalling_; }
  void recall(StorageId partner, const std::optional<Nodes>& word);
  bool has_asked(StorageId partner) const { return recalled_.contains(partner); }
  void end_recall();

 private:
  Nodes nodes_;
  std::map<StorageId, Nodes> said_;
  bool is_recalling_;
  std::map<StorageId, std::optional<Nodes>> recalled_;
  Nodes heard_;  ///< While it recalls.
};

}  // namespace pluck
